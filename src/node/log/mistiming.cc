#include "node/log/mistiming.h"

#include <algorithm>

namespace varve {
namespace {

// A step is taken to mend what a restart or a step did at most this long before.
constexpr Duration kLongestSpell = 24h;

// Nobody has waited for clocks that went back by this much to catch up.
constexpr Duration kTooFarBack = 7 * 24h;

// While clocks are in dispute, the stretch is kept this far ahead of the log.
constexpr Duration kDisputeMargin = 5s;

// Past this, the closest two stretches become one.
constexpr size_t kMaxMistimed = 100;

std::vector<Outage> with(std::vector<Outage> stretches, Outage added) {
  if (added.to <= added.from) return stretches;
  std::erase_if(stretches, [&](const Outage& other) {
    if (other.to < added.from || added.to < other.from) return false;
    added = {std::min(added.from, other.from), std::max(added.to, other.to)};
    return true;
  });
  stretches.insert(std::ranges::lower_bound(stretches, added.from, {}, &Outage::from), added);
  if (stretches.size() > kMaxMistimed) {
    const auto distance = [](auto earlier) { return std::next(earlier)->from - *earlier->to; };
    auto closest = stretches.begin();
    for (auto earlier = closest; std::next(earlier) != stretches.end(); ++earlier) {
      if (distance(earlier) < distance(closest)) closest = earlier;
    }
    closest->to = std::next(closest)->to;
    stretches.erase(std::next(closest));
  }
  return stretches;
}

bool is_ahead(const GroupState& log, Timestamp time) { return log.time - time > kLargeClockStep; }

bool is_covered(const GroupState& log, Timestamp from, Timestamp to) {
  const Outage* known = find_outage(log.mistimed, from + 1ns);
  return known != nullptr && known->contains(to);
}

// A log that is ahead of the clock shows a step back that its leader did not see.
std::optional<ClockStep> step_in(const GroupState& log, const ClockReading& clock) {
  if (clock.step) return clock.step;
  if (clock.is_disputed || !is_ahead(log, clock.time) || is_covered(log, clock.time, log.time))
    return std::nullopt;
  return ClockStep{log.time, clock.time};
}

bool outruns_dispute(const GroupState& log, const ClockReading& clock) {
  return clock.is_disputed && !is_covered(log, log.time, std::max(log.time, clock.time) + kLargeClockStep);
}

void note_step(GroupState& log, const ClockStep& step) {
  const Duration by = step.to - step.from;
  const bool is_back = by < 0s;
  // Until the clock catches up, each record moves the log on by a nanosecond.
  const Timestamp end = std::max(log.time + kLargeClockStep, step.to);
  const Timestamp last_right = is_back ? std::min(log.time, step.from) : std::max(log.time, step.from);
  Timestamp begin = is_back ? step.to : last_right;

  const std::optional<NotedClockStep> last = log.last_clock_step;
  const bool waits_for_clock = last && last->to < last->from && is_ahead(log, step.from);
  // A new leader may see the step that the last one has noted.
  const bool is_seen_again =
      last && is_back && last->to - kLargeClockStep <= step.to && step.to <= last->from;
  if (is_ahead(log, step.to) && (waits_for_clock || is_seen_again)) {
    log.mistimed = with(std::move(log.mistimed), {step.to, end});
    return;
  }

  const auto is_recent = [&](Timestamp time) { return step.from - time <= kLongestSpell; };
  const bool follows_opposite = last && is_back != (last->to < last->from) && is_recent(last->to);
  const bool undoes_last =
      waits_for_clock || (follows_opposite && abs(by + (last->to - last->from)) <= 2 * kLargeClockStep);
  std::vector<Outage> kept = log.mistimed;
  if (undoes_last) {
    kept = last->mistimed_before;
    begin = std::min({begin, last->last_right, last->from});
  } else {
    if (follows_opposite) begin = std::min(begin, last->last_right);
    if (log.last_restart && is_recent(*log.last_restart->to)) begin = std::min(begin, log.last_restart->from);
  }
  log.last_clock_step = {step.from, step.to, last_right, std::move(log.mistimed)};
  log.mistimed = with(std::move(kept), {begin, end});
}

}  // namespace

bool is_clock_news(const GroupState& log, const ClockReading& clock) {
  return log.first_point && (step_in(log, clock) || outruns_dispute(log, clock));
}

void note_clock(GroupState& log, const ClockReading& clock) {
  if (!log.first_point) return;
  if (const auto step = step_in(log, clock)) note_step(log, *step);
  if (outruns_dispute(log, clock))
    log.mistimed = with(std::move(log.mistimed), {log.time, std::max(log.time, clock.time) + kDisputeMargin});
}

void note_clock_of_new_epoch(GroupState& log, ClockReading clock, bool after_restart) {
  // The clocks may have been mended unseen, and the log's last records then have times that are too early.
  if (find_outage(log.mistimed, log.time) != nullptr && clock.time > log.time && !clock.step) {
    const std::optional<NotedClockStep>& last = log.last_clock_step;
    if (last && last->from - last->to > kTooFarBack && log.time < last->from + kLongestSpell &&
        !clock.is_disputed) {
      clock.step = {last->to, clock.time};
    } else {
      log.mistimed = with(std::move(log.mistimed), {log.time, clock.time});
    }
  }
  note_clock(log, clock);
  if (after_restart && (!log.last_restart || clock.time - *log.last_restart->to > kLongestSpell))
    log.last_restart = {log.time, std::max(log.time, clock.time)};
}

}  // namespace varve
