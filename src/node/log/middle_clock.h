// The middle of clocks that are each known only to within a round trip.
#pragma once

#include <algorithm>
#include <vector>

#include "node/log/host_clocks.h"

namespace varve {

// This close to the others, a node's own clock is the best that it can know.
constexpr Duration kAgreement = 1ms;

// The two in the middle, which are the same for an odd count.
inline std::pair<Duration, Duration> medians_of(std::vector<Duration> offsets) {
  std::ranges::sort(offsets);
  return {offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2]};
}

// Beside many wrong clocks the median is the outermost of the right ones, which is often a guess at one that
// answered slowly. If most clocks rule it out, the nearest of `offsets` that most allow takes its place.
inline Duration nearest_that_most_allow(Duration median, std::vector<Duration> offsets,
                                        const std::vector<LeadBounds>& clocks) {
  std::ranges::sort(offsets, {}, [&](Duration offset) { return std::pair(abs(offset - median), offset); });
  for (const Duration slack : {Duration{}, kAgreement}) {
    for (const Duration offset : offsets) {
      const size_t allowing = std::ranges::count_if(clocks, [&](const LeadBounds& clock) {
        return clock.least - slack <= offset && offset <= clock.most + slack;
      });
      if (allowing * 2 > clocks.size()) return offset;
    }
  }
  return median;
}

}  // namespace varve
