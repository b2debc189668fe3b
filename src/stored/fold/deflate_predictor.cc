#include <array>
#include <numeric>

#include "base/util/range.h"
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
// first. A walk ends before `too_far`, or once `visit` returns false.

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

  [[gnu::always_inline]] void walk(uint32_t at, uint32_t too_far, const auto& visit) {
    enter_until(at + 1);
    for (uint32_t from = older_[at % older_.size()]; from > too_far && visit(from);)
      from = older_[from % older_.size()];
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

// All the places of a stretch of the text, sorted by their hashes. No step of a walk waits for the one before
// it, so this is twice as fast on a long text. But it can leave no place out.
class SortedPlaces {
 public:
  void begin(ByteView text) {
    text_ = text;
    stretch_ = {};
  }

  [[gnu::always_inline]] void walk(uint32_t at, uint32_t too_far, const auto& visit) {
    if (at >= stretch_.end() || too_far < stretch_.offset) [[unlikely]]
      sort_from(std::max(at, kDeflateWindow) - kDeflateWindow);
    const uint32_t* rank = &ranks_[at - stretch_.offset];
    const uint32_t* key = &keys_[*rank];
    __builtin_prefetch(&keys_[rank[kAhead]]);
    const uint32_t shift = (*key / kPlaces * kPlaces) - stretch_.offset;
    for (--key; *key > too_far + shift; --key) {
      if (!visit(*key - shift)) break;
    }
  }

 private:
  static constexpr uint32_t kPlaces = 1U << (32 - kHashBits);
  static constexpr size_t kAhead = 2;

  [[gnu::noinline]] void sort_from(uint32_t start) {
    const size_t count = std::min<size_t>(kPlaces, text_.size() + 1 - kShortestRepeat - start);
    stretch_ = {start, count};
    const uint8_t* text = &text_[start];
    uint32_t* ranks = ranks_.data();
    uint32_t* keys = keys_.data();
    for (size_t i = 0; i < count; ++i) ranks[i] = hash_of(text + i);
    next_ranks_.fill(0);
    for (size_t i = 0; i < count; ++i) ++next_ranks_[ranks[i] % kHashes];
    std::exclusive_scan(next_ranks_.begin(), next_ranks_.end(), next_ranks_.begin(), 1U);
    for (size_t i = 0; i < count; ++i) {
      const uint32_t hash = ranks[i] % kHashes;
      keys[ranks[i] = next_ranks_[hash]++] = (hash * kPlaces) + i;
    }
  }

  ByteView text_;
  Range stretch_;
  std::array<uint32_t, 1 + kPlaces> keys_{};        // A hash, and a place in the stretch. The first is 0.
  std::array<uint32_t, kPlaces + kAhead> ranks_{};  // Of each place's key.
  std::array<uint32_t, kHashes> next_ranks_{};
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
    uint32_t left = tries;
    uint32_t words = 0;
    // A longer repeat ends in the same four bytes. Of the shortest, the first of those lies before it.
    uint32_t last_four = beaten - 3;
    uint32_t mask = beaten < kShortestRepeat ? ~0xffU : ~0U;
    uint32_t wanted = load_little_u32(text + (at + last_four));
    places.walk(at, std::max(at, kFarthest) - kFarthest, [&](uint32_t from) {
      if (((load_little_u32(text + (from + last_four)) ^ wanted) & mask) != 0) return --left > 0;
      const uint32_t length = repeat_length(text, at, at - from, end);
      words += length / 16;
      if (length > best.length) {
        best = {at, length, at - from};
        if (length >= nice) return false;
        last_four = length - 3;
        mask = ~0U;
        wanted = load_little_u32(text + (at + last_four));
      }
      return --left > 0;
    });
    comparisons_ += tries - left + words;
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
