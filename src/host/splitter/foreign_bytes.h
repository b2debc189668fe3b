// Looks for proof that another program has written where a roll forward is about to. Whatever cannot be read,
// from the primary or from history, proves nothing.
#pragma once

#include "base/util/range_set.h"
#include "host/splitter/replica.h"

namespace varve::splitter {

// The parts of `changes`, of up to a page each, that the primary does not hold. It leaves out what is dirty,
// and all but the start of a long run of zeros.
Task<std::vector<VolumeRun>> find_lacking(Primary& primary, const DirtyMap& dirty, const VolumeRuns& changes);

class ForeignBytes {
 public:
  // `changes` is what is to be rolled forward. The primary durably held all up to `floor`. If that is later
  // than where `changes` begins, `after_floor` has what the log has changed since.
  ForeignBytes(Replica& replica, ReadVolumeRequest changes, Position floor,
               std::optional<RangeSet> after_floor)
      : replica_(replica),
        changes_(std::move(changes)),
        floor_(floor),
        after_floor_(std::move(after_floor)) {}

  // Call it with all of the changes, before any is made.
  Task<> examine(const DirtyMap& dirty, const VolumeRuns& changes);

  // Whether the primary lacks a write that it had flushed, or holds a byte that the log has never had there.
  Task<bool> are_proven();

 private:
  Task<> inquire();
  Task<> ask_about(std::span<const Range> pages);

  Replica& replica_;
  ReadVolumeRequest changes_;
  Position floor_;
  std::optional<RangeSet> after_floor_;
  std::vector<Range> lacking_;
  Promise<> proof_;
};

}  // namespace varve::splitter
