// The writes of one call, on their way from blocks to frames. No I/O: any thread may work on it.
#pragma once

#include "node/reduce/frame_builder.h"
#include "node/reduce/track.h"

namespace varve {

class Batch {
 public:
  explicit Batch(std::vector<HostWrite> writes, std::vector<FoundFold> folds = {});

  // With the folds' contents.
  size_t size() const { return size_; }

  // Finds the anchors and checksums of one share. The shares may run side by side. One anchor in
  // `thinning`, a power of two, is kept.
  size_t shares() const { return share_starts_.size() - 1; }
  void scan(size_t share, uint64_t thinning);

  void for_each_block(size_t share, const auto& visit) const {
    for (size_t i = share_starts_[share]; i < share_starts_[share + 1]; ++i) {
      for (const size_t fold : parts_[i].new_folds) std::ranges::for_each(folds_[fold].blocks, visit);
      std::ranges::for_each(parts_[i].blocks, visit);
    }
  }

  // Matching is what takes longest for a batch with folds, so its long blocks are first compared with the
  // frames of earlier batches, and with the blocks before them. The shares may run side by side, while
  // nothing changes the cache. Prepare once every share is scanned.
  bool has_folds() const { return !folds_.empty(); }
  bool is_much_unfolded() const { return unfolded_ > size_ / 16; }
  void prepare_to_match_early();
  void match_early(size_t share, FrameCache& cache, bool refines);

  // Sorted, each once. Needs every share scanned.
  std::vector<Hook> hooks() const;

  // Builds the frames of one pack, and drops the writes after the last.
  bool is_built() const { return built_ == parts_.size(); }
  std::vector<BuiltFrame> build_pack(FrameCache& cache, PackId pack, const FramePlan& plan,
                                     std::set<PackId>& leans_on);

  // Moves on to the next part that needs a frame. Call it once before the first pack.
  void skip_zeros();

  // About how many bytes each volume's folds have saved, by its key.
  const std::map<uint64_t, size_t>& savings() const { return savings_; }

  // Ends the batch: the cache no longer points into the writes.
  std::vector<Recipe> finish();

  ~Batch() { release_inputs(); }
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;

 private:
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
    std::vector<uint32_t> sums;     // Of its 4 KiB blocks, if it has several, and they are the volume's.
    bool is_zeros() const { return blocks.empty() && covers.empty(); }
  };

  void add_part(size_t write, Range left, std::span<const PartCover> covers);
  void build_part(Part& part, FrameBuilder& builder, FrameId frame);
  std::vector<CachedFrame::Base> early_sources() const;
  void release_inputs();

  std::vector<HostWrite> writes_;
  std::vector<BatchFold> folds_;
  std::map<uint64_t, size_t> savings_;
  size_t size_ = 0;
  size_t unfolded_ = 0;
  std::vector<Part> parts_;  // In the order in which they are stored.
  std::vector<size_t> share_starts_{0};
  size_t built_ = 0;
  std::vector<std::shared_ptr<CachedFrame>> frames_;
};

}  // namespace varve
