// A day's last point, in a running cluster. The world begins at 01:00 UTC, an hour before Noronha's midnight.
#include <gmock/gmock.h>

#include "base/util/units.h"
#include "history/change_rate.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

const GroupPolicy kDaily{.keep_all = 1min, .keep = {{24h, 7 * 24h, true}}, .time_zone = "America/Noronha"};

// Returns a minute before that midnight, and gives its time.
Task<Timestamp> begin_late_in_the_day(Site& site) {
  const Timestamp midnight = parse_time("2030-01-01 02:00Z");
  for (const auto& [name, machine] : site.machines) site.kill(name);
  co_await sleep_for(midnight - 2min - runtime().wall_time());
  co_await site.restart_each();
  co_await site.create("g", kDaily);
  co_await sleep_for(midnight - 1min - runtime().wall_time());
  co_return midnight;
}

Task<> write_on(Site& site, Duration time) {
  co_await sleep_for(time);
  co_await site.write("g", 0, noise(kKiB, runtime().random()));
  co_await site.ship("g");
}

Task<Retention> kept_in(Site& site, sim::SimStore& store) {
  const auto direct = store.attach();
  const Bucket bucket{*direct, site.key};
  co_return co_await load_retention(bucket, (co_await find_catalogue(bucket, "g")).timeline);
}

Task<> set_zone(Site& site, std::string zone) {
  const GroupInfo seen = (co_await site.admin.call_any(InventoryRequest{"g"}, kPatience)).groups.at(0);
  SetPolicyRequest request{seen, seen.policy};
  request.policy.time_zone = std::move(zone);
  co_await site.admin.call_any(request, kPatience);
}

TEST(CalendarTier, ItsPointOutlastsANodeThatLacksTheZoneOrHasOtherRules) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const Timestamp midnight = co_await begin_late_in_the_day(site);
    co_await site.fill("g", 1);
    KnownPoint last = co_await site.fill("g", 2);
    last.time = midnight - 1ns;
    co_await write_on(site, 1min);
    co_await write_on(site, 90s);
    co_await site.collect();
    const Retention first = co_await kept_in(site, store);
    EXPECT_GT(first.all_since, midnight);
    EXPECT_THAT(first.points, testing::Contains(last.time));

    co_await set_zone(site, "Mars/Olympus");
    co_await write_on(site, 30s);
    EXPECT_THAT((co_await site.collect()).problems, testing::Contains(testing::HasSubstr("Mars/Olympus")));
    EXPECT_EQ(co_await kept_in(site, store), first);

    co_await set_zone(site, "Asia/Tokyo");
    co_await site.restart_each();
    co_await write_on(site, 1s);
    co_await site.collect();
    EXPECT_GT((co_await kept_in(site, store)).all_since, first.all_since);
    co_await site.expect_exact(last);
  });
}

TEST(CalendarTier, AWholeMomentStandsInForAPointThatHasRottedUnseen) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const Timestamp midnight = co_await begin_late_in_the_day(site);
    const auto rotten = co_await added_by(site.fill("g", 1), store, "packs/");
    co_await site.collect();
    co_await site.forget_released_records();
    co_await sleep_for(midnight + 5s - runtime().wall_time());
    KnownPoint whole = co_await site.fill("g", 2);
    co_await write_on(site, 30s);
    co_await write_on(site, 90s);
    for (const auto& [key, content] : rotten) store.damage(key, 100);
    co_await failure_of(site.collect());
    co_await site.check();
    co_await site.collect();

    const Retention kept = co_await kept_in(site, store);
    EXPECT_GT(kept.all_since, midnight + 30s);
    const auto stand_in = std::ranges::upper_bound(kept.points, midnight);
    EXPECT_TRUE(stand_in != kept.points.end() && *stand_in < midnight + 30s);
    if (stand_in == kept.points.end()) co_return;
    whole.time = *stand_in;
    co_await site.expect_exact(whole);
  });
}

TEST(CalendarTier, WhatIsOverwrittenManyTimesChangesOnce) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    for (int round = 0; round < 6; ++round) co_await write_on(site, 10s);
    const auto direct = store.attach();
    Archive archive({*direct, site.key}, 8 * kMiB);
    Source source(archive, "g");
    EXPECT_EQ(co_await measure_change(source, 45s), kKiB);
    EXPECT_EQ(co_await measure_change(source, 24h), kVolumeSize);
  });
}

}  // namespace
}  // namespace varve::rig
