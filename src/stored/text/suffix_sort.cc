// Induced sorting (SA-IS). A suffix is *small* if it is less than the next, and otherwise *large*. A *valley*
// is a small one that follows a large one. The order of the valleys gives that of all the others in two
// scans, and is itself found by sorting a shorter text, which has a name for each stretch from a valley to
// the next.
//
// Text leaves a branch predictor nothing to learn, and most reads miss the processor's cache. So a scan
// first picks a block's entries without a branch, and then asks for their memory ahead of their turn.
#include "stored/text/suffix_sort.h"

#include <array>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/util/error.h"

namespace varve::text {
namespace {

template <class T>
auto uninitialised(size_t count) {
  return std::make_unique_for_overwrite<T[]>(count);
}

// It may be read one symbol before its start, and kPadding symbols past its end.
template <class Symbol>
class PaddedText {
 public:
  static constexpr size_t kPadding = sizeof(Symbol) == 1 ? 16 : 8;

  explicit PaddedText(uint32_t size) : size_(size), symbols_(uninitialised<Symbol>(1 + size + kPadding)) {
    symbols_[0] = std::numeric_limits<Symbol>::max();
    std::fill_n(data() + size, kPadding, 0);
  }

  Symbol* data() const { return &symbols_[1]; }
  uint32_t size() const { return size_; }

  bool are_equal(uint32_t one, uint32_t other, uint32_t length) const {
    if (length > kPadding) return std::equal(data() + one, data() + one + length, data() + other);
    using Lanes [[gnu::vector_size(16)]] = uint8_t;
    constexpr Lanes kPlaces{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const auto bytes = static_cast<uint8_t>(length * sizeof(Symbol));
    Lanes differences{};
    for (size_t at = 0; at < kPadding * sizeof(Symbol); at += sizeof(Lanes)) {
      Lanes left, right;
      std::memcpy(&left, data() + one + (at / sizeof(Symbol)), sizeof left);
      std::memcpy(&right, data() + other + (at / sizeof(Symbol)), sizeof right);
      differences |= (left ^ right) & (kPlaces + static_cast<uint8_t>(at) < bytes);
    }
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(differences);
    return (halves[0] | halves[1]) == 0;
  }

 private:
  uint32_t size_;
  std::unique_ptr<Symbol[]> symbols_;
};

template <class Symbol, class Word>
class Sorter {
 public:
  using Entry = SuffixOf<Word>;

  Sorter(const PaddedText<Symbol>& text, uint32_t alphabet)
      : text_(text), size_(text.size()), starts_(alphabet + 1), next_(alphabet + 1) {}

  std::unique_ptr<Entry[]> sort() {
    find_valleys();
    place_unsorted_valleys();
    induce</*kKeepsAll=*/false>();
    place_sorted_valleys(order_of_valleys());
    induce</*kKeepsAll=*/true>();
    return std::move(entries_);
  }

 private:
  static constexpr bool kIsBytes = sizeof(Symbol) == 1;
  static constexpr uint32_t kAhead = 32;
  static constexpr uint32_t kBlock = 1024;

  template <bool kIsSmall>
  static Entry entry_of(const Symbol* text, uint32_t start) {
    const Symbol* own = text + start;
    const bool is_after_smaller = kIsSmall ? own[-1] <= *own : own[-1] < *own;
    return {(Word{own[-1]} << Entry::kBeforeShift) | (is_after_smaller * Entry::kAfterSmaller) | start};
  }

  static uint32_t is_after_larger(Entry entry) {
    return (static_cast<uint32_t>(entry.bits) & (Entry::kAfterSmaller | kMaxSorted)) - 1 < kMaxSorted;
  }

  void find_valleys() {
    const Symbol* text = text_.data();
    uint32_t* counts = &starts_[1];
    uint32_t* const end = &valley_room_[(size_ / 2) + 1];
    uint32_t* first = end;
    uint32_t is_small = 0;
    for (uint32_t at = size_ - 1; at > 0; --at) {
      const uint32_t is_after_smaller = text[at - 1] < text[at] + is_small;
      first[-1] = at;
      first -= is_small & ~is_after_smaller;
      is_small = is_after_smaller;
      ++counts[text[at]];
    }
    ++counts[text[0]];
    valleys_ = {first, end};
    *end = size_;
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  }

  // Each goes to the end of its symbol's entries.
  void place_unsorted_valleys() {
    const Symbol* text = text_.data();
    Entry* entries = entries_.get();
    std::fill_n(entries, size_, Entry{});
    first_valleys_.assign(starts_.begin() + 1, starts_.end());
    uint32_t* firsts = first_valleys_.data();
    for (uint32_t i = 0; i < valleys_.size(); ++i) {
      const uint32_t start = valleys_[i];
      const uint32_t place = --firsts[text[start]];
      if constexpr (kIsBytes) {
        __builtin_prefetch(entries + place - std::min(place, kAhead), 1);
      } else if (i + kAhead < valleys_.size()) {
        __builtin_prefetch(firsts + text[valleys_[i + kAhead]]);
        __builtin_prefetch(entries + firsts[text[valleys_[i + (kAhead / 2)]]], 1);
      }
      entries[place] = entry_of<true>(text, start);
    }
  }

  void place_sorted_valleys(std::unique_ptr<SuffixOf<uint64_t>[]> order) {
    const uint32_t count = valleys_.size();
    Entry* entries = entries_.get();
    for (uint32_t i = 0; i < count; ++i) entries[i] = entry_of<true>(text_.data(), valleys_[i]);
    for (uint32_t i = 0; i < count; ++i) order[i].bits = entries[order[i].start()].bits;
    std::fill_n(entries, size_, Entry{});
    for (uint32_t symbol = 0, i = 0; i < count; ++symbol) {
      for (uint32_t at = first_valleys_[symbol]; at < starts_[symbol + 1]; ++at)
        entries[at].bits = order[i++].bits;
    }
  }

  // Unless it keeps all, only the valleys are left to be after a larger suffix.
  template <bool kKeepsAll>
  void induce() {
    std::ranges::copy(starts_, next_.begin());
    entries_[next_[text_.data()[size_ - 1]]++] = entry_of<false>(text_.data(), size_ - 1);
    scan</*kMakesSmall=*/false, /*kClears=*/!kKeepsAll>();
    std::copy(starts_.begin() + 1, starts_.end(), next_.begin());
    scan</*kMakesSmall=*/true, /*kClears=*/false>();
  }

  // Puts the suffix before each entry in its place, if it is of the wanted kind: large ones going up, and
  // small ones going down. A step counts entries in that direction.
  template <bool kMakesSmall, bool kClears>
  void scan() {
    const Symbol* const text = text_.data();
    Entry* const entries = entries_.get();
    uint32_t* const next = next_.data();
    const uint32_t last = size_ - 1;
    const auto turned = [last](uint32_t step) { return kMakesSmall ? last - step : step; };
    std::array<uint32_t, kBlock + kAhead> steps{};
    std::array<Entry, kBlock + kAhead> taken{};
    for (uint32_t begin = 0, block = kBlock; begin <= last;) {
      uint32_t end = std::min(begin + block, last + 1);
      uint32_t count = 0;
      for (uint32_t step = begin; step < end; ++step) {
        const Entry entry = taken[count] = entries[turned(step)];
        steps[count] = step;
        count += kMakesSmall ? (entry.bits & Entry::kAfterSmaller) != 0 : is_after_larger(entry);
      }
      for (uint32_t i = 0; i < std::min(count, kAhead); ++i) __builtin_prefetch(text + taken[i].start() - 1);
      for (uint32_t i = 0; i < count && steps[i] < end; ++i) {
        __builtin_prefetch(text + taken[i + kAhead].start() - 1);
        const uint32_t place = kMakesSmall ? --next[taken[i].before()] : next[taken[i].before()]++;
        if constexpr (kIsBytes) {
          __builtin_prefetch(entries + turned(std::min(turned(place) + kAhead, last)), 1);
        } else if (i + kAhead < count) {
          __builtin_prefetch(next + taken[i + kAhead].before());
          __builtin_prefetch(entries + next[taken[i + (kAhead / 2)].before()], 1);
        }
        entries[place] = entry_of<kMakesSmall>(text, taken[i].start() - 1);
        if (kClears) entries[turned(steps[i])] = {};
        end = std::min(end, turned(place));  // From there on, the block was read too early.
      }
      block = std::min(2 * (end - begin), kBlock);
      begin = end;
    }
  }

  // As indexes among them. The entries have them in the order of their stretches.
  std::unique_ptr<SuffixOf<uint64_t>[]> order_of_valleys() {
    const auto count = static_cast<uint32_t>(valleys_.size());
    Entry* entries = entries_.get();
    for (uint32_t at = 0, kept = 0; kept < count; ++at) {
      const Entry entry = entries[at];
      entries[kept] = entry;
      kept += is_after_larger(entry);
    }
    // No two valleys are neighbours, so the other entries have a note for each: its length, and then its
    // name.
    Entry* notes = entries + count;
    const uint32_t* valleys = valleys_.data();
    for (uint32_t i = 0; i < count; ++i) notes[valleys[i] / 2].bits = valleys[i + 1] - valleys[i];
    uint32_t names = 0;
    for (uint32_t i = 0, last = 0, last_length = 0; i < count; ++i) {
      const uint32_t ahead = entries[std::min(i + kAhead, count - 1)].start();
      __builtin_prefetch(notes + (ahead / 2));
      __builtin_prefetch(text_.data() + ahead);
      const uint32_t start = entries[i].start();
      const uint32_t length = notes[start / 2].bits;
      const bool is_as_long = length == last_length;
      names += !(is_as_long & text_.are_equal(start, last, std::min(length, last_length)));
      notes[start / 2].bits = names - 1;
      last = start;
      last_length = length;
    }
    PaddedText<uint32_t> named(count);
    for (uint32_t i = 0; i < count; ++i) named.data()[i] = notes[valleys[i] / 2].bits;
    if (names < count) return Sorter<uint32_t, uint64_t>(named, names).sort();
    auto order = uninitialised<SuffixOf<uint64_t>>(count);
    for (uint32_t i = 0; i < count; ++i) order[named.data()[i]] = {i};
    return order;
  }

  const PaddedText<Symbol>& text_;
  uint32_t size_;
  std::vector<uint32_t> starts_;  // Of each symbol's entries.
  std::vector<uint32_t> next_;
  std::vector<uint32_t> first_valleys_;
  std::unique_ptr<Entry[]> entries_ = uninitialised<Entry>(size_);
  std::unique_ptr<uint32_t[]> valley_room_ = uninitialised<uint32_t>((size_ / 2) + 2);
  std::span<const uint32_t> valleys_;  // Their starts, in the text's order. The text's size follows them.
};

}  // namespace

std::unique_ptr<Suffix[]> sort_suffixes(ByteView text) {
  invariant(!text.empty() && text.size() <= kMaxSorted, "a text to sort has a fitting size");
  const PaddedText<uint8_t> padded(text.size());
  copy_bytes(text, padded.data());
  return Sorter<uint8_t, uint32_t>(padded, 256).sort();
}

}  // namespace varve::text
