// How calls to the store back off.
#pragma once

#include "base/runtime/sync.h"
#include "base/util/token_bucket.h"

namespace varve {

// One for all calls, so that a store in trouble sees a few retries a second and not a storm. Each success
// earns one retry.
class RetryBudget {
 public:
  void earn() { allowance_.add(1); }

  // Takes a turn if there is one now.
  bool try_take();

  // Waits a random time that grows with `failures`, and then for the budget. False if that would last past
  // `deadline`.
  Task<bool> wait_for_turn(unsigned failures, Instant deadline);

  uint64_t retries() const { return retries_; }

 private:
  static constexpr double kCapacity = 200;
  static constexpr double kEarnedPerSecond = 20;

  TokenBucket allowance_{kEarnedPerSecond, kCapacity};
  uint64_t retries_ = 0;
};

}  // namespace varve
