// A moment outside the gaps is exact or doubtful. Readers refuse the doubtful ones, unless an operator asks
// for one. Each view below is a state for the functions of stored/timeline/retention.h, and is never stored.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// The unproven stretches that will never be proved. In order, and disjoint.
std::vector<Outage> unproven_for_good(const GroupState& state);

// The moments that may lack acknowledged writes, or be torn: the unproven ones, and those since a host that
// may bypass was last heard. In order, and disjoint.
std::vector<Outage> doubtful_stretches(const GroupState& state);

// Its points are the exact moments.
GroupState exact_view(GroupState state);

// The same, if no silent host has bypassed the log.
GroupState view_without_bypasses(GroupState state);

// Its points are all that `--unproven` gives: every moment outside the gaps, first copies and rollbacks.
GroupState unproven_view(GroupState state);

// A silent host's `latest` is dated when it was last heard, and not when its promise ran out.
Timestamp date_of_latest(Timestamp time, const GroupState& state);

// Whether `moment` is in a doubt that a splitter's vouch, comparison or check is still to settle.
bool awaits_proof(const VolumeState& volume, Timestamp moment);

// Why a doubtful moment is so.
std::string explain_doubt(const GroupState& state, Timestamp moment);

}  // namespace varve
