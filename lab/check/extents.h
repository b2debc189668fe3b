// Which writes could be the last to have touched each byte of a volume.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/check/judge.h"

namespace varve::lab {

// Null stands for what the volume held before the load.
using Source = const SentWrite*;

struct Extent {
  uint64_t offset;
  uint64_t limit;
  std::vector<Source> sources;  // each covers all of the extent
};

inline bool acknowledged_before(const SentWrite& write, Nanos time) {
  return write.outcome == Outcome::kAcknowledged && write.ended < time;
}

// Cuts the volume into extents. Left out of each are the writes sent after the point, and those that a
// write acknowledged before the point has certainly overwritten.
std::vector<Extent> possible_sources(const VolumeImage& volume, Interval point);

// How many bytes of the image, from `offset` up to `limit`, are those of `source`.
uint64_t matching_length(const VolumeImage& volume, Source source, uint64_t offset, uint64_t limit);

}  // namespace varve::lab
