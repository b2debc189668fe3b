// The frames that new data may copy from: those that this node wrote, fetched or read from its disk last.
//
// They are kept as steps and literals, so a thousand versions of a page cost little more than one. Many
// threads use them at once, each through a CacheView. A frame that is pushed out or forgotten is gone for
// the views that are taken afterwards, and is freed when the last earlier view ends. So reading takes no
// lock.
//
// Threads of low priority hold the lock, so the loop calls only room().
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "node/reduce/cached_frame.h"
#include "node/reduce/place_table.h"
#include "node/reduce/slabs.h"

namespace varve {

class FrameCache {
 public:
  static constexpr size_t kEntryOverhead = 512;

  explicit FrameCache(size_t memory);

  bool holds(FrameId id) const;
  size_t room() const { return capacity_ - std::min<size_t>(used_, capacity_); }

  // Drops the packs' frames, also those that are still to be built, and the slices here that name them.
  void forget(const std::set<PackId>& packs);

 private:
  friend class CacheView;
  using Frames = std::list<std::shared_ptr<CachedFrame>>;

  // Views and lanes are numbered from 1, in the order in which they begin.
  struct Slot {
    std::atomic<uint64_t> last_view;  // That sees the frame. Only such a view may read the rest.
    CachedFrame* frame;
    uint64_t serial;
    std::atomic<uint64_t> lane;  // That built it, or 0. With kGrowing until it is whole.
  };
  static constexpr uint64_t kGrowing = uint64_t{1} << 63;
  static constexpr uint64_t kEveryView = UINT64_MAX;

  uint64_t begin_view();
  void end_view(uint64_t view);
  void add(const std::shared_ptr<CachedFrame>& frame, uint64_t view);
  void finish(CachedFrame& frame);
  bool adopt(const std::shared_ptr<CachedFrame>& frame);

  // These need the lock.
  void enter(const std::shared_ptr<CachedFrame>& frame, uint64_t last_view);
  void charge(CachedFrame& frame);
  void remove(CachedFrame& frame);

  PlaceTable anchors_;
  PlaceTable fine_anchors_;
  PlaceTable addresses_;
  Slabs slabs_;
  size_t capacity_;
  size_t most_frames_;
  HugeBuffer slot_memory_;
  std::span<Slot> slots_;
  std::atomic<uint64_t> lanes_ = 0;

  mutable std::mutex mutex_;  // For changes to the slots, and for the rest.
  std::atomic<size_t> used_ = 0;
  uint64_t serial_ = 0;
  uint64_t last_view_ = 0;
  std::set<uint64_t> views_;
  Frames by_age_;
  Frames left_;  // Some view may still see them.
  std::map<FrameId, CachedFrame*> by_id_;
  std::map<PackId, uint64_t> forgotten_;  // With the last view that may still be building the pack.
};

}  // namespace varve
