// Finds where disks differ from a moment by the checksums that history keeps, so it downloads no data.
#pragma once

#include "history/restore.h"

namespace varve {

class ComparedDisk {
 public:
  virtual ~ComparedDisk() = default;

  // Shorter only at the disk's end.
  virtual Task<Bytes> read(Range range) = 0;

  // All from `offset` up to the result is zeros. It need not know, and may return `offset`.
  virtual Task<uint64_t> skip_hole(uint64_t offset) { co_return offset; }
};

using ComparedDisks = std::map<VolumeId, ComparedDisk*>;

// Gives `differs` all extents within `bounds` but those that 64 bits of checksums show the disks to hold.
// Returns how many of the volumes' bytes there are not zeros.
Task<uint64_t> find_differing(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs,
                              SpotRange bounds = {});

// Reads a range in order, but for its holes, until `use` returns false.
Task<> read_data(ComparedDisk& disk, Range range, std::function<Task<bool>(uint64_t, Bytes)> use);

}  // namespace varve
