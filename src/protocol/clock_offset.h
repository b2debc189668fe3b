// A wall clock is kept as its offset from this machine's monotonic clock.
#pragma once

#include <algorithm>

#include "base/util/time.h"

namespace varve {

// No sum of two leads overflows.
constexpr Timestamp kLatestClock{std::chrono::years(140)};

inline Duration offset_of(Timestamp wall, Instant at) {
  return std::clamp(wall, Timestamp{}, kLatestClock).time_since_epoch() - at.time_since_epoch();
}

}  // namespace varve
