// Finds where disks differ from a moment by the checksums that history keeps, so it downloads no data.
#pragma once

#include "base/util/range_set.h"
#include "history/restore.h"

namespace varve {

class ComparedDisk {
 public:
  virtual ~ComparedDisk() = default;

  // Shorter only at the disk's end.
  virtual Task<Bytes> read(Range range) = 0;

  // All from `offset` up to the result is zeros. It need not know, and may return `offset`.
  virtual Task<uint64_t> skip_hole(uint64_t offset) { co_return offset; }

  // As read(), but a page that cannot be read is given as text that says so, which differs from all history.
  // Rot shows so on many disks, and a write mends it. Throws once there are too many for that.
  Task<Bytes> read_or_mark(Range range);

  // The pages that it has found.
  std::vector<Range> unreadable() const { return unreadable_.parts_in({0, UINT64_MAX}); }
  std::vector<Range> readable_in(Range range) const { return unreadable_.gaps_in(range); }

 private:
  RangeSet unreadable_;
  uint64_t failed_pages_ = 0;
};

using ComparedDisks = std::map<VolumeId, ComparedDisk*>;

// Gives `differs` all extents of `parts`, or of the whole volumes if there are none, but those that 64 bits
// of checksums show the disks to hold. Returns how many of the volumes' bytes there are not zeros.
Task<uint64_t> find_differing(Moment& moment, ComparedDisks disks, Disk& scratch, ExtentSink differs,
                              std::vector<SpotRange> parts = {});

// Reads a range in order, but for its holes, until `use` returns false. It marks what cannot be read.
Task<> read_data(ComparedDisk& disk, Range range, std::function<Task<bool>(uint64_t, Bytes)> use);

}  // namespace varve
