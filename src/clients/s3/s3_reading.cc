// The one place that says what a failed read of an object means: that the object is damaged, or nothing yet.
#include <algorithm>

#include "clients/s3/object_refused.h"
#include "clients/s3/s3_session.h"

namespace varve {
namespace {

constexpr int kRoundsOfProof = 12;
constexpr size_t kMostRefusedKeys = 1000;
constexpr Duration kRefusalIsRecalled = 1h;
constexpr size_t kWitnesses = 8;

}  // namespace

// The first half stays. A process begins with labels and catalogues, and its latest reads may all be of
// objects that rot together.
void S3Store::Session::note_sent(const std::string& key) {
  if (std::ranges::count(witnesses_, key) > 0) return;
  if (witnesses_.size() == kWitnesses) witnesses_.erase(witnesses_.begin() + (kWitnesses / 2));
  witnesses_.push_back(key);
}

bool S3Store::Session::was_refused(const std::string& key) const {
  return refused_.contains(key) && now() < refused_.at(key) + kRefusalIsRecalled;
}

// A store whose data is out of reach may still know which keys are absent. Nothing if no other
// object is known.
Task<std::optional<bool>> S3Store::Session::sends_others(const S3Call& call) {
  std::optional<bool> sends;
  for (const std::string& key : std::vector(witnesses_)) {
    if (key == call.key || was_refused(key)) continue;
    bool is_absent = false;
    const S3Call look{.key = key,
                      .headers = {{"range", "bytes=-1"}},
                      .urgency = call.urgency,
                      .expected_errors = {"NoSuchKey", "InvalidRange"},
                      .answer = S3Call::Answer::kObject,
                      .accept = [&](const HttpResponse& response, const std::string& error) {
                        is_absent = !error.empty() || response.body.empty();
                      }};
    const bool has_failed = (co_await try_once(look)).has_value();
    if (!has_failed && !is_absent) co_return true;
    if (is_absent) std::erase(witnesses_, key);
    if (has_failed) sends = false;
  }
  co_return sends;
}

// It asks in turn for a key beside the object, which a throttle would hit too, and for the object. Whatever
// share of its calls a store fails, it alternates like that by chance less than once in 4^kRoundsOfProof.
// Each round has another key, since a store may spread keys over parts of which one is down.
Task<bool> S3Store::Session::is_refused_alone(const S3Call& call, ErrorCode failure) {
  const Instant began = now();
  std::optional<bool> are_others_sent;
  for (int round = 0; round < kRoundsOfProof; ++round) {
    const S3Call beside{.key = fmt::format("{}-{}-probe", call.key, round),
                        .urgency = call.urgency,
                        .expected_errors = {"NoSuchKey"},
                        .answer = S3Call::Answer::kObject};
    if (co_await try_once(beside)) co_return false;
    if (!are_others_sent) are_others_sent = co_await sends_others(call);
    if (are_others_sent == false) co_return false;
    if (!co_await try_once(call) || last_silence_ >= began) co_return false;
  }
  // Keys that may not decrypt are denied every object that exists, and are told which are absent.
  if (failure == ErrorCode::kDenied && !are_others_sent) co_return false;
  if (refused_.size() >= kMostRefusedKeys) refused_.clear();
  refused_[call.key] = now();
  co_return true;
}

// A store may send some parts of a rotten object, so a read that succeeds does not clear its name.
Task<> S3Store::Session::read(S3Call call) {
  std::optional<Error> failure;
  if (was_refused(call.key)) {
    failure = co_await try_once(call);
    if (!failure) co_return;
    if (co_await is_refused_alone(call, failure->code())) throw ObjectRefused(*failure);
  }
  const Instant began = now();
  try {
    co_return co_await this->call(call);
  } catch (const ObjectRefused&) {
    throw;
  } catch (const Error& error) {
    failure = error;
  }
  if (last_silence_ < began && co_await is_refused_alone(call, failure->code()))
    throw ObjectRefused(*failure);
  // The settings have worked, so it is the store that has changed. One without its disk has no bucket.
  if (failure->code() == ErrorCode::kFailed && has_met_bucket_)
    throw Error(ErrorCode::kUnavailable, "{}", failure->what());
  throw Error(*failure);
}

}  // namespace varve
