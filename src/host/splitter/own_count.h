// Bounds what a splitter's own edits may yet add to the kernel's count of a device's written sectors, so that
// the next start can tell them from a restore's. The cache merges writes, so their sum would be far too much.
#pragma once

#include <span>

#include "host/splitter/primary.h"

namespace varve::splitter {

// The unit of the kernel's count, whatever a device's own sectors are.
constexpr uint64_t kCountedSector = 512;

// It does nothing for a primary that has no count. Batches are numbered from 1, in order.
class OwnCount {
 public:
  void before_edits(std::span<const Edit> edits, uint64_t batch, uint64_t size);
  void after_edits() { under_way_ = 0; }
  void note_synced(uint64_t batch) { synced_ = batch; }

  // Around each reading of the traces, one at a time.
  void before_reading();
  void after_reading(const Traces& traces);

  // The count at the last reading, and the most bytes that all edits so far can add to it.
  uint64_t sectors() const { return sectors_.value_or(0); }
  uint64_t bytes_to_come() const { return to_come_; }

  // True each time a quarter of the size has been edited. Those two must then be noted before the edits.
  bool take_need_to_note(uint64_t size);

 private:
  struct Stretch {
    uint64_t batch = 0;  // The last that wrote here.
    uint64_t cached = 0;
  };

  std::optional<uint64_t> sectors_;
  std::vector<Stretch> stretches_;
  uint64_t synced_ = 0;
  uint64_t under_way_ = 0;
  uint64_t to_come_ = 0;
  uint64_t unsynced_ = 0;  // When the last reading began, with all edits since.
  uint64_t unnoted_ = 0;
};

}  // namespace varve::splitter
