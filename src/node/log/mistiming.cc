#include "node/log/mistiming.h"

#include <algorithm>

namespace varve {
namespace {

// A step or a restart is taken to mend what another did at most this long before, not counting the time that
// steps and outages have skipped.
constexpr Duration kLongestSpell = 24h;

// Nobody has waited for clocks that went back by this much to catch up.
constexpr Duration kTooFarBack = 7 * 24h;

// While clocks are in dispute, the stretch is kept this far ahead of the log.
constexpr Duration kDisputeMargin = 5s;

// Past this, the closest two stretches become one.
constexpr size_t kMaxMistimed = 100;

// Past this, the newest upset of a kind stands for later ones too.
constexpr ptrdiff_t kMaxUpsetsOfKind = 16;

// A new leader's clock may be a step behind the last one's, and move the log on by this much.
constexpr Duration kHandOverSlack = 1min;

// A node follows a step of most clocks within this time, and hears the store's clock again after a jump.
constexpr Duration kSlowestToNotice = 2min;

// A new group's leader has heard the store's clock by then.
constexpr Duration kFirstStoreReading = 1min;

using enum ClockUpset::Kind;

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

const Outage* standstill_in(const GroupState& log, const ClockReading& clock) {
  const auto found = std::ranges::find_if(clock.standstills, [&](const Outage& each) {
    return each.contains(log.time) && !is_covered(log, each.from, *each.to - 1ns);
  });
  return found == clock.standstills.end() ? nullptr : &*found;
}

void refuse_for_good(GroupState& log, const Outage& times) {
  log.mistimed = with(std::move(log.mistimed), times);
  if (auto& setback = log.clock_setback)
    setback->mistimed_anyway = with(std::move(setback->mistimed_anyway), times);
}

// The clock has run on from its last step back to `reached`, and now steps again. If nobody saw how far it
// had come, it may have caught up.
void end_setback(GroupState& log, std::optional<Timestamp> reached) {
  if (!log.clock_setback) return;
  auto [over, anyway] = *std::exchange(log.clock_setback, std::nullopt);
  const Timestamp end = over.to.value();
  if (!reached) reached = end - over.from > kTooFarBack && log.time < end + kHandOverSlack ? over.from : end;
  log.mistimed = with(std::move(anyway), {over.from, std::min(*reached, end)});
}

// The log's times go on from `from` at `resumed`. Returns the first time that it may have shown to be
// wrong, if any: one step cannot mend another of its direction, and two restarts show nothing.
std::optional<Timestamp> note_upset(GroupState& log, ClockUpset::Kind kind, Timestamp from,
                                    Timestamp resumed) {
  std::vector<ClockUpset>& upsets = log.clock_upsets;
  std::erase_if(upsets, [&](const ClockUpset& upset) { return upset.expires < from; });
  resumed = std::max(resumed, from);
  std::optional<Timestamp> mended;
  for (ClockUpset& upset : upsets) {
    upset.expires += resumed - from;
    if (upset.kind != kind) mended = std::min(mended.value_or(upset.from), upset.from);
  }
  if (std::ranges::count(upsets, kind, &ClockUpset::kind) < kMaxUpsetsOfKind) upsets.push_back({kind, from});
  std::ranges::find(upsets.rbegin(), upsets.rend(), kind, &ClockUpset::kind)->expires =
      resumed + kLongestSpell;
  return mended;
}

void note_step(GroupState& log, const ClockStep& step, bool was_seen) {
  const bool is_back = step.to < step.from;
  const Timestamp from = is_back ? log.time : std::max(log.time, step.from);
  const auto mended = note_upset(log, is_back ? kBack : kForward, from, step.to);
  if (!log.first_point) return;
  end_setback(log, was_seen ? std::optional(step.from) : std::nullopt);
  // Until the clock catches up, each record moves the log on by a nanosecond.
  const Timestamp end = std::max(log.time + kLargeClockStep, step.to);
  if (mended || !is_back || step.to < end) refuse_for_good(log, {mended.value_or(from), end});
  if (step.to >= log.time) return;
  log.clock_setback = {{step.to, end}, log.mistimed};
  log.mistimed = with(std::move(log.mistimed), {step.to, end});
}

bool is_store_news(const GroupState& log, const ClockReading& clock) {
  if (!clock.store_lead || clock.is_disputed) return false;
  const auto& odds = log.clock_odds;
  if (!odds) return abs(*clock.store_lead) > kDiffersFromStore;
  return odds->may_be_mended || abs(*clock.store_lead) < kAgreesWithStore ||
         abs(*clock.store_lead - odds->store_lead) > kAgreesWithStore;
}

// The clock may have gone wrong at the last upset. A store that agreed after that may have been as wrong.
Timestamp start_of_odds(const GroupState& log, const ClockReading& clock) {
  Timestamp since =
      std::clamp(clock.store_agreed_at.value_or(log.time), log.time - kSlowestToNotice, log.time);
  for (const ClockUpset& upset : log.clock_upsets) {
    if (upset.expires >= log.time) since = upset.from;
  }
  if (log.first_point && since < *log.first_point + kFirstStoreReading)
    since = std::min(since, *log.first_point);
  return since - 1ns;
}

// Whether a move that takes the store's lead from `before` to `after` comes over to the store's clock. That
// may be a little off itself.
bool comes_over(Duration before, Duration after) {
  return abs(after) <= kAgreesWithStore ||
         (abs(after) <= kDiffersFromStore && abs(before - after) > kDiffersFromStore);
}

void note_store(GroupState& log, const ClockReading& clock) {
  const Duration lead = clock.store_lead.value();
  const auto odds = std::exchange(log.clock_odds, std::nullopt);
  if (odds && odds->may_be_mended && abs(odds->store_lead) > kDiffersFromStore &&
      comes_over(odds->store_lead, lead)) {
    if (log.first_point)
      refuse_for_good(log, {std::max(odds->since, *log.first_point - 1ns), odds->may_be_mended});
  } else if (abs(lead) >= kAgreesWithStore) {
    log.clock_odds = {odds ? odds->since : start_of_odds(log, clock), lead};
  }
}

bool does_a_host_side_with_store(const GroupState& log, const ClockOdds& odds) {
  return std::ranges::any_of(log.volumes, [&](const auto& entry) {
    const VolumeState& volume = entry.second;
    return volume.clean_at > odds.since && abs(volume.host_lead) >= kAgreesWithStore &&
           comes_over(odds.store_lead, odds.store_lead - volume.host_lead);
  });
}

// Whether a new leader's clock may have come over to the store's, unseen by the log. A step forward needs
// room after the log's last record. A step back can hide in any outage, but not from a node that kept one
// time.
bool may_hide_step(const GroupState& log, const ClockOdds& odds, const ClockReading& clock) {
  if (odds.store_lead > 0s)
    return comes_over(odds.store_lead, std::max<Duration>(odds.store_lead - (clock.time - log.time), 0s));
  const Timestamp from =
      std::max({odds.since, log.first_point.value_or(log.time), log.time - kSlowestToNotice});
  return !clock.steady_from || *clock.steady_from > from + odds.store_lead;
}

}  // namespace

bool is_clock_news(const GroupState& log, const ClockReading& clock) {
  if (clock.step || is_store_news(log, clock)) return true;
  return log.first_point &&
         (step_in(log, clock) || outruns_dispute(log, clock) || standstill_in(log, clock) != nullptr);
}

void note_clock(GroupState& log, const ClockReading& clock) {
  if (!is_clock_news(log, clock)) return;
  if (const Outage* standstill = standstill_in(log, clock); standstill != nullptr && log.first_point)
    refuse_for_good(log, *standstill);
  if (const auto step = step_in(log, clock)) {
    note_step(log, *step, clock.step.has_value());
    if (log.clock_odds) log.clock_odds->may_be_mended = std::max(log.time + 1ns, step->to);
  }
  if (is_store_news(log, clock)) note_store(log, clock);
  if (log.first_point && outruns_dispute(log, clock))
    refuse_for_good(log, {std::min(log.time, clock.doubted_from.value_or(log.time)),
                          std::max(log.time, clock.time) + kDisputeMargin});
}

void note_clock_of_new_epoch(GroupState& log, ClockReading clock, bool after_restart) {
  // The clocks may have been mended unseen, and the log's last records then have times that are too early.
  if (find_outage(log.mistimed, log.time) != nullptr && clock.time > log.time && !clock.step) {
    if (!clock.is_disputed) end_setback(log, std::nullopt);
    refuse_for_good(log, {log.time - 1ns, clock.time});
  }
  if (after_restart) {
    const auto mended = note_upset(log, kRestart, log.time, clock.time);
    if (mended && log.first_point) refuse_for_good(log, {*mended, std::max(log.time + 1ns, clock.time)});
  }
  if (log.clock_odds && may_hide_step(log, *log.clock_odds, clock) &&
      does_a_host_side_with_store(log, *log.clock_odds))
    log.clock_odds->may_be_mended = std::max(log.time + 1ns, clock.time);
  note_clock(log, clock);
}

}  // namespace varve
