// A failover does not wait for a silent copy, though those that answer may have gone back and forgotten saved
// writes. So later moments are unproven until each splitter has vouched, or until that copy is heard here.
#pragma once

#include "node/log/write_admission.h"

namespace varve {

// Whether any volume's present is unproven. For so long the silent copies keep their records, and are asked.
bool may_lack_writes(const GroupState& state);

// Asks each of Placement::unheard. Writes that the log lacks are appended: after a gap, if that journal shows
// that they were committed.
Task<> hear_late_copies(LogContext& context, Leader& leader, WriteAdmission& admission);

}  // namespace varve
