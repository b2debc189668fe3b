// Changes to a served volume: a local image, and the ranges in which it hides the moment.
#pragma once

#include <atomic>
#include <mutex>

#include "base/util/range_set.h"
#include "history/image.h"
#include "history/page_sums.h"

namespace varve {

class Overlay {
 public:
  // With a `log`, a change is durable, and its range is in the log, before it is acknowledged: a client that
  // reconnects is never told that the server has restarted. The ranges that the log has are taken up again.
  // So is its checksum, in a file beside the log.
  Overlay(const std::filesystem::path& image, uint64_t size, const std::optional<std::filesystem::path>& log);

  // The ranges that such a log has. It blocks.
  static RangeSet changes_in(const std::filesystem::path& log);

  const std::filesystem::path& path() const { return image_.path(); }
  uint64_t free_room() const { return image_.free_room(); }

  // The parts of a range that the image holds, in order.
  std::vector<Range> held(uint64_t offset, uint64_t length) const;

  Task<Bytes> read(Range range);
  Task<> write(uint64_t offset, Bytes content);
  Task<> zero(uint64_t offset, uint64_t length);
  Task<> flush();

  // These copy the moment into the image, around what has been changed.
  Task<> fill(std::vector<Filled> parts);
  Task<> fill_zeros(Extents holes);

  // Before the copy: writes the start of `content` in each place, around what has been changed. No read sees
  // it, and it stays until the rest of the copy is durable.
  Task<> stamp(std::vector<Range> places, Bytes content);

  // If set, it is awaited before each change begins. Zeroing has no content.
  std::function<Task<>(Range range, Bytes content)> before_change;

  // The moment has been copied, so the image holds everything.
  Task<> finish_filling();

 private:
  using UsePart = std::function<void(Image&, Range part, uint64_t offset)>;

  Task<> change(Range range, Bytes content, UsePart make);

  // Calls `use` for each part of `range`, with the image that holds it and its offset there.
  void for_each_part(Range range, const UsePart& use);
  void copy(Range range, const Bytes& content);
  void claim(Range range);
  void append_to_log(const std::vector<Range>& ranges);
  std::vector<Range> unchanged(uint64_t offset, uint64_t length) const;

  uint64_t part_size_;  // Changes that need not last lie in several files, since a file system limits each.
  Image image_;
  std::map<uint64_t, Image> later_parts_;
  std::mutex making_parts_;
  uint64_t size_;
  std::optional<Descriptor> log_;
  uint64_t log_size_ = 0;
  std::optional<PageSums> sums_;
  Semaphore announcing_{1};
  Semaphore changing_{1};  // Changes land in the order in which they were begun.
  Semaphore flushing_{1};
  std::atomic<bool> has_sync_failed_ = false;
  uint64_t flushes_begun_ = 0;
  uint64_t last_flush_ended_ = 0;                  // Its number among those that have begun.
  std::mutex writing_;                             // Keeps a fill from landing on a change.
  RangeSet stamped_;                               // Guarded by that, as is the next.
  std::vector<std::pair<Range, Bytes>> withheld_;  // What the copy has for those ranges.
  mutable std::mutex ranges_;
  RangeSet changed_;
  RangeSet unlogged_;
  std::vector<PageSums::Change> unsettled_;
};

}  // namespace varve
