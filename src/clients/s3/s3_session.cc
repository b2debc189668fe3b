#include "clients/s3/s3_session.h"

#include <curl/curl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>

#include "clients/s3/object_refused.h"
#include "clients/s3/object_signature.h"
#include "clients/s3/signature.h"

namespace varve {
namespace {

constexpr uint64_t kAskBeforeSending = 256 * kKiB;
constexpr uint64_t kMostInSocketBuffers = 8 * kMiB;
constexpr double kSlowestDrain = 256 * kKiB;  // Bytes a second.
constexpr Duration kSignatureLasts = 15min;
constexpr unsigned kRepeatsOfADenial = 3;

struct S3Problem {
  std::string code;
  std::string message;
  std::string endpoint;  // Of a redirect.
};

// Whatever the status: a 200 can carry an error too.
S3Problem problem_in(const Bytes& body) {
  if (body.size() > 64 * kKiB || body.text().substr(0, 256).find("<Error") == std::string_view::npos)
    return {};
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.child("Error");
  return {error.child_value("Code"), error.child_value("Message"), error.child_value("Endpoint")};
}

bool is_one_of(std::string_view code, std::initializer_list<std::string_view> codes) {
  return std::ranges::find(codes, code) != codes.end();
}

bool refuses_keys(const S3Problem& problem) {
  return is_one_of(problem.code, {"InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken",
                                  "InvalidToken", "InvalidTokenId", "TokenRefreshRequired"});
}

// Keys may have the right to one kind and lack it for another.
std::string kind_of(const S3Call& call) {
  std::string kind = call.method;
  for (const auto& [name, value] : call.query) kind += " " + name;
  return kind;
}

// S3 refuses the headers of encryption on any other request, such as a part of the upload.
bool begins_object(const S3Call& call) {
  return call.is_new_version || (call.method == "POST" && call.query.contains("uploads"));
}

std::string advice_on(const S3Call& call, const S3Problem& problem, const HttpResponse& response,
                      const std::string& region) {
  const bool is_rotten = problem.message.find("is unreadable") != std::string::npos;  // To an older MinIO.
  if (!is_rotten && (response.status == 429 || is_one_of(problem.code, {"SlowDown", "ServiceUnavailable"})))
    return fmt::format("; {}", kBusyWords);
  if (is_one_of(problem.code, {"InvalidAccessKeyId", "SignatureDoesNotMatch"})) {
    return "; check store.access_key and store.secret_key";
  }
  if (is_one_of(problem.code, {"ExpiredToken", "InvalidToken"}))
    return "; put a current store.session_token and its keys in the config";
  if (problem.code == "InvalidRequest" && problem.message.find("Configuration") != std::string::npos)
    return "; store.lock needs a bucket that has Object Lock";
  if (problem.code == "NoSuchBucket") return "; check store.url, or create the bucket";
  if (problem.code == "AccessDenied" && begins_object(call)) {
    return "; the key needs s3:PutObject, and with SSE-KMS kms:GenerateDataKey. If the bucket's policy "
           "demands "
           "encryption, set store.server_side_encryption";
  }
  if (problem.code == "AccessDenied")
    return "; the key must be allowed to list the bucket, too, and with SSE-KMS kms:Decrypt";
  if (problem.code == "InvalidObjectState")
    return "; the object is in an archive class: bring it back, and end the bucket's transition rules";
  if (!problem.endpoint.empty())
    return "; the bucket is at " + problem.endpoint + ": check store.url and store.region";
  const std::string actual = response.header("x-amz-bucket-region");
  if (!actual.empty() && actual != region) return "; the bucket's store.region is " + actual;
  return problem.code.empty() ? "; that is not the store's own answer: check store.url, and any proxy" : "";
}

// A proxy before the store may answer with a page of its own, and with status 200. The store's documents are
// checked where they are parsed. Its other answers to a change are empty, and those about an object's content
// name that object's ETag or its time.
bool is_the_stores(const S3Call& call, const HttpResponse& response) {
  const bool has_tag = !response.header("etag").empty();
  switch (call.answer) {
    case S3Call::Answer::kDocument:
      return true;
    case S3Call::Answer::kEmpty:
      return response.body.empty();
    case S3Call::Answer::kStored:
      return response.body.empty() && has_tag;
    case S3Call::Answer::kObject:
      return (has_tag || !response.header("last-modified").empty()) &&
             !response.header("content-type").starts_with("text/html");
  }
  return false;
}

}  // namespace

ErrorCode classify_s3_error(int status, std::string_view code) {
  if (code == "RequestTimeTooSkewed") return ErrorCode::kUnavailable;
  // A proxy says these while it has no store behind it. The store's own have a code.
  if (code.empty() && (status == 404 || status / 100 == 3)) return ErrorCode::kUnavailable;
  if (status == 401 || status == 403 || is_one_of(code, {"AccessDenied", "ExpiredToken", "InvalidToken"})) {
    return ErrorCode::kDenied;
  }
  if (is_one_of(code, {"NoSuchBucket", "BucketAlreadyExists", "InvalidBucketName", "InvalidArgument",
                       "InvalidRequest", "InvalidURI", "MalformedXML", "AuthorizationHeaderMalformed",
                       "IllegalLocationConstraintException", "EntityTooLarge", "KeyTooLongError",
                       "NotImplemented", "UnsupportedOperation"}) ||
      status == 501) {
    return ErrorCode::kFailed;
  }
  // Stores throttle with a 400 under many names, so any 400 that is not known to be final is tried again.
  const bool passing =
      status < 300 || status >= 500 || status == 400 || status == 408 || status == 409 || status == 429;
  return passing ? ErrorCode::kUnavailable : ErrorCode::kFailed;
}

std::string lock_date(Timestamp until) {
  const time_t seconds = std::chrono::ceil<std::chrono::seconds>(until).time_since_epoch().count();
  return fmt::format("{:%FT%TZ}", fmt::gmtime(seconds));
}

S3Store::Session::Session(S3Options options)
    : options_(std::move(options)),
      http_({.ca = options_.ca,
             .proxy = options_.proxy,
             .proxy_ca = options_.proxy_ca.empty() ? options_.ca : options_.proxy_ca}),
      wants_md5_(options_.lock > 0s) {
  static const std::regex kUrl(R"((https?)://([-\w.:\[\]]+)/([-\w.]+)(?:/+([^?#]*?))?/*)");
  std::smatch parts;
  if (options_.url.size() > 1024 || !std::regex_match(options_.url, parts, kUrl)) {
    throw Error(ErrorCode::kUsage, "the store's URL must be http[s]://HOST[:PORT]/BUCKET[/PREFIX], not '{}'",
                options_.url);
  }
  scheme_ = parts[1];
  bucket_ = parts[3];
  host_ = (options_.virtual_host ? bucket_ + "." : "") + parts[2].str();
  if (parts[4].length() != 0) prefix_ = parts[4].str() + "/";
}

bool S3Store::Session::take_keys(const S3Options& fresh) {
  const auto keys_of = [](auto& options) {
    return std::tie(options.access_key, options.secret_key, options.session_token);
  };
  const bool is_whole = !fresh.access_key.empty() && !fresh.secret_key.empty();
  if (!is_whole || fresh.url != options_.url || keys_of(fresh) == keys_of(options_)) return false;
  keys_of(options_) = keys_of(fresh);
  return true;
}

HttpRequest S3Store::Session::prepare(const S3Call& call, const StoreKeys& keys, Attempt attempt) const {
  std::string path = options_.virtual_host ? "" : "/" + bucket_;
  if (!call.key.empty() || path.empty()) path += "/" + uri_encode(call.key, "/");
  std::string query;
  for (const auto& [name, value] : call.query) {
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, uri_encode(value));
  }
  // The end of an upload drains from socket buffers unseen, and a stall may be only a slow link.
  const uint64_t size = attempt.bytes_on_link;
  const Duration drain =
      from_seconds(static_cast<double>(std::min(size, kMostInSocketBuffers)) / kSlowestDrain);
  HttpRequest request{
      .method = call.method,
      .url = fmt::format("{}://{}{}{}{}", scheme_, host_, path, query.empty() ? "" : "?", query),
      .headers = call.headers,
      .body = call.body,
      .stall = (options_.stall + drain) * (attempt.stalls == 0 ? 1 : 2),
      .priority = static_cast<uint8_t>(call.urgency),
      .fresh = attempt.stalls > 0};  // If one kept connection has died unseen, the others may have too.
  request.headers["host"] = host_;
  if (!keys.session_token.empty()) request.headers["x-amz-security-token"] = keys.session_token;
  // The store refuses a request that is signed with a wrong time, so a wrong clock locks nothing for years.
  const Timestamp signed_at = call.deadline ? *call.deadline - kSignatureLasts : time();
  if (call.is_new_version && options_.lock > 0s) {
    request.headers["x-amz-object-lock-mode"] = lock_mode(false);
    request.headers["x-amz-object-lock-retain-until-date"] = lock_date(signed_at + options_.lock);
  }
  if (begins_object(call) && !options_.server_side_encryption.empty())
    request.headers["x-amz-server-side-encryption"] = options_.server_side_encryption;
  if (begins_object(call) && !options_.kms_key.empty()) {
    request.headers.try_emplace("x-amz-server-side-encryption", "aws:kms");
    request.headers["x-amz-server-side-encryption-aws-kms-key-id"] = options_.kms_key;
  }
  sign(request.headers, call.method, path, query, {keys.access_key, keys.secret_key, options_.region},
       signed_at);
  // So that a throttled upload costs no uplink.
  if (size >= kAskBeforeSending && may_ask_before_sending_) request.headers["expect"] = "100-continue";
  return request;
}

Task<HttpResponse> S3Store::Session::send(const S3Call& call, Attempt attempt) {
  const bool runs_process = options_.takes_keys_from_process();
  StoreKeys keys{options_.access_key, options_.secret_key, options_.session_token};
  if (runs_process) keys = co_await process_.keys();
  HttpResponse response = co_await send_by_any_route(prepare(call, keys, attempt));
  if (!runs_process || response.status / 100 != 4 || !refuses_keys(problem_in(response.body)))
    co_return response;
  if (!co_await process_.replace(keys)) co_return response;
  keys = co_await process_.keys();
  co_return co_await send_by_any_route(prepare(call, keys, attempt));
}

Task<HttpResponse> S3Store::Session::send_by_any_route(HttpRequest request) {
  if (options_.proxy.empty() || !options_.may_go_direct) co_return co_await http_.send(std::move(request));
  request.direct = goes_direct_;
  HttpResponse first = co_await http_.send(request);
  if (first.outcome != HttpOutcome::kNotSent || first.proxy_answered) co_return first;
  request.direct = !request.direct;
  HttpResponse second = co_await http_.send(request);
  if (second.outcome == HttpOutcome::kNotSent) {
    second.problem = fmt::format("{}, and {}", first.problem, second.problem);
  } else if (!std::exchange(goes_direct_, request.direct) && goes_direct_) {
    spdlog::warn("the kit's store.proxy cannot be reached, so the store is reached directly: {}",
                 first.problem);
  }
  co_return second;
}

void S3Store::Session::judge(const S3Call& call, const HttpResponse& response) {
  const std::string what = fmt::format("{} {}://{}/{}{}", call.method, scheme_, host_,
                                       options_.virtual_host ? "" : bucket_ + "/", call.key);
  if (response.outcome == HttpOutcome::kUntrusted) {
    throw Error(ErrorCode::kDenied, "{}: {}; check store.ca{}", what, response.problem,
                options_.proxy.empty() ? "" : ", or for the proxy store.proxy_ca");
  }
  if (response.outcome != HttpOutcome::kAnswered) {
    if (response.status == 0) last_silence_ = now();
    throw Error(ErrorCode::kUnavailable, "{}: {}{}", what, response.problem,
                options_.proxy.empty() ? "" : "; check store.proxy too");
  }
  const S3Problem problem = problem_in(response.body);
  const bool answered = problem.code.empty() ? response.status / 100 == 2
                                             : std::ranges::count(call.expected_errors, problem.code) > 0;
  if (answered) {
    if (problem.code.empty() && !is_the_stores(call, response)) {
      throw Error(ErrorCode::kUnavailable,
                  "{}: the answer, with status {}, is not the store's; check any proxy before it", what,
                  response.status);
    }
    if (call.accept) call.accept(response, problem.code);
    return;
  }
  if (const time_t date = curl_getdate(response.header("date").c_str(), nullptr);
      date > 0 && problem.code == "RequestTimeTooSkewed") {
    clock_error_ = std::chrono::system_clock::from_time_t(date) - runtime().wall_time();
    if (call.deadline && time() + 2s < *call.deadline)
      throw Error(ErrorCode::kFailed, "{}: the store takes no signature that is almost 15 minutes old", what);
  }
  ErrorCode kind = classify_s3_error(response.status, problem.code);
  if (response.status == 417) {
    may_ask_before_sending_ = false;
    kind = ErrorCode::kUnavailable;
  } else if (problem.message.find("Content-MD5") != std::string::npos &&
             !call.headers.contains("content-md5") && call.method == "PUT") {
    wants_md5_ = true;
    kind = ErrorCode::kUnavailable;
  }
  std::string advice = advice_on(call, problem, response, options_.region);
  if (options_.takes_keys_from_process() && refuses_keys(problem))
    advice = "; " +
             (process_.failure().empty() ? "check what store.credential_process prints" : process_.failure());
  const Error error(kind, "{}: the store answered {} {} ({:.200}){}", what, response.status, problem.code,
                    problem.message, advice);
  if (problem.code == "InvalidObjectState") throw ObjectRefused(error);
  throw Error(error);
}

// A date is rounded down to a second, and is from some moment of the round trip.
void S3Store::Session::note_date(const HttpResponse& response, Instant asked) {
  if (now() - asked > 1s) return;
  if (const time_t date = curl_getdate(response.header("date").c_str(), nullptr);
      date > 0 && date < UINT32_MAX)
    last_date_ = {std::chrono::system_clock::from_time_t(date) + 500ms, asked + (now() - asked) / 2};
}

Task<HttpHeaders> S3Store::Session::describe(std::string key, Chain content) {
  const UploadDigests digests = co_await upload_digests_of(std::move(content), notes_md5_);
  HttpHeaders headers;
  headers[kPayloadHeader] = digests.sha256;
  if (options_.signing_key) {
    const Timestamp date = last_date_.value_or(StoreDate{}).time;
    headers[kSignatureHeader] = sign_object(*options_.signing_key, key, {date, digests.sha256});
  }
  headers[kDigestHeader] = fmt::format("{}:{}:{}:{}", digests.front_sha256, digests.front_md5,
                                       digests.last_byte, uri_encode(key, "/"));
  co_return headers;
}

// One attempt, unjudged. It counts in `stalls` if it has taken long.
Task<HttpResponse> S3Store::Session::send_in_turn(const S3Call& call, unsigned& stalls) {
  UploadWindow& window = windows_.at(static_cast<size_t>(call.urgency));
  const uint64_t size = size_of(call.body);
  const auto turn = co_await window.enter(size);
  if (call.can_go_in_parts && window.needs_parts(size)) throw NeedsParts();
  ++requests_;
  const Instant began = now();
  HttpResponse response = co_await send(call, {stalls, turn ? turn->load() : size});
  if (response.header("server").starts_with("SeaweedFS")) is_seaweedfs_ = true;
  const bool is_taken = response.outcome == HttpOutcome::kAnswered && response.status / 100 == 2;
  const bool is_long = now() - began > options_.stall;
  if (is_long) ++stalls;
  if (turn && is_taken) turn->arrived();
  if (turn && !is_taken && is_long && !response.timed_out && response.outcome != HttpOutcome::kNotSent)
    turn->was_cut();
  co_return response;
}

Task<> S3Store::Session::call(S3Call call) {
  const std::string kind = kind_of(call);
  co_await refusals_.wait_for_turn(kind);
  const auto slot = co_await lanes_.at(static_cast<size_t>(call.urgency)).acquire();
  if (call.is_new_version && call.answer == S3Call::Answer::kStored)
    call.headers.merge(co_await describe(call.key.substr(prefix_.size()), call.body));
  if (!call.headers.contains(kPayloadHeader)) call.headers[kPayloadHeader] = co_await sha256_of(call.body);
  std::optional<Instant> deadline;
  unsigned stalls = 0;
  for (unsigned failures = 0;; ++failures) {
    if ((call.method == "POST" || (call.method == "PUT" && wants_md5_)) &&
        !call.headers.contains("content-md5"))
      call.headers["content-md5"] = co_await md5_of(call.body);
    const Instant began = now();
    const HttpResponse response = co_await send_in_turn(call, stalls);
    std::optional<Error> failure;
    try {
      judge(call, response);
      note_date(response, began);
      budget_.earn();
      refusals_.lift(kind);
      has_met_bucket_ = true;
      co_return;
    } catch (const ObjectRefused&) {
      throw;
    } catch (const Error& error) {
      failure = error;
    }
    // Stores deny a request now and then to keys that work. To a change, a denial is often the real answer.
    const bool may_be_stray = failure->code() == ErrorCode::kDenied && call.method == "GET" &&
                              has_met_bucket_ && !refusals_.has(kind) && failures < kRepeatsOfADenial;
    const bool may_pass = failure->code() == ErrorCode::kUnavailable;
    if (call.deadline && problem_in(response.body).code == "RequestTimeTooSkewed") throw Error(*failure);
    if (!deadline) deadline = now() + options_.patience;
    if (may_pass || may_be_stray) {
      if (co_await budget_.wait_for_turn(failures, *deadline)) continue;
    }
    if (!may_pass) refusals_.note(kind, *failure);
    throw Error(*failure);
  }
}

Task<std::optional<Error>> S3Store::Session::try_once(S3Call call) {
  const std::string kind = kind_of(call);
  try {
    co_await refusals_.wait_for_turn(kind);
  } catch (const Error& refusal) {
    last_silence_ = now();  // That proves nothing about this object.
    co_return refusal;
  }
  const auto slot = co_await lanes_.at(static_cast<size_t>(call.urgency)).acquire();
  call.headers[kPayloadHeader] = co_await sha256_of(call.body);
  unsigned stalls = 0;
  const HttpResponse response = co_await send_in_turn(call, stalls);
  try {
    judge(call, response);
  } catch (const Error& error) {
    co_return error;
  }
  refusals_.lift(kind);
  co_return std::nullopt;
}

StoreTraffic S3Store::Session::traffic() const {
  return {http_.uploaded_bytes(), http_.downloaded_bytes(), requests_, budget_.retries()};
}

}  // namespace varve
