// The start of a disk that `protect --from` names: it is served at once, and history is sent only what has
// changed since that point. docs/design/origins.md has the states that a disk goes through.
#pragma once

#include "host/splitter/content_check.h"

namespace varve::splitter {

// For a disk that is said to hold a point of its own volume. Compares its start, and leaves the rest to
// OriginWork. Throws kUsage if it does not hold it. False if that point does not have the volume.
Task<bool> begin_check(Replica& replica, ContentCheck& content, const VolumeView& view, Claim claim,
                       Duration patience);

// Throws kUsage, having changed nothing, unless the disk is empty and the point can be read. For a new volume
// that was added after the claim was acted on, it returns false instead.
Task<bool> begin_fill(Replica& replica, const VolumeView& view, Claim claim, Duration patience);

// These throw what those two would for a wrong disk or point, and change nothing.
Task<> rehearse_check(Replica& replica, const VolumeView& view, Claim claim, Duration patience);
Task<> rehearse_fill(Replica& replica, const VolumeView& view, Claim claim, Duration patience);

// For a fill or a check that an earlier process began, and never served. It goes on only if it is asked for
// again, and its disk holds nothing but what that process put there.
Task<bool> can_resume_unserved(Replica& replica, const VolumeView& view);

// Where its first bytes are that are not zeros.
Task<std::optional<uint64_t>> find_data(Primary& disk, uint64_t most_bytes = UINT64_MAX);

// Throws kUsage for a disk whose fill has not ended, unless it is the volume's present one and has its map.
// So it does for one whose check cannot go on, if nothing else could prove it.
Task<> refuse_half_a_fill(Replica& replica, const VolumeView& view, bool is_present, bool is_served);

// After the attachment of a disk that has not been served since its origin was named. Leaves dirty only what
// has changed in history since then.
Task<> narrow_copy(Replica& replica, const VolumeView& view, Duration patience);

}  // namespace varve::splitter
