// Bounds the number of a group's gaps and stretches of doubt, by joining neighbours. The moments between them
// get their verdict.
#pragma once

#include "stored/timeline/retention.h"

namespace varve {

// With no more than this, every outage is listed as it happened.
constexpr size_t kOutagesListedExactly = 2'000;

// With no more than this, only history that retention has let go is given up.
constexpr size_t kOutagesWithoutLoss = 10'000;
static_assert(kOutagesListedExactly < kOutagesWithoutLoss && kOutagesWithoutLoss < kMaxOutages);

inline bool has_many_outages(const GroupState& state) {
  return std::max({state.gaps.size(), state.first_copies.size(), state.unproven.size(),
                   state.suspect.size()}) > kOutagesListedExactly;
}

// Gives up the expired stretches, then the shortest without a point that thinning has kept, but never one
// that holds a time of `named`, which is in order. Returns whether anything changed.
bool merge_outages(GroupState& state, const Retention& kept, std::span<const Timestamp> named);

}  // namespace varve
