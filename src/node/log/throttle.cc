#include "node/log/throttle.h"

#include <algorithm>

namespace varve {
namespace {

// Shares of a journal.
constexpr double kLoudGroupsStop = Intake::kTakesNothingAt;
constexpr double kQuietGroupsStop = Intake::kAllStopAt;
constexpr double kLargeWritesStop = 0.965;
constexpr double kGapGroupsStop = 0.9;
constexpr double kGapGroupsResume = 0.8;

constexpr double kQuietRate = 1e6;  // Bytes a second.

// A group may run this far ahead of its limit, so that a quiet group's bursts pass.
constexpr Duration kBurst = 50ms;
constexpr double kBurstBytes = 256e3;

constexpr Duration kLongestPause = 10ms;

// A journal counts as draining for this long after it has been freed of this much.
constexpr Duration kDrainsFor = 10s;
constexpr double kLeastFreed = 256e3;

// What no group is held under, until the last of the journal is in sight.
double least_limit(double fullness) {
  return kQuietRate *
         std::clamp((kQuietGroupsStop - fullness) / (kQuietGroupsStop - kLoudGroupsStop), 0.01, 1.0);
}

}  // namespace

void Throttle::watch_freeing(double used) {
  const bool was_freed = used < most_used_ - kLeastFreed;
  if (was_freed) frees_until_ = now() + kDrainsFor;
  if (was_freed || used > most_used_) most_used_ = used;
}

// The last of a journal is kept for quiet groups while nothing drains. But many of them can keep a draining
// one that full for ever, so a loud group then gets as much as each of them.
bool Throttle::must_stop(double fullness, double added, OverloadPolicy policy) {
  const bool is_loud = stalled_ || recent_.rate() > kQuietRate;
  const bool is_full = fullness > kQuietGroupsStop || fullness + added > kLargeWritesStop;
  if (policy == OverloadPolicy::kGap) {
    stalled_ = is_loud && fullness + added > (stalled_ ? kGapGroupsResume : kGapGroupsStop);
    return stalled_ || is_full;
  }
  stalled_ = is_loud && fullness + added > kLoudGroupsStop && now() >= frees_until_;
  return stalled_ || is_full;
}

Duration Throttle::admit(uint64_t bytes, Pressure pressure, uint64_t capacity, OverloadPolicy policy,
                         bool is_left_behind) {
  watch_freeing(pressure.fullness * static_cast<double>(capacity));
  limit_ = std::max(pressure.group_limit, std::min(least_limit(pressure.fullness), pressure.highest_floor));
  allowance_.set_limits(limit_, 0);
  const double overdraft = kBurstBytes + (limit_ * to_seconds(kBurst));
  // The burst that a high limit allowed would take minutes to pay for under a low one.
  allowance_.add(std::max(0.0, -allowance_.refill(now()) - overdraft - last_bytes_));
  const bool is_ahead = allowance_.balance() < -overdraft;
  Duration pause{};
  if (must_stop(pressure.fullness, static_cast<double>(bytes) / static_cast<double>(capacity), policy) ||
      (is_left_behind &&
       pressure.fullness > (policy == OverloadPolicy::kGap ? kGapGroupsResume : Intake::kSlowFrom))) {
    limit_ = 0;
    pause = kLongestPause;
  } else if (policy == OverloadPolicy::kSlow && is_ahead) {
    pause = std::clamp<Duration>(allowance_.time_to_reach(-overdraft), 100us, kLongestPause);
  }
  if (pause > Duration{}) {
    last_delay_ = now();
  } else {
    last_bytes_ = static_cast<double>(bytes);
    if (policy == OverloadPolicy::kSlow && limit_ < kNoGroupLimit) allowance_.take(last_bytes_);
    recent_.add(bytes);
  }
  return pause;
}

std::optional<double> Throttle::limit() const {
  return last_delay_ && now() - *last_delay_ < 1s ? std::optional(limit_) : std::nullopt;
}

}  // namespace varve
