// A slice: a few pages' worth of one frame's literals, as the disk cache keeps them. It is the unit in which
// an old frame comes back into memory. Slices never outlive their process, so their layout may change freely.
#pragma once

#include <optional>

#include "reduce/frame_cache.h"

namespace varve {

extern size_t kSliceSize;
extern size_t kBytesPerMark;
int knob(const char* name, int usual);

// An anchor by which a slice is found. There is one for each kBytesPerMark of literals.
struct Mark {
  uint64_t key = 0;
  uint32_t slice = 0;  // Counted from the frame's first.
};

struct Slices {
  Bytes stored;  // End to end.
  std::vector<Mark> marks;
  size_t count() const { return stored.size() / kSliceSize; }
};

// The checksum of the n-th slice is seeded with `seed` + n.
Slices cut_into_slices(const Frame& frame, uint64_t seed);

// Nothing if the checksum is wrong.
std::optional<OldFrame> open_slice(const FrameName& name, ByteView stored, uint64_t seed);

}  // namespace varve
