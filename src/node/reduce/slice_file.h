// The disk cache's slices on disk, and the table that finds them by their marks. Both survive a restart.
// Slices form one stream, which is cut into zones. The file keeps the zones that are worth most.
//
// A slice takes its place in the stream, and can be found, before it is written. Until then it is read from
// memory.
#pragma once

#include <deque>

#include "base/io/circular_file.h"
#include "base/runtime/scope.h"
#include "node/reduce/mark_table.h"
#include "node/reduce/zone_notes.h"

namespace varve {

class SliceFile {
 public:
  // Positions count all the bytes that were ever written. A slice's span may reach a little past its end.
  struct Span {
    uint64_t begin = 0;
    uint64_t end = 0;
    auto operator<=>(const Span&) const = default;
  };

  struct Marked {
    Span slice;
    bool is_held = false;
    bool is_first =
        false;  // Only first marks count as a zone's use, since its others may have left the table.
  };

  // One in so many first marks is kept after its slice has left.
  static constexpr uint32_t kMarksForWatched = 16;

  // Its files grow to `size`. See cache_memory.h for its memory.
  SliceFile(Disk& disk, uint64_t size);

  // False while it reads what the last run left, and while the disk is failing.
  bool is_ready() const { return is_open_ && now() >= resting_until_; }
  bool is_behind() const;

  // Returns once what the last run left has been read.
  Task<> wait_until_open();

  Task<> catch_up();

  bool holds(FrameId id) const;

  // Of the parcels that have a place, and are still in memory.
  size_t unwritten_bytes() const { return unwritten_bytes_; }

  // The rest needs is_ready().

  // Returns their positions. Give each to write() or drop() later.
  Task<std::vector<uint64_t>> place(std::vector<Parcel> parcels);

  // In the background. A zone that has left by then is not written.
  void write(std::span<const uint64_t> positions);
  void drop(std::span<const uint64_t> positions);

  bool is_in_memory(uint64_t position) const { return !unwritten_from(position).empty(); }

  const Zones& zones() const { return *zones_; }
  void used(uint64_t zone, Zones::Use use) { zones_->used(zone, use); }
  Span extent() const { return {zones_->oldest_known() * kZoneSize, end_}; }

  // The first stretch from `position` on that is on the disk without a break, up to `most` bytes.
  Span held_from(uint64_t position, size_t most) const;

  // Shorter if a part has left. A slot that is taken meanwhile gives other bytes, so check them.
  Task<Bytes> read(Span span);

  // Any thread may use the next three while this permit is held.
  Task<Semaphore::Permit> hold_marks() { return using_marks_.acquire(); }
  void prefetch(uint64_t key) const { marks_.prefetch(key); }
  std::optional<Span> find(uint64_t key) const;
  std::optional<Marked> find_held_or_watched(uint64_t key) const;

 private:
  // A zone that is still being filled or written.
  struct OpenZone {
    ZoneNotes written;
    bool is_saved = true;
    size_t unwritten_parts = 0;
    uint32_t slices = 0;
    std::map<SliceKind, size_t> filled_by;
  };

  Bytes unwritten_from(uint64_t position) const;
  uint64_t age_of(const MarkTable::Entry& entry) const;
  std::optional<Marked> slice_of(const MarkTable::Entry& entry) const;
  Task<> open();
  Task<> for_each_saved(std::function<void(uint32_t slot, const ZoneNotes&)> visit);
  Task<> write_waiting();
  void take_place(const Parcel& parcel);
  Task<> write_parcel(uint64_t position);
  Task<bool> write_part(uint64_t position, Bytes part);
  void release(uint64_t position);
  Task<> save_notes(uint64_t first_zone, uint64_t last_zone);
  void note_frames(const std::set<FrameId>& frames, uint64_t zone);
  void put_marks(std::span<const SliceMark> marks, uint64_t origin, std::map<uint64_t, Zones::Use>& losses);

  Disk& disk_;
  uint64_t size_;
  uint64_t seed_ = 0;
  std::unique_ptr<CircularFile> file_;
  std::unique_ptr<CircularFile> notes_file_;
  bool is_open_ = false;
  Signal opened_;
  Instant resting_until_;

  std::map<uint64_t, Parcel> unwritten_;  // By position.
  size_t unwritten_bytes_ = 0;
  std::deque<uint64_t> waiting_;  // For the disk.
  Signal has_work_;
  Signal wrote_;
  std::map<uint64_t, OpenZone> open_zones_;

  Semaphore using_marks_{1};  // For the next three, which other threads read.
  uint64_t end_ = 0;
  MarkTable marks_;
  std::unique_ptr<Zones> zones_;

  std::map<FrameId, uint64_t> frames_;  // With the last zone that has its slices.
  std::deque<FrameId> by_age_;

  Scope tasks_;
};

}  // namespace varve
