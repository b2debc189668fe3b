// The start of a disk that `protect --from` names: it is served at once, and history is sent only what has
// changed since that point.
#pragma once

#include "host/splitter/content_check.h"

namespace varve::splitter {

// For a disk that is said to hold `point` of its own volume. Compares its start, and leaves the rest to
// OriginWork. Says why if it does not hold it.
Task<std::optional<std::string>> begin_check(Replica& replica, ContentCheck& content, const VolumeView& view,
                                             VolumeAtPoint point, Duration patience);

// `claim` is as in SplitterOptions. Throws kUsage, having changed nothing, unless the disk is empty and the
// point can be read. For a new volume that was added after the claim was acted on, it returns false instead.
Task<bool> begin_fill(Replica& replica, const VolumeView& view, std::string claim, Duration patience);

// Where its first bytes are that are not zeros.
Task<std::optional<uint64_t>> find_data(Primary& disk);

// Throws kUsage for a disk whose fill has not ended, unless it is the volume's present one and has its map.
Task<> refuse_half_a_fill(Replica& replica, const VolumeView& view, bool is_present, bool is_served);

// After the attachment of a disk that has not been served since its origin was named. Leaves dirty only what
// has changed in history since then.
Task<> narrow_copy(Replica& replica, const VolumeView& view, bool was_compared, Duration patience);

}  // namespace varve::splitter
