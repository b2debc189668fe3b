#include "clients/s3/s3_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "base/runtime/scope.h"
#include "base/util/defer.h"
#include "clients/s3/s3_session.h"
#include "clients/s3/s3_xml.h"

namespace varve {
namespace {

constexpr size_t kKeysPerDelete = 1000;
constexpr size_t kDeletesInFlight = 8;
constexpr size_t kSingleDeletesInFlight = 32;
constexpr Duration kBetweenWarnings = 1h;
constexpr int kMostRepeats = 20;  // An empty page may leave the cursor as it was.

// Of an object of `size` bytes. Without an offset, its last bytes.
Range part_of(uint64_t size, std::optional<uint64_t> offset, uint64_t length) {
  const uint64_t start = offset ? std::min(*offset, size) : size - std::min(length, size);
  return {start, std::min(length, size - start)};
}

// A store may answer with more than was asked for, but never with less or with other bytes.
Bytes requested_part(const HttpResponse& response, std::optional<uint64_t> offset, uint64_t length) {
  uint64_t first = 0;
  uint64_t size = response.body.size();
  if (response.status == 206) {
    std::istringstream range(response.header("content-range"));  // bytes FIRST-LAST/SIZE
    range.ignore(6) >> first;
    range.ignore(64, '/') >> size;
    if (!range) throw Error(ErrorCode::kUnavailable, "the store sent a part without its range");
  }
  const Range wanted = part_of(size, offset, length);
  if (wanted.length == 0) return {};
  if (wanted.offset < first || wanted.end() - first > response.body.size()) {
    throw Error(ErrorCode::kUnavailable, "the store sent the wrong part of an object");
  }
  return response.body.slice(wanted.offset - first, wanted.length);
}

using Query = std::map<std::string, std::string>;

bool set_cursor(Query& query, const std::string& parameter, std::string_view value) {
  query.erase(parameter);
  if (!value.empty()) query[parameter] = value;
  return !value.empty();
}

bool go_on_with_versions(pugi::xml_node page, Query& query) {
  set_cursor(query, "version-id-marker", page.child_value("NextVersionIdMarker"));
  return set_cursor(query, "key-marker", page.child_value("NextKeyMarker"));
}

// A store that lacks ListObjectsV2 answers with the first kind of listing, which goes on from a key. It need
// not name that key.
bool go_on_with_objects(pugi::xml_node page, Query& query) {
  if (set_cursor(query, "continuation-token", page.child_value("NextContinuationToken"))) return true;
  std::string_view last = page.child_value("NextMarker");
  if (last.empty()) {
    for (const pugi::xml_node object : page.children("Contents")) last = object.child_value("Key");
  }
  query.erase("list-type");
  return set_cursor(query, "marker", last);
}

}  // namespace

const S3Store::Listing S3Store::kVersionListing{"ListVersionsResult", go_on_with_versions};

S3Store::S3Store(S3Options options)
    : session_(std::make_unique<Session>(std::move(options))), is_locked_(session_->lock_period() > 0s) {}
S3Store::~S3Store() = default;

void S3Store::set_upload_rate(uint64_t bytes_per_second) {
  session_->http().set_upload_rate(bytes_per_second);
}
bool S3Store::take_keys(const S3Options& fresh) { return session_->take_keys(fresh); }
StoreTraffic S3Store::traffic() const { return session_->traffic(); }

Task<> S3Store::put(std::string key, Chain content, Urgency urgency) {
  const uint64_t size = size_of(content);
  queued_bytes_ += size;
  const Defer ended([&] { queued_bytes_ -= size; });
  try {
    co_return co_await session_->call(
        {.method = "PUT",
         .key = session_->prefix() + key,
         .body = content,
         .urgency = urgency,
         .is_new_version = true,
         .can_go_in_parts = true,
         .answer = S3Call::Answer::kStored,
         .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
           expiration_ = response.header("x-amz-expiration");
         }});
  } catch (const NeedsParts&) {  // NOLINT(bugprone-empty-catch): a handler cannot wait.
  }
  co_await put_in_parts(std::move(key), std::move(content), urgency);
}

Task<std::optional<Bytes>> S3Store::read(VersionName version, ObjectPart part, Urgency urgency) {
  S3Call call{.key = session_->prefix() + version.key,
              .urgency = urgency,
              .expected_errors = {"NoSuchKey", "NoSuchVersion", "InvalidRange"},
              .answer = S3Call::Answer::kObject};
  if (!version.id.empty()) call.query["versionId"] = version.id;
  const uint64_t asked = std::clamp<uint64_t>(part.length, 1, ObjectPart::kWhole);
  if (!part.offset) {
    call.headers["range"] = fmt::format("bytes=-{}", asked);
  } else if (*part.offset != 0 || asked != ObjectPart::kWhole) {
    call.headers["range"] = fmt::format("bytes={}-{}", *part.offset, *part.offset + asked - 1);
  }
  std::optional<Bytes> content;
  bool may_be_cut = false;
  call.accept = [&](const HttpResponse& response, const std::string& error) {
    if (error.empty()) content = requested_part(response, part.offset, part.length);
    if (error == "InvalidRange") content = Bytes();
    may_be_cut = error.empty() && !response.headers.contains("content-length") &&
                 !response.headers.contains("transfer-encoding");
  };
  co_await session_->read(call);
  // Only the closing of its connection has ended that body. The answer to a range names the object's size.
  if (may_be_cut && call.headers.emplace("range", "bytes=0-").second) {
    content.reset();
    co_await session_->read(call);
  }
  if (content && !content->empty() && version.id.empty()) session_->note_sent(call.key);
  co_return content;
}

Task<std::optional<Bytes>> S3Store::get(std::string key, Urgency urgency) {
  return read({std::move(key)}, {}, urgency);
}

Task<std::optional<Bytes>> S3Store::get_range(std::string key, Range range, Urgency urgency) {
  return read({std::move(key)}, {range.offset, range.length}, urgency);
}

Task<std::optional<Bytes>> S3Store::get_tail(std::string key, uint64_t length, Urgency urgency) {
  return read({std::move(key)}, {std::nullopt, length}, urgency);
}

Task<> S3Store::read_pages(const Listing& kind, S3Call call, std::function<void(pugi::xml_node)> take,
                           std::function<Task<>()> after_each) {
  bool more = true;
  int repeats = 0;
  call.accept = [&](const HttpResponse& response, const std::string& /*error*/) {
    pugi::xml_document document;
    const pugi::xml_node page = parse_xml(document, response, kind.root);
    take(page);
    more = page.child("IsTruncated").text().as_bool();
    const auto before = call.query;
    const bool can_go_on = kind.go_on(page, call.query);
    repeats = call.query == before ? repeats + 1 : 0;
    if (more && (!can_go_on || repeats > kMostRepeats)) {
      throw Error(ErrorCode::kFailed, "the store cut a listing short, and does not say how to go on");
    }
  };
  while (more) {
    co_await session_->call(call);
    if (after_each) co_await after_each();
  }
}

Task<std::vector<ListedObject>> S3Store::list(std::string prefix) {
  static const Listing kObjects{"ListBucketResult", go_on_with_objects};
  std::vector<ListedObject> objects;
  const S3Call call{.query = {{"list-type", "2"}, {"prefix", session_->prefix() + prefix}},
                    .urgency = Urgency::kBackground};
  co_await read_pages(kObjects, call, [&](pugi::xml_node page) {
    for (const pugi::xml_node object : page.children("Contents")) {
      const std::string key = object.child_value("Key");
      if (!key.starts_with(session_->prefix())) continue;
      objects.push_back({key.substr(session_->prefix().size()), object.child("Size").text().as_ullong()});
    }
  });
  co_return objects;
}

Task<> S3Store::remove_batch(std::vector<VersionName> objects, bool may_keep, Removal& removal) {
  const auto key_in = [&](pugi::xml_node entry) {
    const std::string key = entry.child_value("Key");
    return key.substr(std::min(key.size(), session_->prefix().size()));
  };
  // Each key can fail by itself. Those that do go again, for as long as others succeed.
  while (!objects.empty() && deletes_in_batches_) {
    pugi::xml_document request;
    pugi::xml_node root = request.append_child("Delete");
    for (const auto& [key, version] : objects) {
      pugi::xml_node object = root.append_child("Object");
      object.append_child("Key").text() = (session_->prefix() + key).c_str();
      if (!version.empty()) object.append_child("VersionId").text() = version.c_str();
    }
    const Bytes body = print_xml(request);
    const auto accept = [&](const HttpResponse& response, const std::string& refusal) {
      if (!refusal.empty()) {
        deletes_in_batches_ = false;
        return;
      }
      pugi::xml_document document;
      const pugi::xml_node result = parse_xml(document, response, "DeleteResult");
      std::vector<VersionName> failed;
      std::vector<VersionName> kept;
      for (const pugi::xml_node error : result.children("Error")) {
        const std::string code = error.child_value("Code");
        if (code == "NoSuchKey" || code == "NoSuchVersion") continue;
        const ErrorCode kind = classify_s3_error(response.status, code);
        const bool is_final = kind != ErrorCode::kUnavailable;
        (is_final ? kept : failed).push_back({key_in(error), error.child_value("VersionId")});
        if ((is_final && !may_keep) || failed.size() == objects.size())
          throw Error(kind, "the store did not delete {}: {}", error.child_value("Key"), code);
      }
      for (const pugi::xml_node deleted : result.children("Deleted")) {
        if (deleted.child("DeleteMarker").text().as_bool()) removal.hidden.push_back(key_in(deleted));
      }
      removal.kept.insert(removal.kept.end(), kept.begin(), kept.end());
      objects = std::move(failed);
    };
    co_await session_->call({.method = "POST",
                             .query = {{"delete", ""}},
                             .body = {body},
                             .urgency = Urgency::kBackground,
                             .expected_errors = {"NotImplemented", "InvalidArgument"},
                             .deadline = removal.deadline,
                             .accept = accept});
  }
  co_await parallel_for(objects.size(), kSingleDeletesInFlight,
                        [&](size_t i) { return remove_one(objects[i], may_keep, removal); });
}

Task<> S3Store::remove_one(VersionName object, bool may_keep, Removal& removal) {
  S3Call call{.method = "DELETE",
              .key = session_->prefix() + object.key,
              .urgency = Urgency::kBackground,
              .expected_errors = {"NoSuchKey", "NoSuchVersion"},
              .deadline = removal.deadline,
              .answer = S3Call::Answer::kEmpty,
              .accept = [&](const HttpResponse& response, const std::string& /*error*/) {
                if (response.header("x-amz-delete-marker") == "true") removal.hidden.push_back(object.key);
              }};
  if (!object.id.empty()) call.query["versionId"] = object.id;
  try {
    co_await session_->call(std::move(call));
  } catch (const Error& error) {
    if (!may_keep || error.code() == ErrorCode::kUnavailable) throw;
    removal.kept.push_back(std::move(object));
  }
}

Task<S3Store::Removal> S3Store::remove_all(std::vector<VersionName> objects, bool may_keep,
                                           std::optional<Timestamp> deadline) {
  Removal removal{.deadline = deadline};
  co_await parallel_for((objects.size() + kKeysPerDelete - 1) / kKeysPerDelete, kDeletesInFlight,
                        [&](size_t i) {
                          const auto rest = std::span(objects).subspan(i * kKeysPerDelete);
                          const auto batch = rest.first(std::min(kKeysPerDelete, rest.size()));
                          return remove_batch({batch.begin(), batch.end()}, may_keep, removal);
                        });
  co_return removal;
}

Task<> S3Store::remove_versions(std::string key) {
  const std::string full_key = session_->prefix() + key;
  const S3Call call{.query = {{"prefix", full_key}, {"versions", ""}}, .urgency = Urgency::kBackground};
  std::vector<VersionName> versions;
  try {
    co_await read_pages(kVersionListing, call, [&](pugi::xml_node page) {
      // The marker stays, so that no version can come back.
      for (const pugi::xml_node version : page.children("Version")) {
        if (version.child_value("Key") == full_key)
          versions.push_back({key, version.child_value("VersionId")});
      }
    });
    co_await remove_all(std::move(versions), false);
  } catch (const Error& error) {
    // The key is gone either way. For a locked version S3 answers AccessDenied, and MinIO InvalidRequest.
    if (error.code() == ErrorCode::kUnavailable) throw;
    if (now() < quiet_until_) co_return;
    quiet_until_ = now() + kBetweenWarnings;
    spdlog::warn("the bucket keeps old versions, as of {}, which are still billed: {}", key, error.what());
  }
}

Task<> S3Store::remove(std::vector<std::string> keys) { return remove_keys(std::move(keys), std::nullopt); }

Task<bool> S3Store::remove_before(std::vector<std::string> keys, Timestamp deadline) {
  try {
    co_await remove_keys(std::move(keys), deadline);
    co_return true;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    spdlog::debug("the store takes no deletion that expires soon: {}", error.what());
  }
  co_return false;
}

// The versions are deleted by their ids, which no later upload has, so those requests need no deadline.
Task<> S3Store::remove_keys(std::vector<std::string> keys, std::optional<Timestamp> deadline) {
  std::vector<VersionName> objects;
  for (std::string& key : keys) objects.push_back({std::move(key)});
  const std::vector<std::string> hidden = (co_await remove_all(std::move(objects), false, deadline)).hidden;
  if (is_locked_) co_return;
  co_await parallel_for(hidden.size(), kSingleDeletesInFlight,
                        [&](size_t i) { return remove_versions(hidden[i]); });
}

Task<> S3Store::create_bucket() {
  S3Call call{
      .method = "PUT", .expected_errors = {"BucketAlreadyOwnedByYou"}, .answer = S3Call::Answer::kEmpty};
  if (session_->region() != "us-east-1") {
    pugi::xml_document request;
    request.append_child("CreateBucketConfiguration").append_child("LocationConstraint").text() =
        session_->region().c_str();
    call.body = {print_xml(request)};
  }
  return session_->call(std::move(call));
}

}  // namespace varve
