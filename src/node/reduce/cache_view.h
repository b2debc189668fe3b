// What one batch, or one lane of it, sees of the frame cache.
//
// A frame that a view has seen stays for as long as the view or a copy of it does. A lane sees its own
// frames, the whole ones of lanes that began before it, and what was adopted. Any thread may use a view, but
// while a lane's frame grows, only its builder uses that lane's.
#pragma once

#include "node/reduce/frame_cache.h"

namespace varve {

// An offset in a cached frame. It may lie outside the frame.
struct Place {
  CachedFrame* frame = nullptr;
  int64_t offset = 0;
  bool operator==(const Place&) const = default;
};

class CacheView {
 public:
  explicit CacheView(FrameCache& cache);
  CacheView for_next_lane() const;

  // Adds a frame that may still grow. Call finish() when it is whole.
  void add(const std::shared_ptr<CachedFrame>& frame) const;
  void finish(CachedFrame& frame) const { cache_->finish(frame); }

  // Give the oldest first. False if the cache has the frame already, or no slot for it.
  bool adopt(const OldFrame& old) const;

  // Lets fine anchors find the rows of slices that have been adopted.
  void learn_rows(std::span<const OldFrame> slices) const;

  // Null for a frame that it does not see.
  Place find(const PlaceTable& table, uint64_t key) const {
    const auto entry = table.get(key);
    return entry && sees(slots_[entry->slot]) ? Place{slots_[entry->slot].frame, entry->offset} : Place{};
  }
  CachedFrame* find(CachedFrame::Base base) const {
    const FrameCache::Slot& slot = slots_[base.slot];
    return sees(slot) && slot.serial == base.serial ? slot.frame : nullptr;
  }
  CachedFrame* source_of(CachedFrame& frame, const Step& copy) const {
    if (copy.source == Step::kSelf) return &frame;
    const size_t index = copy.source - Step::kFirstBase;
    return index < frame.bases.size() ? find(frame.bases[index]) : nullptr;
  }

  // Only such a frame's `inputs` may be used.
  bool is_own(const CachedFrame& frame) const { return frame.lane == lane_ || frame.is_stand_in(); }

  // The anchor leads to these kAnchorSpan bytes.
  bool finds(uint64_t key, ByteView content) const;

  // A range inside the frame, in `scratch` unless it lies somewhere in one piece. Each byte whose base is
  // gone differs from that of `unlike`, which is as long as the range.
  const uint8_t* read(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* scratch) const;

  // The same, but always by the frame's steps, and into `out`.
  void copy_out(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* out) const;

  // Has the processor fetch what lies around these places, which it changes. A read would wait for each in
  // turn, and for each frame on the way.
  void prefetch(std::vector<Place>& places) const;

  // Those of the frames, and of all that they may lean on.
  std::set<PackId> packs_of(std::span<const CachedFrame::Base> frames) const;

  Slabs& slabs() const { return cache_->slabs_; }
  PlaceTable& anchors() const { return cache_->anchors_; }
  PlaceTable& fine_anchors() const { return cache_->fine_anchors_; }
  PlaceTable& addresses() const { return cache_->addresses_; }

 private:
  bool sees(const FrameCache::Slot& slot) const {
    if (slot.last_view < number_) return false;
    const uint64_t lane = slot.lane;
    return lane <= lane_ || lane == (lane_ | FrameCache::kGrowing);
  }
  bool has_built_version(uint64_t page) const;

  uint64_t number_;
  std::shared_ptr<FrameCache> cache_;  // The last copy ends the view.
  const FrameCache::Slot* slots_;
  uint64_t lane_;
};

}  // namespace varve
