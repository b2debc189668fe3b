// Finds the slice of the disk cache that was last given a mark. It may answer wrongly, about once in 6,000.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "reduce/huge_buffer.h"

namespace varve {

// Slices are numbered as they are written, and the numbers wrap. A full row gives up its oldest entry.
class MarkTable {
 public:
  explicit MarkTable(size_t marks)
      : memory_((marks / kUsualFill + 1) * sizeof(Row)),
        rows_(reinterpret_cast<Row*>(memory_.data()), marks / kUsualFill + 1) {}

  void prefetch(uint64_t key) const { __builtin_prefetch(&row_of(key)); }

  // `slice` must be the newest so far.
  void put(uint64_t key, uint32_t slice) {
    Row& row = row_of(key);
    const size_t dropped = std::min(place(row, key), kRowSize - 1);
    std::shift_right(row.checks.begin(), row.checks.begin() + dropped + 1, 1);
    std::shift_right(row.slices.begin(), row.slices.begin() + dropped + 1, 1);
    row.checks[0] = check(key);
    row.slices[0] = slice;
  }

  std::optional<uint32_t> find(uint64_t key) const {
    const Row& row = row_of(key);
    const size_t at = place(row, key);
    return at < kRowSize ? std::optional(row.slices[at]) : std::nullopt;
  }

 private:
  static constexpr size_t kRowSize = 10;
  static constexpr size_t kUsualFill = 8;

  // Newest first.
  struct alignas(64) Row {
    std::array<uint32_t, kRowSize> slices;
    std::array<uint16_t, kRowSize> checks;  // Zero if it is empty.
  };

  Row& row_of(uint64_t key) const { return rows_[(key >> 32) * rows_.size() >> 32]; }
  static uint16_t check(uint64_t key) { return std::max<uint16_t>(static_cast<uint16_t>(key >> 16), 1); }
  static size_t place(const Row& row, uint64_t key) {
    return std::ranges::find(row.checks, check(key)) - row.checks.begin();
  }

  HugeBuffer memory_;
  std::span<Row> rows_;
};

}  // namespace varve
