// If all clocks step back while a log has no leader, the next one cannot tell when they did, or how far. A
// machine that ran through the step can, since its monotonic clock ran on. See docs/design/time.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/runtime/runtime.h"
#include "protocol/clock_sample.h"

namespace varve {

// A leader's time, carried on a witness's monotonic clock.
struct CarriedTime {
  std::string source;
  ClockRun run;
  Duration offset{};   // From that clock.
  Duration stepped{};  // How far the witness's own time has since.

  // The last time that it had not stepped back. Not set if no process ran then.
  std::optional<Instant> even_until;
};

// In a node's data directory, for its next process.
struct KeptTimes {
  std::string boot;        // The rest holds for this one.
  Duration wall_offset{};  // The wall clock less the monotonic one.
  std::vector<CarriedTime> times;
};

}  // namespace varve
