// How fast a group may write, given how full its journals are.
//
// Every `slow` group gets the same limit, which falls smoothly from none to nothing as the journals fill. So
// the journals settle where the loud groups together write what the uplink drains, and a group that writes
// less than the limit never waits. A `gap` group is never slowed: it runs freely or it stalls.
#pragma once

#include <optional>

#include "base/rate_meter.h"
#include "format/group.h"

namespace varve {

class Throttle {
 public:
  // Hosts are not slowed below this share of a journal.
  static constexpr double kSlowFrom = 0.6;

  // Returns zero and charges `bytes` if they may be appended now, or else how long to wait before asking
  // again. `fullness` is the share of the fullest journal in use, and `capacity` about its size.
  Duration admit(uint64_t bytes, double fullness, uint64_t capacity, OverloadPolicy policy);

  // Bytes a second, while it holds the group back.
  std::optional<double> limit() const;

 private:
  void observe(double fullness);
  bool must_stop(double fullness_after, OverloadPolicy policy);

  double smoothed_ = 0;
  double limit_ = 0;
  double debt_ = 0;  // Bytes admitted ahead of the limit.
  bool stalled_ = false;
  Instant updated_;
  std::optional<Instant> last_delay_;
  RateMeter recent_{2s};
};

}  // namespace varve
