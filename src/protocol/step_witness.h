// If all clocks step back while a log has no leader, the next one cannot tell when they did, or how far. A
// machine that ran through the step can, since its monotonic clock ran on. See docs/design/time.md.
#pragma once

#include <optional>
#include <span>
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

// The witness's own time has stepped back by `size` since it first heard of `run`.
struct StepReport {
  ClockRun run;
  Timestamp carried;  // What that run would show now. If the cluster's time does, only the witness stepped.
  Duration size{};
  std::optional<Duration> age;  // At most, if that is known.
};

// From a host, to its group's leader.
struct ReportStepsRequest {
  static constexpr std::string_view kMethod = "clock.report_steps";
  using Reply = bool;
  std::vector<StepReport> reports;
};

// This machine's wall clock, less its monotonic one.
Duration wall_offset();

// A slow message makes `carried` early. Returns whether these are still of use after such a round trip.
bool survive_delay(std::span<const StepReport> reports, Duration round_trip);

class StepWitness {
 public:
  // Returns whether the run is new. The last few of each source are kept.
  bool hear(const std::string& source, const ClockSample& sample);

  // The witness's own time has stepped by that much, at some time after `after`.
  void note_step(Duration by, std::optional<Instant> after);

  // For a witness whose time is its wall clock. A step is dated from the call before.
  void look_at_wall_clock();

  // Takes in those of its runs that are new here, as older than all others.
  void inherit(const StepWitness& earlier);

  std::vector<StepReport> reports() const;
  uint64_t version() const { return version_; }  // Of those.
  const CarriedTime* find(ClockRun run) const;

  std::vector<CarriedTime> times;  // The oldest first.

 private:
  uint64_t version_ = 0;
  std::optional<Duration> wall_offset_;
  Instant looked_at_;
};

}  // namespace varve
