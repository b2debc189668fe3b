#include "stored/timeline/calendar.h"

#include <date/tz.h>
#include <gmock/gmock.h>

#include "base/util/codec.h"
#include "base/util/units.h"
#include "node/admin/groups_file.h"
#include "node/control/group_operations.h"
#include "stored/catalogue/scheduled_bookmarks.h"
#include "stored/catalogue/thinnings.h"

namespace varve {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

Timestamp at(const char* text) { return parse_time(text); }

GroupPolicy keeping(const std::vector<std::string>& tiers, std::string zone = "Europe/Berlin") {
  return {.keep = parse_tiers(tiers), .time_zone = std::move(zone)};
}

// A group that is thinned as its leader would.
struct History {
  explicit History(const char* began) : state{.time = at(began), .first_point = at(began)} {}

  void live_until(const char* end, const GroupPolicy& policy, Duration step = 31h) {
    for (const Timestamp last = at(end); state.time < last;) {
      state.time = std::min(last, state.time + step);
      calendar = extended(calendar, policy, state.first_point.value(), state.time);
      kept = plan_retention(policy, state, kept, state.time, {}, spoiled, calendar);
      note_thinning(thinnings, policy, state.time, kept);
    }
  }

  GroupState state;
  Retention kept;
  Calendar calendar;
  std::vector<Outage> spoiled;
  std::vector<Thinning> thinnings;
};

TEST(Calendar, PeriodsFollowTheClocks) {
  struct Case {
    const char *tier, *zone, *time, *start, *end;
  };
  for (const Case& each : std::to_array<Case>({
           {"day:1y", "Europe/Berlin", "2027-03-28 12:00Z", "2027-03-27 23:00Z", "2027-03-28 22:00Z"},
           {"day:1y", "Europe/Berlin", "2027-10-31 12:00Z", "2027-10-30 22:00Z", "2027-10-31 23:00Z"},
           // Midnight is skipped; it comes twice; the date goes back at 00:01; the 30th is skipped.
           {"day:1y", "America/Sao_Paulo", "2018-11-04 03:00Z", "2018-11-04 03:00Z", "2018-11-05 02:00Z"},
           {"day:1y", "America/Havana", "2023-11-05 05:30Z", "2023-11-05 04:00Z", "2023-11-06 05:00Z"},
           {"day:1y", "America/St_Johns", "2006-10-29 03:00Z", "2006-10-29 02:30Z", "2006-10-30 03:30Z"},
           {"day:1y", "Pacific/Apia", "2011-12-30 10:00Z", "2011-12-30 10:00Z", "2011-12-31 10:00Z"},
           {"week:1y", "Asia/Kathmandu", "2027-01-03 18:14Z", "2026-12-27 18:15Z", "2027-01-03 18:15Z"},
           {"month:1y", "UTC", "2028-02-29 23:59Z", "2028-02-01 00:00Z", "2028-03-01 00:00Z"},
           {"year:1y", "Pacific/Auckland", "2027-12-31 11:00Z", "2027-12-31 11:00Z", "2028-12-31 11:00Z"},
       })) {
    const GroupPolicy policy = keeping({each.tier}, each.zone);
    const Calendar calendar = extended({}, policy, at("2005-01-01 00:00Z"), at("2030-01-01 00:00Z"));
    EXPECT_EQ(period_of(at(each.time), policy.keep[0], calendar), (Period{at(each.start), at(each.end)}))
        << each.zone;
  }
}

TEST(Calendar, EveryZonesDaysEndWhereItsDateChanges) {
  const Timestamp first = at("2024-01-01 00:00Z");
  const Timestamp last = at("2025-01-01 00:00Z");
  size_t zones = 0;
  for (const date::time_zone& zone : date::get_tzdb().zones) {
    if (zone.name().find('/') == std::string::npos) continue;
    ++zones;
    const GroupPolicy policy = keeping({"day:1y"}, zone.name());
    const Calendar calendar = extended({}, policy, first, last + 48h);
    const auto date_at = [&](Timestamp time) { return std::chrono::floor<date::days>(zone.to_local(time)); };
    for (Timestamp time = first; time < last;) {
      const Timestamp end = period_of(time, policy.keep[0], calendar).end;
      ASSERT_TRUE(date_at(time) == date_at(end - 1ns) && date_at(time) < date_at(end))
          << zone.name() << format_time(time);
      time = end;
    }
  }
  EXPECT_GT(zones, 300U);
}

TEST(Calendar, KeepsSevenYearsOfMonthEnds) {
  History history("2026-11-17 09:00Z");
  const GroupPolicy policy = keeping({"month:7y"});
  history.live_until("2035-01-31 22:59Z", policy);
  std::vector<Timestamp> ends;
  for (auto month = date::year(2028) / 2; month <= date::year(2035) / 1; month += date::months(1))
    ends.push_back(parse_time(date::format("%F 00:00", month / 1), "Europe/Berlin") - 1ns);
  EXPECT_EQ(ends.size(), 84U);
  EXPECT_EQ(history.kept.points, ends);
  EXPECT_EQ(replay_thinnings(history.thinnings, history.state, {}, history.calendar), ends);
  EXPECT_EQ(history.calendar.offsets.size(), 17U);
  history.live_until("2035-02-02 00:00Z", policy);
  EXPECT_EQ(history.kept.points.front(), ends[1]);
}

TEST(Calendar, MonthsOfASpanAreTheCalendars) {
  History history("2027-06-01 00:00Z");
  history.live_until("2027-08-31 23:59Z", keeping({"month:2mo"}, "UTC"));  // 62 days, against a mean of 60.9.
  EXPECT_THAT(history.kept.points, ElementsAre(at("2027-07-01 00:00Z") - 1ns, at("2027-08-01 00:00Z") - 1ns));
}

TEST(Calendar, APeriodThatEndsBadlyKeepsItsLastExactPoint) {
  History history("2027-01-10 00:00Z");
  history.state.gaps = {{at("2027-01-20 10:00Z"), at("2027-03-05 00:00Z")}};
  history.state.unproven = {{at("2027-03-31 20:00Z"), at("2027-04-01 20:00Z")}};
  history.spoiled = {{at("2027-04-12 00:00Z"), at("2027-05-02 00:00Z")}};
  history.live_until("2027-05-20 00:00Z", keeping({"month:1y"}));
  // What is unproven can be had on request, and what is spoiled may be put back.
  EXPECT_THAT(history.kept.points,
              ElementsAre(at("2027-01-20 10:00Z"), at("2027-03-31 20:00Z"), at("2027-03-31 22:00Z") - 1ns,
                          at("2027-04-12 00:00Z"), at("2027-04-30 22:00Z") - 1ns));
}

// To a node, other rules for a zone are the same as another zone.
TEST(Calendar, OtherRulesMoveNoPeriodThatHasEnded) {
  History history("2027-01-10 00:00Z");
  const std::vector<std::string> tiers = {"1h:30d", "day:2y", "month:7y"};
  history.live_until("2027-04-03 00:00Z", keeping(tiers));
  std::vector<Timestamp> ends = history.kept.points;
  std::erase_if(ends, [](Timestamp time) { return time.time_since_epoch() % 1h == 0s; });
  EXPECT_EQ(ends.size(), 80U);
  history.live_until("2027-04-20 00:00Z", keeping(tiers, "Pacific/Kiritimati"));
  history.live_until("2027-08-10 00:00Z", keeping(tiers, "America/New_York"));
  EXPECT_THAT(history.kept.points, IsSupersetOf(ends));
  history.live_until("2027-08-11 00:00Z", keeping({"month:7y"}, "UTC"));
  EXPECT_THAT(history.kept.points, IsSupersetOf({at("2027-01-31 23:00Z") - 1ns, at("2027-03-31 22:00Z") - 1ns,
                                                 at("2027-05-01 04:00Z") - 1ns}));
}

TEST(Calendar, OnlyNewTimeNeedsTheZone) {
  const Timestamp time = at("2027-01-10 00:00Z");
  const Calendar known = extended({}, keeping({"day:1y"}), time, time + 1h);
  const GroupPolicy unknown = keeping({"day:1y"}, "Mars/Olympus");
  EXPECT_EQ(extended(known, unknown, time, time + 1h).offsets, known.offsets);
  EXPECT_THROW(extended(known, unknown, time, time + 2h), Error);
  EXPECT_THAT(extended({}, keeping({"1h:1d"}, "Mars/Olympus"), time, time + 2h).offsets, testing::IsEmpty());
  for (const char* bad :
       {"", "localtime", "Europe", "../zoneinfo/UTC", "/etc/localtime", "Europe/../UTC", "+01:00"})
    EXPECT_THROW(control::check_policy_change(keeping({"day:1y"}, bad), {}), Error) << bad;
}

TEST(Calendar, EachPeriodKeepsItsLastFrozenBookmark) {
  const GroupState state{.time = at("2027-03-01 00:00Z"), .first_point = at("2027-01-01 00:00Z")};
  const auto moments = {at("2027-01-05 00:00Z"), at("2027-01-31 00:00Z"), at("2027-02-01 00:00Z")};
  EXPECT_THAT(one_of_each_period(moments, keeping({"month:1y"}, "UTC"), state, {}, state.time),
              ElementsAre(at("2027-02-01 00:00Z"), at("2027-01-31 00:00Z")));
}

TEST(Calendar, AFullListGivesUpAMonthsFrozenBookmarkLast) {
  const GroupState state{.time = at("2027-03-01 00:00Z"), .first_point = at("2027-01-01 00:00Z")};
  const Retention kept{.all_since = at("2027-01-10 00:00Z")};
  std::vector<Bookmark> list;
  for (const char* time : {"2027-01-05 00:00Z", "2027-01-30 00:00Z", "2027-01-31 00:00Z", "2027-02-01 00:00Z",
                           "2027-02-01 12:00Z", "2027-02-02 00:00Z"})
    list.push_back({.name = time, .time = at(time), .scheduled = true, .is_frozen = true});
  std::vector<std::string> dropped;
  while (const Bookmark* spare = find_spare(list, keeping({"day:1y", "month:7y"}, "UTC"), state, kept, {})) {
    dropped.push_back(spare->name);
    list.erase(list.begin() + (spare - list.data()));
  }
  EXPECT_THAT(dropped, ElementsAre("2027-01-05 00:00Z", "2027-02-01 00:00Z", "2027-01-30 00:00Z",
                                   "2027-02-01 12:00Z", "2027-01-31 00:00Z", "2027-02-02 00:00Z"));
}

TEST(Calendar, AChangeThatDropsAPointIsCalledShorter) {
  const std::vector<std::string> tiers = {"day:30d",  "day:1mo",   "day:1y",    "week:1mo",
                                          "week:1y",  "month:61d", "month:2mo", "month:1y",
                                          "month:3y", "year:1y",   "1d:1y"};
  for (const std::string& before : tiers) {
    History history("2026-01-10 00:00Z");
    history.live_until("2027-08-31 21:00Z", keeping({before}), 240h);
    for (const std::string& after : tiers) {
      const Retention left = plan_retention(keeping({after}), history.state, history.kept, history.state.time,
                                            {}, {}, history.calendar);
      EXPECT_TRUE(left == history.kept || control::keeps_less(keeping({after}), keeping({before})))
          << before << " to " << after;
    }
    EXPECT_FALSE(control::keeps_less(keeping({before}, "UTC"), keeping({before})));
  }
  EXPECT_FALSE(control::keeps_less(keeping({"month:3y"}), keeping({"year:1y", "month:1y"})));
}

TEST(Calendar, APolicyOfAnEarlierReleaseHasNone) {
  using OldTier = std::pair<Duration, Duration>;
  const auto policy = decode<GroupPolicy>(encode(std::pair(Duration(72h), std::vector{OldTier(1h, 720h)})));
  EXPECT_EQ(policy, GroupPolicy());
}

}  // namespace
}  // namespace varve
