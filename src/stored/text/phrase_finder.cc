// The writer's half of phrases.h. None of its choices is part of the stored format.
#include <array>
#include <bitset>
#include <cstring>
#include <numeric>

#include "stored/text/phrases.h"

namespace varve::text {
namespace {

using ByteSet = std::bitset<256>;

constexpr size_t kSampleStretch = 256;
constexpr size_t kBytesForSampled = 64;
constexpr size_t kLeastSample = 16 * kKiB;
constexpr size_t kRare = 16384;  // One byte in so many, or fewer.

constexpr size_t kShortestId = 8;
constexpr size_t kLongestId = 64;
constexpr size_t kShortestGroup = 4;  // After a dash, as in a UUID.

constexpr size_t kRounds = 5;
constexpr size_t kLeastPairs = 8;  // In the sample.

// Spread evenly, but for a jitter, since records may have one size.
void for_each_sampled(ByteView text, size_t total, const auto& visit) {
  if (text.size() <= 2 * total) return visit(text);
  const size_t count = total / kSampleStretch;
  const size_t stride = text.size() / count;
  for (size_t i = 0; i < count; ++i)
    visit(text.subspan((i * stride) + (i * i * 37 % (stride - kSampleStretch + 1)), kSampleStretch));
}

// What a byte may be a digit of. A digit that tells neither case has all three.
enum : uint8_t { kLower = 1, kUpper = 2, kDecimal = 4 };
struct Digit {
  uint8_t kinds = 0;
  uint8_t value = 0;
};
constexpr auto kDigits = [] {
  std::array<Digit, 256> digits{};
  for (uint8_t value = 0; value < 10; ++value) digits['0' + value] = {kLower | kUpper | kDecimal, value};
  for (uint8_t value = 10; value < 16; ++value) {
    digits['a' + value - 10] = {kLower, value};
    digits['A' + value - 10] = {kUpper, value};
  }
  return digits;
}();

// Puts a mark in the place of each id and each rare byte.
class Marker {
 public:
  Marker(ByteView text, size_t sample_size) : text_(text), marked_(2 * text.size()), aside_(text.size()) {
    std::array<size_t, 256> counts{};
    size_t sampled = 0;
    for_each_sampled(text, sample_size, [&](ByteView stretch) {
      for (const uint8_t byte : stretch) ++counts[byte];
      sampled += stretch.size();
    });
    counts[kMark] = 0;
    counts['-'] = sampled;  // take_id() passes over it.
    for (size_t byte = 0; byte < counts.size(); ++byte) {
      unused[byte] = counts[byte] * kRare <= sampled && kDigits[byte].kinds == 0;
      if (kDigits[byte].kinds != 0) signs_[byte] = {UINT32_MAX, 1};
      if (unused[byte]) signs_[byte] = {0, UINT8_MAX};
    }
    unused[kMark] = false;
  }

  void mark() {
    const uint8_t* const bytes = text_.data();
    const size_t size = text_.size();
    for (size_t at = 0; at < size;) {
      uint32_t digits = 0;  // In a row.
      do {
        const Sign sign = signs_[bytes[at++]];
        digits = (digits & sign.keeps) + sign.adds;
      } while (digits < kShortestId && at < size);
      if (digits > kShortestId) {
        put_mark(at - 1, 0);
        *aside_end_++ = bytes[done_++];
      } else if (digits == kShortestId) {
        at = std::max(at, take_id(at - kShortestId));
      }
    }
    marked_end_ = copy_bytes(text_.subspan(done_), marked_end_);
  }

  std::span<uint8_t> marked() { return {marked_.data(), marked_end_}; }
  Bytes share_marked(size_t size) const { return marked_.share(0, size); }
  Bytes aside() { return aside_.share(0, aside_end_ - aside_.data()); }

  ByteSet unused;  // In the marked text.

 private:
  // What a byte does to the count of digits. A rare one takes it past any id's, so that one test finds both.
  struct Sign {
    uint32_t keeps = 0;
    uint32_t adds = 0;
  };

  void put_mark(size_t at, uint8_t kind) {
    marked_end_ = copy_bytes(text_.first(at).subspan(done_), marked_end_);
    *marked_end_++ = kMark;
    *marked_end_++ = kind;
    unused[kind] = false;
    done_ = at;
  }

  // Returns where to search on.
  size_t take_id(size_t start) {
    for (size_t least = kShortestId;; least = kShortestGroup) {
      uint8_t kinds = kLower | kUpper | kDecimal;
      uint8_t has_decimal = 0;
      size_t end = start;
      for (const size_t stop = std::min(start + kLongestId, text_.size()); end < stop; ++end) {
        const uint8_t its_kinds = kDigits[text_[end]].kinds;
        if ((kinds & its_kinds) == 0) break;
        kinds &= its_kinds;
        has_decimal |= its_kinds & kDecimal;
      }
      const size_t pairs = (end - start) / 2;
      if (2 * pairs < least) return start;
      if (least == kShortestId && ((kinds & kDecimal) != 0 || has_decimal == 0)) return end;
      put_mark(start, pairs + (kinds == kUpper ? kInUpperCase : 0));
      for (const size_t stop = start + (2 * pairs); done_ < stop; done_ += 2)
        *aside_end_++ = (kDigits[text_[done_]].value << 4) | kDigits[text_[done_ + 1]].value;
      if (done_ == text_.size() || text_[done_] != '-') return done_;
      start = done_ + 1;
    }
  }

  ByteView text_;
  Buffer marked_;
  Buffer aside_;
  uint8_t* marked_end_ = marked_.data();
  uint8_t* aside_end_ = aside_.data();
  size_t done_ = 0;
  std::array<Sign, 256> signs_{};
};

// Gives the most frequent pairs of bytes a name of their own, in rounds. Later rounds join those names.
class Pairer {
 public:
  explicit Pairer(const ByteSet& unused) {
    for (size_t code = 0; code < unused.size(); ++code) {
      if (unused[code]) free_.push_back(code);
    }
    sizes_.fill(1);
    for (size_t pair = 0; pair < codes_.size(); ++pair) codes_[pair] = pair % 256;
  }

  // Returns the codes that are left.
  std::span<uint8_t> shorten(std::span<uint8_t> codes, size_t sample_size) {
    for (size_t round = 0; round < kRounds; ++round) {
      const std::vector<uint16_t> pairs = choose(codes, sample_size, free_.size() / (kRounds - round));
      if (pairs.empty()) continue;
      for (const uint16_t pair : pairs) {
        const auto left = static_cast<uint8_t>(pair);
        const auto right = static_cast<uint8_t>(pair >> 8);
        codes_[pair] = free_.back();
        sizes_[free_.back()] = sizes_[left] + sizes_[right];
        rules.insert(rules.end(), {free_.back(), left, right});
        free_.pop_back();
      }
      codes = replace(codes);
      for (const uint16_t pair : pairs) codes_[pair] = pair % 256;
    }
    return codes;
  }

  std::vector<uint8_t> rules;

 private:
  static uint16_t pair_at(const uint8_t* at) { return at[0] | (at[1] << 8); }

  // No code ends one of them and begins another, so equal text gets equal codes wherever it lies.
  std::vector<uint16_t> choose(ByteView codes, size_t sample_size, size_t most) {
    std::vector<uint32_t> counts(codes_.size());
    std::vector<uint16_t> frequent;
    for_each_sampled(codes, sample_size, [&](ByteView stretch) {
      for (size_t at = 0; at + 1 < stretch.size(); ++at) {
        const uint16_t pair = pair_at(&stretch[at]);
        if (++counts[pair] == kLeastPairs) frequent.push_back(pair);
      }
    });
    std::ranges::sort(frequent, std::greater(),
                      [&](uint16_t pair) { return (uint64_t{counts[pair]} << 16) | pair; });
    std::vector<uint16_t> chosen;
    ByteSet lefts;
    ByteSet rights;
    for (const uint16_t pair : frequent) {
      const uint8_t left = pair % 256;
      const uint8_t right = pair / 256;
      if (chosen.size() == most) break;
      if (rights[left] || lefts[right] || size_t{sizes_[left]} + sizes_[right] > kLongestPhrase) continue;
      lefts[left] = rights[right] = true;
      chosen.push_back(pair);
    }
    return chosen;
  }

  std::span<uint8_t> replace(std::span<uint8_t> codes) const {
    const uint8_t* const table = codes_.data();
    uint8_t* out = codes.data();
    size_t is_free = 1;  // Not the second of a pair.
    const uint8_t* const last = &codes.back();
#pragma GCC unroll 8
    for (const uint8_t* at = codes.data(); at != last; ++at) {
      const uint16_t pair = pair_at(at);
      const uint8_t code = table[pair];
      *out = code;
      out += is_free;
      is_free = (is_free ^ 1) | static_cast<size_t>(code == static_cast<uint8_t>(pair));
    }
    *out = *last;
    return {codes.data(), out + is_free};
  }

  std::vector<uint8_t> free_;
  std::array<uint8_t, 256> sizes_;
  std::vector<uint8_t> codes_ = std::vector<uint8_t>(256 * 256);  // Of each pair, or else of its first.
};

}  // namespace

Phrased find_phrases(ByteView text) {
  const size_t sample_size = std::max(text.size() / kBytesForSampled, kLeastSample);
  Marker marker(text, sample_size);
  marker.mark();
  Pairer pairer(marker.unused);
  const std::span<uint8_t> codes = pairer.shorten(marker.marked(), sample_size / 2);
  std::array<uint8_t, 256> code_of{};
  for (size_t code = 0; const Phrase& phrase : phrases_of(pairer.rules)) code_of[phrase.name] = code++;
  for (uint8_t& name : codes) name = code_of[name];
  return {.length = text.size(),
          .marked_length = marker.marked().size(),
          .rules = Bytes(std::move(pairer.rules)),
          .codes = marker.share_marked(codes.size()),
          .aside = marker.aside()};
}

}  // namespace varve::text
