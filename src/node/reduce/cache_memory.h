// How a node's memory is shared between recent data and the table that finds the disk cache's slices.
#pragma once

#include <algorithm>

#include "base/util/bytes.h"

namespace varve {

// A small disk cache has room for all marks of its slices. A large one has room for the first mark of each,
// and for the others of the newest.
constexpr uint64_t memory_of_marks(uint64_t disk_cache) {
  return std::max(std::min<uint64_t>(disk_cache / 128, kGiB), disk_cache / 512);
}

// For node.cache_size by default. With that much, and up to 1.2 TB of disk cache, a node stays within 8 GB.
constexpr uint64_t most_for_recent_data(uint64_t disk_cache) {
  constexpr uint64_t kBoth = 3840 * kMiB;
  return kBoth - std::clamp<uint64_t>(memory_of_marks(disk_cache), 768 * kMiB, 2304 * kMiB);
}

}  // namespace varve
