// The disk cache's slices on disk, and the table that finds them by their marks. Both survive a restart.
#pragma once

#include <deque>

#include "base/runtime/scope.h"
#include "node/reduce/cache_log.h"
#include "node/reduce/mark_table.h"

namespace varve {

class SliceFile {
 public:
  // Positions count all the bytes that were ever written.
  struct Span {
    uint64_t begin = 0;
    uint64_t end = 0;
    auto operator<=>(const Span&) const = default;
  };

  // Its files grow to `size`. Its memory is 0.4% of that.
  SliceFile(Disk& disk, uint64_t size);

  // False while it reads what the last run left, and while the disk is failing.
  bool is_ready() const { return is_open_ && now() >= resting_until_; }
  bool is_behind() const;

  // Returns once what the last run left has been read.
  Task<> wait_until_open();

  Task<> catch_up();

  // Writes in the background.
  void keep(std::vector<Parcel> parcels);

  bool holds(FrameId id) const { return frames_.contains(id); }

  // These need is_ready().
  uint64_t capacity() const { return file_->capacity(); }
  Span extent() const { return {end_ - std::min(end_, capacity()), end_}; }
  Task<Bytes> read(Span span) { return file_->read({span.begin, span.end - span.begin}); }

  // Any thread may use the next two while this permit is held.
  Task<Semaphore::Permit> hold_marks() { return using_marks_.acquire(); }
  void prefetch(uint64_t key) const { marks_.prefetch(key); }
  std::optional<Span> find(uint64_t key) const;

 private:
  Task<> open();
  Task<> write_waiting();
  Task<> write(const Parcel& parcel);
  Task<> apply(std::span<const CacheNote> notes);

  Disk& disk_;
  uint64_t size_;
  std::optional<CircularFile> file_;
  std::optional<CacheLog> log_;
  bool is_open_ = false;
  Signal opened_;
  Instant resting_until_;

  std::deque<Parcel> waiting_;
  Signal has_work_;
  Signal wrote_;

  Semaphore using_marks_{1};  // For the next two, which other threads read.
  uint64_t end_ = 0;
  MarkTable marks_;

  std::set<FrameId> frames_;
  std::deque<std::pair<uint64_t, FrameId>> by_age_;  // With the position of its first slice.

  Scope tasks_;
};

}  // namespace varve
