#include "stored/timeline/retention.h"

#include <algorithm>

#include "stored/format/alert_pins.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"
#include "stored/timeline/calendar.h"
#include "stored/timeline/objects.h"

namespace varve {
namespace {

// A splitter that runs vouches far sooner. One that is gone must not keep the store from being freed.
constexpr Duration kUnsettledAreKept = 30s;

std::optional<Outage> obstacle_at(Timestamp time, const GroupState& state, Naming naming) {
  if (const Outage* outage = state.outage_at(time)) return *outage;
  const std::vector<Outage> unplaced =
      naming == Naming::kByTime ? unplaced_times(state) : std::vector<Outage>();
  const Outage* stretch = find_outage(unplaced, time);
  return stretch != nullptr ? std::optional(*stretch) : std::nullopt;
}

// The moments among which a tier chooses.
struct Candidates {
  const GroupState& state;
  const Retention& kept;
  Naming naming;
  std::span<const Outage> spoiled;

  std::optional<Timestamp> first_from(Timestamp time) const {
    while (const auto point = point_at_or_after(time, state, kept, naming)) {
      const Outage* damage = damage_at(*point);
      if (damage == nullptr) return point;
      if (!damage->to) break;
      time = *damage->to;
    }
    return std::nullopt;
  }

  std::optional<Timestamp> last_until(Timestamp time) const {
    while (const auto point = point_at_or_before(time, state, kept, naming)) {
      const Outage* damage = damage_at(*point);
      if (damage == nullptr) return point;
      time = damage->from;
    }
    return std::nullopt;
  }

  const Outage* damage_at(Timestamp time) const {
    const auto found = std::ranges::find_if(spoiled, [&](const Outage& each) { return each.contains(time); });
    return found == spoiled.end() ? nullptr : &*found;
  }
};

void keep_one_of_each_period(const RetentionTier& tier, const Calendar& calendar, const Candidates& among,
                             Timestamp now, Retention& plan) {
  if (tier.every <= 0s) return;
  const Timestamp oldest = oldest_period_start(now, tier, calendar);
  if (tier.by_calendar) {
    for (auto point = among.last_until(among.state.time); point && *point >= oldest;
         point = among.last_until(period_of(*point, tier, calendar).start - 1ns))
      plan.points.push_back(*point);
  } else {
    for (auto point = among.first_from(oldest); point && *point < plan.all_since;
         point = among.first_from(period_of(*point, tier, calendar).end))
      plan.points.push_back(*point);
  }
}

}  // namespace

bool Retention::keeps(Timestamp time) const {
  return time >= all_since || std::ranges::binary_search(points, time);
}

Task<Retention> load_retention(Bucket bucket, Timeline timeline) {
  Retention kept{.all_since = timeline.all_since};
  if (timeline.points) kept.points = co_await get_value<std::vector<Timestamp>>(bucket, *timeline.points);
  co_return kept;
}

std::optional<Timestamp> point_at_or_before(Timestamp time, const GroupState& state, const Retention& kept,
                                            Naming naming) {
  time = std::min(time, state.settled_until());
  while (state.first_point && time >= *state.first_point) {
    if (const auto outage = obstacle_at(time, state, naming)) {
      time = outage->from;
    } else if (kept.keeps(time)) {
      return time;
    } else {
      const auto later = std::ranges::upper_bound(kept.points, time);
      if (later == kept.points.begin()) break;
      time = *std::prev(later);
    }
  }
  return std::nullopt;
}

std::optional<Timestamp> point_at_or_after(Timestamp time, const GroupState& state, const Retention& kept,
                                           Naming naming) {
  if (!state.first_point) return std::nullopt;
  time = std::max(time, *state.first_point);
  for (const Timestamp settled = state.settled_until(); time <= settled;) {
    if (const auto outage = obstacle_at(time, state, naming)) {
      if (!outage->to) break;
      time = *outage->to;
    } else if (kept.keeps(time)) {
      return time;
    } else {
      const auto later = std::ranges::upper_bound(kept.points, time);
      time = later == kept.points.end() ? kept.all_since : *later;
    }
  }
  return std::nullopt;
}

std::vector<Timestamp> with_pins_of_log(std::vector<Timestamp> pinned, const GroupState& newest) {
  for (const auto& [id, volume] : newest.volumes) {
    if (volume.rollback) pinned.push_back(volume.rollback->target_time);
    for (const Timestamp moment : volume.encryption.candidates(newest.time, volume.size))
      pinned.push_back(newest.before_outages(moment));
  }
  for (const WayBack& way : newest.pinned_ways_back()) pinned.push_back(way.divergence.moment_before);
  for (const auto& [name, alert] : newest.live_alerts()) {
    const auto [other_attacks, earlier] = pins_of_alert(newest, name);
    pinned.push_back(alert.last_clean);
    pinned.insert(pinned.end(), other_attacks.begin(), other_attacks.end());
    pinned.insert(pinned.end(), earlier.begin(), earlier.end());
  }
  return pinned;
}

std::vector<Timestamp> one_of_each_period(const std::vector<Timestamp>& moments, const GroupPolicy& policy,
                                          const GroupState& state, const Retention& kept, Timestamp now,
                                          const Calendar& calendar) {
  const GroupState exact = exact_view(state);
  std::vector<Timestamp> chosen;
  for (const RetentionTier& tier : policy.keep) {
    const Timestamp oldest = oldest_period_start(now, tier, calendar);
    std::optional<Period> served;
    const auto consider = [&](Timestamp moment) {
      const Period period = period_of(moment, tier, calendar);
      if (moment < oldest || period == served || !kept.keeps(moment) || state.outage_at(moment) != nullptr)
        return;
      chosen.push_back(moment);
      if (exact.outage_at(moment) == nullptr) served = period;  // One that is not exact may yet become so.
    };
    for (size_t i = 0; i < moments.size(); ++i)
      consider(moments[tier.by_calendar ? moments.size() - 1 - i : i]);
  }
  return chosen;
}

Retention plan_retention(const GroupPolicy& policy, const GroupState& state, const Retention& kept,
                         Timestamp now, const std::vector<Timestamp>& pinned, std::span<const Outage> spoiled,
                         const Calendar& calendar) {
  const Timestamp settled = std::max(state.settled_until(), state.time - kUnsettledAreKept);
  Retention plan{std::max(kept.all_since, std::min(now - policy.keep_all, settled)), pinned};

  // A `keep_all` that was lengthened reaches over points that were thinned under the shorter one.
  plan.points.insert(plan.points.end(), std::ranges::lower_bound(kept.points, now - policy.keep_all),
                     kept.points.end());

  // Unsettled moments may yet become points, or a gap. What either outcome needs is kept.
  GroupState vouched = state;
  vouched.volumes.clear();
  GroupState exact = exact_view(state);
  exact.volumes.clear();
  // Withheld moments can be had on request, and a first copy leaves the other volumes their points.
  GroupState lenient = vouched;
  lenient.withheld.clear();
  lenient.judge_only({});
  const auto keep_newest_until = [&](Timestamp time) {
    for (const GroupState* view : {&exact, &vouched, &lenient}) {
      if (const auto newest = point_at_or_before(time, *view, kept)) plan.points.push_back(*newest);
    }
  };
  keep_newest_until(state.time);
  // Such a moment may have been thinned away before its splitter came back.
  for (const WayBack& way : state.pinned_ways_back()) keep_newest_until(way.divergence.moment_before);
  for (const Outage& damage : spoiled) {
    if (!damage.to) keep_newest_until(damage.from);  // It may be the newest whole one.
  }
  for (const auto& [id, volume] : state.volumes) {
    keep_newest_until(volume.settled_until(state.time));
    keep_newest_until(volume.clean_at);  // Its primary may turn out to have been changed since.
    // Its siblings' later promises count for it only while they have the same splitter.
    if (volume.may_bypass && volume.no_bypass_until)
      keep_newest_until(std::min(*volume.no_bypass_until, state.time));
    if (volume.doubt != Doubt::kNone) keep_newest_until(volume.doubted_since);
    if (volume.rechecked_since) keep_newest_until(*volume.rechecked_since);
    if (volume.unchecked_since) keep_newest_until(*volume.unchecked_since);
  }
  for (const RetentionTier& tier : policy.keep) {
    for (const GroupState* view : {&exact, &vouched, &lenient}) {
      keep_one_of_each_period(tier, calendar, {*view, kept, Naming::kAny, {}}, now, plan);
      keep_one_of_each_period(tier, calendar, {*view, kept, Naming::kByTime, spoiled}, now, plan);
    }
  }
  std::erase_if(plan.points, [&](Timestamp time) { return time >= plan.all_since || !kept.keeps(time); });
  std::ranges::sort(plan.points);
  plan.points.erase(std::ranges::unique(plan.points).begin(), plan.points.end());
  return plan;
}

}  // namespace varve
