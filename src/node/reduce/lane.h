// Some whole groups of a batch, on their way from blocks to frames. Lanes are matched side by side, and each
// has packs of its own. No I/O: any thread may work on it.
#pragma once

#include "node/reduce/batch.h"

namespace varve {

// What decides whether one lane waits for another.
struct LaneTraits {
  std::vector<GroupId> groups;  // Sorted, each once, as is the next.
  std::vector<Hook> hooks;
  size_t new_hooks = 0;  // How many of them the cache lacked.

  // Whether the lane would store more if it were matched before the earlier one is built. Shared data counts
  // even if it is cached: an anchor leads only to its newest frame, which the other lane may not see.
  bool follows(const LaneTraits& earlier) const;
};

class BatchLane {
 public:
  // The batch is scanned, and outlives the lane.
  BatchLane(Batch& batch, size_t index, const CacheView& view);

  LaneTraits traits() const;
  bool is_much_unfolded() const { return Batch::is_much_unfolded(parts_); }

  // Matching is what takes longest for a lane with folds, so its long blocks are first compared with the
  // frames of earlier lanes, and with the blocks before them. Its shares may run side by side, between
  // prepare() and the first pack.
  void prepare();
  size_t early_shares() const { return early_shares_; }
  void match_early(size_t share, bool refines);

  // Builds the frames of one pack.
  bool is_built() const { return built_ == parts_.size(); }
  std::vector<BuiltFrame> build_pack(PackId pack, const FramePlan& plan);

  // Its own packs, and all that they may lean on.
  std::set<PackId> packs() const { return view_.packs_of(frames_); }

  // About how many bytes each volume's folds have saved, by its key.
  const std::map<uint64_t, size_t>& savings() const { return savings_; }

  ~BatchLane();
  BatchLane(const BatchLane&) = delete;
  BatchLane& operator=(const BatchLane&) = delete;

 private:
  void skip_zeros();
  void build_part(Batch::Part& part, FrameBuilder& builder, FrameId frame);

  Batch& batch_;
  CacheView view_;
  size_t first_share_;
  size_t shares_;
  std::span<Batch::Part> parts_;
  size_t early_shares_ = 0;
  size_t built_ = 0;
  std::vector<CachedFrame::Base> frames_;
  std::map<uint64_t, size_t> savings_;
};

}  // namespace varve
