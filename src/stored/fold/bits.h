// Bits in deflate's order: the lowest of each byte first.
#pragma once

#include "stored/fold/appender.h"

namespace varve::fold {

// Past the end it reads zeros.
class BitReader {
 public:
  static constexpr int kMostPeeked = 56;

  explicit BitReader(ByteView bytes, uint64_t position = 0) : bytes_(bytes), position_(position) {}

  // At least kMostPeeked bits.
  uint64_t peek() const {
    const size_t at = position_ / 8;
    uint64_t word = 0;
    if (at + sizeof word <= bytes_.size()) {
      word = boost::endian::load_little_u64(&bytes_[at]);
    } else {
      for (size_t i = at; i < bytes_.size(); ++i) word |= uint64_t{bytes_[i]} << (8 * (i - at));
    }
    return word >> (position_ % 8);
  }

  void skip(uint64_t count) { position_ += count; }

  // Fewer than 32.
  uint32_t take(int count) {
    const uint32_t bits = peek() & ((1U << count) - 1);
    skip(count);
    return bits;
  }

  ByteView bytes() const { return bytes_; }
  uint64_t position() const { return position_; }
  bool is_past_end() const { return position_ > bytes_.size() * 8; }

 private:
  ByteView bytes_;
  uint64_t position_;
};

// Leave its Output alone until it has ended.
class BitWriter {
 public:
  explicit BitWriter(Output& out) : out_(out) {}

  // At most 56.
  void put(uint64_t bits, int count) {
    const uint64_t waiting = waiting_ | bits << count_;
    const uint32_t total = count_ + count;
    waiting_ = waiting >> (total / 8 * 8);
    count_ = total % 8;
    out_.put(waiting, total / 8);
  }

  void copy(BitReader from, uint64_t count) {
    for (int part = 0; count > 0; count -= part) {
      part = static_cast<int>(std::min<uint64_t>(count, 24));
      put(from.take(part), part);
    }
  }

  // Without this, the bits of an unfinished byte are dropped.
  void finish_byte() { put(0, static_cast<int>((8 - count_) % 8)); }

 private:
  Appender out_;
  uint64_t waiting_ = 0;
  uint32_t count_ = 0;
};

}  // namespace varve::fold
