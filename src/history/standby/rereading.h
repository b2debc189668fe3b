// A disk can change with no trace in its stamp, so a standby keeps reading its disks back, in passes.
// See docs/design/standby.md.
#pragma once

#include "history/standby/note.h"

namespace varve::standby {

// The part of a volume to read next, if it is due by `present`. A pass is spread over the second half of
// `within` after the last one began, so no byte goes unread for longer than that.
std::optional<SpotRange> due_slice(const StandbyNote& note, Duration within, Timestamp present);

// Notes that the slice was right, in a reading that began at that time.
void note_slice(StandbyNote& note, SpotRange slice, Timestamp began);

}  // namespace varve::standby
