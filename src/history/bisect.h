// Finds the write at which a test of a group's volumes begins to fail.
#pragma once

#include "history/source.h"

namespace varve {

enum class Verdict : uint8_t { kGood, kBad, kSkip };

struct Bisection {
  Timestamp good;  // No point between the two differs from both, unless it was skipped.
  Timestamp bad;
  size_t skipped = 0;  // Of the points between them.
};

// `judge` is asked about restorable moments between `good` and `bad`, and told how many are left.
Task<Bisection> bisect(Source& source, Timestamp good, Timestamp bad,
                       std::function<Task<Verdict>(Timestamp time, size_t left)> judge);

}  // namespace varve
