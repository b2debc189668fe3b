// The ranges that were written, zeroed or cut off between two moments.
#pragma once

#include "stored/timeline/block_cache.h"
#include "stored/timeline/changes.h"

namespace varve {

class Touched {
 public:
  // It gathers those inside `bounds`. When they are too many to hold, it lowers the end of the bounds.
  Touched(SpotRange bounds, Mark after, Mark until, bool with_copies, size_t limit = kMiB)
      : bounds_(bounds), after_(after), until_(until), with_copies_(with_copies), limit_(limit) {}

  Task<> add_shipped(BlockCache& cache, const Timeline& timeline);
  void add(const Changes& changes);

  const SpotRange& bounds() const { return bounds_; }

  // If not, history was thinned between the two, and the ranges may cover more.
  bool is_exact() const { return is_exact_; }

  void finish();

  // Once it is finished: sorted and disjoint, as extents of zeros.
  const Extents& ranges() const { return ranges_; }

  // If it is set, it gets each piece with data that is written inside the bounds, on a compute thread.
  std::function<void(const Extent&)> on_piece;

 private:
  void report_pieces(const Change& write, std::span<const Piece> recipe) const;
  void add_range(const Extent& range);
  Task<> add_layers(BlockCache& cache, const Checkpoint& checkpoint, Position after);

  SpotRange bounds_;
  Mark after_;
  Mark until_;
  bool with_copies_;
  size_t limit_;
  bool is_exact_ = true;
  Extents ranges_;
};

}  // namespace varve
