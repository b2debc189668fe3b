// Finds the few places that are worth a closer look, by testing sixteen at once.
#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/util/bytes.h"

namespace varve {

// Sixteen places in a row. `places[2] == 0` says of each whether the second byte after it is zero.
class Places {
 public:
  static constexpr size_t kCount = 16;
  using Lanes [[gnu::vector_size(kCount)]] = uint8_t;

  explicit Places(const uint8_t* first) : first_(first) {}

  Lanes operator[](size_t ahead) const {
    Lanes lanes;
    std::memcpy(&lanes, first_ + ahead, sizeof lanes);
    return lanes;
  }

 private:
  const uint8_t* first_;
};

// Skips the places from `at` on that fail `test`, which may look 16 bytes ahead. It may stop at any of the
// last 32.
[[gnu::always_inline]] inline size_t sift(ByteView bytes, size_t at, const auto& test) {
  for (; at + (2 * Places::kCount) <= bytes.size(); at += Places::kCount) {
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(test(Places(&bytes[at])));
    if ((low | high) != 0)
      return at + (low != 0 ? 0 : 8) +
             (std::countr_zero(boost::endian::native_to_little(low != 0 ? low : high)) / 8);
  }
  return at;
}

}  // namespace varve
