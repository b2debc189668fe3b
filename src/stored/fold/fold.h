// A fold is a run of a host's bytes that holds compressed blocks. It is stored unfolded: as the text that the
// blocks stand for, which other data may match, and the hints that make the same bits of it again.
// See docs/format/folds.md.
#pragma once

#include <array>
#include <unordered_map>

#include "stored/fold/deflate.h"
#include "stored/fold/predictor.h"

namespace varve::fold {

// The numbers are stored.
enum class Scheme : uint8_t { kSnappy, kCountedLz4, kLz4, kLzf, kDeflate, kZstd };
constexpr size_t kSchemes = 6;

// One of each, made when it is first needed.
class Predictors {
 public:
  Predictor& of(Scheme scheme);
  uint64_t comparisons() const;

 private:
  std::array<std::unique_ptr<Predictor>, kSchemes> made_;
};

// `content` is the text and then the hints. Throws kDamaged unless it makes `length` bytes.
Output refold(ByteView content, uint32_t text_length, uint32_t length, Predictors& predictors);

struct Unfolded {
  Bytes content;
  uint32_t text_length = 0;
  uint32_t length = 0;    // Of the host's bytes.
  Bytes refolded;         // Those, as a reader's code has made them of each part.
  uint64_t checksum = 0;  // Of the content and the text's length.
};

// Gives what refold() would, for folds that a FoldWriter has just made, without running the predictors again.
class ProvedFolds {
 public:
  void add(const Unfolded& fold);

  // Throws kDamaged unless just such a fold was added.
  ByteView refold(ByteView content, uint32_t text_length, uint32_t length) const;

 private:
  std::unordered_map<uint64_t, Bytes> refolded_;
};

// Makes one fold after another. Each part is refolded as a reader would, and compared with the host's bytes.
// What differs, or cannot be predicted well, is refused, and the fold stays as it was.
class FoldWriter {
 public:
  // `gap` is what lies between the last block and this one, whose `bytes` gave `block`.
  bool add_block(Scheme scheme, ByteView gap, ByteView bytes, const Expansion& block);

  // Blocks that follow each other. The text of `stream` has their window before theirs. `bytes` are those in
  // which they begin and lie, but not one that they leave unfinished.
  bool add_deflate(ByteView bytes, std::span<const DeflateBlock> blocks, const Expansion& stream);

  size_t content_size() const { return text_.size() + hints_.view().size(); }

  // After either, the next fold begins empty.
  Unfolded finish();
  void discard();

  // Roughly the nanoseconds that it has taken, but the same in every run.
  uint64_t work() const;

 private:
  struct Part {
    Scheme scheme;
    ByteView gap;
    ByteView bytes;
    const Expansion& block;
    uint32_t window;
    ByteView layout;
  };

  bool add(const Part& part);
  bool predict(const Part& part);
  bool try_part(const Part& part);
  bool gives_back(const Part& part, ByteView text);

  Predictors predictors_;
  std::array<uint8_t, kSchemes> variants_{0, 0, 0, 0, 5, 0};  // Those that were right last.
  std::array<int, kSchemes> flawed_lately_{};                 // Blocks in a row that needed corrections.
  Output text_;
  VarintWriter hints_;
  Output refolded_;

  // Of the part that is being added.
  VarintWriter corrections_;
  VarintWriter own_hints_;
  std::vector<Repeat> repeats_;
  Output rewritten_;
  uint64_t work_ = 0;
};

}  // namespace varve::fold
