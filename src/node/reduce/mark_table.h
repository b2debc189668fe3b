// Finds the slice of the disk cache that was last given a mark. It answers wrongly about once in 2,000.
#pragma once

#include <algorithm>
#include <array>

#include "node/reduce/slice.h"

namespace varve {

class MarkTable {
 public:
  // Positions count in kSliceAlignment. They grow for ever, and these are their low bits.
  struct Entry {
    uint64_t position : 40;
    uint64_t size : 8;      // In kSizeUnit, rounded up.
    uint64_t is_first : 1;  // Of its slice's anchors.
    uint64_t check : 15;    // Zero if it is empty.
  };
  static constexpr uint64_t kPositions = uint64_t{1} << 40;
  static constexpr size_t kSizeUnit = 256;
  static_assert(kMaxSliceSize <= UINT8_MAX * kSizeUnit);
  static uint8_t size_in_units(size_t size) { return (size + kSizeUnit - 1) / kSizeUnit; }

  explicit MarkTable(size_t marks)
      : memory_((marks / kRowSize + 1) * sizeof(Row)),
        rows_(reinterpret_cast<Row*>(memory_.data()), marks / kRowSize + 1) {}

  void prefetch(uint64_t key) const {
    __builtin_prefetch(&row_of(key).front());
    __builtin_prefetch(&row_of(key).back());
  }

  // The key's own entry, or else the one that it would replace: the first with the highest `staleness`.
  Entry& place_for(uint64_t key, const auto& staleness) {
    if (Entry* own = find(key)) return *own;
    Entry* stalest = row_of(key).data();
    uint64_t highest = 0;
    for (Entry& entry : row_of(key)) {
      const uint64_t stale = entry.check == 0 ? UINT64_MAX : staleness(entry);
      if (stale == UINT64_MAX) return entry;
      if (stale > highest) std::tie(stalest, highest) = std::pair(&entry, stale);
    }
    return *stalest;
  }

  Entry* find(uint64_t key) const {
    for (Entry& entry : row_of(key)) {
      if (entry.check == check(key)) return &entry;
    }
    return nullptr;
  }

  static uint16_t check(uint64_t key) { return std::max<uint16_t>((key >> 16) & INT16_MAX, 1); }

 private:
  static constexpr size_t kRowSize = 16;
  using Row = std::array<Entry, kRowSize>;

  Row& row_of(uint64_t key) const { return rows_[(key >> 32) * rows_.size() >> 32]; }

  HugeBuffer memory_;
  std::span<Row> rows_;
};

}  // namespace varve
