// A failover does not wait for a silent copy, though those that answer may have gone back and forgotten saved
// writes. So later moments are unproven until each splitter has vouched, or until that copy is heard here.
#pragma once

#include "node/log/write_admission.h"

namespace varve {

bool awaits_copies(const GroupState& state);

// Asks each of Placement::unheard, if a volume still waits for them. Writes that the log lacks are appended:
// after a gap, if that journal shows that they were committed.
Task<> hear_late_copies(LogContext& context, Leader& leader, WriteAdmission& admission);

}  // namespace varve
