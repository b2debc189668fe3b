#include "stored/format/clock_readings.h"

#include <span>

#include "stored/format/outages.h"

namespace varve {
namespace {

using Readings = std::span<const ClockReading>;

// Past these, the oldest reading is judged once and for all, and the two oldest such verdicts become one.
constexpr size_t kMaxReadings = 32;
constexpr size_t kMaxMistimed = 100;

// A witness of a step may be heard only after several changes of leader.
constexpr size_t kMostLastLabels = 8;

// Only so many of the newest are kept for a small lead of the hosts, since each slow frame shows one.
constexpr size_t kMostAwaiting = 4;

// Poor time servers leave clocks this far apart. More is a fault, which a reading need not bound.
constexpr Duration kLargestSkew = 100ms;

bool is_near(Duration one, Duration other, Duration distance) {
  return abs(one - other) <= abs(distance) / 3;
}

// How many of the two outside clocks show this lead, and clearly not that one.
int votes_for(const OutsideLeads& outside, Duration lead, Duration other) {
  const auto shows = [&](std::optional<Duration> seen, Duration resolution) {
    return seen && abs(lead - other) > resolution && is_near(*seen, lead, lead - other) ? 1 : 0;
  };
  return shows(outside.store, kStoreResolution) + shows(outside.hosts, kHostResolution);
}

bool are_both_against(const OutsideLeads& outside) {
  return outside.hosts && votes_for(outside, *outside.hosts, 0s) == 2;
}

bool is_disputed(const ClockReading& reading) {
  return std::max(-reading.least, reading.most) > kTimeTolerance;
}

// How far the nodes' clocks stepped between two readings. A new leader cannot say, but a step shows if both
// outside clocks seem to have moved alike.
Duration step_between(const ClockReading& earlier, const ClockReading& later) {
  if (earlier.life == later.life) return later.stepped - earlier.stepped;
  const auto& [store_before, hosts_before] = earlier.outside;
  const auto& [store, hosts] = later.outside;
  if (!store_before || !hosts_before || !store || !hosts) return 0s;
  const Duration step = *hosts_before - *hosts;
  return abs(step) > kStoreResolution && is_near(*store_before - *store, step, step) ? step : 0s;
}

bool is_unchanged(std::optional<Duration> before, std::optional<Duration> after, Duration resolution) {
  return before && after && abs(*before - *after) < resolution;
}

// An outside clock that comes over to a log which ran evenly was wrong itself. Across a change of leader, the
// other outside clock shows that it ran evenly. A store that backs the hosts speaks for the time before it
// was heard, too.
OutsideLeads outside_at(Readings readings, size_t index) {
  OutsideLeads leads = readings[index].outside;
  for (size_t i = index + 1; i < readings.size(); ++i) {
    const ClockReading& before = readings[i - 1];
    const auto& [store, hosts] = readings[i].outside;
    const bool is_even = before.life == readings[i].life
                             ? runs_on(before, readings[i])
                             : is_unchanged(before.outside.store, store, kStoreResolution) ||
                                   is_unchanged(before.outside.hosts, hosts, kHostResolution);
    if (!is_even) break;
    if (!leads.store && are_both_against({store, leads.hosts})) leads.store = store;
    if (store && abs(*store) < kStoreResolution) leads.store = store;
    if (hosts && abs(*hosts) < kHostResolution) leads.hosts = hosts;
  }
  return leads;
}

// The same for nodes: a dispute that ends while the log runs evenly was another clock's error. But one that
// dwindles may be this node's, whose time service is slewing it.
bool ends_in_agreement(Readings readings, size_t index) {
  const auto width = [&](size_t i) { return readings[i].most - readings[i].least; };
  for (size_t i = index + 1; i < readings.size() && runs_on(readings[i - 1], readings[i]); ++i) {
    if (!is_disputed(readings[i])) return true;
    if (width(i) < width(i - 1) && width(i) > width(i - 1) / 2) return false;
  }
  return false;
}

bool is_left_in_dispute(Readings readings, size_t index) {
  const ClockReading& reading = readings[index];
  if (!is_disputed(reading) || ends_in_agreement(readings, index)) return false;
  const OutsideLeads outside = outside_at(readings, index);
  return std::ranges::any_of(std::array{reading.least, reading.most}, [&](Duration rival) {
    return abs(rival) > kTimeTolerance && !decide_for(outside, 0s, rival);
  });
}

// The store and the hosts together outvote the nodes. And when the nodes' clocks step, they were wrong before
// or are wrong after. So their other readings, carried over the steps, are rivals, and the outside clocks
// decide. A tie goes to a later rival that has any support, since clocks are more often mended than broken.
bool is_outvoted(Readings readings, std::span<const Duration> stepped, size_t index) {
  const OutsideLeads outside = outside_at(readings, index);
  if (are_both_against(outside)) return true;
  for (size_t other = 0; other < readings.size(); ++other) {
    const Duration lead = stepped[other] - stepped[index];
    const int against = votes_for(outside, lead, 0s);
    const int behind = votes_for(outside, 0s, lead);
    if (against > behind) return true;
    if (abs(lead) <= kTimeTolerance || other < index || against < behind) continue;
    const auto agrees = [&](Duration earlier) { return is_near(earlier, stepped[other], lead); };
    if (against > 0 || std::ranges::any_of(stepped.first(index), agrees)) return true;
  }
  return false;
}

// The log was ahead only of its leader's clock: the other node's fitted it, and so does the next time on
// which they agree. The earlier times then stand or fall by their own readings.
//
// Any clock fits once it has caught up. So the leader must have moved to the other's time, or been lost
// first.
bool is_slow_alone(Readings readings, size_t index, Timestamp caught_up) {
  const auto ahead = [](const ClockReading& reading) { return reading.time - reading.clock; };
  const ClockReading& reading = readings[index];
  const Readings later = readings.subspan(index + 1);
  const auto agreed = std::ranges::find_if_not(later, is_disputed);
  if (reading.most + kTimeTolerance < ahead(reading) || agreed == later.end() ||
      ahead(*agreed) > kTimeTolerance || decide_for(reading.outside, 0s, reading.most))
    return false;
  if (agreed->life != reading.life) return agreed->after <= caught_up;
  return is_near(agreed->stepped + agreed->lost - reading.stepped - reading.lost, reading.most, reading.most);
}

// The times that `readings` refuse on account of the first `count` of them.
std::vector<Outage> judge(Readings readings, size_t count, std::vector<Outage> unplaced = {}) {
  std::vector<Duration> stepped(readings.size());
  for (size_t i = 1; i < readings.size(); ++i)
    stepped[i] = stepped[i - 1] + step_between(readings[i - 1], readings[i]);
  const auto refuse = [&](Timestamp from, std::optional<Timestamp> to) {
    if (!to || from + 1ns < *to) insert_stretch(unplaced, {from, to});
  };
  for (size_t i = 0; i < count; ++i) {
    const ClockReading& reading = readings[i];
    const ClockReading* next = i + 1 < readings.size() ? &readings[i + 1] : nullptr;
    const bool is_wrong = is_outvoted(readings, stepped, i);
    if (reading.ends_error) refuse(reading.after, reading.time);
    if (reading.shown_twice && !is_wrong) refuse(reading.shown_twice->from, reading.shown_twice->to);
    std::optional<Timestamp> until = next != nullptr ? std::optional(next->time) : std::nullopt;
    // If its leader was lost in a dispute, no write was made much later than the rival clock allows.
    if (!is_wrong && next != nullptr && next->life != reading.life)
      until = std::min(next->time, next->after + 2 * std::max(reading.most, kTimeTolerance));
    if (is_wrong || is_left_in_dispute(readings, i)) refuse(reading.after, until);

    // A log that is ahead of the clock moves on by a nanosecond for each record, until that has caught up.
    const Duration ahead = reading.time - reading.clock;
    if (ahead <= kTimeTolerance) continue;
    const Timestamp caught_up = reading.time + std::min<Duration>(ahead / 1000, 1s);
    refuse(reading.time - 1ns, caught_up);
    // Meanwhile the clock shows times that earlier records have.
    Timestamp shown = caught_up;
    if (next != nullptr && next->life == reading.life)
      shown = std::min(shown, next->clock - (next->stepped - reading.stepped) - (next->lost - reading.lost));
    if (!is_wrong && !is_slow_alone(readings, i, caught_up)) refuse(reading.clock, shown);
  }
  return unplaced;
}

std::vector<Outage> judge(Readings readings) { return judge(readings, readings.size()); }

bool are_alike(const OutsideLeads& one, const OutsideLeads& other) {
  return (one.store == other.store || is_unchanged(one.store, other.store, kStoreResolution)) &&
         (one.hosts == other.hosts || is_unchanged(one.hosts, other.hosts, kHostResolution));
}

// The hosts show a new lead, and nothing has ended it, so the store may yet back it.
bool begins_lead(const OutsideLeads& before, const OutsideLeads& outside, const OutsideLeads& after) {
  if (!before.hosts || !outside.hosts) return false;
  const Duration change = *outside.hosts - *before.hosts;
  return abs(*outside.hosts) > kTimeTolerance && abs(change) > kTimeTolerance &&
         (!after.hosts || is_near(*after.hosts, *outside.hosts, change));
}

// Drops the oldest reading that no verdict needs. The newest may yet be needed, and so may each that shows a
// step or other outside clocks than the one before, unless room must be made.
bool drop_one(std::vector<ClockReading>& readings) {
  const std::vector<Outage> verdict = judge(readings);
  for (size_t i = 1; i + 1 < readings.size(); ++i) {
    const auto& [before, reading, after] = std::tie(readings[i - 1], readings[i], readings[i + 1]);
    const bool is_news =
        (reading.outside.hosts && !are_alike(before.outside, reading.outside)) ||
        (i + kMostAwaiting >= readings.size() && begins_lead(before.outside, reading.outside, after.outside));
    if (is_disputed(before) || step_between(before, reading) != 0s ||
        step_between(reading, after) != step_between(before, after) ||
        (is_news && readings.size() <= kMaxReadings))
      continue;
    std::vector<ClockReading> rest = readings;
    rest.erase(rest.begin() + static_cast<ptrdiff_t>(i));
    if (judge(rest) != verdict) continue;
    readings = std::move(rest);
    return true;
  }
  return false;
}

// Whether `later` only adds outside clocks or witnesses that had not been heard.
bool completes(const ClockReading& earlier, const ClockReading& later) {
  const auto& [store, hosts] = earlier.outside;
  return runs_on(earlier, later) && earlier.least == later.least && earlier.most == later.most &&
         (!earlier.shown_twice || !later.shown_twice || earlier.shown_twice->to == later.shown_twice->to) &&
         (!store || store == later.outside.store) && (!hosts || hosts == later.outside.hosts);
}

// Whether all that is refused stays so, if `reading` takes the last one's place instead of following it.
bool can_replace_last(std::vector<ClockReading> readings, ClockReading reading) {
  readings.push_back(reading);
  const std::vector<Outage> verdict = judge(readings);
  readings.pop_back();
  reading.after = readings.back().after;
  readings.back() = reading;
  return judge(readings, readings.size(), verdict) == judge(readings);
}

void join_oldest(std::vector<Outage>& stretches) {
  while (stretches.size() > kMaxMistimed) insert_stretch(stretches, {stretches[0].from, stretches[1].to});
}

}  // namespace

bool runs_on(const ClockReading& earlier, const ClockReading& later) {
  return earlier.life == later.life && earlier.stepped == later.stepped && earlier.lost == later.lost;
}

bool decide_for(const OutsideLeads& outside, Duration lead, Duration other) {
  return votes_for({.store = outside.store}, lead, other) > votes_for(outside, other, lead);
}

std::vector<Outage> unplaced_times(const GroupState& log) {
  return judge(log.clock_readings, log.clock_readings.size(), log.mistimed);
}

std::optional<Duration> skew_at(const GroupState& log, Timestamp time) {
  std::vector<ClockReading> agreed = log.clock_readings;
  Duration skew{};
  for (ClockReading& reading : agreed) {
    const Duration width = std::max<Duration>(reading.most, 0s) - std::min<Duration>(reading.least, 0s);
    if (width > kLargestSkew) continue;
    skew = std::max(skew, width);
    reading.least = reading.most = {};
  }
  if (find_outage(judge(agreed, agreed.size(), log.mistimed), time) != nullptr) return std::nullopt;
  return (2 * skew) + kTimeTolerance;  // A reading does not follow small changes.
}

std::vector<Outage> unconfirmed_times(const GroupState& log) {
  std::vector<Outage> times = log.unconfirmed;
  if (log.unconfirmed_after) insert_stretch(times, {.from = *log.unconfirmed_after});
  return times;
}

void leave_unconfirmed(GroupState& log, Timestamp from, Timestamp to) {
  if (from < to) insert_stretch(log.unconfirmed, {from, to});
  join_oldest(log.unconfirmed);
}

std::vector<LastLabel> labels_before(const GroupState& log, uint64_t life) {
  std::vector<LastLabel> labels = log.last_labels;
  if (log.clock_readings.empty() || log.clock_readings.back().life == life) return labels;
  labels.push_back({log.clock_readings.back().life, log.clock_readings.back().stepped, log.time});
  if (labels.size() > kMostLastLabels) labels.erase(labels.begin());
  return labels;
}

void add_reading(GroupState& log, ClockReading reading) {
  log.last_labels = labels_before(log, reading.life);
  std::vector<ClockReading>& readings = log.clock_readings;
  // Only the clock that gave the labels can be borne out.
  if (log.unconfirmed_after && !readings.empty() && !runs_on(readings.back(), reading)) {
    leave_unconfirmed(log, *log.unconfirmed_after, reading.time);
    log.unconfirmed_after.reset();
  }
  // A leader that gave way before it had heard a host would hide a step between those around it.
  if (const size_t count = readings.size(); count > 1) {
    const ClockReading& last = readings.back();
    if (last.life != reading.life && last.life != readings[count - 2].life && !last.outside.hosts &&
        !is_disputed(reading) && can_replace_last(readings, reading)) {
      reading.after = last.after;
      readings.pop_back();
    }
  }
  if (!readings.empty() && completes(readings.back(), reading)) {
    readings.back().outside = reading.outside;
    readings.back().version = reading.version;
    if (reading.shown_twice) readings.back().shown_twice = reading.shown_twice;
  } else {
    readings.push_back(reading);
  }
  while (drop_one(readings)) {
  }
  if (readings.size() <= kMaxReadings) return;
  // A verdict on a later reading may rest on the oldest too.
  const std::vector<Outage> verdict = judge(readings);
  readings.erase(readings.begin());
  const std::vector<Outage> left = judge(readings);
  for (const Outage& stretch : verdict) {
    const Timestamp to = stretch.to.value_or(readings.back().time);
    if (stretch.from < to && std::ranges::count(left, stretch) == 0)
      insert_stretch(log.mistimed, {stretch.from, to});
  }
  join_oldest(log.mistimed);
}

bool time_stands_still(const GroupState& log) {
  if (log.clock_readings.empty()) return false;
  const ClockReading& last = log.clock_readings.back();
  return last.time - last.clock > 1s && log.time < last.time + 1s;
}

std::optional<Timestamp> first_step_back(const GroupState& log, Timestamp since) {
  const auto& readings = log.clock_readings;
  for (size_t i = 1; i < readings.size(); ++i) {
    const bool is_back =
        step_between(readings[i - 1], readings[i]) < 0s || readings[i].time - readings[i].clock > 1s;
    if (is_back && readings[i].time >= since) return std::max(readings[i].after, since);
  }
  return std::nullopt;
}

}  // namespace varve
