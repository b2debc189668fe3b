// What a disk's bytes can show where its stamp cannot: whether it is as the standby left it.
#pragma once

#include "history/standby/redo.h"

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

// Whether these parts of one volume are on its disk. Where checksums cannot show that, history's bytes are
// fetched.
Task<bool> holds(ComparedDisk& disk, Moment& moment, std::vector<SpotRange> parts, Disk& scratch,
                 StepLimits& limits);

// Whether each byte is zero, or what the volume had at one of these moments. It was written last from the
// last.
Task<bool> holds_only_parts_of(StandbyDisk& disk, VolumeId volume,
                               std::span<const std::unique_ptr<Moment>> moments, Disk& scratch,
                               StepLimits& limits);

// The same for what a batch of a first copy replaces. Each byte may be the batch's own, too.
Task<bool> replaces_only_parts_of(StandbyDisk& disk, VolumeId volume, const RedoBatch& batch,
                                  std::span<const std::unique_ptr<Moment>> moments);

Task<bool> is_blank(StandbyDisk& disk, Range range);

}  // namespace varve::standby
