// What the disk cache knows about one zone. Each slot has a page for it in a second file, so that it
// survives a restart. A page that is lost costs only its zone.
#pragma once

#include "node/reduce/slice.h"

namespace varve {

constexpr size_t kZoneSize = 256 * kKiB;

struct ZoneNotes {
  static constexpr size_t kPage = 4 * kKiB;

  uint64_t number = 0;
  SliceKind kind = 0;
  std::set<FrameId> frames;
  std::vector<SliceMark> marks;  // Of the slices that begin in it.

  // Leaves out what does not fit, and the bits of a key that MarkTable ignores. `seed` goes into the
  // checksum.
  Bytes to_page(uint64_t seed) const;
  static std::optional<ZoneNotes> from_page(ByteView page, uint64_t seed);
};

}  // namespace varve
