// What a node says of its clocks in passing. Whoever hears it can later show that the node has gone back
// (node/log/echoes.h), or that the clocks have (step_witness.h).
#pragma once

#include <cstdint>

#include "base/util/time.h"

namespace varve {

// The cluster's time as one process keeps it, between two steps. See ClockReading.
struct ClockRun {
  uint64_t life = 0;
  Duration stepped{};
  auto operator<=>(const ClockRun&) const = default;
};

struct ClockSample {
  ClockRun run;
  Duration steady_time{};  // Its monotonic clock.
  Timestamp time;          // The cluster's.
};

}  // namespace varve
