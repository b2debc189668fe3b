// Changes to a served volume, which are not meant to last: a local image, and the ranges in which it hides
// the moment.
#pragma once

#include <mutex>

#include "base/util/range_set.h"
#include "history/image.h"

namespace varve {

class Overlay {
 public:
  Overlay(const std::filesystem::path& image, uint64_t size);

  const std::filesystem::path& path() const { return image_.path(); }

  // The parts of a range that the image holds, in order.
  std::vector<Range> held(uint64_t offset, uint64_t length) const {
    return changed_.parts_in({offset, length});
  }

  Task<Bytes> read(Range range);
  Task<> write(uint64_t offset, Bytes content);
  Task<> zero(uint64_t offset, uint64_t length);

 private:
  using UsePart = std::function<void(Image&, Range part, uint64_t offset)>;

  Task<> change(Range range, UsePart make);

  // Calls `use` for each part of `range`, with the image that holds it and its offset there.
  void for_each_part(Range range, const UsePart& use);

  Image image_;
  std::map<uint64_t, Image> later_parts_;
  std::mutex making_parts_;
  Semaphore changing_{1};  // Changes land in the order in which they were begun.
  RangeSet changed_;
};

}  // namespace varve
