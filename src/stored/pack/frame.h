// A frame: the unit that is compressed, encrypted and fetched.
//
// Its content is a list of steps. Each one takes the next literal bytes, makes zeros, copies a range
// of this frame or of a base, which is another frame, or takes bytes of a fold. A read follows only the steps
// that it touches.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/util/bytes.h"

namespace varve {

constexpr uint32_t kMaxFrameLength = 32 * kMiB;

// A byte is at most this many copies away from its literal, counting those inside one frame.
constexpr int kMaxCopies = 48;

struct Step {
  enum Source : uint16_t { kLiteral, kZeros, kSelf, kFirstBase, kFolded = UINT16_MAX - 1 };

  uint32_t start = 0;
  uint32_t length = 0;
  uint32_t from = 0;  // In the literals, in the source frame, or in the folds' bytes.
  uint16_t source = kLiteral;
  // Known only to the writer: the store requests and the copies that lie behind the step's worst byte.
  uint8_t trips = 0;
  uint8_t copies = 0;

  uint32_t end() const { return start + length; }
  bool is_copy() const { return source >= kSelf && source != kFolded; }
};

constexpr uint32_t kSignpostGap = 4096;

// A Piece, counted from the start of its frame.
struct OwnPiece {
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
  auto operator<=>(const OwnPiece&) const = default;
};

// Compressed bytes that are made again from an earlier range of the same frame, which no piece names. Nothing
// copies from a folded step, and that range holds none. See stored/fold/fold.h.
struct Fold {
  uint32_t from = 0;  // The bytes of a frame's folds are counted end to end.
  uint32_t length = 0;
  uint32_t content_start = 0;
  uint32_t content_length = 0;
  uint32_t text_length = 0;
  auto operator<=>(const Fold&) const = default;
};

// What a read needs of a Frame, wherever that lies.
struct FrameView {
  std::span<const Step> steps;
  std::span<const uint32_t> signposts;
  ByteView literals;
  std::span<const OwnPiece> pieces;
  std::span<const Fold> folds;

  // The one in which a folded step lies.
  const Fold& fold_of(const Step& step) const {
    return *std::prev(std::ranges::upper_bound(folds, step.from, {}, &Fold::from));
  }

  // Calls `visit` with each step of a range, cut to that range, until it returns false. The range must
  // lie inside the frame, and not be empty.
  template <class Visit>
  bool for_each_step(uint32_t offset, uint32_t size, Visit visit) const {
    const uint32_t end = offset + size;
    size_t next = signposts[offset / kSignpostGap];
    while (steps[next].end() <= offset) ++next;
    for (; offset < end; ++next) {
      Step step = steps[next];
      step.from += offset - step.start;
      step.length = std::min(step.end(), end) - offset;
      step.start = offset;
      if (!visit(step)) return false;
      offset = step.end();
    }
    return true;
  }
};

struct Frame {
  std::vector<Step> steps;  // In order, from 0, without holes.
  ByteView literals;
  std::shared_ptr<const void> literals_owner;

  // The step at every kSignpostGap bytes, which spares a read most of its search. See add_signposts().
  std::vector<uint32_t> signposts;

  // In order. Only a frame in strips stores any: the long ones, which can then be read in part.
  std::vector<OwnPiece> pieces;

  std::vector<Fold> folds;

  bool is_text = false;  // Its literals were stored with a codec for text, or are to be.

  uint32_t length() const { return steps.empty() ? 0 : steps.back().end(); }
  size_t memory() const {
    return literals.size() + steps.capacity() * sizeof(Step) + signposts.capacity() * sizeof(uint32_t) +
           folds.capacity() * sizeof(Fold);
  }

  void add(const Step& step) {
    steps.push_back(step);
    add_signposts();
  }

  // Call it whenever the last step is new or has grown.
  void add_signposts() {
    while (signposts.size() * kSignpostGap < length()) signposts.push_back(steps.size() - 1);
  }

  FrameView view() const { return {steps, signposts, literals, pieces, folds}; }

  template <class Visit>
  bool for_each_step(uint32_t offset, uint32_t size, Visit visit) const {
    return view().for_each_step(offset, size, visit);
  }
};

// `level` is zstd's. Without one, the literals are stored as they are. The result may point into them.
Chain encode_frame(const Frame& frame, std::optional<int> level);

// Throws kDamaged unless the steps add up to `length`, and each stays inside its source.
// With a `literal_count`, `encoded` holds only the first of so many.
Frame decode_frame(const Bytes& encoded, uint32_t length, std::span<const uint32_t> base_lengths,
                   std::optional<uint32_t> literal_count = {});

}  // namespace varve
