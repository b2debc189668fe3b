#include "stored/timeline/calendar.h"

#include <date/tz.h>

#include <algorithm>

#include "base/util/error.h"

namespace varve {
namespace {

using std::chrono::days;
using std::chrono::months;
using std::chrono::weeks;
using std::chrono::years;

// A run of the calendar's months exceeds as many mean ones by less than this, with a change of the clocks.
constexpr Duration kSlack = days(3);

// Null for UTC, which needs no rules. The library only looks a name up among those that it has listed.
const date::time_zone* find_zone(const std::string& name) {
  if (name == "UTC") return nullptr;
  try {
    // Its list has files that are no zones, and `localtime`, which differs between machines.
    if (name.find_first_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") == 0) return date::locate_zone(name);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
  }
  throw Error(ErrorCode::kUsage,
              "the time zone {:?} is not known here: give a name such as Europe/Berlin, or install a tzdata "
              "that has it, and restart any node that lacked it",
              name);
}

Duration offset_at(Timestamp time, const Calendar& calendar) {
  if (calendar.offsets.empty()) return {};
  return std::prev(std::ranges::upper_bound(calendar.offsets.begin() + 1, calendar.offsets.end(), time, {},
                                            &ZoneOffset::since))
      ->offset;
}

date::sys_days date_at(Timestamp time, const Calendar& calendar) {
  return std::chrono::floor<days>(time + offset_at(time, calendar));
}

// The first instant with that date or a later one. The clocks may skip midnight, or pass it twice.
Timestamp start_of(date::sys_days day, const Calendar& calendar) {
  const std::vector<ZoneOffset>& offsets = calendar.offsets;
  for (size_t i = 0; i < offsets.size(); ++i) {
    Timestamp time = day - offsets[i].offset;
    if (i > 0) time = std::max(time, offsets[i].since);
    if (i + 1 == offsets.size() || time < offsets[i + 1].since) return time;
  }
  return day;
}

// The first day of the period that has `day`, and that of the next.
std::pair<date::sys_days, date::sys_days> days_of_period(date::sys_days day, Duration every) {
  const date::year_month_day parts(day);
  if (every == years(1)) return {parts.year() / 1 / 1, (parts.year() + years(1)) / 1 / 1};
  if (every == months(1))
    return {parts.year() / parts.month() / 1, (parts.year() / parts.month() + months(1)) / 1};
  if (every == weeks(1)) {
    const date::sys_days monday = day - (date::weekday(day) - date::Monday);
    return {monday, monday + weeks(1)};
  }
  return {day, day + days(1)};
}

bool counts_months(const RetentionTier& tier) { return tier.by_calendar && tier.span % months(1) == 0s; }

}  // namespace

std::string_view calendar_unit_of(const RetentionTier& tier) {
  const auto* const unit = std::ranges::find(kCalendarUnits, tier.every, &CalendarUnit::every);
  return tier.by_calendar && unit != kCalendarUnits.end() ? unit->name : "";
}

bool has_calendar_tiers(const GroupPolicy& policy) {
  return std::ranges::any_of(policy.keep, &RetentionTier::by_calendar);
}

void check_time_zone(const std::string& name) { find_zone(name); }

Calendar extended(Calendar calendar, const GroupPolicy& policy, Timestamp first, Timestamp until) {
  if (!has_calendar_tiers(policy) || until <= calendar.known_until) return calendar;
  const date::time_zone* zone = find_zone(policy.time_zone);
  const auto add = [&](Timestamp since, Duration offset) {
    if (calendar.offsets.empty() || calendar.offsets.back().offset != offset)
      calendar.offsets.push_back({since, offset});
  };
  Timestamp from = calendar.offsets.empty() ? std::min(first, until) : calendar.known_until + 1ns;
  if (zone == nullptr) add(from, {});
  while (zone != nullptr) {
    const date::sys_info rule = zone->get_info(std::chrono::floor<std::chrono::seconds>(from));
    add(from, rule.offset);
    if (rule.end > std::chrono::floor<std::chrono::seconds>(until)) break;
    from = rule.end;
  }
  calendar.known_until = until;
  return calendar;
}

Period period_of(Timestamp time, const RetentionTier& tier, const Calendar& calendar) {
  if (!tier.by_calendar) {
    const Timestamp start = time - (time.time_since_epoch() % tier.every);
    return {start, start + tier.every};
  }
  // Where the date has gone back, the later day has begun all the same.
  for (date::sys_days day = date_at(time, calendar);;) {
    const auto [first, next] = days_of_period(day, tier.every);
    if (const Timestamp end = start_of(next, calendar); time < end) return {start_of(first, calendar), end};
    day = next;
  }
}

Timestamp oldest_period_start(Timestamp now, const RetentionTier& tier, const Calendar& calendar) {
  Timestamp oldest = now - tier.span;
  if (counts_months(tier)) {
    date::year_month_day then =
        date::year_month_day(date_at(now, calendar)) - std::chrono::floor<months>(tier.span);
    if (!then.ok()) then = then.year() / then.month() / date::last;
    oldest = std::min(oldest, start_of(then, calendar));
  }
  return period_of(std::max(oldest, Timestamp{}), tier, calendar).start;
}

bool covers(const RetentionTier& tier, const RetentionTier& other) {
  if (tier.by_calendar != other.by_calendar) return false;
  if (!tier.by_calendar) return greatest_age(tier) >= greatest_age(other) && other.every % tier.every == 0s;
  if (tier.every == other.every)
    return tier.span >= other.span + (counts_months(other) && !counts_months(tier) ? kSlack : 0s);
  // The last point of a period that ends in a gap may lie at its very start.
  return (tier.every == days(1) || other.every % tier.every == 0s) && tier.span >= greatest_age(other);
}

Duration greatest_age(const RetentionTier& tier) {
  return tier.span + tier.every + (tier.by_calendar ? kSlack : 0s);
}

}  // namespace varve
