// Deflate's prefix codes, which their lengths define.
#pragma once

#include <array>

#include "stored/fold/bits.h"

namespace varve::fold {

class HuffmanCode {
 public:
  static constexpr size_t kMostSymbols = 288;
  static constexpr int kLongest = 15;

  // What a symbol stands for: a number, to which the bits after its code are added.
  struct Meaning {
    uint16_t least = 0;
    uint8_t extra_bits = 0;
  };
  static constexpr uint16_t kNothing = UINT16_MAX;

  struct Code {
    uint32_t bits = 0;
    int length = 0;
  };

  // False unless every row of bits begins with just one code, or there is at most one symbol.
  bool define(ByteView lengths);

  // Before decode(). Every symbol that has a code needs a meaning.
  void index(std::span<const Meaning> meanings);

  // Takes a number off the low end of `bits`, and adds its length to `used`. It may give kNothing.
  uint32_t decode(uint64_t& bits, int& used) const {
    Entry entry = short_codes_[bits % short_codes_.size()];
    if (entry.length == 0) [[unlikely]]
      entry = find_long(bits);
    const uint32_t number = entry.least + ((bits >> entry.code_length) & entry.extra_mask);
    bits >>= entry.length;
    used += entry.length;
    return number;
  }

  // Throws kDamaged if the symbol has none.
  Code code_of(uint32_t symbol) const {
    require(lengths_[symbol] != 0);
    return {codes_[symbol], lengths_[symbol]};
  }

 private:
  static constexpr int kShortBits = 10;

  struct alignas(8) Entry {
    uint8_t length;  // With the extra bits.
    uint8_t code_length;
    uint16_t least;
    uint16_t extra_mask;
  };

  Entry entry_of(size_t symbol) const;
  [[gnu::pure]] Entry find_long(uint64_t bits) const;

  std::span<const Meaning> meanings_;
  std::array<uint8_t, kMostSymbols> lengths_;
  std::array<uint16_t, kLongest + 1> counts_;  // By length.
  std::array<uint16_t, kMostSymbols> codes_;   // As they are written.
  std::array<uint16_t, kMostSymbols> sorted_;  // The symbols, by their codes.
  std::array<Entry, 1 << kShortBits> short_codes_;
};

}  // namespace varve::fold
