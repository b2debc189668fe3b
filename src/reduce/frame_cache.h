// The frames that new data may copy from: those that this node wrote, fetched or used last.
//
// They are kept as steps and literals, so a thousand versions of a page cost little more than one.
// Not thread-safe.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "index/index.h"
#include "pack/frame.h"
#include "pack/pack_range.h"
#include "reduce/huge_buffer.h"

namespace varve {

struct CachedFrame {
  struct Input {
    uint32_t start = 0;
    ByteView content;
  };
  struct Base {
    size_t slot = 0;
    uint64_t serial = 0;
  };

  FrameId id;
  uint64_t offset = 0;  // In the pack's content.
  Frame frame;
  std::vector<Base> bases;    // A fetched frame has none: only its literals serve.
  std::vector<Input> inputs;  // The whole content, while its batch is being matched.

  PackRange content() const { return {id.pack, offset, frame.length()}; }

  // The cache's own.
  Base self;
  size_t charged = 0;
  std::list<std::shared_ptr<CachedFrame>>::iterator age;
};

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
  explicit FrameCache(size_t memory);

  // Makes room, and adds a frame, which may still grow. Call charge() when it is whole.
  void add(const std::shared_ptr<CachedFrame>& frame);
  void charge(CachedFrame& frame);
  bool holds(FrameId id) const { return by_id_.contains(id); }
  void forget(PackId pack);
  size_t room() const { return capacity_ - std::min(used_, capacity_); }

  // Null if that frame has left the cache.
  CachedFrame* source_of(CachedFrame& frame, const Step& copy) const;

  // A range inside the frame, in `scratch` unless it lies somewhere in one piece. Null if a base is gone.
  const uint8_t* read(CachedFrame& frame, uint32_t offset, uint32_t length, uint8_t* scratch) const;

  // Keeps the frame and all that it may lean on, and adds their packs to `packs`.
  void use(CachedFrame& frame, std::set<PackId>& packs);

  PlaceTable& anchors() { return anchors_; }
  PlaceTable& addresses() { return addresses_; }
  Place find(const PlaceTable& table, uint64_t key) const { return table.get(key, slots_); }

 private:
  CachedFrame* find(CachedFrame::Base base) const;
  bool copy_out(CachedFrame& frame, uint32_t offset, uint32_t length, uint8_t* out) const;
  void remove(CachedFrame& frame);

  PlaceTable anchors_;
  PlaceTable addresses_;
  size_t capacity_;
  size_t used_ = 0;
  uint64_t serial_ = 0;
  std::vector<CachedFrame*> slots_;
  std::list<std::shared_ptr<CachedFrame>> by_age_;
  std::map<FrameId, CachedFrame*> by_id_;
};

}  // namespace varve
