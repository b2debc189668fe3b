// What Snappy, LZ4, LZF, deflate and zstd have in common: a text, of which some ranges repeat earlier ones.
#pragma once

#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <vector>

#include "base/util/bytes.h"
#include "base/util/error.h"
#include "base/util/varint.h"

namespace varve::fold {

// Of a fold's text and hints together.
constexpr uint32_t kMaxContent = 4 * kMiB;

// Of one block's text. It leaves room for what else a fold holds.
constexpr uint32_t kMaxText = 3 * kMiB;

struct Repeat {
  uint32_t start = 0;
  uint32_t length = 0;
  uint32_t distance = 0;
  uint32_t end() const { return start + length; }
  bool operator==(const Repeat&) const = default;
};

// In order, disjoint, and inside their text. The rest of it is literals.
using Repeats = std::span<const Repeat>;

using Output = std::vector<uint8_t>;

inline void append(Output& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

[[noreturn, gnu::noinline]] inline void throw_malformed() {
  throw Error(ErrorCode::kDamaged, "a fold's hints are malformed");
}

inline void require(bool holds) {
  if (!holds) throw_malformed();
}

// How many bytes from `at` on, and before `end`, equal those so far back.
inline uint32_t repeat_length(const uint8_t* text, uint32_t at, uint32_t distance, uint32_t end) {
  using boost::endian::load_little_u64;
  const uint8_t* ours = text + at;
  const uint8_t* theirs = ours - distance;
  uint32_t length = 0;
  for (; at + length + 8 <= end; length += 8) {
    const uint64_t different = load_little_u64(ours + length) ^ load_little_u64(theirs + length);
    if (different != 0) return length + (std::countr_zero(different) / 8);
  }
  while (at + length < end && ours[length] == theirs[length]) ++length;
  return length;
}

// What a parser makes of a block. Hosts choose the input, so each step says whether it was possible.
class Expansion {
 public:
  // From now on no text is longer than this, whatever its parser asks for.
  void set_ceiling(size_t ceiling) { ceiling_ = std::min<size_t>(ceiling, kMaxText); }

  // The text may grow to `limit`, which is at most kMaxText. It begins with `window`.
  void begin(uint32_t limit, ByteView window = {}) {
    limit_ = std::min(limit, ceiling_);
    size_ = 0;
    decoded_ = 0;
    count_ = 0;
    layout_.clear();
    add_literals(window);
  }

  bool add_literal(uint8_t byte) {
    if (size_ == limit_) return false;
    text_.data()[size_++] = byte;
    return true;
  }

  bool add_literals(ByteView bytes) { return add_literals(bytes, bytes.size()); }

  // The first `count` of them.
  bool add_literals(ByteView bytes, size_t count) {
    if (count > limit_ - size_) return false;
    if (count <= kStride && bytes.size() >= kStride) {
      std::memcpy(text_.data() + size_, bytes.data(), kStride);
    } else {
      copy_bytes(bytes.first(count), text_.data() + size_);
    }
    size_ += count;
    return true;
  }

  bool add_repeat(uint32_t length, uint32_t distance) {
    if (distance == 0 || distance > size_ || length > limit_ - size_) return false;
    uint8_t* to = text_.data() + size_;
    if (distance >= kStride) {
      std::memcpy(to, to - distance, kStride);
#pragma nounroll
      for (size_t done = kStride; done < length; done += kStride)
        std::memcpy(to + done, to + done - distance, kStride);
    } else if (length <= distance) {
      std::memmove(to, to - distance, kStride);
    } else {
      for (const uint8_t* end = to + length; to < end; ++to) *to = *(to - distance);
    }
    if (count_ == room_.size()) [[unlikely]]
      room_ = grow(*repeats_);
    room_[count_++] = {size_, length, distance};
    size_ += length;
    return true;
  }

  // For a codec that writes a long repeat as several.
  void join_last_repeats() {
    if (count_ < 2) return;
    Repeat& before = room_[count_ - 2];
    const Repeat& last = room_[count_ - 1];
    if (before.distance != last.distance || before.end() != last.start) return;
    before.length += last.length;
    --count_;
  }

  void shorten(uint32_t size, size_t repeats) {
    size_ = size;
    count_ = repeats;
  }

  // For symbols that are decoded before it is known whether they make any text.
  void count_decoded(size_t symbols) { decoded_ += symbols; }
  size_t effort() const { return size_ + decoded_; }

  uint32_t size() const { return size_; }
  ByteView text() const { return {start_, size_}; }
  Repeats repeats() const { return room_.first(count_); }

  // What else the codec's writer needs.
  VarintWriter& layout() { return layout_; }
  ByteView layout() const { return layout_.view(); }

 private:
  static constexpr uint32_t kStride = 32;

  // Like the vector, it is apart from the rest so that a parser can keep that in registers.
  [[gnu::noinline]] static std::span<Repeat> grow(std::vector<Repeat>& repeats) {
    repeats.resize(repeats.size() + kKiB);
    return repeats;
  }

  Buffer text_{kMaxText + kStride};
  const uint8_t* start_ = text_.data();
  uint32_t size_ = 0;
  uint32_t limit_ = 0;
  uint32_t ceiling_ = kMaxText;
  size_t decoded_ = 0;
  std::unique_ptr<std::vector<Repeat>> repeats_ = std::make_unique<std::vector<Repeat>>();
  std::span<Repeat> room_;
  size_t count_ = 0;
  VarintWriter layout_;
};

}  // namespace varve::fold
