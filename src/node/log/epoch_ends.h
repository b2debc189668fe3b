// Which of a journal's records the log has taken. Only those may be dropped unread: see leftovers.h.
#pragma once

#include "node/log/peer_messages.h"

namespace varve {

constexpr Position kEveryPosition{UINT64_MAX / 2};

// For the placement that follows `old`, once it has its spans, and begins with `opened`. A log that has lost
// records may cut earlier epochs short too.
void note_end(Placement& next, const Placement& old, EpochEnd end, const GroupState& opened,
              Position released);

// Nothing if the placement never knew that epoch, or has forgotten it.
std::optional<EpochEnd> find_end(const Placement& placement, Epoch epoch);

// A moment by which that record had been saved, if it ever was, and which needs no clock but the log's own.
// Timestamp::max() if the placement knows of none.
Timestamp ended_by(const Placement& placement, Epoch epoch, Position position);

// What `node` may drop. The placement must be no older than the release.
TrimRequest make_trim(GroupId group, const Placement& placement, Position released, const NodeName& node);

}  // namespace varve
