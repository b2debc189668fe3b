#include "lab/load/payload.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "lab/load/random.h"

namespace varve::lab {
namespace {

constexpr size_t kRowSize = 64;
constexpr size_t kFreshBytesInRow = 14;
constexpr size_t kRowsInPiece = 1024;
constexpr uint64_t kPiecesInPool = 256;

using Row = std::array<uint8_t, kRowSize>;

const std::array<Row, 16> kStockRows = [] {
  std::array<Row, 16> rows{};
  Random random(1);
  for (Row& row : rows) {
    std::ranges::generate(row, [&] { return static_cast<uint8_t>('a' + random.below(26)); });
  }
  return rows;
}();

// Gives row `index` of the stream `key` eight numbers that no other row of it gets.
Random random_for_row(uint64_t key, uint64_t index) { return Random(key + index * 8 * 0x9e3779b97f4a7c15); }

void make_compressible_row(uint64_t key, uint64_t index, uint8_t* out) {
  Random random = random_for_row(key, index);
  const std::array<uint64_t, 2> fresh{random.next(), random.next()};
  std::memcpy(out, kStockRows[fresh[1] >> 60].data(), kRowSize);
  std::memcpy(out, fresh.data(), kFreshBytesInRow);
}

void make_random_row(uint64_t key, uint64_t index, uint8_t* out) {
  Random random = random_for_row(key, index);
  for (size_t at = 0; at < kRowSize; at += sizeof(uint64_t)) {
    const uint64_t word = random.next();
    std::memcpy(out + at, &word, sizeof word);
  }
}

void make_duplicate_row(uint64_t key, uint64_t index, uint8_t* out) {
  const uint64_t piece = derive(key, index / kRowsInPiece);
  const bool fresh = piece >> 62 == 0;
  make_random_row(fresh ? piece : piece % kPiecesInPool, index % kRowsInPiece, out);
}

template <auto make_row>
void fill_rows(uint64_t key, uint64_t start, std::span<uint8_t> out) {
  while (!out.empty()) {
    const size_t skip = start % kRowSize;
    const size_t size = std::min(kRowSize - skip, out.size());
    if (size == kRowSize) {
      make_row(key, start / kRowSize, out.data());
    } else {
      Row row;
      make_row(key, start / kRowSize, row.data());
      std::memcpy(out.data(), row.data() + skip, size);
    }
    start += size;
    out = out.subspan(size);
  }
}

}  // namespace

void fill_payload(Payload payload, uint64_t key, uint64_t start, std::span<uint8_t> out) {
  switch (payload) {
    case Payload::kRows:
      return fill_rows<make_compressible_row>(key, start, out);
    case Payload::kRandom:
      return fill_rows<make_random_row>(key, start, out);
    case Payload::kDuplicates:
      return fill_rows<make_duplicate_row>(key, start, out);
    case Payload::kZeroes:
    case Payload::kTrim:
      std::ranges::fill(out, 0);
  }
}

}  // namespace varve::lab
