#include <array>

#include "stored/fold/appender.h"
#include "stored/fold/block_codecs.h"

namespace varve::fold {
namespace {

constexpr uint32_t kMostLiterals = 32;
constexpr uint32_t kShortestRepeat = 3;
constexpr uint32_t kLongestRepeat = 264;
constexpr uint32_t kMostInControl = 7;
constexpr uint32_t kFarthest = 8192;
constexpr uint32_t kShortestLzfText = 21;

// A length takes 6 bits, 14 bits or, after kLongLength, 32 bits. The highest come first.
constexpr uint8_t kMediumLength = 0x40;
constexpr uint8_t kLongLength = 0x80;

bool parse_length(ByteView input, size_t& at, uint32_t& length) {
  if (at + 5 > input.size() || input[at] > kLongLength) return false;
  const uint8_t first = input[at++];
  if (first == kLongLength) {
    length = boost::endian::load_big_u32(&input[std::exchange(at, at + 4)]);
  } else {
    length = first < kMediumLength ? first : (first - kMediumLength) << 8 | input[at++];
  }
  return true;
}

void write_length(uint32_t length, Output& out) {
  if (length >= kMediumLength << 8) {
    out.push_back(kLongLength);
    for (int shift = 24; shift > 0; shift -= 8) out.push_back(length >> shift);
  } else if (length >= kMediumLength) {
    out.push_back(kMediumLength | length >> 8);
  }
  out.push_back(length);
}

void write_literals(ByteView text, uint32_t from, uint32_t until, Appender& out) {
  for (uint32_t count = 0; from < until; from += count) {
    count = std::min(until - from, kMostLiterals);
    out.put(count - 1);
    out.put_first(text.subspan(from), count);
  }
}

// As liblzf 3.6, built "very fast" with a table of 16 bits.
class LzfPredictor final : public PredictorOf<LzfPredictor> {
 public:
  // Blocks are short, so the table is not cleared for each: its places count on from one to the next.
  void begin(ByteView text, uint32_t start, uint8_t /*variant*/) override {
    origin_ += text_.size();
    if (origin_ > UINT32_MAX - kMaxContent) {
      table_.fill(0);
      origin_ = 0;
    }
    text_ = text;
    at_ = start;
  }

  std::optional<Repeat> guess(uint32_t stop) override {
    const uint32_t size = text_.size();
    if (at_ >= 2 && at_ + kShortestRepeat <= size) {
      enter(at_ - 2);
      enter(at_ - 1);
    }
    for (uint32_t at = at_; at + kShortestRepeat <= size && at < stop; ++at) {
      const uint32_t known = enter(at);
      const uint32_t distance = origin_ + at - known;
      if (known <= origin_ || distance - 1 >= kFarthest ||
          std::memcmp(&text_[at], &text_[at - distance], kShortestRepeat) != 0)
        continue;
      const uint32_t room = std::min(size - at - 2, kLongestRepeat);
      const uint32_t longest = std::max(room, room > 16 ? 19 : kShortestRepeat);
      return Repeat{at, repeat_length(text_.data(), at, distance, at + longest), distance};
    }
    return {};
  }

  void advance(const Repeat& real) override { at_ = real.end(); }

 private:
  // Enters the place in the table, and returns the one that was there.
  [[gnu::always_inline]] uint32_t enter(uint32_t at) {
    const uint32_t three = boost::endian::load_big_u24(&text_[at]);
    return std::exchange(table_[static_cast<uint16_t>((three >> 8) - (three * 5))], origin_ + at);
  }

  ByteView text_;
  uint32_t at_ = 0;
  uint32_t origin_ = 0;
  std::array<uint32_t, 1 << 16> table_{};
};

}  // namespace

[[gnu::flatten]] size_t parse_lzf(ByteView input, Expansion& __restrict block) {
  size_t at = 1;
  uint32_t size = 0;
  uint32_t length = 0;
  if (input.empty() || input[0] != kLzfMark || !parse_length(input, at, size) ||
      !parse_length(input, at, length) || size >= length || length < kShortestLzfText || length > kMaxText ||
      size > input.size() - at)
    return 0;
  block.begin(length);
  for (const size_t end = at + size; at < end;) {
    const uint32_t control = input[at++];
    const uint32_t count = control >> 5;
    const size_t following = count == 0 ? control + 1 : count == kMostInControl ? 2 : 1;
    if (following > end - at) return 0;
    const ByteView rest = input.subspan(std::exchange(at, at + following));
    if (!(count == 0 ? block.add_literals(rest, following)
                     : block.add_repeat(count + 2 + (following == 2 ? rest[0] : 0),
                                        ((control & 31) << 8 | rest[following - 1]) + 1)))
      return 0;
  }
  return block.size() == length ? at : 0;
}

[[gnu::flatten]] void write_lzf(ByteView text, Repeats repeats, Output& output) {
  const auto size_of_literals = [](uint32_t count) {
    return count + ((count + kMostLiterals - 1) / kMostLiterals);
  };
  uint32_t size = 0;
  uint32_t done = 0;
  for (const Repeat& repeat : repeats) {
    require(repeat.length >= kShortestRepeat && repeat.length <= kLongestRepeat &&
            repeat.distance <= kFarthest);
    size += size_of_literals(repeat.start - done) + (repeat.length - 2 < kMostInControl ? 2 : 3);
    done = repeat.end();
  }
  output.push_back(kLzfMark);
  write_length(size + size_of_literals(text.size() - done), output);
  write_length(text.size(), output);
  Appender out(output);
  done = 0;
  for (const Repeat& repeat : repeats) {
    write_literals(text, done, repeat.start, out);
    const uint32_t count = repeat.length - 2;
    out.put(std::min(count, kMostInControl) << 5 | (repeat.distance - 1) >> 8);
    out.put(count - kMostInControl, count >= kMostInControl ? 1 : 0);
    out.put(repeat.distance - 1);
    done = repeat.end();
  }
  write_literals(text, done, text.size(), out);
}

std::unique_ptr<Predictor> make_lzf_predictor() { return std::make_unique<LzfPredictor>(); }

}  // namespace varve::fold
