#include "node/reduce/frame_cache.h"

#include "base/util/error.h"

namespace varve {
namespace {

constexpr size_t kMemoryPerFrame = 4 * kKiB;
constexpr size_t kAnchorShare = 12;
constexpr size_t kFineAnchorShare = 24;
constexpr size_t kAddressShare = 48;

// About two batches.
constexpr size_t kSpareSlabShare = 3;
constexpr size_t kMostSpareSlabs = 256 * kMiB;

// There are as many slots again for frames that have left, and these for the frames that are being built.
constexpr size_t kSlotsForBuilding = size_t{1} << 16;
constexpr size_t slots_for(size_t frames) { return (2 * frames) + kSlotsForBuilding; }
constexpr size_t kMostFrames = (PlaceTable::kSlots - kSlotsForBuilding) / 2;

}  // namespace

FrameCache::FrameCache(size_t memory)
    : anchors_(memory / kAnchorShare),
      fine_anchors_(memory / kFineAnchorShare),
      addresses_(memory / kAddressShare),
      slabs_(std::min(memory / kSpareSlabShare, kMostSpareSlabs)),
      capacity_(memory - memory / kAnchorShare - memory / kFineAnchorShare - memory / kAddressShare),
      most_frames_(std::clamp<size_t>(memory / kMemoryPerFrame, 16, kMostFrames)),
      slot_memory_(slots_for(most_frames_) * sizeof(Slot)),
      slots_(reinterpret_cast<Slot*>(slot_memory_.data()), slots_for(most_frames_)) {}

bool FrameCache::holds(FrameId id) const {
  const std::lock_guard lock(mutex_);
  return by_id_.contains(id);
}

void FrameCache::forget(const std::set<PackId>& packs) {
  const std::lock_guard lock(mutex_);
  for (auto next = by_age_.begin(); next != by_age_.end();) {
    CachedFrame& one = **next++;
    if (one.is_slice() ? one.names_any(packs) : packs.contains(one.name.id.pack)) remove(one);
  }
  if (views_.empty()) return;
  for (const PackId pack : packs) forgotten_[pack] = last_view_;
}

uint64_t FrameCache::begin_view() {
  const std::lock_guard lock(mutex_);
  views_.insert(++last_view_);
  return last_view_;
}

void FrameCache::end_view(uint64_t view) {
  Frames unseen;  // Freed without the lock.
  const std::lock_guard lock(mutex_);
  views_.erase(view);
  const uint64_t oldest = views_.empty() ? kEveryView : *views_.begin();
  std::erase_if(forgotten_, [&](const auto& entry) { return entry.second < oldest; });
  while (!left_.empty() && slots_[left_.front()->self.slot].last_view < oldest) {
    slots_[left_.front()->self.slot].frame = nullptr;
    unseen.splice(unseen.end(), left_, left_.begin());
  }
}

void FrameCache::add(const std::shared_ptr<CachedFrame>& frame, uint64_t view) {
  const std::lock_guard lock(mutex_);
  // A node that has gone back with its memory may fetch a frame, and then draw its name. The older one
  // leaves.
  if (const auto namesake = by_id_.find(frame->name.id); namesake != by_id_.end()) remove(*namesake->second);
  enter(frame, forgotten_.contains(frame->name.id.pack) ? view : kEveryView);
}

void FrameCache::finish(CachedFrame& frame) {
  const std::lock_guard lock(mutex_);
  charge(frame);
}

bool FrameCache::adopt(const std::shared_ptr<CachedFrame>& frame) {
  const std::lock_guard lock(mutex_);
  if (by_age_.size() + left_.size() + kSlotsForBuilding >= slots_.size()) return false;
  if (!frame->is_slice() && by_id_.contains(frame->name.id)) return false;
  enter(frame, kEveryView);
  charge(*frame);
  return true;
}

void FrameCache::enter(const std::shared_ptr<CachedFrame>& frame, uint64_t last_view) {
  invariant(by_age_.size() + left_.size() < slots_.size(), "a frame finds a slot");
  if (by_age_.size() == most_frames_) remove(*by_age_.front());
  // Slots are taken in turn, so that the tables' stale entries seldom name a live frame.
  while (slots_[++serial_ % slots_.size()].frame != nullptr) {
  }
  frame->self = {serial_ % slots_.size(), serial_};
  Frames& frames = last_view == kEveryView ? by_age_ : left_;
  frame->age = frames.insert(frames.end(), frame);
  if (last_view == kEveryView && !frame->is_slice()) by_id_[frame->name.id] = frame.get();
  Slot& slot = slots_[frame->self.slot];
  slot.frame = frame.get();
  slot.serial = serial_;
  slot.lane = frame->lane | kGrowing;
  slot.last_view = last_view;
}

void FrameCache::charge(CachedFrame& frame) {
  Slot& slot = slots_[frame.self.slot];
  slot.lane = frame.lane;
  if (slot.last_view != kEveryView) return;
  frame.charged = kEntryOverhead + frame.frame.memory() + frame.bases.capacity() * sizeof(CachedFrame::Base) +
                  std::span(frame.runs).size_bytes() + std::span(frame.names).size_bytes() +
                  std::span(frame.pages).size_bytes();
  used_ += frame.charged;
  while (used_ > capacity_ && by_age_.front().get() != &frame) remove(*by_age_.front());
}

void FrameCache::remove(CachedFrame& frame) {
  used_ -= frame.charged;
  slots_[frame.self.slot].last_view = last_view_;
  if (!frame.is_slice()) by_id_.erase(frame.name.id);
  left_.splice(left_.end(), by_age_, frame.age);
}

}  // namespace varve
