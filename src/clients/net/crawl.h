// Tells a large message on a slow link from one that is stuck, so that timeouts count only the second.
#pragma once

#include <optional>

#include "base/runtime/runtime.h"
#include "base/util/bytes.h"

namespace varve {

// Of one direction of a connection.
class Crawl {
 public:
  // Bytes have moved, and about `left` are still to go.
  void note(size_t left) {
    if (since_ && now() - *since_ >= kSlow) moved_at_ = now();
    if (!since_ && left > kLarge) since_ = now();
    if (left == 0) since_.reset();
  }

  // When a large backlog last moved, after it had been on its way for longer than a fast link takes.
  Instant moved_at() const { return moved_at_; }

 private:
  static constexpr size_t kLarge = 4 * kMiB;
  static constexpr Duration kSlow = 500ms;

  std::optional<Instant> since_;
  Instant moved_at_ = Instant::min();
};

}  // namespace varve
