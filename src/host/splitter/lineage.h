// Keeps a disk that was left behind from becoming its volume's present unasked.
//
// A lineage is a random number for one primary with one state directory. The log has that of the last
// attachment. A host that goes back to a snapshot keeps its lineage, and any other disk gets a new one.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// Before an attachment. Gives the note a lineage, which the caller saves. Throws kUsage if this disk may lack
// writes that history has, unless the host's `supersedes_until` is later than those.
Task<> claim_lineage(Replica& replica, const VolumeView& view, Duration patience);

// For the log to know a disk again whose state directory is gone.
inline uint64_t fingerprint(const Primary& primary) { return checksum(Bytes(primary.identity())) | 1; }

}  // namespace varve::splitter
