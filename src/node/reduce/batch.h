// The writes of one call, cut into lanes, shares, parts and blocks. No I/O: any thread may work on it.
#pragma once

#include "node/reduce/frame_builder.h"
#include "node/reduce/track.h"

namespace varve {

class Batch {
 public:
  // It gets about `lanes` lanes, unless its groups are fewer, or one would be smaller than `least_lane`.
  Batch(std::vector<HostWrite> writes, std::vector<FoundFold> folds, size_t lanes, size_t least_lane);

  // See lane.h.
  size_t lanes() const { return lane_starts_.size() - 1; }

  // With the folds' contents.
  size_t size() const { return size_; }

  // Finds the anchors and checksums of one share. The shares may run side by side. One anchor in
  // `thinning`, a power of two, is kept.
  size_t shares() const { return share_starts_.size() - 1; }
  void scan(size_t share, uint64_t thinning);

  void for_each_block(size_t share, const auto& visit) const {
    const size_t first = share_starts_[share];
    for_each_block_of(std::span(parts_).subspan(first, share_starts_[share + 1] - first), folds_, visit);
  }

  bool is_much_unfolded() const { return is_much_unfolded(parts_); }

  // Sorted, each once. Needs every share scanned.
  std::vector<Hook> hooks() const { return hooks_of(parts_); }

  // One for each write. Needs every lane built.
  std::vector<Recipe> recipes() const;

  fold::ProvedFolds proved_folds() const;

 private:
  friend class BatchLane;

  struct PartCover {
    Range range;  // In the write.
    size_t fold = 0;
    uint32_t from = 0;  // In its bytes.
  };

  struct BatchFold {
    fold::Unfolded unfolded;
    bool is_entropy_coded = false;
    bool is_scheduled = false;
    std::vector<Block> blocks;
    std::optional<FrameId> frame;  // The last that took it,
    uint32_t from = 0;             // and its place among that one's folds.
  };

  // What becomes one piece.
  struct Part {
    size_t write = 0;
    uint32_t offset = 0;
    Piece piece;
    std::vector<Block> blocks;      // What no fold covers.
    std::vector<PartCover> covers;  // In order, and disjoint.
    std::vector<size_t> new_folds;  // Those that no earlier part has.
    size_t size = 0;                // With all its folds' contents.
    size_t unfolded = 0;            // The contents of its new folds.
    PieceSums sums;                 // With its blocks', if it has several, and they are the volume's.
    bool is_zeros() const { return blocks.empty() && covers.empty(); }
  };

  // In the order in which they are stored.
  static void for_each_block_of(auto parts, auto& folds, const auto& visit) {
    for (auto& part : parts) {
      for (const size_t fold : part.new_folds) std::ranges::for_each(folds[fold].blocks, visit);
      std::ranges::for_each(part.blocks, visit);
    }
  }

  static bool is_much_unfolded(std::span<const Part> parts);
  std::vector<Hook> hooks_of(std::span<const Part> parts) const;
  std::span<Part> parts_of(size_t first_share, size_t shares);
  void add_part(size_t write, Range left, std::span<const PartCover> covers);
  void cut_into_lanes(size_t usual_size);

  std::vector<HostWrite> writes_;
  std::vector<BatchFold> folds_;
  size_t size_ = 0;
  std::vector<Part> parts_;              // In the order in which they are stored.
  std::vector<size_t> share_starts_{0};  // Among the parts.
  std::vector<size_t> lane_starts_{0};   // Among the shares.
};

}  // namespace varve
