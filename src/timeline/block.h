// The blocks of a layer's tree. Leaves hold extents, and branches name the blocks below them.
#pragma once

#include "timeline/extent.h"
#include "timeline/timeline.h"

namespace varve {

struct Child {
  SpotRange range;  // From its first extent to the end of its last.
  BlockRef block;
};

// One of the two is empty. Both are sorted and disjoint.
struct Block {
  Extents extents;
  std::vector<Child> children;

  size_t memory() const {
    return (extents.size() * sizeof(Extent)) + (children.size() * sizeof(Child)) + 256;
  }
};

Bytes encode_leaf(std::span<const Extent> extents);
Bytes encode_branch(const std::vector<Child>& children);

// Throws kDamaged.
Block decode_block(const Bytes& encoded, uint8_t height);

}  // namespace varve
