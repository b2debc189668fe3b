// What writes have replaced before the check reached it. With those bytes a piece can still be compared by
// its one stored checksum. They are only in memory, and a range that is not here costs its sum a download.
#pragma once

#include <map>

#include "base/util/bytes.h"
#include "base/util/range_set.h"

namespace varve::splitter {

class ReplacedBytes {
 public:
  explicit ReplacedBytes(uint64_t room) : room_(room) {}

  // Before the write reaches the disk.
  void keep(uint64_t offset, const Bytes& content);

  std::vector<Range> ranges_in(Range bounds) const;

  // For bytes that have just been read from the disk.
  Bytes put_back(uint64_t offset, Bytes content) const;

  // As put_back() gave it, the range equalled the origin.
  void note_equal(Range range);
  bool were_equal(Range range) const { return equal_.contains(range); }

  void forget(Range range);

 private:
  using Parts = std::map<uint64_t, Bytes>;  // By where each ends.

  static Range range_of(const Parts::value_type& part) {
    return {part.first - part.second.size(), part.second.size()};
  }
  void drop(Range range, bool only_if_equal);

  uint64_t room_;
  Parts parts_;
  RangeSet equal_;
};

}  // namespace varve::splitter
