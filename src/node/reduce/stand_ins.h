// Lets the blocks of a lane be compared with each other side by side, before any of them has a frame.
#pragma once

#include "node/reduce/cache_view.h"

namespace varve {

struct Block;

// A frame of one block's content, which is in no cache.
struct StandIn : CachedFrame {
  std::vector<Place> earlier;  // For each anchor of the block: where it last was in the lane, if it was.

  // Once the block is in a real frame.
  Base home;
  int64_t start = 0;
  bool is_placed() const { return home.serial != 0; }
};

// Gives one to each block. They are in the order in which they will be stored.
void give_stand_ins(std::span<Block* const> blocks);

}  // namespace varve
