#include "node/reduce/frame_cache.h"

#include <cstring>

namespace varve {
namespace {

constexpr size_t kMemoryPerSlot = 4 * kKiB;
constexpr size_t kAnchorShare = 12;
constexpr size_t kFineAnchorShare = 24;
constexpr size_t kAddressShare = 48;
constexpr size_t kMaxForgotten = 4096;  // Past it every slice goes.
constexpr size_t kMaxSlots = 1 << 20;

const CachedFrame::Input& input_at(const CachedFrame& frame, uint32_t offset) {
  return *std::prev(std::ranges::upper_bound(frame.inputs, offset, {}, &CachedFrame::Input::start));
}

constexpr size_t kCacheLine = 64;
constexpr size_t kPrefetched = 6 * kCacheLine;
constexpr int kPrefetchedLevels = 3;

void prefetch_from(std::span<const std::byte> bytes, size_t offset) {
  for (size_t at = offset; at < std::min(offset + kPrefetched, bytes.size()); at += kCacheLine)
    __builtin_prefetch(&bytes[at]);
}

void prefetch_around(ByteView bytes, size_t offset) {
  prefetch_from(std::as_bytes(bytes), offset - std::min(offset, kPrefetched / 3));
}

}  // namespace

PlaceTable::PlaceTable(size_t memory)
    : memory_(memory + sizeof(Entry)),
      entries_(reinterpret_cast<Entry*>(memory_.data()), memory / sizeof(Entry) + 1) {}

void PlaceTable::put(uint64_t key, Place place) {
  entries_[index(key)] = {place.frame->self.slot, check(key), place.offset};
}

Place PlaceTable::get(uint64_t key, std::span<CachedFrame* const> slots) const {
  const Entry entry = entries_[index(key)];
  if (entry.check != check(key)) return {};
  return {slots[entry.slot], entry.offset};
}

FrameCache::FrameCache(size_t memory)
    : anchors_(memory / kAnchorShare),
      fine_anchors_(memory / kFineAnchorShare),
      addresses_(memory / kAddressShare),
      capacity_(memory - memory / kAnchorShare - memory / kFineAnchorShare - memory / kAddressShare),
      slots_(std::clamp<size_t>(memory / kMemoryPerSlot, 16, kMaxSlots)) {}

bool FrameCache::make_room(size_t bytes) {
  const size_t before = by_age_.size();
  while (!by_age_.empty() && used_ + bytes > capacity_) remove(*by_age_.front());
  return by_age_.size() < before;
}

void FrameCache::add(const std::shared_ptr<CachedFrame>& frame) {
  // A node that has gone back with its memory may fetch a frame, and then draw its name. forget() would find
  // only one of the two, so the older one leaves.
  if (!frame->is_slice() && holds(frame->name.id)) remove(*by_id_.at(frame->name.id));
  make_room(0);
  if (by_age_.size() == slots_.size()) remove(*by_age_.front());
  // Slots are taken in turn, so that the tables' stale entries seldom name a live frame.
  while (slots_[++serial_ % slots_.size()] != nullptr) {
  }
  frame->self = {serial_ % slots_.size(), serial_};
  frame->age = by_age_.insert(by_age_.end(), frame);
  slots_[frame->self.slot] = frame.get();
  if (!frame->is_slice()) by_id_[frame->name.id] = frame.get();
}

void FrameCache::charge(CachedFrame& frame) {
  frame.charged = kEntryOverhead + frame.frame.memory() + frame.bases.capacity() * sizeof(CachedFrame::Base) +
                  std::span(frame.runs).size_bytes() + std::span(frame.names).size_bytes() +
                  std::span(frame.pages).size_bytes();
  used_ += frame.charged;
}

void FrameCache::adopt(const OldFrame& old) {
  if (!old.frame->is_slice() && holds(old.frame->name.id)) return;
  add(old.frame);
  charge(*old.frame);
  for (const Anchor& anchor : old.anchors) anchors_.prefetch(anchor.key);
  for (const Anchor& anchor : old.anchors) anchors_.put(anchor.key, {old.frame.get(), anchor.offset});
  for (const Anchor& anchor : old.fine_anchors) fine_anchors_.prefetch(anchor.key);
  for (const Anchor& anchor : old.fine_anchors)
    fine_anchors_.put(anchor.key, {old.frame.get(), anchor.offset});
  for (const SlicePage& page : old.frame->pages) {
    if (const CachedFrame* last = find(addresses_, page.key).frame; last == nullptr || last->is_slice())
      addresses_.put(page.key, {old.frame.get(), static_cast<int64_t>(page.offset)});
  }
}

bool FrameCache::finds(uint64_t key, ByteView content) const {
  const auto [frame, offset] = find(anchors_, key);
  if (frame == nullptr || offset + kAnchorSpan > frame->frame.length()) return false;
  std::array<uint8_t, kAnchorSpan> scratch{};
  return std::memcmp(read(*frame, offset, content, scratch.data()), content.data(), kAnchorSpan) == 0;
}

void FrameCache::remove(CachedFrame& frame) {
  used_ -= frame.charged;
  slots_[frame.self.slot] = nullptr;
  if (!frame.is_slice()) by_id_.erase(frame.name.id);
  by_age_.erase(frame.age);
}

void FrameCache::forget(PackId pack) {
  for (auto next = by_id_.lower_bound({pack, 0}); next != by_id_.end() && next->first.pack == pack;) {
    remove(*(next++)->second);
  }
  if (forgotten_.size() < kMaxForgotten) forgotten_.insert(pack);
}

void FrameCache::begin_batch() {
  ++batches_;
  for (auto next = by_age_.begin(); next != by_age_.end() && !forgotten_.empty();) {
    CachedFrame& one = **next++;
    if (one.is_slice() && (forgotten_.size() == kMaxForgotten || one.names_any(forgotten_))) remove(one);
  }
  forgotten_.clear();
}

CachedFrame* FrameCache::find(CachedFrame::Base base) const {
  CachedFrame* frame = slots_[base.slot];
  return frame != nullptr && frame->self.serial == base.serial ? frame : nullptr;
}

CachedFrame* FrameCache::source_of(CachedFrame& frame, const Step& copy) const {
  if (copy.source == Step::kSelf) return &frame;
  const size_t index = copy.source - Step::kFirstBase;
  return index < frame.bases.size() ? find(frame.bases[index]) : nullptr;
}

void FrameCache::copy_out(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* out) const {
  frame.frame.for_each_step(offset, unlike.size(), [&](const Step& step) {
    uint8_t* to = out + (step.start - offset);
    const ByteView part = unlike.subspan(step.start - offset, step.length);
    if (step.source == Step::kLiteral) {
      std::memcpy(to, &frame.frame.literals[step.from], step.length);
    } else if (step.source == Step::kZeros) {
      std::memset(to, 0, step.length);
    } else if (CachedFrame* source = source_of(frame, step)) {
      copy_out(*source, step.from, part, to);
    } else {
      std::ranges::transform(part, to, std::bit_not<uint8_t>());
    }
    return true;
  });
}

const uint8_t* FrameCache::read(CachedFrame& frame, uint32_t offset, ByteView unlike,
                                uint8_t* scratch) const {
  if (frame.inputs.empty()) {
    copy_out(frame, offset, unlike, scratch);
    return scratch;
  }
  const size_t length = unlike.size();
  for (uint32_t done = 0; done < length;) {
    const CachedFrame::Input& input = input_at(frame, offset + done);
    const ByteView rest = input.content.subspan(offset + done - input.start);
    if (rest.size() >= length && done == 0) return rest.data();
    const size_t size = std::min<size_t>(rest.size(), length - done);
    std::memcpy(scratch + done, rest.data(), size);
    done += size;
  }
  return scratch;
}

void FrameCache::prefetch(std::vector<Place>& places) const {
  for (int level = 0; level < kPrefetchedLevels && !places.empty(); ++level) {
    std::erase_if(places, [](const Place& place) {
      const auto& [frame, offset] = place;
      if (frame == nullptr || offset < 0 || offset >= frame->frame.length()) return true;
      if (frame->inputs.size() == 1) prefetch_around(frame->inputs[0].content, offset);
      return !frame->inputs.empty();
    });
    for (const auto& [frame, offset] : places)
      __builtin_prefetch(&frame->frame.signposts[offset / kSignpostGap]);
    for (const auto& [frame, offset] : places) {
      const auto steps = std::as_bytes(std::span(frame->frame.steps));
      prefetch_from(steps, frame->frame.signposts[offset / kSignpostGap] * sizeof(Step));
    }
    for (Place& place : places) {
      CachedFrame& frame = *std::exchange(place.frame, nullptr);
      frame.frame.for_each_step(place.offset, 1, [&](const Step& step) {
        if (step.source == Step::kLiteral) prefetch_around(frame.frame.literals, step.from);
        if (step.is_copy()) place = {source_of(frame, step), step.from};
        return true;
      });
    }
  }
}

void FrameCache::list_packs(std::span<const CachedFrame::Base> frames, std::set<PackId>& packs) {
  ++walks_;
  std::vector<CachedFrame*> reached;
  const auto reach = [&](std::span<const CachedFrame::Base> bases) {
    for (const CachedFrame::Base base : bases) {
      CachedFrame* next = find(base);
      if (next != nullptr && std::exchange(next->last_walk, walks_) != walks_) reached.push_back(next);
    }
  };
  reach(frames);
  for (size_t done = 0, level = 0; level < kMaxDepth; ++level) {
    for (const size_t end = reached.size(); done < end; ++done) reach(reached[done]->bases);
  }
  for (CachedFrame* one : reached) {
    if (std::exchange(one->last_batch, batches_) == batches_) continue;
    if (!one->is_slice()) packs.insert(one->name.id.pack);
    for (const FrameName& name : one->names) packs.insert(name.id.pack);
  }
}

}  // namespace varve
