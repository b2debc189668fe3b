// Writes a redo to the disks. Another machine's writes to a device move no stamp, so what a batch replaces
// there is read again just before it is written.
#pragma once

#include "history/standby/redo.h"

namespace varve::standby {

// Fills in `replaced`. Call it before those bytes are checked or saved. No two batches may overlap.
Task<> note_replaced(RedoBatch& batch, const OpenDisks& disks);

// Stops before a batch that would replace other bytes than it should, and returns their volume. If an earlier
// replay was cut short, such bytes may be its own. So those that are there at the start are saved instead.
Task<std::optional<VolumeId>> replay(Folder& folder, const Redo& redo, const Shapes& volumes,
                                     const OpenDisks& disks, bool was_cut_short);

}  // namespace varve::standby
