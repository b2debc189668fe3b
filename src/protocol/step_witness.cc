#include "protocol/step_witness.h"

#include <algorithm>

#include "protocol/clock_offset.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr ptrdiff_t kRunsOfASource = 4;

// A slow message only makes a time look early, so the latest counts. Clocks also drift, so it fades.
constexpr Duration kFadeForEachSample = 1ms;

// So that a small step is not reported for ever on a slow link.
constexpr Duration kOrdinaryRoundTrip = 100ms;

bool has_stepped_back(const CarriedTime& time) { return time.stepped < -kTimeTolerance; }

}  // namespace

// The thread may be preempted between reading the two clocks.
Duration wall_offset() {
  for (int tries = 1;; ++tries) {
    const Instant before = now();
    const Timestamp wall = runtime().wall_time();
    if (now() - before < 100us || tries == 5) return offset_of(wall, before);
  }
}

bool survive_delay(std::span<const StepReport> reports, Duration round_trip) {
  return std::ranges::all_of(reports, [&](const StepReport& report) {
    return round_trip < std::max(report.size / 4, kOrdinaryRoundTrip);
  });
}

bool StepWitness::hear(const std::string& source, const ClockSample& sample) {
  const Duration offset = offset_of(sample.time, now());
  if (const auto known = std::ranges::find(times, sample.run, &CarriedTime::run); known != times.end()) {
    known->offset = std::max(offset, known->offset - kFadeForEachSample);
    return false;
  }
  if (std::ranges::count(times, source, &CarriedTime::source) >= kRunsOfASource)
    times.erase(std::ranges::find(times, source, &CarriedTime::source));
  times.push_back({source, sample.run, offset});
  return true;
}

void StepWitness::note_step(Duration by, std::optional<Instant> after) {
  ++version_;
  for (CarriedTime& time : times) {
    if (!has_stepped_back(time)) time.even_until = after;
    time.stepped += by;
  }
}

void StepWitness::look_at_wall_clock() {
  const Duration offset = wall_offset();
  const Duration step = offset - std::exchange(wall_offset_, offset).value_or(offset);
  if (abs(step) > kTimeTolerance) note_step(step, looked_at_);
  looked_at_ = now();
}

void StepWitness::inherit(const StepWitness& earlier) {
  std::vector<CarriedTime> unknown = earlier.times;
  std::erase_if(unknown, [&](const CarriedTime& time) { return find(time.run) != nullptr; });
  times.insert(times.begin(), unknown.begin(), unknown.end());
  ++version_;
}

std::vector<StepReport> StepWitness::reports() const {
  std::vector<StepReport> reports;
  for (const CarriedTime& time : times) {
    if (!has_stepped_back(time)) continue;
    reports.push_back({time.run, Timestamp(now().time_since_epoch() + time.offset), -time.stepped});
    if (time.even_until) reports.back().age = now() - *time.even_until;
  }
  return reports;
}

const CarriedTime* StepWitness::find(ClockRun run) const {
  const auto found = std::ranges::find(times, run, &CarriedTime::run);
  return found == times.end() ? nullptr : &*found;
}

}  // namespace varve
