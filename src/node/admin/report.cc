#include "node/admin/report.h"

#include <algorithm>

#include "node/log/intake.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"

namespace varve {
namespace {

// A backlog younger than this is only a batch that is filling, and its rates say nothing.
constexpr Duration kOrdinaryLag = 30s;

bool has_effect(const std::vector<Symptom>& symptoms, Effect least) {
  return std::ranges::any_of(symptoms,
                             [&](const Symptom& each) { return text_of(each.cause).effect >= least; });
}

Duration time_to_move(double bytes, double rate) {
  constexpr double kYear = 365 * 86400;
  return from_seconds(std::clamp(bytes / rate, 0.0, kYear));
}

}  // namespace

std::string_view NodeReport::condition() const {
  if (!health) return "down";
  if (health->disk_failed) return "disk-failed";
  return info.draining ? "draining" : "up";
}

const GroupState& GroupReport::state() const {
  static const GroupState kUnknown;
  if (log) return log->state;
  return stored ? stored->state : kUnknown;
}

std::string_view GroupReport::condition() const {
  if (from_store) return "stored";
  if (log && log->state.volumes.empty() && ships()) return "empty";
  for (const Concern& concern : attention()) {
    if (!concern.text().state.empty()) return concern.text().state;
  }
  return "protected";
}

bool GroupReport::has(Cause cause) const { return std::ranges::count(symptoms, cause, &Symptom::cause) > 0; }

bool GroupReport::ships() const { return !has_effect(symptoms, Effect::kStopsShipping); }

bool GroupReport::is_protected() const {
  return log && !log->state.volumes.empty() && !has_effect(symptoms, Effect::kUnprotects);
}

std::vector<Concern> GroupReport::attention() const {
  Attention attention;
  for (const Symptom& symptom : symptoms) attention.add(symptom);
  return attention.concerns();
}

std::vector<Outage> GroupReport::gaps() const {
  const GroupState& known = state();
  std::vector<Outage> gaps = known.gaps_and_withheld();
  const Timestamp settled = known.settled_until();
  const bool overdue = known.time - settled > std::max<Duration>(group.policy.max_stall, 2s);
  const auto is_unheard = [&](const VolumeState& volume) {
    return time_stands_still(known) && splitters &&
           std::ranges::count(*splitters, volume.name, &SplitterNews::volume) > 0;
  };
  const bool in_doubt = std::ranges::any_of(known.volumes, [&](const auto& entry) {
    return entry.second.must_vouch() || (entry.second.is_awaited() && (overdue || is_unheard(entry.second)));
  });
  if (!in_doubt || settled == known.time) return gaps;
  Outage open{.from = settled};
  while (!gaps.empty() && gaps.back().to.value_or(Timestamp::max()) > open.from) {
    open.from = std::min(open.from, gaps.back().from);
    gaps.pop_back();
  }
  gaps.push_back(open);
  return gaps;
}

std::vector<RestorableRange> GroupReport::spoiled() const {
  std::vector<RestorableRange> ranges;
  if (!stored) return ranges;
  std::vector<SpoiledPoints> all = stored->spoiled;
  std::ranges::sort(all, {}, &SpoiledPoints::from);
  for (const SpoiledPoints& each : all) {
    const Timestamp from = std::max(each.from, state().first_point.value_or(Timestamp{}));
    if (each.until && *each.until < from) continue;
    if (ranges.empty() || ranges.back().to.value_or(from) < from) ranges.push_back({from, from});
    std::optional<Timestamp>& to = ranges.back().to;
    to = to && each.until ? std::max(to, each.until) : std::nullopt;
  }
  return ranges;
}

std::vector<RestorableRange> GroupReport::restorable() const {
  const GroupState known = exact_view(state());
  if (!known.first_point || !stored) return {};
  std::vector<Outage> outages = known.gaps_and_withheld();
  // A step after a crash usually refuses only some nanoseconds, which are not worth a break in the list.
  std::ranges::copy_if(known.first_copies, std::back_inserter(outages),
                       [](const Outage& outage) { return !outage.to || *outage.to - outage.from > 100us; });
  std::ranges::copy(unplaced_times(known), std::back_inserter(outages));
  for (const auto& [from, to] : spoiled())
    outages.push_back({from - 1ns, to ? std::optional(*to + 1ns) : std::nullopt});
  std::ranges::sort(outages, {}, &Outage::from);

  std::vector<RestorableRange> ranges;
  const Timestamp end = known.settled_until();
  for (const Timestamp point : stored->retention.points) {
    const auto refuses = [&](const Outage& outage) { return outage.contains(point); };
    if (point <= end && std::ranges::none_of(outages, refuses)) ranges.push_back({point, point});
  }
  Timestamp from = std::max(*known.first_point, stored->retention.all_since);
  for (const Outage& outage : outages) {
    if (const Timestamp to = std::min(outage.from, end); from <= to) ranges.push_back({from, to});
    from = std::max(from, outage.to.value_or(Timestamp::max()));
    if (outage.from >= end) return ranges;
  }
  if (from <= end) ranges.push_back({from, log && end == known.time ? std::nullopt : std::optional(end)});
  return ranges;
}

std::vector<Concern> ClusterReport::attention() const {
  Attention attention;
  for (const Symptom& symptom : symptoms) attention.add(symptom);
  for (const GroupReport& group : groups) {
    for (const Symptom& symptom : group.symptoms) attention.add(symptom, group.group.name);
  }
  return attention.concerns();
}

FirstSeen ClusterReport::first_seen() const {
  FirstSeen seen;
  const auto note = [&](const Symptom& symptom) {
    const Timestamp since = symptom.since.value_or(time);
    Timestamp& earliest = seen.try_emplace({symptom.cause, symptom.subject}, since).first->second;
    earliest = std::min(earliest, since);
  };
  std::ranges::for_each(symptoms, note);
  for (const GroupReport& group : groups) std::ranges::for_each(group.symptoms, note);
  return seen;
}

std::optional<Duration> ClusterReport::lag() const {
  Duration longest{};
  for (const GroupReport& group : groups) {
    if (!group.ship.lag) return std::nullopt;
    longest = std::max(longest, *group.ship.lag);
  }
  return longest;
}

uint64_t ClusterReport::backlog_bytes() const {
  uint64_t bytes = 0;
  for (const GroupReport& group : groups) bytes += group.ship.backlog_bytes;
  return bytes;
}

Forecast ClusterReport::forecast(const GroupReport& group) const {
  const ShipStatus& ship = group.ship;
  if (!group.log || (group.ships() && ship.lag.value_or(0s) < kOrdinaryLag)) return {};
  // Oldest writes go first. So groups that queue catch up together, though a steady one among them falls
  // behind for as long as the others' burst is being shipped.
  Flow flow = ship.queue.value_or(Flow{ship.backlog_bytes, ship.write_rate, ship.drain_rate});
  if (!group.ships()) flow.drain_rate = 0;
  // What a gap or a first copy hides is in the store, so its lag does not drain.
  if (group.ships() && flow.backlog_bytes == 0) return {};
  if (flow.drain_rate > flow.write_rate)
    return {.drained_in = time_to_move(flow.backlog_bytes, flow.drain_rate - flow.write_rate)};
  if (flow.write_rate == 0) return {};
  const double share_kept = 1 - flow.drain_rate / flow.write_rate;
  std::optional<Duration> soonest;
  for (const NodeReport& node : nodes) {
    if (!node.health || std::ranges::count(group.log->copies, node.info.name) == 0) continue;
    const double room = Intake::kSlowFrom * node.health->journal_capacity - node.health->journal_used;
    const Duration left = time_to_move(room, std::max(1.0, node.health->write_rate * share_kept));
    soonest = std::min(left, soonest.value_or(left));
  }
  return {.full_in = soonest};
}

}  // namespace varve
