// Holds one group to the limit that its journals give it, and stops it when they are nearly full.
//
// A group that writes less than the limit never waits. A `gap` group is never slowed: it runs freely or it
// stalls.
#pragma once

#include <optional>

#include "base/runtime/rate_meter.h"
#include "base/util/token_bucket.h"
#include "node/log/intake.h"
#include "stored/format/group.h"

namespace varve {

class Throttle {
 public:
  // Returns zero and charges `bytes` if they may be appended now, or else how long to wait before asking
  // again. `pressure` is the worst of the group's journals, and `capacity` about their size. A group that
  // `is_left_behind` by others that ship is stopped before it slows them.
  Duration admit(uint64_t bytes, Pressure pressure, uint64_t capacity, OverloadPolicy policy,
                 bool is_left_behind = false);

  // Bytes a second, while it holds the group back.
  std::optional<double> limit() const;

 private:
  void watch_freeing(double used);
  bool must_stop(double fullness, double added, OverloadPolicy policy);

  double limit_ = 0;
  TokenBucket allowance_{0,
                         0};  // Nothing is saved up: it is in debt by the bytes admitted ahead of the limit.
  double last_bytes_ = 0;
  bool stalled_ = false;
  double most_used_ = 0;  // Since the journals were last freed.
  Instant frees_until_ = Instant::min();
  std::optional<Instant> last_delay_;
  RateMeter recent_{2s};
};

}  // namespace varve
