// The policies that have thinned a group. A list of points is the outcome of them all, so one that is lost
// with its copy cannot be worked out from today's.
#pragma once

#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

// `left` is what `policy` has just left, at `time`.
void note_thinning(std::vector<Thinning>& thinnings, const GroupPolicy& policy, Timestamp time,
                   const Retention& left);

// The points that they have left of `state`'s history, if `pinned` were pinned all along.
std::vector<Timestamp> replay_thinnings(const std::vector<Thinning>& thinnings, const GroupState& state,
                                        const std::vector<Timestamp>& pinned, const Calendar& calendar);

}  // namespace varve
