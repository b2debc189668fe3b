// The journal's files: which are in use, which are free, and the one that is ready for the writer.
// Preparing, listing and freeing them happens in the background, so an append waits for none of it.
//
// A segment whose last pin has gone is released: it counts as free, and is no part of any log. But healing
// can read it, also after a restart, until its room is needed.
#pragma once

#include <list>
#include <set>

#include "base/runtime/sync.h"
#include "node/journal/primer.h"
#include "node/journal/recovery.h"

namespace varve::journal {

// It must outlive its pins.
class SegmentPool {
 public:
  SegmentPool(Disk& disk, uint64_t capacity);

  // Returns the segments that the disk holds, oldest first, all sealed.
  Task<std::vector<Pin>> open();

  // Runs until the disk fails.
  Task<> maintain();

  // These two wait while the disk is full.
  Task<Pin> take_empty();
  Task<> extend(Segment& segment, uint64_t size);

  Primer& primer() { return primer_; }

  // All its batches are synced.
  void seal(Segment& segment, uint64_t length);

  // Of all segments, released or not, the one with the group's first record at or after `from`, and the
  // stretch from that record on. Null if there is none. Its file is not reused while the pointer is held.
  std::pair<std::shared_ptr<Segment>, Stretch> find_any(GroupId group, Position from);

  uint64_t identity(StreamId stream) const;
  uint64_t segment_size() const { return segment_size_; }
  uint64_t sealed_bytes() const { return sealed_bytes_; }

  // Less than was asked for while the disk is full.
  uint64_t capacity() const { return ceiling_ ? std::min(*ceiling_, capacity_) : capacity_; }
  uint64_t full_capacity() const { return capacity_; }

  // Beyond the capacity. A journal that has been made smaller than what it holds has it too.
  uint64_t emergency_room() const { return ceiling_ ? 0 : (capacity_ / 8) + excess_; }

 private:
  Pin pin(Segment& segment);
  std::shared_ptr<Segment> keep_file(Segment& segment);
  bool reclaim();
  void wake();
  uint64_t allocated() const;
  void note_full_disk();
  Task<> open_files(Manifest manifest);
  Task<> load_released();
  void disown(const HiddenEnds& hidden);
  Task<> save_manifest();
  Task<> release_unpinned();
  Task<SegmentFiles> take_files();
  Task<> prepare_spare(uint64_t size);
  Task<bool> found_room_for_spare();
  Task<> prime();
  Task<> remove_free_file();
  Task<> save_next_table();

  Disk& disk_;
  const uint64_t capacity_;
  const uint64_t segment_size_;
  ManifestFiles manifest_files_;
  uint64_t identity_ = 0;
  std::map<StreamId, uint64_t> other_identities_;
  uint64_t next_sequence_ = 1;

  std::list<Segment> segments_;         // Those of the manifest, in order.
  std::set<uint64_t> unpinned_;         // Their sequence numbers.
  std::list<Segment> released_;         // In the order of their release.
  std::multiset<const Segment*> kept_;  // See keep_file().
  std::vector<SegmentFiles> free_;
  uint32_t next_file_ = 1;
  uint64_t sealed_bytes_ = 0;
  uint64_t excess_ = 0;  // What it held beyond its capacity at the start, and still does.

  Segment* spare_ = nullptr;
  bool writer_waits_ = false;
  bool has_given_any_ = false;
  Signal spare_ready_;
  Primer primer_;

  std::optional<uint64_t> ceiling_;
  Instant ceiling_expires_;
  bool has_work_ = true;
  Signal work_;
};

}  // namespace varve::journal
