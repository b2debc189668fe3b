#include "stored/pack/sorted_text.h"

#include <cstring>
#include <numeric>

#include "base/util/error.h"
#include "base/util/varint.h"
#include "stored/pack/nibble_coder.h"

namespace varve {
namespace {

constexpr size_t kMaxSortedText = (16 * kMiB) - 1;

// Undoing the sort waits for memory at each byte, so it goes on in so many parts of the text at once.
constexpr size_t kParts = 16;

constexpr int kEscape = 15;

size_t part_size(size_t length) { return (length + kParts - 1) / kParts; }

void require(bool holds) {
  if (!holds) throw Error(ErrorCode::kDamaged, "a sorted text is malformed");
}

// The sorted bytes are runs. Each is named by its byte's rank among those seen last, and by its length.
class RunModel {
 public:
  explicit RunModel(NibbleDecoder& coder) : coder_(coder) { std::iota(recent_.begin(), recent_.end(), 0); }

  // The first byte counts as rank 0.
  uint8_t next_byte() {
    const uint32_t level = std::min(mean_rank_ >> 5, 31U);
    int first = nibble(by_level_[level][std::min(last_length_, 3U)], after_byte_[recent_[0]]);
    if (first == kEscape) {
      const int high = nibble(far_[level], far_by_last_[last_high_]);
      first += (high << 4) + nibble(near_[high][0], near_[high][1 + level]);
      last_high_ = high;
    }
    const uint32_t rank = static_cast<uint8_t>(first + 1);
    const uint8_t byte = recent_[rank];
    std::memmove(&recent_[1], recent_.data(), rank);
    mean_rank_ += (std::min(rank, 40U) * 8) - (mean_rank_ >> 2);
    last_rank_ = std::min(rank - 1, 3U);
    return recent_[0] = byte;
  }

  uint32_t next_length() {
    uint32_t& own = mean_lengths_[recent_[0]];
    uint32_t coded = nibble(by_own_[std::min(own >> 2, 31U)][last_rank_][std::min(mean_rank_ >> 7, 3U)],
                            by_byte_[recent_[0]]);
    if (coded == kEscape) {
      // What is left, in digits of three bits from the lowest. The fourth bit says that more follow.
      for (int place = 0, digit = 8; digit >= 8 && place < 8; ++place) {
        digit = nibble(digits_[place][0], digits_[place][1 + (own >= 32)]);
        coded += (digit & 7) << (3 * place);
      }
    }
    own = (own + (std::min(coded, 31U) * 8)) / 2;
    last_length_ = coded;
    return coded + 1;
  }

 private:
  int nibble(Odds& steady, Odds& quick) {
    const int coded = coder_.next({steady, quick});
    steady.learn<8>(static_cast<int16_t>(coded));
    quick.learn<6>(static_cast<int16_t>(coded));
    return coded;
  }

  template <class Item, size_t kCount>
  using Row = std::array<Item, kCount>;

  NibbleDecoder& coder_;
  Row<uint8_t, 256> recent_{};
  Row<uint32_t, 256> mean_lengths_{};
  uint32_t mean_rank_ = 0;
  uint32_t last_rank_ = 0;
  uint32_t last_length_ = 0;
  int last_high_ = 0;

  Row<Row<Odds, 4>, 32> by_level_;
  Row<Odds, 256> after_byte_;
  Row<Odds, 32> far_;
  Row<Odds, 16> far_by_last_;
  Row<Row<Odds, 33>, 16> near_;
  Row<Row<Row<Odds, 4>, 4>, 32> by_own_;
  Row<Odds, 256> by_byte_;
  Row<Row<Odds, 3>, 8> digits_;
};

// Row 0 stands for the empty suffix. `rows` has that of each part's start, and so first that of the whole
// text, which has no byte before it and is left out of `sorted`.
Bytes unsort(ByteView sorted, std::array<uint32_t, kParts> rows) {
  std::array<uint32_t, 256> next_row{};
  for (const uint8_t byte : sorted) ++next_row[byte];
  std::exclusive_scan(next_row.begin(), next_row.end(), next_row.begin(), 1);

  // For each row: the row of the suffix that is a byte shorter, and that byte.
  const auto links = std::make_unique_for_overwrite<uint32_t[]>(sorted.size() + 1);
  links[0] = 0;
  for (uint32_t i = 0; i < sorted.size(); ++i)
    links[next_row[sorted[i]]++] = ((i < rows[0] ? i : i + 1) << 8) | sorted[i];

  const size_t each = part_size(sorted.size());
  Buffer text(each * kParts);
  uint8_t* out = text.data();
  for (size_t at = 0; at < each; ++at) {
    for (size_t part = 0; part < kParts; ++part) {
      const uint32_t link = links[rows[part]];
      out[(part * each) + at] = link;
      rows[part] = link >> 8;
    }
  }
  return text.share(0, sorted.size());
}

}  // namespace

Bytes expand_sorted(ByteView stored, size_t limit) {
  VarintReader head(stored);
  const size_t length = head.get_below(std::min(limit, kMaxSortedText) + 1);
  std::array<uint32_t, kParts> rows{};
  for (uint32_t& row : rows) row = head.get_below(length + 1);

  NibbleDecoder decoder(head.rest());
  const auto model = std::make_unique<RunModel>(decoder);
  constexpr size_t kShortRun = 16;
  Buffer sorted(length + kShortRun);
  uint8_t* out = sorted.data();
  for (size_t at = 0, run = 0; at < length; at += run) {
    const uint8_t byte = model->next_byte();
    run = model->next_length();
    require(run <= length - at);
    std::memset(out + at, byte, kShortRun);
    if (run > kShortRun) std::memset(out + at, byte, run);
  }
  return unsort({out, length}, rows);
}

}  // namespace varve
