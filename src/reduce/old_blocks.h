// A trial: bases that the splitter reads. The node keeps only where each page's last version lies in the
// store, and the splitter sends how each write differs from its primary.
#pragma once

#include <unordered_map>

#include "format/old_block.h"
#include "reduce/block.h"
#include "reduce/frame_cache.h"

namespace varve {

constexpr uint32_t kOldPage = 4096;

uint64_t address_key(uint64_t volume, uint64_t page);

struct PagePlace {
  uint64_t checksum = 0;
  std::vector<FrameName> names;
  std::vector<Run> runs;
};

// By address_key(). A real one would be on disk, and be rebuilt from the timelines.
using PagePlaces = std::unordered_map<uint64_t, PagePlace>;

}  // namespace varve
