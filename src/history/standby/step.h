// Takes a group's disks from whatever they hold to one moment, all of them or none.
#pragma once

#include "history/standby/device_copy.h"
#include "history/standby/evidence.h"
#include "history/standby/note.h"

namespace varve::standby {

struct StepResult {
  uint64_t moved_bytes = 0;
  uint64_t rotten_disks = 0;
  std::vector<std::string> saved;  // Paths of files with what was overwritten.
};

struct StepConsent {
  bool takes_back = false;         // No disk counts as known, and a release ends.
  bool drops_differences = false;  // Disks that are not known hold nothing worth keeping.
};

// What outlasts a step that fails or is cancelled.
struct StepInHand {
  OpenDisks disks;
  std::map<VolumeId, std::string> copying;  // The volumes whose first copies it has begun or taken up.
  std::map<VolumeId, DeviceCopy> devices;   // Of those.
  bool is_writing = false;                  // While this is set, it should not be cancelled.
};

// `held` describes `target`. Until its last writes, the stored note and the disks that hold anything worth
// keeping stay at their moment. If it throws, load the note again.
Task<StepResult> take_step(Folder& folder, StandbyNote& note, Moment& target, Held held, StepInHand& hand,
                           StepLimits& limits, StepConsent consent);

// Call it after each step, however that has ended. It notes how unfinished copies were left.
Task<> put_down(Folder& folder, StepInHand hand);

}  // namespace varve::standby
