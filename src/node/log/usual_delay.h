// How long a log's records have lately taken from their labels to this copy. Only committed ones count, since
// the labels of the others may be too early.
#pragma once

#include <algorithm>

#include "base/runtime/runtime.h"
#include "stored/format/group_state.h"

namespace varve {

class UsualDelay {
 public:
  void note(const Record& arrived, Position committed) {
    const Timestamp wall = runtime().wall_time();
    if (committed >= pending_for_) {
      if (pending_ >= longest_ || abs(wall - longest_at_) > kMemory) {
        longest_ = pending_;
        longest_at_ = wall;
      }
      pending_ = {};
    }
    if (wall - arrived.time <= pending_) return;
    pending_ = wall - arrived.time;
    pending_for_ = arrived.position;
  }

  Duration longest() const { return std::min(longest_, kLongestUsual); }

 private:
  static constexpr Duration kMemory = 5s;
  static constexpr Duration kLongestUsual = 100ms;  // More is a stall, or a wrong clock of this copy's.

  Duration longest_{};
  Timestamp longest_at_;
  Duration pending_{};
  Position pending_for_;
};

}  // namespace varve
