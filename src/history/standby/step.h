// Takes a group's disks from whatever they hold to one moment, all of them or none.
#pragma once

#include "history/standby/note.h"

namespace varve::standby {

// What the steps of all groups share.
struct StepLimits {
  explicit StepLimits(uint64_t memory) : batch_bytes(memory / kBatches), fetches(memory) {}

  static constexpr size_t kBatches = 16;
  size_t batch_bytes;
  FetchQueue fetches;
  Semaphore short_steps{64};
  Semaphore long_steps{8};  // They read or write whole disks, and must not hold the others up.
};

struct StepResult {
  uint64_t moved_bytes = 0;
  uint64_t rotten_disks = 0;
  std::vector<std::string> saved;  // Paths of files with what was overwritten.
};

// The note must have no pending step. It gets one, whose disks are returned in `disks`: save the note, and
// pass both to finish_step(). Until then no disk that holds anything worth keeping has been written. If it
// throws, load the note again.
//
// With `drops_differences`, disks that the note does not know hold nothing worth keeping.
Task<StepResult> prepare_step(Folder& folder, StandbyNote& note, Moment& target, Held held, OpenDisks& disks,
                              StepLimits& limits, bool drops_differences);

// Whether a part of one volume is on its disk. Where checksums cannot show that, history's bytes are fetched.
Task<bool> holds(StandbyDisk& disk, Moment& moment, SpotRange part, Folder& folder, StepLimits& limits);

// Whether history no longer has the writes of a moment that was once a point.
bool is_lost(const Held& held, const GroupState& state);

}  // namespace varve::standby
