// A splitter before 0.4.0 acknowledged writes from the page cache, and rolled them forward after a crash. A
// start no longer writes a primary, so one that such a splitter left short of saved writes is refused.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// Compares the primary with what the log has changed since the note's checkpoint. Throws kUsage if they
// differ, unless the operator has chosen the primary.
Task<> take_over_older_note(Replica& replica, const VolumeView& view, Duration patience);

}  // namespace varve::splitter
