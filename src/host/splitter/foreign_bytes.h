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
  struct Suspect {
    uint64_t offset = 0;
    Bytes content;               // The primary's.
    std::vector<bool> is_known;  // For each byte: a version since the floor has it.
    bool is_explained() const { return std::ranges::count(is_known, false) == 0; }
    void compare_with(const VolumeRun& run);
  };

  void keep_in_sample(const VolumeRun& run);
  Task<> question(VolumeRun newest);
  Task<> compare_with_writes(Suspect& suspect, Position after, Position until, VolumeRuns written);
  Task<std::pair<Position, VolumeRuns>> read_part(const Suspect& suspect, Position after, Position until);
  Task<> compare_with_version(Suspect& suspect, Position at);
  Task<VolumeRuns> read(const Suspect& suspect, Position since, Position at);

  Replica& replica_;
  ReadVolumeRequest changes_;
  Position floor_;
  std::optional<RangeSet> after_floor_;
  std::multimap<uint64_t, VolumeRun> sample_;  // Of what the primary lacks, by rank.
  size_t searches_ = 0;
  Semaphore reading_{16};
  Promise<> proof_;
};

}  // namespace varve::splitter
