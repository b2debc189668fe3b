// After some crashes, nothing but the primary's content shows whether history mirrors it: the journals may
// have dropped its last writes, or it may be a clone that lacks them. The note then has a `recheck`.
//
// A change on top of a history that differs would make a moment that no disk has held. So the log takes
// nothing from this splitter until all of the primary has been compared.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

class StartCheck {
 public:
  explicit StartCheck(Replica& replica) : replica_(replica) {}

  // Marks dirty all that is not shown to equal the log's end, outside the ranges that are `in_doubt`. Throws
  // kUnavailable if history fails, or is silent for `patience`. The next call goes on from there.
  Task<> run(const VolumeView& view, std::span<const Range> in_doubt, Duration patience);

 private:
  Task<> compare(const VolumeView& view, const RangeSet& in_doubt);
  Task<uint64_t> compare_ranges(const VolumeView& view, std::vector<Range> ranges);
  Task<> until_silent_for(Duration patience);
  void note_difference(Range range);

  Replica& replica_;
  std::pair<WriteId, uint64_t> end_;  // The volume's last record and its hash,
  uint64_t reached_ = 0;              // and how much has been compared with that history.
  bool is_reading_ = false;           // The primary, whose delays are no silence of history.
};

}  // namespace varve::splitter
