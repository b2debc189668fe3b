#include "stored/fold/huffman.h"

namespace varve::fold {

bool HuffmanCode::define(ByteView lengths) {
  counts_.fill(0);
  for (const uint8_t length : lengths) ++counts_[length];
  std::array<uint32_t, kLongest + 1> next_code{};
  std::array<uint32_t, kLongest + 1> next_place{};
  uint32_t code = 0;
  uint32_t symbols = 0;
  for (int length = 1; length <= kLongest; ++length) {
    next_code[length] = code * 2;
    next_place[length] = symbols;
    code = next_code[length] + counts_[length];
    symbols += counts_[length];
  }
  if (code != 1U << kLongest && symbols > 1) return false;

  lengths_.fill(0);
  copy_bytes(lengths, lengths_.data());
  for (size_t symbol = 0; symbol < lengths.size(); ++symbol) {
    const int length = lengths[symbol];
    if (length == 0) continue;
    codes_[symbol] = __builtin_bitreverse16(next_code[length]++) >> (16 - length);
    sorted_[next_place[length]++] = symbol;
  }
  return true;
}

HuffmanCode::Entry HuffmanCode::entry_of(size_t symbol) const {
  const auto [least, extra_bits] = meanings_[symbol];
  return {static_cast<uint8_t>(lengths_[symbol] + extra_bits), lengths_[symbol], least,
          static_cast<uint16_t>((1U << extra_bits) - 1)};
}

void HuffmanCode::index(std::span<const Meaning> meanings) {
  meanings_ = meanings;
  short_codes_ = {};
  for (size_t symbol = 0; symbol < kMostSymbols; ++symbol) {
    const int length = lengths_[symbol];
    if (length == 0 || length > kShortBits) continue;
    const Entry entry = entry_of(symbol);
    for (size_t bits = codes_[symbol]; bits < short_codes_.size(); bits += 1U << length)
      short_codes_[bits] = entry;
  }
}

HuffmanCode::Entry HuffmanCode::find_long(uint64_t bits) const {
  uint32_t rank = 0;  // Among the codes of this length and their beginnings.
  uint32_t shorter = 0;
  for (int length = 1; length <= kLongest; ++length, bits >>= 1) {
    rank = (rank * 2) + (bits & 1);
    if (rank < counts_[length]) return entry_of(sorted_[shorter + rank]);
    rank -= counts_[length];
    shorter += counts_[length];
  }
  return {.least = kNothing};
}

}  // namespace varve::fold
