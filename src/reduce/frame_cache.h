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
#include "reduce/anchors.h"
#include "reduce/huge_buffer.h"

namespace varve {

struct FrameName {
  FrameId id;
  PackRange content;
};

// A whole frame, or a slice of one from the disk cache.
struct CachedFrame {
  struct Input {
    uint32_t start = 0;
    ByteView content;
  };
  struct Base {
    size_t slot = 0;
    uint64_t serial = 0;
  };
  static constexpr uint64_t kWhole = UINT64_MAX;

  FrameName name;
  uint64_t slice = kWhole;
  uint32_t shift = 0;  // Where a slice begins in its frame.
  Frame frame;
  std::vector<Base> bases;    // One for each source of the steps. An old frame has none.
  std::vector<Input> inputs;  // The whole content, while its batch is being matched.

  // The cache's own.
  Base self;
  size_t charged = 0;
  uint64_t last_walk = 0;
  std::list<std::shared_ptr<CachedFrame>>::iterator age;
};

// The source of an old frame's steps that cannot be read without its bases.
constexpr uint16_t kUnknownSource = Step::kFirstBase;

// What comes back from the store or the disk cache. Only its literals and zeros serve.
struct OldFrame {
  explicit OldFrame(std::shared_ptr<CachedFrame> opened);

  std::shared_ptr<CachedFrame> frame;
  std::vector<Anchor> anchors;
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
  void adopt(const OldFrame& old);
  bool holds(FrameId id, uint64_t slice = CachedFrame::kWhole) const { return by_id_.contains({id, slice}); }
  bool has_anchor(uint64_t key) const { return find(anchors_, key).frame != nullptr; }
  void clear() { while (!by_age_.empty()) remove(*by_age_.front()); }
  // True if it is here, and then it is the last to leave.
  bool touch(FrameId id, uint64_t slice);
  void forget(PackId pack);
  size_t room() const { return capacity_ - std::min(used_, capacity_); }

  // Null if that frame has left the cache.
  CachedFrame* source_of(CachedFrame& frame, const Step& copy) const;

  // A range inside the frame, in `scratch` unless it lies somewhere in one piece. Each byte whose base is
  // gone differs from that of `unlike`, which is as long as the range.
  const uint8_t* read(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* scratch) const;

  // Keeps the frame and all that it may lean on, and adds their packs to `packs`.
  void use(CachedFrame& frame, std::set<PackId>& packs);

  PlaceTable& anchors() { return anchors_; }
  PlaceTable& addresses() { return addresses_; }
  Place find(const PlaceTable& table, uint64_t key) const { return table.get(key, slots_); }

 private:
  CachedFrame* find(CachedFrame::Base base) const;
  void copy_out(CachedFrame& frame, uint32_t offset, ByteView unlike, uint8_t* out) const;
  void remove(CachedFrame& frame);

  PlaceTable anchors_;
  PlaceTable addresses_;
  size_t capacity_;
  size_t used_ = 0;
  uint64_t serial_ = 0;
  uint64_t walks_ = 0;
  std::vector<CachedFrame*> slots_;
  std::list<std::shared_ptr<CachedFrame>> by_age_;
  std::map<std::pair<FrameId, uint64_t>, CachedFrame*> by_id_;
};

}  // namespace varve
