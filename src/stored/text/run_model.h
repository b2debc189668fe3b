// What a writer and a reader of sorted runs both know of the runs so far. It is part of the stored format.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <numeric>

namespace varve::text {

// A rank or a length is a number from 1 to 256, which is coded as its class and its distance from that
// class's first number.
constexpr uint32_t kClasses = 16;
constexpr uint32_t kLargestNumber = 256;
constexpr std::array<uint16_t, kClasses> kFirstOfClass{1,  2,  3,  4,  6,  8,   12,  16,
                                                       24, 32, 48, 64, 96, 128, 192, 256};
constexpr std::array<uint8_t, kClasses> kBitsOfClass{0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 0};

constexpr int kSlotBits = 10;
constexpr uint32_t kSlots = 1 << kSlotBits;

// Shares the slots out among the classes, by how often each has come lately. Doing so only now and then lets
// a reader find a slot's class in a table.
template <bool kHasTable>
class ClassOdds {
 public:
  ClassOdds() {
    counts_.fill(1);
    share_out();
  }

  uint32_t start(uint32_t kind) const { return starts_[kind]; }
  uint32_t size(uint32_t kind) const { return starts_[kind + 1] - starts_[kind]; }
  uint32_t class_at(uint32_t slot) const { return table_[slot]; }

  void learn(uint32_t kind) {
    counts_[kind] += kWeight;
    if (--left_ == 0) [[unlikely]]
      share_out();
  }

 private:
  static constexpr uint16_t kWeight = 8;
  static constexpr uint16_t kLongestPeriod = 256;
  static constexpr uint32_t kStride = 32;

  [[gnu::noinline]] void share_out() {
    const uint32_t scale = ((kSlots - kClasses) << 16) / std::accumulate(counts_.begin(), counts_.end(), 0U);
    for (uint32_t kind = 0, sum = 0; kind < kClasses; ++kind) {
      starts_[kind] = kind + ((sum * scale) >> 16);
      sum += counts_[kind];
      counts_[kind] -= counts_[kind] >> 2;
    }
    starts_[kClasses] = kSlots;
    left_ = period_ = std::min<uint16_t>(2 * period_, kLongestPeriod);
    if constexpr (kHasTable) {
      for (uint32_t kind = 0; kind < kClasses; ++kind) {
        const uint32_t end = starts_[kind + 1];
        for (uint32_t slot = starts_[kind]; slot < end; slot += kStride)
          std::memset(&table_[slot], static_cast<int>(kind), kStride);
      }
    }
  }

  std::array<uint16_t, kClasses> counts_;
  std::array<uint16_t, kClasses + 1> starts_;
  uint16_t period_ = 4;
  uint16_t left_ = 0;
  std::array<uint8_t, kHasTable ? kSlots + kStride : 0> table_;
};

template <bool kHasTables>
struct RunOdds {
  std::array<ClassOdds<kHasTables>, 31> of_ranks;
  std::array<ClassOdds<kHasTables>, 48> of_lengths;
  std::array<uint16_t, 256> mean_lengths{};

  // `mean` is kept by the caller, where it can stay in a register.
  auto& for_rank(uint32_t mean) { return of_ranks[mean >> 6]; }
  static uint32_t next_mean(uint32_t mean, uint32_t rank_class) {
    return mean - (mean >> 3) + (16 * rank_class);
  }

  auto& for_length(uint8_t byte, uint32_t rank_class) {
    return of_lengths[(4 * std::min(mean_lengths[byte] >> 3, 11)) + std::min((rank_class + 1) / 2, 3U)];
  }
  void note_length(uint8_t byte, uint32_t length_class) {
    mean_lengths[byte] = (mean_lengths[byte] / 2) + (8 * length_class);
  }
};

// All bytes, by how lately each was seen. Nine in ten that are wanted are among the first 32, which are moved
// without a branch.
class RecentBytes {
 public:
  RecentBytes() { std::iota(bytes_.begin(), bytes_.end(), 0); }

  uint8_t at(uint32_t rank) const { return bytes_[rank]; }

  uint32_t rank_of(uint8_t byte) const {
    const auto found =
        std::bit_cast<std::array<uint64_t, 2>>(((lanes(0) == static_cast<int8_t>(byte)) & (kRanks + 1)) |
                                               ((lanes(16) == static_cast<int8_t>(byte)) & (kRanks + 17)));
    if (const uint32_t place = ((found[0] | found[1]) * 0x0101010101010101) >> 56) return place - 1;
    return static_cast<const uint8_t*>(std::memchr(&bytes_[32], byte, 256 - 32)) - bytes_.data();
  }

  void move_to_front(uint32_t rank, uint8_t byte) {
    const Lanes first = lanes(0);
    const Lanes second = lanes(16);
    if (rank >= 32) std::memmove(&bytes_[32], &bytes_[31], rank - 31);
    const auto last = static_cast<int8_t>(std::min(rank, 32U));
    const Lanes moved_first =
        one_later(first) | std::bit_cast<Lanes>(Words{kIsLittle ? byte : uint32_t{byte} << 24});
    const Lanes moved_second =
        one_later(second) | __builtin_shufflevector(first, Lanes{}, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24,
                                                    25, 26, 27, 28, 29, 30);
    const std::array<Lanes, 2> both{kRanks > last ? first : moved_first,
                                    kRanks + 16 > last ? second : moved_second};
    std::memcpy(bytes_.data(), both.data(), sizeof both);
  }

 private:
  using Lanes [[gnu::vector_size(16)]] = int8_t;
  using Words [[gnu::vector_size(16)]] = uint32_t;
  static constexpr bool kIsLittle = std::endian::native == std::endian::little;
  static constexpr Lanes kRanks{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

  static Lanes one_later(Lanes lanes) {
    return __builtin_shufflevector(Lanes{}, lanes, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29,
                                   30);
  }

  Lanes lanes(size_t at) const {
    Lanes result;
    std::memcpy(&result, &bytes_[at], sizeof result);
    return result;
  }

  alignas(64) std::array<uint8_t, 256> bytes_;
};

}  // namespace varve::text
