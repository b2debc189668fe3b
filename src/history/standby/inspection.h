// Reads a standby's disks from outside, while that may be writing them.
#pragma once

#include "history/standby/evidence.h"
#include "history/standby/local_folder.h"

namespace varve::standby {

// Compares each byte with the moment that its disk holds as it is read. Throws kInGap for one that differs,
// as the check of a splitter that took those disks would.
Task<> require_sound_disks(Archive& archive, const LocalFolder& folder, std::string group, Disk& scratch,
                           StepLimits& limits, Duration step_patience);

}  // namespace varve::standby
