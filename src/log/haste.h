// Haste is for a host that writes one block at a time, and sends the next as soon as it is answered, as a
// database's log does. Its speed is our latency, and on a fast network much of that is waking threads. So
// while it lasts, each process on the way polls instead of sleeping.
#pragma once

#include <algorithm>

#include "base/runtime.h"

namespace varve {

// Where a write takes longer, waking is too small a part of it to be worth a core.
constexpr Duration kHastyRoundTrip = 1500us;

inline void make_haste() { runtime().stay_awake(now() + kHastyRoundTrip); }

// Watches one volume's calls.
class HasteMeter {
 public:
  // Returns whether the call is in haste.
  bool call_begins(bool alone) {
    const bool follows_at_once = alone && now() - answered_ < kPrompt && answered_ - began_ < kHastyRoundTrip;
    streak_ = std::clamp(streak_ + (follows_at_once ? 1 : -kLeastStreak / 2), 0, 2 * kLeastStreak);
    began_ = now();
    return streak_ >= kLeastStreak;
  }

  void call_ends() { answered_ = now(); }

 private:
  static constexpr Duration kPrompt = 300us;
  static constexpr int kLeastStreak = 8;  // Which chance does not reach.

  Instant began_;
  Instant answered_;
  int streak_ = 0;
};

}  // namespace varve
