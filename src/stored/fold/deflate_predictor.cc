#include <array>
#include <numeric>

#include "stored/fold/deflate.h"

namespace varve::fold {
namespace {

using boost::endian::load_little_u32;

constexpr uint32_t kShortestRepeat = 3;
constexpr uint32_t kLongestRepeat = kLongestDeflateRepeat;
constexpr uint32_t kFarthest = kDeflateWindow - 262;
constexpr uint32_t kFarthestShort = 4096;

struct Level {
  bool is_lazy = false;  // It takes a longer repeat that starts a byte later.
  uint32_t good = 0;     // After a repeat so long, it tries a quarter as many places for a longer one,
  uint32_t enough = 0;   // and after this, none. If not lazy, the places inside a longer one are not entered.
  uint32_t nice = 0;     // A repeat so long ends the search.
  uint32_t tries = 0;
};

constexpr std::array<Level, kDeflateVariants> kLevels{{{false, 4, 4, 8, 4},
                                                       {false, 4, 5, 16, 8},
                                                       {false, 4, 6, 32, 32},
                                                       {true, 4, 4, 16, 16},
                                                       {true, 8, 16, 32, 32},
                                                       {true, 8, 16, 128, 128},
                                                       {true, 8, 32, 128, 256},
                                                       {true, 32, 128, 258, 1024},
                                                       {true, 32, 258, 258, 4096}}};

constexpr int kHashBits = 15;
constexpr uint32_t kHashes = 1U << kHashBits;

uint32_t hash_of(const uint8_t* three) { return (three[0] << 10 ^ three[1] << 5 ^ three[2]) % kHashes; }

// The next two each list the earlier places whose first three bytes hash like those at one place, nearest
// first. A walk ends after so many `tries`, before `too_far`, or once `visit` returns false, and returns how
// many places it passed. It need not visit those that cannot beat the `best` length so far.

// Each place names the one before it.
class Chains {
 public:
  void begin(ByteView text) {
    text_ = text;
    entered_ = 0;
    newest_.fill(0);
  }

  void leave_out(uint32_t from, uint32_t until) {
    enter_until(from);
    entered_ = std::max(entered_, until);
  }

  [[gnu::always_inline]] uint32_t walk(const Repeat& best, uint32_t too_far, uint32_t tries,
                                       const auto& visit) {
    enter_until(best.start + 1);
    uint32_t tried = 0;
    for (uint32_t from = older_[best.start % older_.size()]; tried < tries && from > too_far && visit(from);
         ++tried)
      from = older_[from % older_.size()];
    return tried;
  }

 private:
  void enter_until(uint32_t end) {
    for (; entered_ < end && entered_ + kShortestRepeat <= text_.size(); ++entered_)
      older_[entered_ % older_.size()] = std::exchange(newest_[hash_of(&text_[entered_])], entered_);
  }

  ByteView text_;
  uint32_t entered_ = 0;
  std::array<uint32_t, kHashes> newest_{};  // Place 0 ends a chain.
  std::array<uint32_t, 2 * kDeflateWindow> older_{};
};

// All the places of two stretches of the text, sorted by their hashes. Each has a tag, which rules most of
// them out, many at once. This is far faster on a long text, but it can leave no place out.
class SortedPlaces {
 public:
  void begin(ByteView text) {
    text_ = text;
    for (Stretch& stretch : stretches_) stretch.start = UINT32_MAX;
  }

  [[gnu::always_inline]] uint32_t walk(const Repeat& best, uint32_t too_far, uint32_t tries,
                                       const auto& visit) {
    const uint32_t at = best.start;
    const Stretch& own = stretch_at(at);
    const uint32_t hash = hash_of(&text_[at]);
    const uint16_t tag = own.tags_in_order[at % kPlaces];
    uint32_t tried = 0;
    const auto walk_in = [&](const Stretch& stretch, uint32_t rank) __attribute__((always_inline)) {
      const uint32_t count = std::min(stretch.first_ranks[hash + 1] - rank, tries - tried);
      __builtin_prefetch(&stretch.places[rank]);
      tried += count;
      uint32_t done = 0;
      do {
        const uint16_t* tags = &stretch.tags[rank + done];
        uint32_t length = best.length;
        uint32_t alike =
            find_alike(tags, tag, length) & ((uint64_t{1} << std::min(count - done, kAtOnce)) - 1);
        while (alike != 0) {
          const uint32_t from = stretch.start + stretch.places[rank + done + std::countr_zero(alike)];
          if (from <= too_far || !visit(from)) return false;
          alike &= alike - 1;
          if (std::exchange(length, best.length) != best.length) alike &= find_alike(tags, tag, length);
        }
      } while ((done += kAtOnce) < count);
      return true;
    };
    if (walk_in(own, own.ranks[at % kPlaces] + 1) && at >= kPlaces) {
      const Stretch& before = stretch_at(at - kPlaces);
      walk_in(before, before.first_ranks[hash]);
    }
    return tried;
  }

 private:
  static constexpr uint32_t kPlaces = kDeflateWindow;
  static constexpr uint32_t kAtOnce = 32;

  struct Stretch {
    uint32_t start = 0;
    std::array<uint16_t, kHashes + 1> first_ranks{};
    std::array<uint16_t, kPlaces> ranks{};
    std::array<uint16_t, kPlaces> tags_in_order{};
    std::array<uint16_t, kPlaces + kAtOnce> places{};  // By rank,
    std::array<uint16_t, kPlaces + kAtOnce> tags{};    // as are these.
  };

  static uint16_t tag_of(const uint8_t* six) {
    const uint8_t three = ((six[0] >> 5) + six[1] + (six[2] >> 5)) & 15;
    return three | ((six[3] ^ six[3] >> 2) & 31) << 4 | (six[4] & 15) << 9 | six[5] << 13;
  }

  // Bit i is set if tags[i] allows a repeat of more than `length`.
  [[gnu::always_inline]] static uint32_t find_alike(const uint16_t* tags, uint16_t tag, uint32_t length) {
    static constexpr std::array<uint16_t, 6> kMasks{0, 0, 0xf, 0x1ff, 0x1fff, 0xffff};
    using Bits = bool __attribute__((ext_vector_type(kAtOnce)));
    [[gnu::vector_size(2 * kAtOnce)]] uint16_t others;
    std::memcpy(&others, tags, sizeof others);
    return __builtin_bit_cast(
        uint32_t, __builtin_convertvector(((others ^ tag) & kMasks[std::min(length, 5U)]) == 0, Bits));
  }

  [[gnu::always_inline]] const Stretch& stretch_at(uint32_t at) {
    Stretch& stretch = stretches_[at / kPlaces % stretches_.size()];
    if (stretch.start != at / kPlaces * kPlaces) [[unlikely]]
      sort(at / kPlaces * kPlaces, stretch);
    return stretch;
  }

  [[gnu::noinline]] void sort(uint32_t start, Stretch& __restrict stretch) const {
    const size_t count = std::min<size_t>(kPlaces, text_.size() + 1 - kShortestRepeat - start);
    std::array<uint8_t, kPlaces + 8> text{};
    copy_bytes(text_.subspan(start, std::min(text.size(), text_.size() - start)), text.data());
    stretch.start = start;
    for (size_t i = 0; i < count; ++i) stretch.ranks[i] = hash_of(&text[i]);
    for (size_t i = 0; i < count; ++i) stretch.tags_in_order[i] = tag_of(&text[i]);
    auto& ends = stretch.first_ranks;
    ends.fill(0);
    for (size_t i = 0; i < count; ++i) ++ends[stretch.ranks[i]];
    std::partial_sum(ends.begin(), ends.end(), ends.begin());
    for (size_t i = 0; i < count; ++i) stretch.ranks[i] = --ends[stretch.ranks[i]];
    for (size_t i = 0; i < count; ++i) stretch.places[stretch.ranks[i]] = i;
    for (size_t i = 0; i < count; ++i) stretch.tags[stretch.ranks[i]] = stretch.tags_in_order[i];
  }

  ByteView text_;
  std::array<Stretch, 2> stretches_;
};

class DeflatePredictor final : public PredictorOf<DeflatePredictor> {
 public:
  void begin(ByteView text, uint32_t start, uint8_t variant) override {
    text_ = text;
    level_ = kLevels.at(variant);
    at_ = start;
    sorts_ = level_.is_lazy && text.size() >= kLeastToSort;
    if (sorts_ && !sorted_) sorted_ = std::make_unique<SortedPlaces>();
    sorts_ ? sorted_->begin(text) : chains_.begin(text);
  }

  std::optional<Repeat> guess(uint32_t stop) override {
    return sorts_ ? guess_among(*sorted_, stop) : guess_among(chains_, stop);
  }

  void advance(const Repeat& real) override {
    at_ = real.end();
    if (!level_.is_lazy && real.length > level_.enough) chains_.leave_out(real.start + 1, at_);
  }

  uint64_t comparisons() const override { return comparisons_; }

 private:
  static constexpr size_t kLeastToSort = 16 * kKiB;

  [[gnu::always_inline]] std::optional<Repeat> guess_among(auto& places, uint32_t stop) {
    for (uint32_t at = at_; at + kShortestRepeat <= text_.size() && at < stop; ++at) {
      Repeat best = longest_at(places, at, kShortestRepeat - 1);
      if (best.distance == 0) continue;
      if (!level_.is_lazy) return best;
      if (best.length == kShortestRepeat && best.distance > kFarthestShort) continue;
      while (best.length < level_.enough && best.end() < text_.size()) {
        const Repeat later = longest_at(places, best.start + 1, best.length);
        if (later.distance == 0) break;
        best = later;
      }
      return best;
    }
    return {};
  }

  // The nearest of the longest, if it is longer than `beaten`. Otherwise its distance is 0.
  [[gnu::always_inline]] Repeat longest_at(auto& places, uint32_t at, uint32_t beaten) {
    Repeat best{at, beaten, 0};
    const uint32_t end = std::min<uint32_t>(at + kLongestRepeat, text_.size());
    if (best.end() >= end || at == 0) return best;
    const uint32_t nice = std::min(level_.nice, end - at);
    const uint32_t tries = beaten >= level_.good ? level_.tries / 4 : level_.tries;
    const uint8_t* text = text_.data();
    uint32_t words = 0;
    // A longer repeat ends in the same four bytes. Of the shortest, the first of those lies before it.
    uint32_t last_four = beaten - 3;
    uint32_t mask = beaten < kShortestRepeat ? ~0xffU : ~0U;
    uint32_t wanted = load_little_u32(text + (at + last_four));
    const uint32_t tried = places.walk(
        best, std::max(at, kFarthest) - kFarthest, tries, [&](uint32_t from) __attribute__((always_inline)) {
          if (((load_little_u32(text + (from + last_four)) ^ wanted) & mask) != 0) return true;
          const uint32_t length = repeat_length(text, at, at - from, end);
          words += length / 16;
          if (length > best.length) {
            best = {at, length, at - from};
            if (length >= nice) return false;
            last_four = length - 3;
            mask = ~0U;
            wanted = load_little_u32(text + (at + last_four));
          }
          return true;
        });
    comparisons_ += tried + words;
    return best;
  }

  ByteView text_;
  Level level_;
  uint32_t at_ = 0;
  uint64_t comparisons_ = 0;
  bool sorts_ = false;
  Chains chains_;
  std::unique_ptr<SortedPlaces> sorted_;
};

}  // namespace

std::unique_ptr<Predictor> make_deflate_predictor() { return std::make_unique<DeflatePredictor>(); }

}  // namespace varve::fold
