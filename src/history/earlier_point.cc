#include "history/earlier_point.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/util/units.h"
#include "history/last_change.h"
#include "history/older_bypass.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

constexpr Duration kWaitForAdvice = 2s;
constexpr int kMostTries = 4;  // A point can fall into doubt while it is opened.

// The last label that is surely no later than `ago` before `time`. A stretch that the clocks cannot place may
// have taken no time at all, so it does not count.
Timestamp count_back(Timestamp time, Duration ago, const GroupState& state) {
  std::vector<Outage> unplaced = unplaced_times(state);
  for (const Outage& stretch : unconfirmed_times(state)) insert_stretch(unplaced, stretch);
  for (const Outage& stretch : std::views::reverse(unplaced)) {
    if (stretch.from >= time) continue;
    if (stretch.to && *stretch.to <= time) {
      if (*stretch.to <= time - ago) break;
      ago -= time - *stretch.to;
    }
    time = stretch.from;
  }
  return time - ago;
}

// If the log no longer has `position`, the answer is a thinned point or the start of a gap.
Task<Timestamp> last_time_until(Source& source, Position position, GroupState state, Retention kept) {
  if (position > state.position) co_return state.time;
  try {
    co_return (co_await last_change(source, {.position = position})).time;
  } catch (const Error& error) {
    if (!refuses_point(error)) throw;
  }
  std::vector<Timestamp> times = kept.points;
  for (const Outage& gap : state.gaps) {
    if (const auto before = point_at_or_before(gap.from, state, kept)) times.push_back(*before);
  }
  std::ranges::sort(times);
  size_t passed = 0;
  for (size_t end = times.size(); passed < end;) {
    const size_t middle = passed + (end - passed) / 2;
    const Mark change = co_await last_change(source, {times[middle]});
    if (change.position <= position) {
      passed = middle + 1;
    } else {
      end = middle;
    }
  }
  co_return passed == 0 ? Timestamp{} : times[passed - 1];
}

// The last exact point that is no later than what `point` names, by what `source` has seen.
Task<std::optional<Timestamp>> find_earlier(Source& source, Point point, Timestamp present) {
  const auto catalogue = co_await source.catalogue();
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue->timeline);
  const GroupState state = source.newest_state();
  const GroupState view = source.view_of(state);
  Timestamp bound = state.time;
  if (const auto* time = std::get_if<Timestamp>(&point)) {
    bound = count_back(*time, 0s, state);
  } else if (const auto* ago = std::get_if<Duration>(&point)) {
    bound = count_back(present, *ago, state);
  } else if (const auto* resolved = std::get_if<Resolved>(&point)) {
    bound = resolved->time;
  } else if (const auto* position = std::get_if<Position>(&point)) {
    bound = co_await last_time_until(source, *position, view, kept);
  } else if (const auto* name = std::get_if<std::string>(&point)) {
    const Bookmark* bookmark = catalogue->find_bookmark(*name);
    if (bookmark == nullptr) co_return std::nullopt;
    bound = bookmark->time;
  }
  const auto found = point_at_or_before(bound, view, kept);
  if (!found) co_return found;
  // The log may have a whole state there, while a silent host has acknowledged more.
  Timestamp time = *found;
  for (const Silence& silence : silences(state)) {
    if (time <= silence.since || (*found != bound && time <= silence.whole_until())) continue;
    const bool has_last_write = silence.written_at <= time && silence.written_at < bound;
    time = has_last_write ? std::max(silence.since, silence.written_at) : silence.since;
  }
  const std::optional<Outage> older = co_await find_older_silence(source, *catalogue, state, time);
  co_return point_at_or_before(older ? older->from : time, view, kept);
}

Task<Error> with_advice(Source& source, Point point, Error refusal) {
  bool has_earlier = false;
  const auto look = [&]() -> Task<> {
    co_await source.catalogue();
    const Timestamp present = source.has_cluster() ? source.newest_state().time : runtime().wall_time();
    has_earlier = (co_await find_earlier(source, point, present)).has_value();
  };
  try {
    co_await with_timeout(kWaitForAdvice, "looking for an earlier point", look());
  } catch (const Error& error) {
    spdlog::debug("no earlier point is known: {}", error.what());
  }
  if (!has_earlier) co_return refusal;
  co_return Error(refusal.code(), "{} To take the last exact point before it, add `--or-earlier`.",
                  refusal.what());
}

}  // namespace

bool refuses_point(const Error& error) {
  return error.code() == ErrorCode::kInGap || error.code() == ErrorCode::kNotRetained;
}

Task<std::optional<EarlierPoint>> open_or_earlier(Source& source, Point point, EarlierOptions options,
                                                  std::function<Task<>(Point)> open) {
  // A refusal can take seconds, and a while ago must not move on meanwhile.
  Timestamp present = options.present.value_or(runtime().wall_time());
  if (options.is_allowed && !options.present && source.has_cluster() &&
      std::holds_alternative<Duration>(point))
    present = (co_await source.status()).state.time;

  std::optional<Error> refusal;
  try {
    co_await open(point);
    co_return std::nullopt;
  } catch (const Error& error) {
    if (!refuses_point(error) || source.accepts_unproven()) throw;
    refusal = error;
  }
  if (!options.is_allowed) {
    const Error advised = co_await with_advice(source, point, *refusal);
    throw Error(advised);
  }
  std::optional<Timestamp> tried;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const std::optional<Timestamp> time = co_await find_earlier(source, point, present);
    if (!time || time == tried) break;
    tried = time;
    try {
      co_await open(Resolved{*time});
    } catch (const Error& error) {
      if (!refuses_point(error)) throw;
      continue;
    }
    const EarlierPoint earlier{
        *time, fmt::format("that point is refused, so {}@{} is taken, the last exact one before it",
                           source.group(), format_time(*time))};
    spdlog::info("{}", refusal->what());
    spdlog::warn("{}", earlier.warning);
    co_return earlier;
  }
  throw Error(*refusal);
}

Caveats caveats_of(const Source& source, const Point& point, Timestamp time,
                   const std::optional<EarlierPoint>& earlier) {
  if (!earlier) return caveats_of(source, point, time);
  Caveats caveats = caveats_of(source, Resolved{time}, time);
  caveats.is_held_back = true;
  caveats.warnings.insert(caveats.warnings.begin(), earlier->warning);
  return caveats;
}

}  // namespace varve
