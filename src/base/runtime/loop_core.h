// Keeps background threads off the core of a busy loop. A low priority is not enough: the kernel may not give
// a core up in the midst of a page fault, which can take milliseconds. The loop itself is bound to no core,
// so the kernel can still part the loops of several processes. See journal/nothing-in-the-loops-way.md.
#pragma once

#include <optional>

#include "base/util/time.h"

namespace varve {

// For the one loop of a process that hosts wait for.
class LoopCore {
 public:
  LoopCore() = default;
  LoopCore(const LoopCore&) = delete;
  LoopCore& operator=(const LoopCore&) = delete;
  ~LoopCore() { reserve(std::nullopt); }

  // On the loop. It reserves the loop's present core for as long as the loop deserves one.
  void note_turn(Instant time);

  // A reserved core is wasted while the loop sleeps. That is at most half a core, and a sixth of them all.
  static bool is_deserved(double busy_share, int cores);

  // Other threads may then use all the calling thread's cores but that one, if it has more.
  static void reserve(std::optional<int> core);

  // Has the calling thread follow the reservation. It is cheap, and a signal handler may call it.
  static void keep_off();

 private:
  Instant judged_at_;
  Duration used_{};  // The loop's CPU time then.
  bool is_deserved_ = false;
  std::optional<int> reserved_;
};

}  // namespace varve
