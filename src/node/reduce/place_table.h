// Remembers the last place given for a key. It forgets freely, and may answer wrongly. Any thread may use it.
#pragma once

#include <atomic>
#include <bit>
#include <optional>
#include <span>

#include "node/reduce/huge_buffer.h"

namespace varve {

class PlaceTable {
 public:
  struct Entry {
    uint64_t slot : 21;  // Of the frame, in its cache.
    uint64_t check : 16;
    int64_t offset : 27;
  };
  static constexpr size_t kSlots = size_t{1} << 21;

  explicit PlaceTable(size_t memory)
      : memory_(memory + sizeof(Entry)),
        entries_(reinterpret_cast<std::atomic<uint64_t>*>(memory_.data()), (memory / sizeof(Entry)) + 1) {}

  void put(uint64_t key, size_t slot, int64_t offset) {
    entry_of(key).store(std::bit_cast<uint64_t>(Entry{slot, check(key), offset}), std::memory_order_relaxed);
  }

  std::optional<Entry> get(uint64_t key) const {
    const auto entry = std::bit_cast<Entry>(entry_of(key).load(std::memory_order_relaxed));
    return entry.check == check(key) ? std::optional(entry) : std::nullopt;
  }

  void prefetch(uint64_t key) const { __builtin_prefetch(&entry_of(key)); }

 private:
  std::atomic<uint64_t>& entry_of(uint64_t key) const {
    return entries_[(key >> 32) * entries_.size() >> 32];
  }
  static uint16_t check(uint64_t key) { return static_cast<uint16_t>(key >> 16) | 1; }

  HugeBuffer memory_;
  std::span<std::atomic<uint64_t>> entries_;
};

}  // namespace varve
