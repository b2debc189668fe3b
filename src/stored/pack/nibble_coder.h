// A range decoder for numbers from 0 to 15, whose odds adapt. It is part of the stored format.
#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/util/bytes.h"

namespace varve {

// Lane i has the odds of a number up to i, of 2^14 at most. The vectors are those that every processor has.
class Odds {
 public:
  using Lanes [[gnu::vector_size(16)]] = int16_t;
  static constexpr int kBits = 15;  // Of a Blend.

  template <int kInertia>
  void learn(int16_t number) {
    low_ += (((kLow >= number) & kFull) - low_) >> kInertia;
    high_ += (((kHigh >= number) & kFull) - high_) >> kInertia;
  }

  // The sum of two, in which no number is impossible.
  class Blend {
   public:
    Blend(const Odds& one, const Odds& other)
        : lanes_{one.low_ + other.low_ + kLow + 1, one.high_ + other.high_ + kHigh + 1} {}

    uint32_t end(int number) const { return reinterpret_cast<const int16_t*>(lanes_.data())[number]; }
    uint32_t start(int number) const { return end((number - 1) & 15) * static_cast<uint32_t>(number > 0); }

    int number_at(int16_t point) const {
      const auto passed =
          std::bit_cast<std::array<uint64_t, 2>>(-(lanes_[0] <= point) - (lanes_[1] <= point));
      return static_cast<int>(((passed[0] + passed[1]) * 0x0001000100010001) >> 48) & 15;
    }

   private:
    std::array<Lanes, 2> lanes_;
  };

 private:
  static constexpr int16_t kFull = (1 << (kBits - 1)) - 16;
  static constexpr Lanes kLow{0, 1, 2, 3, 4, 5, 6, 7};
  static constexpr Lanes kHigh = kLow + 8;

  Lanes low_ = (kLow + 1) * (kFull / 16);
  Lanes high_ = (kHigh + 1) * (kFull / 16);
};

// After the end it reads zeros.
class NibbleDecoder {
 public:
  explicit NibbleDecoder(ByteView stored) : rest_(stored) {
    shift();
    shift();
  }

  int next(const Odds::Blend& odds) {
    const uint64_t unit = range_ >> Odds::kBits;
    const int number = odds.number_at(static_cast<int16_t>(point_ / unit));
    const uint64_t step = unit * odds.start(number);
    point_ -= step;
    range_ = (unit * odds.end(number)) - step;
    if (range_ >> 32 == 0) {
      range_ <<= 32;
      shift();
    }
    return number;
  }

 private:
  void shift() {
    point_ <<= 32;
    if (rest_.size() < 4) return;
    point_ |= boost::endian::load_big_u32(rest_.data());
    rest_ = rest_.subspan(4);
  }

  ByteView rest_;
  uint64_t point_ = 0;
  uint64_t range_ = UINT64_MAX;
};

}  // namespace varve
