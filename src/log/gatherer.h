// A host that keeps many writes in flight replaces each one as soon as it is answered, one after another.
// Sending each as it comes would cost every process on the way a message and a sync for a few records. So
// they are held until all that were answered have been replaced. A host that does not do that is not kept
// waiting.
#pragma once

#include <algorithm>
#include <optional>

#include "base/runtime.h"

namespace varve {

// Watches one volume's writes.
class Gatherer {
 public:
  static constexpr Duration kLongestHold = 1ms;

  void answered(size_t writes) {
    if (writes == 0) return;
    owed_ = (expects_more() ? owed_ : 0) + writes;
    answered_ = now();
  }

  void arrived() {
    if (owed_ > 0) --owed_;
  }

  // How much longer to hold a small batch, or zero to send it. `unsaved` counts it, and the writes in flight.
  Duration hold(size_t unsaved) {
    if (!held_since_) {
      if (!expects_more() || unsaved + owed_ < kLeastDepth || now() < resting_until_) return {};
      held_since_ = now();
    }
    if (const Duration left = *held_since_ + kLongestHold - now(); owed_ > 0 && left > Duration{})
      return left;
    misses_ = owed_ > 0 ? misses_ + kCostOfMiss : std::max(misses_ - 1, 0);
    if (misses_ >= kMostMisses) {
      resting_until_ = now() + kRest;
      misses_ = kMostMisses - kCostOfMiss;
    }
    owed_ = 0;
    return {};
  }

  void sent() { held_since_.reset(); }

 private:
  static constexpr size_t kLeastDepth = 8;

  // It rests once a third of its holds are in vain.
  static constexpr int kCostOfMiss = 2;
  static constexpr int kMostMisses = 12;
  static constexpr Duration kRest = 250ms;

  bool expects_more() const { return owed_ > 0 && now() - answered_ < kLongestHold; }

  size_t owed_ = 0;  // Answered, and not replaced yet.
  Instant answered_;
  std::optional<Instant> held_since_;
  int misses_ = 0;
  Instant resting_until_;
};

}  // namespace varve
