// What a read does inside one open frame. Any thread may use it. Both throw PackError.
#pragma once

#include <cstring>
#include <map>
#include <ranges>

#include "stored/fold/fold.h"
#include "stored/pack/frame.h"
#include "stored/pack/pack_error.h"
#include "stored/pack/pack_range.h"

namespace varve {

// Bytes of a frame, and where they are to go.
struct FrameFragment {
  uint8_t* out = nullptr;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint8_t depth = 0;
  uint8_t copies = 0;
  bool is_in_fold = false;
};

// By fold, with offsets in its bytes.
using FoldedFragments = std::map<Fold, std::vector<FrameFragment>>;

// Fills in what the frame holds, and lists under each fold what is left for it. Calls `on_base` with each
// step that copies from a base, and that base's fragment.
void resolve_steps(PackId pack, FrameView frame, const FrameFragment& wanted, const auto& on_base,
                   FoldedFragments& by_fold) {
  if (wanted.depth > kMaxDepth || wanted.copies > kMaxCopies)
    throw PackError(pack, "a chain of copies is too long");
  frame.for_each_step(wanted.offset, wanted.length, [&](const Step& step) {
    FrameFragment part{wanted.out + (step.start - wanted.offset), step.from, step.length, wanted.depth,
                       static_cast<uint8_t>(wanted.copies + 1)};
    if (step.source == Step::kLiteral) {
      std::memcpy(part.out, &frame.literals[step.from], step.length);
    } else if (step.source == Step::kZeros) {
      std::memset(part.out, 0, step.length);
    } else if (step.source == Step::kSelf) {
      resolve_steps(pack, frame, part, on_base, by_fold);
    } else if (step.source == Step::kFolded) {
      if (wanted.copies > 0 || wanted.is_in_fold) throw PackError(pack, "something copies from a fold");
      const Fold& fold = frame.fold_of(step);
      part.offset -= fold.from;
      by_fold[fold].push_back(part);
    } else {
      ++part.depth;
      on_base(step, part);
    }
    return true;
  });
}

// Fills the fragments of a range of FoldedFragments. The folds' contents lie end to end.
void refold_into(PackId pack, auto first, auto last, const uint8_t* content) try {
  fold::Predictors predictors;
  for (const auto& [fold, fragments] : std::ranges::subrange(first, last)) {
    const fold::Output bytes =
        refold({content, fold.content_length}, fold.text_length, fold.length, predictors);
    for (const FrameFragment& fragment : fragments)
      std::memcpy(fragment.out, &bytes[fragment.offset], fragment.length);
    content += fold.content_length;
  }
} catch (const Error& error) {
  throw PackError(pack, error.what());
}

}  // namespace varve
