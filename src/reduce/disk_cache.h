// What this node wrote or fetched last, in a ring of slices on its own disk. It reaches much further back
// than memory, and gives back only the slices that a batch resembles.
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
  DiskCache(Disk& disk, uint64_t size, std::function<bool(PackId)> is_condemned);

  // What to cut slices with. Nothing while the disk is behind or failing.
  std::optional<uint64_t> seed() const;

  // Writes in the background.
  void keep(std::vector<Parcel> parcels);

  bool holds(FrameId id) const { return parcels_of_.contains(id); }
  void forget(PackId pack);

  // What it can take before it drops anything.
  uint64_t room() const { return capacity_ - std::min(end_, capacity_); }

  // Reads up to `budget` bytes of the slices that may share data with the batch, and that `memory` lacks.
  // Those that it has are kept there. Nobody else may use `memory` meanwhile.
  Task<std::vector<OldFrame>> recall(const Batch& batch, FrameCache& memory, size_t budget);

 private:
  // Positions count all the bytes that were ever written.
  struct Span {
    uint64_t begin = 0;
    uint64_t end = 0;
    auto operator<=>(const Span&) const = default;
  };
  using Spans = std::span<const Span>;
  struct Written {
    Span span;
    FrameId frame;
  };

  Task<> write_waiting();
  Task<> write(const Parcel& parcel);
  Task<> grow_to(uint64_t size);
  std::vector<Span> look_up(const Batch& batch, size_t share) const;
  std::vector<Span> lacking(std::vector<Span> slices, FrameCache& memory, size_t budget) const;
  std::vector<Spans> plan_reads(Spans slices) const;
  Task<> load(std::span<const Spans> reads, uint64_t seed, std::vector<OldFrame>& found);
  Task<> drop_unusable(std::vector<OldFrame>& slices);

  Disk& disk_;
  uint64_t capacity_;
  std::function<bool(PackId)> is_condemned_;
  std::set<PackId> forgotten_;  // But not condemned.
  uint64_t seed_ = runtime().random();
  std::unique_ptr<File> file_;
  Instant resting_until_;

  std::deque<Parcel> waiting_;
  Signal has_work_;

  Semaphore using_tables_{1};  // For the next three, which other threads read.
  uint64_t end_ = 0;
  std::deque<Written> written_;  // Oldest first.
  MarkTable marks_;
  std::map<FrameId, size_t> parcels_of_;
  Scope tasks_;
};

}  // namespace varve
