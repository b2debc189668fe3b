// Signed calls to one bucket, with their retries and their share of the link.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <pugixml.hpp>

#include "base/util/error.h"
#include "clients/net/http.h"
#include "clients/s3/credential_process.h"
#include "clients/s3/refusals.h"
#include "clients/s3/s3_store.h"
#include "clients/s3/upload_window.h"

namespace varve {

struct S3Call {
  // What the store sends when it has done as it was asked.
  enum class Answer : uint8_t { kDocument, kEmpty, kStored, kObject };

  std::string method = "GET";
  std::string key;  // With the prefix. Empty for the bucket itself.
  std::map<std::string, std::string> query;
  HttpHeaders headers;
  Chain body;
  Urgency urgency = Urgency::kMetadata;
  std::vector<std::string> expected_errors;  // The error codes that count as answers.
  bool is_new_version = false;               // It gets the lock of S3Options.
  bool can_go_in_parts = false;       // It throws NeedsParts once it is too large for its UploadWindow.
  std::optional<Timestamp> deadline;  // It is dated so long ago that the store refuses it after this.

  Answer answer = Answer::kDocument;
  // Takes the answer, and its error code if any. Throwing kUnavailable here has the call tried again.
  std::function<void(const HttpResponse&, const std::string& error)> accept;
};

struct NeedsParts : std::exception {};

// The kind of Error for one of S3's error codes. kUnavailable is worth a retry.
ErrorCode classify_s3_error(int status, std::string_view code);

constexpr const char* kPayloadHeader = "x-amz-content-sha256";

// Each put() notes FRONT_SHA256:FRONT_MD5:LAST_BYTE:KEY here, for verify_in_place().
constexpr const char* kDigestHeader = "x-amz-meta-varve";

// As S3 spells them. A date is rounded up to a second.
inline std::string lock_mode(bool is_governance) { return is_governance ? "GOVERNANCE" : "COMPLIANCE"; }
std::string lock_date(Timestamp until);

class S3Store::Session {
 public:
  explicit Session(S3Options options);

  Task<> call(S3Call call);
  // The headers that an upload of that object begins with.
  Task<HttpHeaders> describe(std::string key, Chain content);
  // As call(), for an object's content. Throws ObjectRefused for a failure that is that object's own.
  Task<> read(S3Call call);
  // The store has sent bytes of this object, so it can later show whether the store sends any.
  void note_sent(const std::string& key);

  bool take_keys(const S3Options& fresh);

  const std::string& prefix() const { return prefix_; }  // Empty, or ends with a slash.
  const std::string& region() const { return options_.region; }
  const std::string& bucket() const { return bucket_; }
  bool may_verify_in_place() const { return options_.verify_in_place; }
  const auto& signing_key() const { return options_.signing_key; }
  void note_md5_from_now_on() { notes_md5_ = true; }
  Duration lock_period() const { return options_.lock; }
  Timestamp time() const { return runtime().wall_time() + clock_error_; }
  const std::optional<StoreDate>& last_date() const { return last_date_; }
  bool is_seaweedfs() const { return is_seaweedfs_; }
  HttpClient& http() { return http_; }
  StoreTraffic traffic() const;

 private:
  struct Attempt {
    unsigned stalls = 0;
    uint64_t bytes_on_link = 0;  // Its own, and those of the uploads that it shares the link with.
  };

  Task<std::optional<Error>> try_once(S3Call call);
  Task<HttpResponse> send_in_turn(const S3Call& call, unsigned& stalls);
  bool was_refused(const std::string& key) const;
  Task<std::optional<bool>> sends_others(const S3Call& call);
  Task<bool> is_refused_alone(const S3Call& call, ErrorCode failure);
  Task<HttpResponse> send(const S3Call& call, Attempt attempt);
  Task<HttpResponse> send_by_any_route(HttpRequest request);
  HttpRequest prepare(const S3Call& call, const StoreKeys& keys, Attempt attempt) const;
  void judge(const S3Call& call, const HttpResponse& response);
  void note_date(const HttpResponse& response, Instant asked);

  S3Options options_;
  std::string scheme_;
  std::string host_;
  std::string bucket_;
  std::string prefix_;
  HttpClient http_;
  CredentialProcess process_{options_.credential_process};
  bool goes_direct_ = false;  // The proxy could not be reached, and the store could.
  RetryBudget budget_;
  Refusals refusals_{budget_};
  Duration clock_error_{};  // The store's clock less ours, once it has refused ours.
  bool wants_md5_ = false;  // A bucket with Object Lock refuses a PUT without it. Others need not pay for it.
  bool notes_md5_ = false;  // The store answers a copy with no SHA-256.
  bool may_ask_before_sending_ = true;  // Some proxies refuse "Expect: 100-continue".
  uint64_t requests_ = 0;
  std::optional<StoreDate> last_date_;
  Instant last_silence_ = Instant::min();   // When a request last got no answer at all.
  std::map<std::string, Instant> refused_;  // Keys that are not worth a call's whole patience.
  std::vector<std::string> witnesses_;      // See note_sent().
  bool has_met_bucket_ = false;
  bool is_seaweedfs_ = false;

  // Requests in flight, by urgency. 120 MB of small reads fill 400 MB/s at 300 ms.
  std::array<Semaphore, 3> lanes_{Semaphore(480), Semaphore(480), Semaphore(32)};
  std::array<UploadWindow, 3> windows_{UploadWindow(256 * kMiB), UploadWindow(384 * kMiB),
                                       UploadWindow(64 * kMiB)};
};

}  // namespace varve
