// Sorts the suffixes of a text, in a time that is linear whatever the text is.
#pragma once

#include "base/util/bytes.h"

namespace varve::text {

constexpr size_t kMaxSorted = (8 * kMiB) - 1;

// A suffix, and the symbol before it. Keeping that here spares the sort a wait for memory at each step.
template <class Word>
struct SuffixOf {
  static constexpr Word kAfterSmaller = kMaxSorted + 1;
  static constexpr int kBeforeShift = 24;

  uint32_t start() const { return bits & kMaxSorted; }
  uint32_t before() const { return bits >> kBeforeShift; }  // Means nothing for the whole text.

  Word bits;
};
using Suffix = SuffixOf<uint32_t>;

// One for each byte, the smallest first. `text` has 1 to kMaxSorted bytes.
std::unique_ptr<Suffix[]> sort_suffixes(ByteView text);

}  // namespace varve::text
