// The frames that new data may copy from: those that this node wrote, fetched or read from its disk last.
//
// They are kept as steps and literals, so a thousand versions of a page cost little more than one.
// Not thread-safe.
#pragma once

#include <map>

#include "node/reduce/cached_frame.h"
#include "node/reduce/slabs.h"

namespace varve {

// An offset in a cached frame. It may lie outside the frame.
struct Place {
  CachedFrame* frame = nullptr;
  int64_t offset = 0;
  bool operator==(const Place&) const = default;
};

// Remembers the last place given for a key. It forgets freely, and may answer wrongly.
class PlaceTable {
 public:
  explicit PlaceTable(size_t memory);
  void put(uint64_t key, Place place);
  Place get(uint64_t key, std::span<CachedFrame* const> slots) const;
  void prefetch(uint64_t key) const { __builtin_prefetch(&entries_[index(key)]); }

 private:
  struct Entry {
    uint64_t slot : 20;
    uint64_t check : 16;
    int64_t offset : 28;
  };
  size_t index(uint64_t key) const { return (key >> 32) * entries_.size() >> 32; }
  static uint16_t check(uint64_t key) { return static_cast<uint16_t>(key >> 16) | 1; }

  HugeBuffer memory_;
  std::span<Entry> entries_;
};

class FrameCache {
 public:
  static constexpr size_t kEntryOverhead = 512;

  explicit FrameCache(size_t memory);

  // True if anything had to leave.
  bool make_room(size_t bytes);

  // Makes room, and adds a frame, which may still grow. Call charge() when it is whole.
  void add(const std::shared_ptr<CachedFrame>& frame);
  void charge(CachedFrame& frame);
  void adopt(const OldFrame& old);
  bool holds(FrameId id) const { return by_id_.contains(id); }

  // The anchor leads to these kAnchorSpan bytes.
  bool finds(uint64_t key, ByteView content) const;

  // Slices that name the pack stay until begin_batch().
  void forget(PackId pack);
  void begin_batch();
  size_t room() const { return capacity_ - std::min(used_, capacity_); }

  // Null if that frame has left the cache.
  CachedFrame* source_of(CachedFrame& frame, const Step& copy) const;
  CachedFrame* find(CachedFrame::Base base) const;

  // A range inside the frame, in `scratch` unless it lies somewhere in one piece. Each byte whose base is
  // gone differs from that of `unlike`, which is as long as the range.
  const uint8_t* read(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* scratch) const;

  // Has the processor fetch what lies around these places, which it changes. A read would wait for each in
  // turn, and for each frame on the way.
  void prefetch(std::vector<Place>& places) const;

  // Adds the packs of the frames, and of all that they may lean on, to `packs`, which is the batch's. It
  // knows only the bases that are still here, so nothing may have left since the bytes were compared.
  void list_packs(std::span<const CachedFrame::Base> frames, std::set<PackId>& packs);

  Slabs& slabs() { return slabs_; }
  PlaceTable& anchors() { return anchors_; }
  PlaceTable& fine_anchors() { return fine_anchors_; }
  PlaceTable& addresses() { return addresses_; }
  Place find(const PlaceTable& table, uint64_t key) const { return table.get(key, slots_); }

 private:
  void copy_out(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* out) const;
  void remove(CachedFrame& frame);

  PlaceTable anchors_;
  PlaceTable fine_anchors_;
  PlaceTable addresses_;
  Slabs slabs_;
  size_t capacity_;
  size_t used_ = 0;
  uint64_t serial_ = 0;
  uint64_t walks_ = 0;
  std::vector<CachedFrame*> slots_;
  std::list<std::shared_ptr<CachedFrame>> by_age_;
  std::map<FrameId, CachedFrame*> by_id_;
  std::set<PackId> forgotten_;
  uint64_t batches_ = 0;
};

}  // namespace varve
