// Finds Snappy, LZ4, LZF and zstd blocks by trying to parse one at every byte, and unfolds them.
#pragma once

#include "node/reduce/track.h"

namespace varve {

// Whatever the bytes are, its time and memory stay in proportion to their count. One thread at a time.
class BlockSearch {
 public:
  // All its searches together make text in proportion to so many bytes, and then find nothing more.
  explicit BlockSearch(size_t bytes);

  // Unfolds the blocks that begin in `range`. They may end up to `overhang` later.
  void search(const Track& track, Range range, size_t overhang);

  std::vector<FoundFold> take() { return std::exchange(found_, {}); }
  bool has_found_any() const { return !found_.empty(); }

  // As FoldWriter's.
  uint64_t work() const { return work_ + writer_.work(); }

 private:
  struct Block {
    fold::Scheme scheme{};
    size_t start = 0;
    size_t size = 0;
  };

  std::optional<Block> parse_at(ByteView bytes, size_t at);
  void finish_fold(const Track& track, size_t origin);

  fold::Expansion block_;
  fold::FoldWriter writer_;
  std::vector<FoundFold> found_;
  Range fold_;  // Of the one that is being made, in the bytes that are searched.
  size_t in_blocks_ = 0;
  bool is_entropy_coded_ = false;
  uint64_t work_ = 0;
  int64_t allowance_;  // Of text that the parsers may still make.
};

}  // namespace varve
