// The time by which a group's history expires. It follows the cluster's clock, but no faster than time
// passes on the shippers' monotonic clocks, so a clock that jumps forward expires nothing.
#pragma once

#include <algorithm>

#include "format/group.h"

namespace varve {

struct RetentionClock {
  Timestamp now;

  // A jump, or a time with no shipper, leaves `now` behind. So a later reading of the cluster's clock runs
  // beside it, and takes its place once all history from before that reading has truly expired.
  Timestamp successor;
  Duration successor_age{};

  void advance(Duration elapsed, Timestamp cluster_time, const GroupPolicy& policy) {
    now = std::min(now + elapsed, cluster_time);
    successor = std::min(successor + elapsed, cluster_time);
    successor_age += elapsed;
    Duration longest = policy.keep_all;
    for (const RetentionTier& tier : policy.keep) longest = std::max(longest, tier.span);
    if (successor_age >= longest) *this = {successor, cluster_time, {}};
  }
};

}  // namespace varve
