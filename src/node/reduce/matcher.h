// Finds the ranges of a block that cached frames already hold. Every match has been compared byte by byte.
//
// Three clues each suggest a way to lay the block over a frame: the last version of its address, the end of
// the block before, and its anchors. Each such alignment gives runs of equal bytes, and the best are kept.
// Fine anchors then look for single rows in what is left, such as those that a database has just logged.
#pragma once

#include <array>
#include <vector>

#include "node/reduce/block.h"
#include "node/reduce/cache_view.h"

namespace varve {

struct Match {
  uint32_t begin = 0;
  uint32_t end = 0;
  Place origin;          // Where the block's first byte would lie, were the match that long.
  bool is_fine = false;  // A fine anchor led to it.
  uint32_t size() const { return end - begin; }
};

// How an alignment is compared, in windows that grow.
struct Reach {
  uint32_t patience = 0;  // It stops so far past the last good run.
  uint32_t first_window = 0;
  double growth = 0;
  uint32_t most = kMaxBlock;  // To each side of where it begins.
};

class Matcher {
 public:
  Matcher(const CacheView& cache, bool refines) : cache_(cache), refines_(refines) {}

  // In order, and disjoint. Valid until the next call.
  std::span<const Match> match(const Block& block);

  // Does the part of match() that needs only the stand-ins of the block's own lane. It only reads the cache,
  // so many matchers may do this side by side, before the lane's first frame is begun.
  void match_early(Block& block);

  // Lets later blocks find the one that was matched last. With `with_new_rows`, they find single rows even
  // of a long write that resembled nothing, such as a log whose rows a snapshot will repeat.
  void remember(const Block& block, Place place, bool with_new_rows);

  // Bytes, in all its calls. Whatever the blocks hold, they stay in proportion to the blocks' length.
  uint64_t compared() const { return compared_; }

 private:
  struct Alignment {
    Match compared;
    size_t first_run = 0;
    size_t last_run = 0;
    uint32_t worth = 0;
  };

  bool is_new_file(const Block& block) const;
  void take_up(const Block& block);
  void try_previous_versions(const Block& block);
  void try_anchors(ByteView content, std::span<const Anchor> anchors, const auto& place_of, size_t span,
                   size_t first_run);
  void prefetch(std::span<const Anchor> anchors, const auto& place_of);
  void try_fine_anchors(ByteView content);
  void choose(ByteView content, bool is_fine);
  void align(ByteView content, Place origin, uint32_t at, uint32_t hopeful_until);
  void compare(ByteView content, Match window, Match& good);
  void keep_runs(ByteView content, Alignment alignment);
  void take(ByteView content, const Alignment& alignment, bool is_fine);

  const CacheView& cache_;
  bool refines_;
  bool is_early_ = false;
  bool only_own_lane_ = false;
  Reach reach_;
  uint64_t compared_ = 0;
  uint64_t budget_ = 0;  // For compared_, in the search that is under way.

  std::vector<Anchor> fine_anchors_;
  std::vector<Place> prefetched_;
  std::vector<Match> runs_;
  std::vector<Alignment> alignments_;
  std::vector<Match> covered_;  // A heap, with the run that begins first on top.
  std::vector<Match> chosen_;
  std::vector<Match> gained_;
  Place carried_;  // Continues the last block's last match.
  std::array<uint8_t, 4096> scratch_{};
};

}  // namespace varve
