// Where a volume's next writes are likely to go: the regions that many of its last ones went to, and what
// lies just ahead of a sequential run. It is never over 12 MiB, and is empty soon after the last write.
#pragma once

#include <set>
#include <unordered_map>

#include "base/runtime/runtime.h"
#include "base/util/fifo.h"
#include "base/util/range_set.h"

namespace varve::splitter {

constexpr Duration kStaysHot = 200ms;

class HotRanges {
 public:
  // For a write of at most a MiB. Returns whether the run has come so far that more lies ahead of it.
  bool note(Range write, bool is_in_run);

  RangeSet current();

 private:
  struct Seen {
    uint64_t region = 0;
    Instant at;
  };

  void forget_old();

  Fifo<Seen> recent_;
  std::unordered_map<uint64_t, uint32_t> counts_;  // Of those, by region.
  std::set<uint64_t> hot_;                         // Each stays until its count is zero.
  Range ahead_;
  Instant ran_at_;
};

}  // namespace varve::splitter
