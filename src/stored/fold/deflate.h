// Deflate (RFC 1951). A stream is a row of blocks, which begin at any bit and repeat text of earlier ones.
#pragma once

#include <memory>

#include "stored/fold/huffman.h"
#include "stored/fold/predictor.h"

namespace varve::fold {

constexpr uint32_t kDeflateWindow = 32 * kKiB;
constexpr uint32_t kLongestDeflateRepeat = 258;
constexpr uint64_t kMaxHeaderBits = 8 * kKiB;

struct DeflateBlock {
  uint64_t header_start = 0;  // In bits.
  uint64_t header_bits = 0;
  uint32_t text_length = 0;
  bool is_last = false;
};

enum class Parsed : uint8_t { kWhole, kCutShort, kInvalid };

struct DeflateHeader {
  bool is_last = false;
  uint32_t type = 0;
  uint32_t stored_length = 0;
  HuffmanCode symbols;
  HuffmanCode distances;
};

// Reads one block after another. A copy goes on from the same place.
class DeflateReader {
 public:
  void begin(uint64_t position) {
    position_ = position;
    is_in_block_ = false;
  }

  // Appends a block's text and repeats. After kCutShort, the next call goes on with that block, and `bytes`
  // must begin with the same bytes.
  Parsed read_block(ByteView bytes, Expansion& stream);

  const DeflateBlock& block() const { return block_; }  // After kWhole.
  uint64_t position() const { return position_; }       // In bits.

 private:
  uint64_t position_ = 0;
  bool is_in_block_ = false;
  DeflateBlock block_;
  DeflateHeader header_;
};

// Writes the header as it is, and then the text from `start` on, whose repeats these are. Throws kDamaged.
void write_deflate_block(ByteView header, uint64_t header_bits, ByteView text, uint32_t start,
                         Repeats repeats, BitWriter& out);

// The variants are the levels 1 to 9 of zlib and gzip, from 0.
constexpr uint8_t kDeflateVariants = 9;
std::unique_ptr<Predictor> make_deflate_predictor();

}  // namespace varve::fold
