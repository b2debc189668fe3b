#include "stored/pack/block_sums.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/util/codec.h"
#include "base/util/varint.h"
#include "stored/format/recipe.h"
#include "stored/pack/column.h"
#include "stored/pack/frame.h"

namespace varve {
namespace {

constexpr size_t kMaxColumnSize = 256 * kMiB;
constexpr int kLevel = 1;

constexpr uint64_t kPackPerSumOfAll = 50;
constexpr uint64_t kPackPerSumOfLong = 16;

struct StoredSums {
  // For each piece, its distance from the end of the last, and its length. With `upper_halves` the distance
  // is doubled, and 1 is added if its blocks have no sums.
  Column places;
  Column sums;
  Column upper_halves;
};

Column store_halves(std::span<const uint32_t> halves) {
  std::vector<uint8_t> bytes(halves.size_bytes());
  for (size_t i = 0; i < halves.size(); ++i)
    boost::endian::store_little_u32(&bytes[i * sizeof(uint32_t)], halves[i]);
  return compress_column(Bytes(std::move(bytes)), kLevel);
}

std::vector<uint32_t> load_halves(const Column& column) {
  const Bytes bytes = expand_column(column, kMaxColumnSize);
  std::vector<uint32_t> halves(bytes.size() / sizeof(uint32_t));
  for (size_t i = 0; i < halves.size(); ++i)
    halves[i] = boost::endian::load_little_u32(bytes.data() + (i * sizeof(uint32_t)));
  return halves;
}

std::span<const uint32_t> take(std::span<const uint32_t>& halves, size_t count) {
  if (count > halves.size()) throw Error(ErrorCode::kDamaged, "its blocks' checksums do not fit its pieces");
  return std::exchange(halves, halves.subspan(count)).first(count);
}

}  // namespace

void append_block_sums(ByteView content, std::vector<uint32_t>& sums) {
  for (size_t at = 0; at < content.size(); at += kSumBlock)
    sums.push_back(piece_checksum(content.subspan(at, std::min<size_t>(kSumBlock, content.size() - at))));
}

PieceSums PieceSums::of(ByteView content, bool with_blocks) {
  PieceSums sums{.whole = checksum(content)};
  for (size_t at = 0; with_blocks && at < content.size(); at += kSumBlock)
    sums.blocks.push_back(checksum(content.subspan(at, std::min<size_t>(kSumBlock, content.size() - at))));
  return sums;
}

void BlockSums::append(Range piece, std::span<const uint32_t> lower, std::span<const uint32_t> upper) {
  invariant(lower.empty() || lower.size() == count_blocks(piece.length),
            "a piece has one sum for each block");
  invariant(empty() || pieces_.back().piece.end() <= piece.offset, "pieces are added in order");
  invariant(empty() || upper.empty() == upper_.empty(), "all sums of a pack are equally long");
  const auto count = [](const auto& halves) { return static_cast<uint32_t>(halves.size()); };
  pieces_.push_back({piece, count(lower_), count(upper_), count(lower), count(upper)});
  lower_.insert(lower_.end(), lower.begin(), lower.end());
  upper_.insert(upper_.end(), upper.begin(), upper.end());
}

void BlockSums::add(Range piece, const PieceSums& sums) {
  std::vector<uint32_t> lower;
  std::vector<uint32_t> upper{upper_half(sums.whole)};
  for (const uint64_t sum : sums.blocks) {
    lower.push_back(static_cast<uint32_t>(sum));
    upper.push_back(upper_half(sum));
  }
  append(piece, lower, upper);
}

void BlockSums::add(const BlockSums& later) {
  for (const Entry& entry : later.pieces_) append(entry.piece, later.lower_of(entry), later.upper_of(entry));
}

BlockSums::Entry BlockSums::entry_of(Range piece) const {
  const auto found = std::ranges::lower_bound(pieces_, piece, {}, &Entry::piece);
  return found != pieces_.end() && found->piece == piece ? *found : Entry();
}

std::span<const uint32_t> BlockSums::lower_of(const Entry& entry) const {
  return std::span(lower_).subspan(entry.first_lower, entry.lowers);
}

std::span<const uint32_t> BlockSums::upper_of(const Entry& entry) const {
  return std::span(upper_).subspan(entry.first_upper, entry.uppers);
}

std::span<const uint32_t> BlockSums::find(Range piece) const { return lower_of(entry_of(piece)); }

std::span<const uint32_t> BlockSums::find_upper(Range piece) const { return upper_of(entry_of(piece)); }

size_t BlockSums::memory() const {
  return (pieces_.capacity() * sizeof(Entry)) + ((lower_.capacity() + upper_.capacity()) * sizeof(uint32_t));
}

BlockSums BlockSums::affordable(uint64_t frames_size) const {
  // Copies of one block have one sum, so the sums may shrink.
  const auto cost_of = [](const BlockSums& sums) { return 2 * store_halves(sums.lower_).stored.size(); };
  const auto with_blocks_over = [this](uint64_t length) {
    BlockSums kept;
    for (const Entry& entry : pieces_) {
      const size_t dropped = entry.piece.length > length ? 0 : entry.lowers;
      const auto lower = lower_of(entry).subspan(dropped);
      const auto upper = upper_of(entry).first(entry.uppers == 0 ? 0 : entry.uppers - dropped);
      if (!lower.empty() || !upper.empty()) kept.append(entry.piece, lower, upper);
    }
    return kept;
  };
  if (cost_of(*this) * kPackPerSumOfAll <= frames_size) return *this;
  BlockSums of_long = with_blocks_over(kLongestPage);
  return cost_of(of_long) * kPackPerSumOfLong <= frames_size ? of_long : with_blocks_over(kMaxFrameLength);
}

Bytes BlockSums::encode() const {
  VarintWriter places;
  uint64_t end = 0;
  for (const Entry& entry : pieces_) {
    const uint64_t distance = entry.piece.offset - std::exchange(end, entry.piece.end());
    places.put(upper_.empty() ? distance : (2 * distance) + (entry.lowers == 0 ? 1 : 0));
    places.put(entry.piece.length);
  }
  return varve::encode(StoredSums{compress_column(Bytes::copy_of(places.view()), kLevel),
                                  store_halves(lower_), store_halves(upper_)});
}

BlockSums BlockSums::decode(const Bytes& encoded) {
  const auto stored = varve::decode<StoredSums>(encoded);
  const Bytes expanded = expand_column(stored.places, kMaxColumnSize);
  const std::vector<uint32_t> all_lower = load_halves(stored.sums);
  const std::vector<uint32_t> all_upper = load_halves(stored.upper_halves);
  std::span lower(all_lower);
  std::span upper(all_upper);
  const bool is_long = !upper.empty();
  BlockSums all;
  uint64_t end = 0;
  for (VarintReader places(expanded); !places.done(); end = all.pieces_.back().piece.end()) {
    const uint64_t place = places.get_below(uint64_t{1} << 36);
    const Range piece{end + (is_long ? place / 2 : place), places.get_below(kMaxFrameLength + 1)};
    if (piece.empty()) throw Error(ErrorCode::kDamaged, "it has checksums of an empty piece");
    const size_t blocks = is_long && place % 2 == 1 ? 0 : count_blocks(piece.length);
    all.append(piece, take(lower, blocks), take(upper, is_long ? blocks + 1 : 0));
  }
  return all;
}

}  // namespace varve
