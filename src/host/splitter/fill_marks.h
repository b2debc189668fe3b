// A disk that is being filled says so in its own bytes, so that it is known under any name, in any cluster,
// and as a copy. The marks lie at fixed offsets, in ranges that are pending, and are filled last.
#pragma once

#include <map>

#include "base/util/range_set.h"
#include "host/splitter/primary.h"

namespace varve::splitter {

// In order. Those of a smaller size are the first of these.
std::vector<Range> mark_places(uint64_t size);

Bytes mark_for(Range place);

// The places of `disk` that hold their marks.
Task<std::vector<Range>> find_marks(Primary& disk);

// Where `content`, which lies at `offset` of a disk that is filled to `size`, first differs from zeros and
// the marks. Unless `has_marks`, those may be missing in any part.
std::optional<uint64_t> find_foreign_byte(ByteView content, uint64_t offset, uint64_t size, bool has_marks);

// The origin's bytes for those places, which wait in memory.
class BytesUnderMarks {
 public:
  explicit BytesUnderMarks(uint64_t size = 0);

  // Keeps what `record` has for the places. Returns the rest of its range.
  std::vector<Range> keep(const Record& record);

  bool has_place_in(Range range) const { return !places_.parts_in(range).empty(); }
  const RangeSet& ranges() const { return kept_; }

  // `range` must be in one of ranges().
  Bytes read(Range range) const;

 private:
  RangeSet places_;
  RangeSet kept_;
  std::map<uint64_t, std::vector<uint8_t>> bytes_;  // By the place's offset.
};

}  // namespace varve::splitter
