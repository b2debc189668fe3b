// Finds the chunks of a block that cached frames already hold. Every match has been compared byte by byte.
#pragma once

#include <array>
#include <vector>

#include "reduce/block.h"
#include "reduce/frame_cache.h"

namespace varve {

struct Match {
  uint32_t begin = 0;
  uint32_t end = 0;
  Place origin;  // Where the block's first byte would lie, were the match that long.
};

class Matcher {
 public:
  explicit Matcher(FrameCache& cache) : cache_(cache) {}

  // In order, and disjoint. Valid until the next call.
  std::span<const Match> match(const Block& block);

  // Lets later blocks find this one.
  void remember(const Block& block, Place place);

 private:
  bool try_chunk(ByteView content, Match chunk);

  FrameCache& cache_;
  std::vector<Match> chosen_;
  Place carried_;  // Continues the last block's last match.
  std::array<uint8_t, kMaxBlock> scratch_{};
};

}  // namespace varve
