// What a node of a given size does with the mix of journal/figures/reduction.md.
#pragma once

#include <cstdint>
#include <optional>

namespace varve {

struct NodeShape {
  uint32_t cores = 8;
  std::optional<uint64_t> memory;  // Or else as much as it needs.
  std::optional<uint64_t> flash;   // For its disk cache. Or else a fifteenth of its data.
};

struct NodeFigures {
  double rate = 0;  // Host bytes a second that it ships.
  double reduction = 0;
  double copy_rate = 0;  // The same two for a first copy.
  double data_reduction = 0;
  uint64_t disk_cache = 0;  // The flash that its memory lets it use.
  uint64_t memory = 0;      // What it then needs.
};

// `data` is one node's share, or zero if that is not known. Throws kUsage for a node that is too small.
NodeFigures figures_of(const NodeShape& shape, uint64_t data);

}  // namespace varve
