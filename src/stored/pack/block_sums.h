// The checksums of a pack's pieces in all their 64 bits, and those of its long pieces' blocks.
//
// The timeline's 32 bits are too few to decide that a disk need not be written, and say nothing about the
// part of a piece that later writes have left. With these, that part can be compared with a disk without
// being fetched, or read without the rest. They are a hint: a pack may have them for any of its pieces, or
// for none. See docs/format/packs.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/util/bytes.h"
#include "base/util/range.h"

namespace varve {

constexpr uint32_t kSumBlock = 4 * kKiB;

// A database overwrites its pages whole, so their sums are seldom needed, and may cost less than the others.
constexpr uint64_t kLongestPage = 16 * kKiB;

// Appends the piece_checksum() of each block, from the start of `content`. The last may be short.
void append_block_sums(ByteView content, std::vector<uint32_t>& sums);

constexpr size_t count_blocks(uint64_t length) { return (length + kSumBlock - 1) / kSumBlock; }

// The 32 bits of a checksum() that piece_checksum() leaves out.
constexpr uint32_t upper_half(uint64_t sum) { return sum >> 32; }

// The checksum() of a piece, and of each of its blocks or of none.
struct PieceSums {
  uint64_t whole = 0;
  std::vector<uint64_t> blocks;

  static PieceSums of(ByteView content, bool with_blocks);
};

class BlockSums {
 public:
  // `piece` is a range of the pack's content, after all that were added before.
  void add(Range piece, const PieceSums& sums);
  void add(const BlockSums& later);

  // The piece_checksum() of each block. Empty if it has none for that piece.
  std::span<const uint32_t> find(Range piece) const;

  // The upper_half() of the piece's sum, and then of each that find() gives. Empty in packs before 0.4.0.
  std::span<const uint32_t> find_upper(Range piece) const;

  bool empty() const { return pieces_.empty(); }
  bool has_blocks() const { return !lower_.empty(); }
  size_t memory() const;

  BlockSums filter(const auto& keeps) const {
    BlockSums kept;
    for (const Entry& entry : pieces_) {
      if (keeps(entry.piece)) kept.append(entry.piece, lower_of(entry), upper_of(entry));
    }
    return kept;
  }

  // Without the sums of blocks that are not worth their place beside frames of that stored size.
  BlockSums affordable(uint64_t frames_size) const;

  Bytes encode() const;
  static BlockSums decode(const Bytes& encoded);  // Throws kDamaged.

 private:
  struct Entry {
    Range piece;
    uint32_t first_lower = 0;
    uint32_t first_upper = 0;
    uint32_t lowers = 0;
    uint32_t uppers = 0;
  };

  void append(Range piece, std::span<const uint32_t> lower, std::span<const uint32_t> upper);
  Entry entry_of(Range piece) const;
  std::span<const uint32_t> lower_of(const Entry& entry) const;
  std::span<const uint32_t> upper_of(const Entry& entry) const;

  std::vector<Entry> pieces_;
  std::vector<uint32_t> lower_;
  std::vector<uint32_t> upper_;
};

}  // namespace varve
