#include "history/patient_store.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "clients/s3/object_refused.h"
#include "protocol/health.h"

namespace varve {
namespace {

constexpr Duration kPause = 1s;
constexpr Duration kBetweenWarnings = 1min;
constexpr Duration kClusterPatience = 5s;

// Each round is many tries. An object that fails in so many, while a key beside it does not, is itself the
// trouble.
constexpr int kRoundsOfProof = 3;

}  // namespace

Task<bool> PatientStore::answers_beside(std::string key) {
  try {
    co_await store_.get(key + "-probe", Urgency::kMetadata);
    co_return true;
  } catch (const Error&) {
    co_return false;
  }
}

template <class Answer>
Task<Answer> PatientStore::keep_asking(std::string key, std::function<Task<Answer>()> ask) {
  for (int failed_alone = 0;;) {
    try {
      Answer answer = co_await ask();
      answered_at_ = now();
      co_return answer;
    } catch (const ObjectRefused&) {
      throw;
    } catch (const Error& error) {
      const Duration left = answered_at_ ? *answered_at_ + kLongestOutage - now() : 0s;
      if (error.code() != ErrorCode::kUnavailable || left <= 0s || failed_alone == kRoundsOfProof) throw;
      if (now() >= next_warning_) {
        spdlog::warn("waiting for the store, for up to {}: {}", format_rough_duration(left), error.what());
        next_warning_ = now() + kBetweenWarnings;
      }
    }
    if (cluster_ != nullptr) {
      co_await cluster_->call_any(HealthRequest{}, kClusterPatience);
      // A node's error does not say whether the store refused just this object.
      failed_alone = co_await answers_beside(key) ? failed_alone + 1 : 0;
    }
    co_await sleep_for(kPause);
  }
}

Task<std::optional<Bytes>> PatientStore::read(ReadObjectRequest request) {
  co_return co_await keep_asking<std::optional<Bytes>>(request.key,
                                                       [&] { return read_object(store_, request); });
}

Task<std::vector<ListedObject>> PatientStore::list(std::string prefix) {
  co_return co_await keep_asking<std::vector<ListedObject>>(prefix, [&] { return store_.list(prefix); });
}

}  // namespace varve
