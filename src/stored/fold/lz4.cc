#include <array>

#include "stored/fold/appender.h"
#include "stored/fold/block_codecs.h"

namespace varve::fold {
namespace {

using boost::endian::load_little_u16;
using boost::endian::load_little_u32;
using boost::endian::load_little_u64;

constexpr uint32_t kShortestRepeat = 4;
constexpr uint32_t kMostInToken = 15;
constexpr uint32_t kFarthest = 65535;
constexpr uint32_t kLastLiterals = 5;
constexpr uint32_t kLastStart = 12;  // No repeat starts nearer to the end.

// Completes a count whose first part was in the token.
bool parse_count(ByteView input, size_t& at, uint32_t& count) {
  if (count < kMostInToken) return true;
  while (at < input.size() && count < kMaxText) {
    count += input[at];
    if (input[at++] != 255) return true;
  }
  return false;
}

void write_count(uint32_t count, Appender& out) {
  if (count < kMostInToken) return;
  for (count -= kMostInToken; count >= 255; count -= 255) out.put(255);
  out.put(count);
}

// The first `count` bytes of `text`.
void write_literals(ByteView text, uint32_t count, uint32_t repeat_count, Appender& out) {
  out.put(std::min(count, kMostInToken) << 4 | std::min(repeat_count, kMostInToken));
  write_count(count, out);
  out.put_first(text, count);
}

// As LZ4 1.8 and 1.9 at their usual speed. Variant 0 is their way with a stream or a long text, and 1 with a
// text under 64 KiB.
class Lz4Predictor final : public PredictorOf<Lz4Predictor> {
 public:
  void begin(ByteView text, uint32_t start, uint8_t variant) override {
    text_ = text;
    at_ = start;
    hashes_five_ = variant == 0;
    std::fill_n(table_.begin(), table_.size() / (hashes_five_ ? 2 : 1), 0);
  }

  std::optional<Repeat> guess(uint32_t stop) override {
    if (at_ + kLastStart > text_.size()) return {};
    if (at_ > 0) {
      enter(std::max(at_, 2U) - 2);
      if (const auto found = probe(at_)) return found;
    }
    for (uint32_t at = at_ + 1, step = 1, tries = 64; at < stop; at += std::exchange(step, tries++ / 64)) {
      if (at + step + kLastStart > text_.size() + 1) break;
      if (const auto found = probe(at)) return found;
    }
    return {};
  }

  void advance(const Repeat& real) override { at_ = real.end(); }

 private:
  // Enters the place in the table, and returns the one that was there.
  [[gnu::always_inline]] uint32_t enter(uint32_t at) {
    const uint64_t slot = hashes_five_ ? (load_little_u64(&text_[at]) << 24) * 889523592379 >> 52
                                       : load_little_u32(&text_[at]) * 2654435761U >> 19;
    return std::exchange(table_[slot], at);
  }

  [[gnu::always_inline]] std::optional<Repeat> probe(uint32_t at) {
    const uint32_t from = enter(at);
    const uint32_t distance = at - from;
    if (load_little_u32(&text_[from]) != load_little_u32(&text_[at]) || from >= at || distance > kFarthest)
      return {};
    uint32_t start = at;
    while (start > at_ && start > distance && text_[start - 1] == text_[start - 1 - distance]) --start;
    return Repeat{start, at - start + repeat_length(text_.data(), at, distance, text_.size() - kLastLiterals),
                  distance};
  }

  ByteView text_;
  uint32_t at_ = 0;
  bool hashes_five_ = false;
  std::array<uint32_t, 1 << 13> table_{};
};

}  // namespace

[[gnu::flatten]] size_t parse_lz4(ByteView input, uint32_t length, Lz4Length kind,
                                  Expansion& __restrict block) {
  if (length > kMaxText || (kind == Lz4Length::kOfBlock && length > input.size())) return 0;
  if (kind == Lz4Length::kOfBlock) input = input.first(length);
  block.begin(kind == Lz4Length::kOfText ? length : kMaxText);
  for (size_t at = 0; at < input.size();) {
    const uint8_t token = input[at++];
    uint32_t literals = token >> 4;
    if (!parse_count(input, at, literals) || literals > input.size() - at ||
        !block.add_literals(input.subspan(at), literals))
      return 0;
    at += literals;
    if (length == (kind == Lz4Length::kOfText ? block.size() : at))
      return literals >= kLastLiterals && (token & kMostInToken) == 0 ? at : 0;
    if (at + 2 > input.size()) return 0;
    const uint32_t distance = load_little_u16(&input[at]);
    at += 2;
    uint32_t count = token & kMostInToken;
    if (!parse_count(input, at, count) || !block.add_repeat(count + kShortestRepeat, distance)) return 0;
  }
  return 0;
}

[[gnu::flatten]] void write_lz4(ByteView text, Repeats repeats, Output& output) {
  Appender out(output);
  uint32_t done = 0;
  for (const Repeat& repeat : repeats) {
    require(repeat.length >= kShortestRepeat && repeat.distance <= kFarthest);
    write_literals(text.subspan(done), repeat.start - done, repeat.length - kShortestRepeat, out);
    out.put(repeat.distance, 2);
    write_count(repeat.length - kShortestRepeat, out);
    done = repeat.end();
  }
  write_literals(text.subspan(done), text.size() - done, 0, out);
}

size_t parse_counted_lz4(ByteView input, Expansion& block) {
  uint32_t length = 0;
  const size_t head = parse_text_length(input, length);
  const size_t size = head == 0 ? 0 : parse_lz4(input.subspan(head), length, Lz4Length::kOfText, block);
  return size == 0 ? 0 : head + size;
}

void write_counted_lz4(ByteView text, Repeats repeats, Output& out) {
  write_text_length(text.size(), out);
  write_lz4(text, repeats, out);
}

std::unique_ptr<Predictor> make_lz4_predictor() { return std::make_unique<Lz4Predictor>(); }

}  // namespace varve::fold
