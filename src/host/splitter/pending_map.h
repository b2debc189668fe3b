// The ranges of a disk that are not yet known to hold its origin, kept in the state directory. Memory follows
// the file, so nothing is ever done on the word of a change that a crash could take back.
#pragma once

#include <deque>

#include "base/io/disk.h"
#include "base/runtime/scope.h"
#include "base/util/range_set.h"

namespace varve::splitter {

// What is about to replace a mark. A check of an earlier format kept here what its writes had replaced.
struct OverwrittenSum {
  Range range;
  uint64_t checksum = 0;

  static OverwrittenSum of(uint64_t offset, ByteView content);
};

// One entry of the file.
struct PendingChange {
  uint64_t map = 0;  // Random, and the same in all of them.
  uint64_t file_size = 0;
  std::vector<Range> added;
  std::vector<Range> removed;
  std::vector<OverwrittenSum> sums;
  uint64_t compared_sums = 0;  // So many of the oldest go. No longer written.
  std::vector<Range> begun;    // The disk is about to be written there.
  bool lists_begun = false;    // Release 0.4.0 did not.
};

std::string make_entry(const PendingChange& change);

struct Pending {
  RangeSet ranges;
  uint64_t bytes = 0;
  std::deque<OverwrittenSum> sums;
  RangeSet begun;  // Part of `ranges`. In the rest the disk is as it came, but for a fill's marks.

  void apply(const PendingChange& change);
};

// Nothing if the file is another map's, is cut short, or is damaged before its last entry.
std::optional<Pending> read_pending(const Bytes& file, uint64_t map);

class PendingMap {
 public:
  PendingMap(Disk& disk, std::string name);

  // No change may be under way during these two.
  Task<> create(uint64_t map, std::vector<Range> ranges, bool are_begun = false);
  Task<bool> load(uint64_t map);  // False if it is lost.

  Task<> discard();  // Once the changes that are under way have ended.

  // Returns once it is durable. If it throws, only a restart may still find it made.
  Task<> commit(PendingChange change);

  const Pending* operator->() const { return &pending_; }

  // Each commit adds what it has removed. See OriginDisk::save_progress_in().
  RangeSet unsaved;

 private:
  Task<> keep_writing();
  Task<> append(PendingChange& change);
  Task<> rewrite(uint64_t room);

  Disk& disk_;
  std::string name_;
  uint64_t map_ = 0;
  Pending pending_;
  std::unique_ptr<File> file_;  // Null unless it ends at `end_` with a whole entry.
  uint64_t end_ = 0;
  Semaphore appending_{1};
  PendingChange next_;  // Changes that wait together share an entry.
  std::vector<Promise<>> waiting_;
  Signal wanted_;
  Scope writer_;
};

}  // namespace varve::splitter
