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

}  // namespace

template <class Answer>
Task<Answer> PatientStore::keep_asking(std::function<Task<Answer>()> ask) {
  while (true) {
    try {
      Answer answer = co_await ask();
      answered_at_ = now();
      co_return answer;
    } catch (const Error& error) {
      const Duration left = answered_at_ ? *answered_at_ + kLongestOutage - now() : 0s;
      if ((error.code() != ErrorCode::kUnavailable && !is_busy_refusal(error)) || left <= 0s) throw;
      if (now() >= next_warning_) {
        spdlog::warn("waiting for the store, for up to {}: {}", format_rough_duration(left), error.what());
        next_warning_ = now() + kBetweenWarnings;
      }
    }
    if (cluster_ != nullptr) co_await cluster_->call_any(HealthRequest{}, kClusterPatience);
    co_await sleep_for(kPause);
  }
}

Task<std::optional<Bytes>> PatientStore::read(ReadObjectRequest request) {
  co_return co_await keep_asking<std::optional<Bytes>>([&] { return read_object(store_, request); });
}

Task<std::vector<ListedObject>> PatientStore::list(std::string prefix) {
  co_return co_await keep_asking<std::vector<ListedObject>>([&] { return store_.list(prefix); });
}

}  // namespace varve
