// Whether a volume's application commits steadily, and so waits for each of its writes.
#pragma once

#include "base/runtime/runtime.h"

namespace varve::splitter {

class CommitRhythm {
 public:
  // For a write that arrived then, and that the log has saved since.
  void note_saved(Instant arrived) { saved_ = arrived; }

  void note_flush() {
    if (saved_ == committed_) return;
    in_a_row_ = saved_ - committed_ <= kLongestPause ? in_a_row_ + 1 : 1;
    committed_ = saved_;
  }

  // If so, the log still took this splitter's writes a moment ago.
  bool is_steady() const { return in_a_row_ >= kLeastCommits && now() - committed_ <= kLongestPause; }

 private:
  static constexpr uint64_t kLeastCommits = 8;
  static constexpr Duration kLongestPause = 200ms;

  Instant saved_;
  Instant committed_;  // What `saved_` was at the last flush.
  uint64_t in_a_row_ = 0;
};

}  // namespace varve::splitter
