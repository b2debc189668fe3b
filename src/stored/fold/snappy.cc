#include <array>

#include "stored/fold/appender.h"
#include "stored/fold/block_codecs.h"

namespace varve::fold {
namespace {

using boost::endian::load_little_u32;

enum Tag : uint8_t { kLiterals, kNearRepeat, kRepeat, kFarRepeat };

constexpr uint32_t kMostInTag = 60;  // Of literals. The count of more follows the tag.
constexpr uint32_t kLongestRepeat = 64;
constexpr uint32_t kShortestRepeat = 4;
constexpr uint32_t kFragment = 64 * kKiB;

// A tag and what follows it. Past the end it reads zeros.
uint32_t three_bytes(ByteView bytes) {
  if (bytes.size() >= 4) [[likely]]
    return load_little_u32(bytes.data()) & 0xffffff;
  return bytes[0] | (bytes.size() > 1 ? bytes[1] << 8 : 0) | (bytes.size() > 2 ? bytes[2] << 16 : 0);
}

// No literals reach across the end of a fragment.
void write_literals(ByteView text, uint32_t from, uint32_t until, Appender& out) {
  if (until - from <= Appender::kStride && from / kFragment == until / kFragment) [[likely]] {
    out.put((until - from - 1) << 2, from < until ? 1 : 0);
    out.put_first(text.subspan(from), until - from);
    return;
  }
  while (from < until) {
    const uint32_t count = std::min(until - from, kFragment - (from % kFragment));
    const uint32_t extra = count <= kMostInTag ? 0 : (std::bit_width(count - 1) + 7) / 8;
    out.put((extra == 0 ? count - 1 : kMostInTag - 1 + extra) << 2 | (count - 1) << 8, 1 + extra);
    out.put_first(text.subspan(from), count);
    from += count;
  }
}

void write_repeat(uint32_t length, uint32_t distance, Appender& out) {
  const bool is_near = length - kShortestRepeat < 8 && distance < 2048;
  const uint32_t near_tag = kNearRepeat | (length - kShortestRepeat) << 2 | distance >> 8 << 5;
  out.put((is_near ? near_tag : kRepeat | (length - 1) << 2) | distance << 8, is_near ? 2 : 3);
}

class SnappyPredictor final : public PredictorOf<SnappyPredictor> {
 public:
  void begin(ByteView text, uint32_t start, uint8_t variant) override {
    text_ = text;
    at_ = end_ = start;
    variant_ = kVariants.at(variant);
  }

  std::optional<Repeat> guess(uint32_t stop) override {
    for (; at_ < text_.size(); at_ = end_) {
      if (at_ >= end_) begin_fragment();
      if (const auto found = search(stop)) return found;
      if (stop <= end_) break;
    }
    return {};
  }

  void advance(const Repeat& real) override {
    at_ = real.end();
    follows_repeat_ = true;
  }

 private:
  static constexpr uint32_t kMargin = 15;
  static constexpr int kLeastBits = 8;

  struct Variant {
    int most_bits = 0;
    bool takes_top_bits = false;  // Also for a small table.
  };
  // As Snappy 1.1.9 and 1.1.10, as 1.2, and as 1.1.8 and before.
  static constexpr std::array<Variant, kSnappyVariants> kVariants{{{14, false}, {15, false}, {14, true}}};

  void begin_fragment() {
    base_ = at_ / kFragment * kFragment;
    end_ = std::min<uint32_t>(base_ + kFragment, text_.size());
    const int bits = std::clamp<int>(std::bit_width(end_ - base_ - 1), kLeastBits, variant_.most_bits);
    shift_ = 32 - (variant_.takes_top_bits ? bits : variant_.most_bits);
    mask_ = (1U << bits) - 1;
    std::fill_n(table_.begin(), mask_ + 1, 0);
    follows_repeat_ = false;
  }

  // Enters the place in the table, and returns the one that was there.
  [[gnu::always_inline]] uint32_t enter(uint32_t at) {
    uint16_t& slot = table_[(load_little_u32(&text_[at]) * 0x1e35a7bd >> shift_) & mask_];
    return base_ + std::exchange(slot, at - base_);
  }

  [[gnu::always_inline]] std::optional<Repeat> probe(uint32_t at) {
    const uint32_t from = enter(at);
    if (load_little_u32(&text_[from]) != load_little_u32(&text_[at]) || from >= at) return {};
    return Repeat{at, repeat_length(text_.data(), at, at - from, end_), at - from};
  }

  [[gnu::always_inline]] std::optional<Repeat> search(uint32_t stop) {
    if (at_ + kMargin >= end_) return {};
    if (follows_repeat_) {
      enter(at_ - 1);
      if (const auto found = probe(at_)) return found;
    }
    for (uint32_t at = at_ + 1, skip = 32; at < stop;) {
      const uint32_t step = skip / 32;
      if (at + step + kMargin > end_) break;
      if (const auto found = probe(at)) return found;
      at += step;
      skip += step;
    }
    return {};
  }

  ByteView text_;
  Variant variant_;
  uint32_t at_ = 0;
  uint32_t base_ = 0;  // Of the fragment,
  uint32_t end_ = 0;   // and its end.
  int shift_ = 0;
  uint32_t mask_ = 0;
  bool follows_repeat_ = false;
  std::array<uint16_t, 1 << 15> table_{};
};

}  // namespace

[[gnu::flatten]] size_t parse_snappy(ByteView input, Expansion& __restrict block) {
  uint32_t length = 0;
  size_t at = parse_text_length(input, length);
  if (at == 0 || (input[at] & 3) != kLiterals) return 0;
  block.begin(length);
  while (block.size() < length) {
    if (at >= input.size()) return 0;
    const uint32_t word = three_bytes(input.subspan(at++));
    const uint32_t kind = word & 3;
    const uint32_t field = (word & 0xff) >> 2;
    if (kind == kLiterals) {
      uint32_t count = field + 1;
      if (field >= kMostInTag) [[unlikely]] {
        if (field > kMostInTag + 1) return 0;
        count = ((word >> 8) & (field == kMostInTag ? 0xff : 0xffff)) + 1;
        at += field - kMostInTag + 1;
      }
      if (at + count > input.size() || !block.add_literals(input.subspan(at), count)) return 0;
      at += count;
      continue;
    }
    // The two kinds come in no order, so a mask chooses between them.
    const uint32_t if_near = kind - kRepeat;
    const uint32_t count = (if_near & ((field & 7) + kShortestRepeat)) | (~if_near & (field + 1));
    const uint32_t distance = (word >> 8 & ~(if_near << 8)) | (if_near & (field >> 3 << 8));
    at += kind;
    if (kind == kFarRepeat || at > input.size() || !block.add_repeat(count, distance)) return 0;
    block.join_last_repeats();
  }
  return at;
}

[[gnu::flatten]] void write_snappy(ByteView text, Repeats repeats, Output& output) {
  write_text_length(text.size(), output);
  Appender out(output);
  uint32_t done = 0;
  for (const Repeat& repeat : repeats) {
    require(repeat.distance < kFragment);
    write_literals(text, done, repeat.start, out);
    for (uint32_t left = repeat.length, part = 0; left > 0; left -= part) {
      part = left >= kLongestRepeat + kShortestRepeat ? kLongestRepeat
             : left > kLongestRepeat                  ? kLongestRepeat - kShortestRepeat
                                                      : left;
      write_repeat(part, repeat.distance, out);
    }
    done = repeat.end();
  }
  write_literals(text, done, text.size(), out);
}

std::unique_ptr<Predictor> make_snappy_predictor() { return std::make_unique<SnappyPredictor>(); }

}  // namespace varve::fold
