// The literals of the frames that this node wrote or fetched last, in a ring of slices on its own disk. It
// reaches much further back than memory, and gives back only the slices that a batch resembles.
//
// It starts empty, and every slice is checked when it is read. So a disk that is slow, full, old or damaged
// costs bytes only.
#pragma once

#include <deque>

#include "base/disk.h"
#include "base/scope.h"
#include "reduce/batch.h"
#include "reduce/mark_table.h"

namespace varve {

class DiskCache {
 public:
  // Its one file grows to `size`. Its memory is 0.4% of that.
  DiskCache(Disk& disk, uint64_t size);

  // Writes a finished frame in the background, unless too many wait already.
  void keep(std::shared_ptr<const CachedFrame> frame);

  bool holds(FrameId id) const { return held_.contains(id); }
  void forget(PackId pack);

  // What it can take before it drops anything.
  uint64_t room() const;

  // Reads up to `budget` bytes of the slices that may share data with the batch, and that `memory` lacks.
  // Another thread reads `memory` meanwhile.
  Task<std::vector<OldFrame>> recall(const Batch& batch, FrameCache& memory, size_t budget,
                                     std::function<bool(PackId)> is_condemned);

 private:
  // A frame's slices, which are numbered as they are written.
  struct Extent {
    FrameName name;
    uint64_t first = 0;
    uint64_t end = 0;
  };

  Task<> write_waiting();
  Task<> write(const CachedFrame& frame);
  Task<> make_room(size_t slices);
  std::vector<uint64_t> look_up(const Batch& batch, size_t share, const FrameCache& memory) const;
  const Extent* extent_of(uint64_t slice) const;
  Task<> read(Extent run, std::vector<OldFrame>& found);

  Disk& disk_;
  uint64_t capacity_;  // In slices.
  uint64_t seed_ = runtime().random();
  std::unique_ptr<File> file_;
  uint64_t next_ = 0;  // The next slice's number.

  std::deque<std::shared_ptr<const CachedFrame>> waiting_;
  size_t waiting_bytes_ = 0;
  Signal has_work_;

  std::deque<Extent> extents_;  // Oldest first.
  std::map<FrameId, uint64_t> held_;  // Its first slice; kWaiting until it is written.
  MarkTable marks_;
  Semaphore using_marks_{1};
  Instant resting_until_;
  Scope tasks_;
};

}  // namespace varve
