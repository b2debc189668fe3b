#pragma once

#include <tuple>

#include "stored/fold/repeats.h"

namespace varve::fold {

// Appends a few bytes at a time, at less cost than the Output itself. Leave that alone until this has ended.
class Appender {
 public:
  static constexpr size_t kStride = 32;  // So many bytes cost no more than one.

  explicit Appender(Output& out) : out_(out), at_(out.data() + out.size()), end_(at_) {}
  ~Appender() { out_.resize(at_ - out_.data()); }
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;

  // The lowest `count` bytes, at most eight, and the lowest first.
  void put(uint64_t bytes, size_t count = 1) {
    make_room(sizeof bytes);
    boost::endian::store_little_u64(std::exchange(at_, at_ + count), bytes);
  }

  // The first `count` bytes of `text`.
  void put_first(ByteView text, size_t count) {
    make_room(count + kStride);
    uint8_t* to = std::exchange(at_, at_ + count);
    if (count <= kStride && text.size() >= kStride) {
      std::memcpy(to, text.data(), kStride);
    } else {
      copy_bytes(text.first(count), to);
    }
  }

 private:
  static constexpr size_t kGrowth = kKiB;

  void make_room(size_t count) {
    if (count > static_cast<size_t>(end_ - at_)) [[unlikely]]
      std::tie(at_, end_) = grow(out_, at_ - out_.data(), count);
  }

  // It is static so that the two pointers can stay in registers.
  [[gnu::noinline]] static std::pair<uint8_t*, uint8_t*> grow(Output& out, size_t used, size_t count) {
    out.resize(used + count + kGrowth);
    return {out.data() + used, out.data() + out.size()};
  }

  Output& out_;
  uint8_t* at_;
  uint8_t* end_;
};

}  // namespace varve::fold
