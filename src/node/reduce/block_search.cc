#include "node/reduce/block_search.h"

#include "node/reduce/block.h"
#include "node/reduce/sieve.h"
#include "stored/fold/block_codecs.h"

namespace varve {
namespace {

using fold::Lz4Length;
using fold::Scheme;

// A read needs a whole fold, each of whose rows may lie in another frame. Each fold costs a few steps.
constexpr size_t kUsualFold = kLeastFoldedPiece;
constexpr size_t kUsualContent = 512 * kKiB;
constexpr size_t kLeastInBlocks = 256;
constexpr size_t kLongestGap = 4 * kKiB;

// Text for each byte that is searched, that of false starts included.
constexpr int64_t kMostExpansion = 24;
constexpr int64_t kCostOfZstdFrame = 2 * kKiB;
constexpr uint64_t kWorkPerByte = 2;

// For each byte that is searched. Ordinary blocks take a tenth of it at most.
constexpr uint64_t kMostWork = 1000;

// An LZ4 block begins with literals, and then a repeat that reaches no further back than they do.
bool may_be_lz4(ByteView bytes, size_t at) {
  const size_t literals = bytes[at] >> 4;
  return literals == 15 ||
         (literals > 0 && bytes[at + literals + 2] == 0 && bytes[at + literals + 1] <= literals);
}

// True wherever parse_at() would call a parser.
[[gnu::always_inline]] inline auto may_begin_block(Places at) {
  constexpr uint8_t kMostInThirdByte = fold::kMaxText >> 16;
  const auto may_follow_length = [](Places::Lanes first) { return ((first & 3) == 0) | (first >= 0x10); };
  const auto is_length = [](Places::Lanes low, Places::Lanes middle, Places::Lanes high, Places::Lanes top) {
    return (top == 0) & (high <= kMostInThirdByte) & (((low & 0x80) | middle | high) != 0);
  };
  const auto counted = (at[0] >= 0x80) & (at[1] != 0) &
                       (((at[1] < 0x80) & may_follow_length(at[2])) |
                        ((at[1] >= 0x80) & (at[2] < 0x80) & (at[2] != 0) & may_follow_length(at[3])));
  const auto sized =
      (is_length(at[0], at[1], at[2], at[3]) | is_length(at[3], at[2], at[1], at[0])) & (at[4] >= 0x10);
  return counted | sized | (at[0] == fold::kLzfMark) |
         ((at[0] == fold::kZstdMagic[0]) & (at[1] == fold::kZstdMagic[1]));
}

constexpr size_t kLookahead = 24;  // What the tests before a parser may read.

}  // namespace

BlockSearch::BlockSearch(size_t bytes) : allowance_(kMostExpansion * static_cast<int64_t>(bytes)) {}

std::optional<BlockSearch::Block> BlockSearch::parse_at(ByteView bytes, size_t at) {
  std::optional<Block> found;
  const auto parses = [&](Scheme scheme, size_t start, const auto& parse) {
    block_.set_ceiling(std::max<int64_t>(allowance_, 0));
    block_.begin(0);
    const size_t size = parse(bytes.subspan(start), block_);
    allowance_ -= static_cast<int64_t>(block_.effort());
    if (block_.repeats().size() > 1 || scheme == Scheme::kZstd) work_ += block_.effort() * kWorkPerByte;
    if (size > 0 && !block_.repeats().empty()) found = {scheme, start, size};
    return found.has_value();
  };
  const auto parses_lz4 = [&](uint32_t length, Lz4Length kind) {
    return length >= fold::kShortestText && length <= fold::kMaxText && may_be_lz4(bytes, at + 4) &&
           parses(Scheme::kLz4, at + 4,
                  [&](ByteView input, auto& block) { return parse_lz4(input, length, kind, block); });
  };
  if (uint32_t length = 0; const size_t head = fold::parse_text_length(bytes.subspan(at), length)) {
    if ((bytes[at + head] % 4 == 0 && parses(Scheme::kSnappy, at, fold::parse_snappy)) ||
        (may_be_lz4(bytes, at + head) && parses(Scheme::kCountedLz4, at, fold::parse_counted_lz4)))
      return found;
  }
  if (bytes[at] == fold::kLzfMark && parses(Scheme::kLzf, at, fold::parse_lzf)) return found;
  if (std::memcmp(&bytes[at], fold::kZstdMagic.data(), fold::kZstdMagic.size()) == 0) {
    allowance_ -= kCostOfZstdFrame;
    if (parses(Scheme::kZstd, at, fold::parse_zstd)) return found;
  }
  if (bytes[at + 3] == 0) {
    const uint32_t length = boost::endian::load_little_u32(&bytes[at]);
    if (parses_lz4(length, Lz4Length::kOfBlock) || parses_lz4(length, Lz4Length::kOfText)) return found;
  }
  if (bytes[at] == 0) parses_lz4(boost::endian::load_big_u32(&bytes[at]), Lz4Length::kOfBlock);
  return found;
}

void BlockSearch::finish_fold(const Track& track, size_t origin) {
  if (in_blocks_ < kLeastInBlocks) {
    writer_.discard();
  } else {
    found_.push_back(
        {writer_.finish(), track.covers({origin + fold_.offset, fold_.length}), is_entropy_coded_});
  }
  fold_ = {};
  in_blocks_ = 0;
}

void BlockSearch::search(const Track& track, Range range, size_t overhang) {
  const Bytes held = track.read({range.offset, range.length + overhang});
  const ByteView bytes = held;
  const uint64_t most_work = work() + (kMostWork * range.length);
  const ByteView starts = bytes.first(std::min<size_t>(range.length, bytes.size()));
  for (size_t at = 0; at < range.length && at + kLookahead <= bytes.size() && allowance_ > 0;
       at = sift(starts, at + 1, may_begin_block)) {
    const std::optional<Block> block = parse_at(bytes, at);
    if (!block) continue;
    if (work() > most_work) break;
    if (block->start > fold_.end() + kLongestGap || fold_.length >= kUsualFold ||
        writer_.content_size() >= kUsualContent)
      finish_fold(track, range.offset);
    if (fold_.empty()) fold_.offset = block->start;
    if (!writer_.add_block(block->scheme, bytes.first(block->start).subspan(fold_.end()),
                           bytes.subspan(block->start, block->size), block_))
      continue;
    fold_ = Range::between(fold_.offset, block->start + block->size);
    in_blocks_ += block->size;
    is_entropy_coded_ = block->scheme == Scheme::kZstd;
    at = fold_.end() - 1;
  }
  finish_fold(track, range.offset);
}

}  // namespace varve
