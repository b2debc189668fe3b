// The periods of a tier: equal ones since 1970, or the days, weeks, months or years of a group's Calendar.
//
// Only extended() and check_time_zone() ask this machine for a zone's rules. So every node, and every reader
// of the store, parts a group's past in the same way. See journal/calendar-retention.md.
#pragma once

#include <array>

#include "stored/format/group.h"

namespace varve {

struct CalendarUnit {
  std::string_view name;
  Duration every;
};

constexpr auto kCalendarUnits = std::to_array<CalendarUnit>({{"day", std::chrono::days(1)},
                                                             {"week", std::chrono::weeks(1)},
                                                             {"month", std::chrono::months(1)},
                                                             {"year", std::chrono::years(1)}});

// Empty unless the tier goes by one of those.
std::string_view calendar_unit_of(const RetentionTier& tier);

bool has_calendar_tiers(const GroupPolicy& policy);

// Throws kUsage unless this machine has the rules of that zone.
void check_time_zone(const std::string& name);

// Known until `until` at least, if `policy` has tiers that need it. `first` is when the group's history
// began. Throws as check_time_zone() if there is something to add.
Calendar extended(Calendar calendar, const GroupPolicy& policy, Timestamp first, Timestamp until);

struct Period {
  Timestamp start;
  Timestamp end;  // The next one's start.
  bool operator==(const Period&) const = default;
};

// A day begins when its date first shows, and a week on Monday. Past `known_until` the last offset holds.
Period period_of(Timestamp time, const RetentionTier& tier, const Calendar& calendar);

// The start of the oldest period that the tier keeps at `now`. One stays until all of it is too old.
Timestamp oldest_period_start(Timestamp now, const RetentionTier& tier, const Calendar& calendar);

// Whether `tier` keeps every point that `other` does, for as long.
bool covers(const RetentionTier& tier, const RetentionTier& other);

// No point of the tier gets older than this.
Duration greatest_age(const RetentionTier& tier);

}  // namespace varve
