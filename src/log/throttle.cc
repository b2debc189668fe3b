#include "log/throttle.h"

#include <algorithm>
#include <utility>

namespace varve {
namespace {

// Shares of a journal.
constexpr double kOnlyQuietRateLeft = 0.8;
constexpr double kLoudGroupsStop = 0.9;
constexpr double kQuietGroupsSlow = 0.9;
constexpr double kQuietGroupsStop = 0.94;
constexpr double kGapGroupsStop = 0.8;
constexpr double kGapGroupsResume = 0.7;

// Bytes a second.
constexpr double kLimitHalfway = 20e6;
constexpr double kQuietRate = 1e6;
constexpr double kNoLimit = 1e12;

// Journals are freed in large steps. Averaging over several keeps the steps out of the limit.
constexpr Duration kSmoothing = 4s;

// A group may run this far ahead of its limit, so that a quiet group's bursts pass.
constexpr Duration kBurst = 50ms;
constexpr double kBurstBytes = 256e3;

constexpr Duration kLongestPause = 10ms;

double limit_at(double fullness) {
  if (fullness <= Throttle::kSlowFrom) return kNoLimit;
  const double limit = kLimitHalfway * (kOnlyQuietRateLeft - fullness) / (fullness - Throttle::kSlowFrom);
  const double last_of_it = (kQuietGroupsStop - fullness) / (kQuietGroupsStop - kQuietGroupsSlow);
  return std::clamp(limit, kQuietRate * std::clamp(last_of_it, 0.01, 1.0), kNoLimit);
}

}  // namespace

void Throttle::observe(double fullness) {
  const Instant time = now();
  const double elapsed = to_seconds(time - std::exchange(updated_, time));
  smoothed_ += (fullness - smoothed_) * -std::expm1(-elapsed / to_seconds(kSmoothing));
  // The average must not trail far behind a journal that fills or empties quickly.
  constexpr double kFurthestBelow = 0.06;
  constexpr double kFurthestAbove = 0.12;
  smoothed_ = std::clamp(smoothed_, fullness - kFurthestBelow, fullness + kFurthestAbove);
  limit_ = limit_at(smoothed_);
  debt_ = std::max(0.0, debt_ - (limit_ * elapsed));
}

bool Throttle::must_stop(double fullness_after, OverloadPolicy policy) {
  if (recent_.rate() <= kQuietRate && !stalled_) return fullness_after > kQuietGroupsStop;
  if (policy == OverloadPolicy::kSlow) {
    stalled_ = fullness_after > kLoudGroupsStop;
  } else {
    stalled_ = fullness_after > (stalled_ ? kGapGroupsResume : kGapGroupsStop);
  }
  return stalled_;
}

Duration Throttle::admit(uint64_t bytes, double fullness, uint64_t capacity, OverloadPolicy policy) {
  observe(fullness);
  Duration pause{};
  if (must_stop(fullness + (static_cast<double>(bytes) / static_cast<double>(capacity)), policy)) {
    limit_ = 0;
    pause = kLongestPause;
  } else if (const double excess = debt_ - kBurstBytes - (limit_ * to_seconds(kBurst));
             policy == OverloadPolicy::kSlow && excess > 0) {
    pause = std::clamp<Duration>(from_seconds(excess / limit_), 100us, kLongestPause);
  }
  if (pause > Duration{}) {
    last_delay_ = now();
  } else {
    if (policy == OverloadPolicy::kSlow && limit_ < kNoLimit) debt_ += static_cast<double>(bytes);
    recent_.add(bytes);
  }
  return pause;
}

std::optional<double> Throttle::limit() const {
  return last_delay_ && now() - *last_delay_ < 1s ? std::optional(limit_) : std::nullopt;
}

}  // namespace varve
