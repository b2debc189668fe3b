// What multipart uploads can do that plain ones cannot.
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"
#include "base/util/units.h"
#include "clients/s3/fit_store.h"
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"
#include "clients/s3/signature.h"

namespace varve {
namespace {

constexpr const char* kScratchKey = "doctor/verify";  // Its uploads are never completed.
constexpr size_t kCopiesAtOnce = 32;
constexpr uint64_t kLargestWithoutRanges = 5 * kMiB;  // Amazon may refuse to copy a range of such an object.
constexpr Duration kUploadIsLeftAfter = 30min;
constexpr Duration kPartsAreLeftAfter = 24h;  // A thin link may need hours for one object.
constexpr size_t kPartsAtOnce = 8;
constexpr Duration kAskAgainAfter = 1h;
constexpr Duration kCopyAgainAfter = 10min;

S3Call abortion_of_upload(std::string key, std::string id) {
  return {.method = "DELETE",
          .key = std::move(key),
          .query = {{"uploadId", std::move(id)}},
          .expected_errors = {"NoSuchUpload"},
          .answer = S3Call::Answer::kEmpty};
}

// A SHA-256 in base64, in hexadecimal. Empty if it is not one.
std::string sha256_in_hex(std::string_view base64) {
  std::array<uint8_t, 33> bytes{};  // With the padding.
  if (base64.size() != 44 ||
      EVP_DecodeBlock(bytes.data(), reinterpret_cast<const uint8_t*>(base64.data()), 44) < 0)
    return "";
  return fmt::format("{:02x}", fmt::join(std::span(bytes).first(32), ""));
}

std::string unquoted(std::string etag) {
  std::erase(etag, '"');
  return etag;
}

S3Call creation_of_upload(std::string key, std::string& id) {
  return {.method = "POST",
          .key = std::move(key),
          .query = {{"uploads", ""}},
          .accept = [&id](const HttpResponse& response, const std::string& /*error*/) {
            pugi::xml_document document;
            id = parse_xml(document, response, "InitiateMultipartUploadResult").child_value("UploadId");
            if (id.empty()) throw Error(ErrorCode::kUnavailable, "the store gave an upload no id");
          }};
}

// Whether the store has taken the start of an upload for another of S3's calls, and carried that out.
bool is_result_of_another_call(const HttpResponse& response) {
  pugi::xml_document document;
  if (!document.load_buffer(response.body.data(), response.body.size())) return false;
  const std::string_view root = document.document_element().name();
  return root.ends_with("Result") && root != "InitiateMultipartUploadResult";
}

Bytes list_of_parts(const std::vector<std::string>& etags) {
  pugi::xml_document document;
  pugi::xml_node list = document.append_child("CompleteMultipartUpload");
  for (size_t index = 0; index < etags.size(); ++index) {
    pugi::xml_node part = list.append_child("Part");
    part.append_child("PartNumber").text() = index + 1;
    part.append_child("ETag").text() = etags[index].c_str();
  }
  return print_xml(document);
}

// All but the last are of one size, as R2 demands.
std::vector<Chain> cut_into_parts(const Chain& content) {
  std::vector<Chain> parts(1);
  uint64_t room = UploadWindow::kPart;
  for (Bytes piece : content) {
    while (piece.size() > room) {
      parts.back().push_back(piece.slice(0, room));
      piece = piece.slice(std::exchange(room, UploadWindow::kPart));
      parts.emplace_back();
    }
    room -= piece.size();
    parts.back().push_back(std::move(piece));
  }
  return parts;
}

}  // namespace

// Its id, or nothing if the store has no such uploads.
Task<std::optional<std::string>> S3Store::begin_upload(std::string full_key, HttpHeaders headers) {
  std::string id;
  S3Call creation = creation_of_upload(std::move(full_key), id);
  creation.headers = std::move(headers);
  creation.is_new_version = true;
  creation.expected_errors = {"NotImplemented", "MethodNotAllowed"};
  creation.accept = [take_id = creation.accept](const HttpResponse& response, const std::string& refusal) {
    if (refusal.empty() && !is_result_of_another_call(response)) take_id(response, refusal);
  };
  co_await session_->call(std::move(creation));
  if (id.empty()) co_return std::nullopt;
  has_begun_upload_ = true;
  co_return id;
}

// It leaves no object, and an upload that is not aborted has no part to be billed for.
Task<bool> S3Store::can_put_once() {
  if (has_begun_upload_) co_return true;
  const std::string key = session_->prefix() + kScratchKey;
  const std::optional<std::string> id = co_await begin_upload(key);
  try {
    if (id) co_await session_->call(abortion_of_upload(key, *id));
  } catch (const Error& error) {
    spdlog::debug("an empty upload is left: {}", error.what());
  }
  co_return id.has_value();
}

// False if the store does not know the upload. It also says that once a try whose answer was lost has
// completed it.
Task<bool> S3Store::finish_upload(std::string full_key, std::string id, std::vector<Chain> parts,
                                  Urgency urgency) {
  std::vector<std::string> etags(parts.size());
  co_await parallel_for(parts.size(), kPartsAtOnce, [&](size_t index) -> Task<> {
    const std::string digest = co_await md5_of(parts[index]);
    co_await session_->call({.method = "PUT",
                             .key = full_key,
                             .query = {{"partNumber", std::to_string(index + 1)}, {"uploadId", id}},
                             .headers = {{"content-md5", digest}},
                             .body = parts[index],
                             .urgency = urgency,
                             .expected_errors = {"NoSuchUpload"},
                             .answer = S3Call::Answer::kStored,
                             .accept = [&](const HttpResponse& response, const std::string& error) {
                               if (error.empty()) etags[index] = response.header("etag");
                             }});
  });
  if (std::ranges::any_of(etags, &std::string::empty)) co_return false;
  bool is_complete = false;
  co_await session_->call({.method = "POST",
                           .key = full_key,
                           .query = {{"uploadId", id}},
                           .body = {list_of_parts(etags)},
                           .expected_errors = {"NoSuchUpload"},
                           .accept = [&](const HttpResponse& response, const std::string& error) {
                             pugi::xml_document document;
                             if (error.empty())
                               parse_xml(document, response, "CompleteMultipartUploadResult");
                             is_complete = error.empty();
                           }});
  co_return is_complete;
}

// The store draws the upload's id, and the request that makes the object names it. Another disk does not know
// that id, and draws a new one if it is given the first request too.
Task<> S3Store::put_once(std::string key, Bytes content) {
  const std::string full_key = session_->prefix() + key;
  const std::string id = (co_await begin_upload(full_key)).value_or("");
  if (id.empty()) throw_unfit_store();
  const std::vector<Chain> parts = {{std::move(content)}};
  const bool is_complete = co_await finish_upload(full_key, id, parts, Urgency::kMetadata);
  if (!is_complete && !co_await get(key, Urgency::kMetadata))
    throw Error(ErrorCode::kUnavailable, "the store has forgotten the upload of {}", key);
}

// An object under the key may be an earlier one, so only the store's word shows that the upload is complete.
Task<> S3Store::put_in_parts(std::string key, Chain content, Urgency urgency) {
  const std::string full_key = session_->prefix() + key;
  HttpHeaders headers = co_await session_->describe(key, content);
  headers.erase(kPayloadHeader);
  const std::string id = (co_await begin_upload(full_key, std::move(headers))).value_or("");
  if (id.empty()) throw_unfit_store();
  std::optional<Error> failure;
  try {
    if (!co_await finish_upload(full_key, id, cut_into_parts(content), urgency))
      throw Error(ErrorCode::kUnavailable, "the store has forgotten the upload of {}", key);
  } catch (const Error& error) {
    failure = error;
  }
  try {
    if (failure) {
      co_await session_->call(abortion_of_upload(full_key, id));
    } else if (now() >= tidies_parts_from_) {
      tidies_parts_from_ = now() + kAskAgainAfter;
      co_await abort_uploads_older_than(kPartsAreLeftAfter,
                                        full_key.substr(0, full_key.find('/', session_->prefix().size())));
    }
  } catch (const Error& error) {
    spdlog::info("parts of unfinished uploads may be left in the bucket: {}", error.what());
  }
  if (failure) throw Error(*failure);
}

// The parts of an upload whose process has died are billed until it is aborted.
Task<> S3Store::abort_uploads_older_than(Duration age, std::string full_prefix) {
  std::vector<S3Call> abortions;
  co_await session_->call(
      {.query = {{"prefix", full_prefix}, {"uploads", ""}},
       .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
         pugi::xml_document document;
         for (const pugi::xml_node upload :
              parse_xml(document, response, "ListMultipartUploadsResult").children("Upload")) {
           const std::string key = upload.child_value("Key");
           if (key.starts_with(full_prefix) && parse_time(upload.child_value("Initiated")) + age < time())
             abortions.push_back(abortion_of_upload(key, upload.child_value("UploadId")));
         }
       }});
  for (S3Call& abortion : abortions) co_await session_->call(std::move(abortion));
}

// A store answers a copy into a part with that part's digest. It may have a whole object's on record, so it
// copies all but the last byte, which is downloaded. Returns the object's size if both are as uploaded.
Task<std::optional<uint64_t>> S3Store::verify_by_copy(std::string key, std::string upload) {
  HttpResponse object;
  co_await session_->call(
      {.key = session_->prefix() + key,
       .headers = {{"range", "bytes=-1"}},
       .urgency = Urgency::kData,
       .expected_errors = {"NoSuchKey", "InvalidRange", "InvalidObjectState"},
       .answer = S3Call::Answer::kObject,
       .accept = [&](const HttpResponse& response, const std::string& /*error*/) { object = response; }});
  // An object that another program has put in its place lacks our note.
  const std::string note = object.header(kDigestHeader);
  const std::string range = object.header("content-range");
  const uint64_t size = std::strtoull(range.c_str() + (range.find('/') + 1), nullptr, 10);
  if (size < 2 || object.body.size() != 1) co_return std::nullopt;
  const std::string ending = fmt::format(":{:02x}:{}", object.body.view().front(), uri_encode(key, "/"));
  if (!note.ends_with(ending)) co_return std::nullopt;

  bool is_sound = false;
  S3Call copy{.method = "PUT",
              .key = session_->prefix() + kScratchKey,
              .query = {{"partNumber", "1"}, {"uploadId", upload}},
              .urgency = Urgency::kData,
              .expected_errors = {"NoSuchKey", "NoSuchUpload"}};
  if (size <= kLargestWithoutRanges) copy.expected_errors.emplace_back("InvalidRequest");
  copy.headers["x-amz-copy-source"] =
      fmt::format("/{}/{}", session_->bucket(), uri_encode(session_->prefix() + key, "/"));
  copy.headers["x-amz-copy-source-range"] = fmt::format("bytes=0-{}", size - 2);
  copy.accept = [&](const HttpResponse& response, const std::string& error) {
    if (!error.empty()) return;
    pugi::xml_document document;
    const pugi::xml_node part = parse_xml(document, response, "CopyPartResult");
    const std::string etag = unquoted(part.child_value("ETag"));
    const std::string sha256 = part.child_value("ChecksumSHA256");
    if (sha256.empty()) session_->note_md5_from_now_on();
    is_sound = sha256.empty() ? !etag.empty() && note.ends_with(":" + etag + ending)
                              : note.starts_with(sha256_in_hex(sha256) + ":");
  };
  co_await session_->call(std::move(copy));
  co_return is_sound ? std::optional(size) : std::nullopt;
}

Task<std::vector<ListedObject>> S3Store::verify_in_place(std::vector<std::string> keys) {
  std::vector<ListedObject> sound;
  if (keys.empty() || !session_->may_verify_in_place() || now() < verifies_from_) co_return sound;
  const std::string scratch = session_->prefix() + kScratchKey;
  const bool with_sha256 = copies_with_sha256_;
  bool fails_only_copies = false;  // A refusal that we do not know looks like a throttle.
  try {
    if (now() >= tidies_from_) {
      // Keys that may not list or abort uploads must not copy anything, so this tries both.
      co_await abort_uploads_older_than(kUploadIsLeftAfter, scratch);
      std::string trial;
      co_await session_->call(creation_of_upload(scratch, trial));
      co_await session_->call(abortion_of_upload(scratch, trial));
      tidies_from_ = now() + kUploadIsLeftAfter;
    }
    std::string upload;
    S3Call creation = creation_of_upload(scratch, upload);
    if (with_sha256) creation.headers["x-amz-checksum-algorithm"] = "SHA256";
    co_await session_->call(std::move(creation));
    const Promise<> copied;
    co_await deliver(parallel_for(keys.size(), kCopiesAtOnce,
                                  [&](size_t index) -> Task<> {
                                    if (const auto size = co_await verify_by_copy(keys[index], upload))
                                      sound.push_back({keys[index], *size});
                                  }),
                     copied);
    co_await session_->call(abortion_of_upload(scratch, upload));
    fails_only_copies = true;
    co_await copied.get();
    co_return sound;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kFailed || !with_sha256) {
      spdlog::info("the store does not verify objects itself, so they are downloaded: {}", error.what());
      if (fails_only_copies && sound.empty()) verifies_from_ = now() + kCopyAgainAfter;
      if (error.code() != ErrorCode::kUnavailable) verifies_from_ = now() + kAskAgainAfter;
      co_return sound;
    }
  }
  copies_with_sha256_ = false;  // MinIO refuses that. Its ETags are MD5 sums.
  co_return co_await verify_in_place(std::move(keys));
}

}  // namespace varve
