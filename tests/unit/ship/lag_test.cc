#include "node/admin/report.h"
#include "node/catalogue/records.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Task<double> lag(Site& site, std::string group = "g") {
  co_return to_seconds((co_await site.status(group)).lag.value());
}

TEST(Lag, IsTheAgeOfTheOldestUnshippedWriteThroughAnOutage) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await sleep_for(100s);
    EXPECT_EQ(co_await lag(site), 0);
    store.faults().down = true;
    co_await sleep_for(30s);
    EXPECT_EQ(co_await lag(site), 0);
    co_await site.write("g", 0, "x");
    const Instant saved = now();
    for (int i = 0; i < 20; ++i) {
      co_await sleep_for(4s);
      const double least = to_seconds(now() - saved);
      const double reported = co_await lag(site);
      EXPECT_GE(reported, least);
      EXPECT_LE(reported, least + 1);
    }
    EXPECT_FALSE((co_await site.status("g")).trouble.empty());
    EXPECT_EQ((co_await site.status("g")).backlog_bytes, 1U);
    store.faults().down = false;
    co_await sleep_for(15s);
    EXPECT_EQ(co_await lag(site), 0);
  });
}

TEST(Lag, IsUnknownInTimeWhileANewLeaderReadsASlowStore) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().least = store.faults().most = 2s;
    co_await site.create("g");
    const ShipStatus status = co_await site.admin.call_leader("g", ShipStatusRequest{}, 4s);
    EXPECT_EQ(status.lag, std::nullopt);
    EXPECT_EQ(status.trouble, "");
  });
}

TEST(Lag, IsUnknownToANewLeaderThatCannotReachTheStore) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    store.faults().down = true;
    site.kill(co_await site.leader("g"));
    EXPECT_EQ((co_await site.status("g")).lag, std::nullopt);
  });
}

TEST(Lag, OfAnUnshippedWriteIsKnownThroughAFailoverInAnOutage) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await sleep_for(100s);
    store.faults().down = true;
    co_await sleep_for(30s);
    co_await site.write("g", 0, "x");
    const Instant saved = now();
    co_await sleep_for(10s);
    site.kill(co_await site.leader("g"));
    co_await sleep_for(60s);
    const double reported = co_await lag(site);
    EXPECT_NEAR(reported, to_seconds(now() - saved), 1);
  });
}

TEST(Lag, IsKnownThroughAFailoverThoughTheOutageCutACommitShort) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await sleep_for(100s);
    const auto etcd = site.kv.attach();
    const NodeName leader = co_await site.leader("g");
    store.faults().least = store.faults().most = 400ms;
    co_await site.write("g", 0, "x");
    const Instant saved = now();
    const Timestamp written = (co_await site.point("g")).time - 1s;
    while ((co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value.catalogue.last_change < written)
      co_await sleep_for(10ms);
    store.faults().down = true;
    site.kill(leader);
    co_await sleep_for(30s);
    EXPECT_EQ((co_await site.status("g")).lag, std::nullopt);  // The store may have everything.
    co_await site.write("g", 0, "y");
    co_await sleep_for(30s);
    const double reported = co_await lag(site);
    EXPECT_NEAR(reported, to_seconds(now() - saved), 1);
  });
}

TEST(Lag, CountsShippedWritesThatAGapHidesAndTheStoreSoonKnowsTheGap) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await site.save("g", make_record(RecordKind::kLapse));
    co_await site.write("g", 0, "x");
    const KnownPoint inside = co_await site.point("g");
    co_await sleep_for(2s);
    EXPECT_EQ(co_await failure_of(site.expect_exact(inside)), ErrorCode::kInGap);
    co_await sleep_for(58s);
    EXPECT_GE(co_await lag(site), 60);
    EXPECT_EQ(co_await failure_of(site.admin.call_leader("g", CreateBookmarkRequest{.name = "b"}, 30s)),
              ErrorCode::kInGap);
    co_await site.save("g", make_record(RecordKind::kSynced));
    co_await sleep_for(2s);
    EXPECT_EQ(co_await lag(site), 0);
  });
}

TEST(Lag, GrowsThoughTheLogsTimeStandsStillAfterTheClocksWereAhead) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    for (const Duration step : {Duration(2h), Duration(-2h)}) {
      for (auto& [name, machine] : site.machines) machine.process.shift_wall_clock(step);
      co_await sleep_for(10s);
      co_await site.fill("g", 2);
    }
    EXPECT_TRUE((co_await survey(site.admin, {})).groups.at(0).has(Cause::kTimesRefused));
    EXPECT_EQ(co_await lag(site), 0);

    store.faults().down = true;
    co_await site.write("g", 0, "x");
    co_await sleep_for(60s);
    EXPECT_GE(co_await lag(site), 60);
    EXPECT_LE(co_await lag(site), 62);
    store.faults().down = false;
    co_await site.ship("g");
    EXPECT_EQ(co_await lag(site), 0);
  });
}

TEST(Lag, ReachesBackToWritesThatWereLostWithEveryJournal) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    store.faults().down = true;
    co_await site.write("g", 0, "x");
    const Instant saved = now();
    co_await sleep_for(30s);
    for (auto& [name, machine] : site.machines) {
      site.kill(name);
      machine.journal.wipe();
      site.start(name);
    }
    store.faults() = {.least = 1s, .most = 1s};
    size_t known = 0;
    for (int look = 0; look < 60; ++look) {
      const Duration least = now() - saved;
      const std::optional<Duration> reported = (co_await site.status("g")).lag;
      EXPECT_GE(reported.value_or(least), least);
      known += reported ? 1 : 0;
      co_await sleep_for(500ms);
    }
    EXPECT_GT(known, 0);
  });
}

TEST(Lag, StaysUnderThirtySecondsInFewBatches) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().most = 300ms;
    co_await site.create("g");
    for (uint64_t second = 0; second < 120; ++second) {
      co_await site.write("g", 0, noise(8 * kKiB, second));
      co_await sleep_for(1s);
      EXPECT_LT(co_await lag(site), 30);
    }
    EXPECT_LE(std::ranges::count_if(store.objects(),
                                    [](auto& object) { return object.first.starts_with("packs/"); }),
              9);
  });
}

TEST(Shipping, OneStuckGroupDoesNotHoldUpTheOthers) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    const std::vector<std::string> groups = {"stuck", "a", "b", "c", "d", "e"};
    for (const std::string& group : groups) co_await site.create(group);
    co_await site.ship("stuck");
    site.hook = gate.before("commit catalogues/stuck");
    for (uint64_t round = 0; round < 3; ++round) {
      for (const std::string& group : groups) co_await site.write(group, 0, noise(64 * kKiB, round));
      co_await sleep_for(20s);
      for (const std::string& group : groups) EXPECT_EQ(co_await lag(site, group) > 0, group == "stuck");
    }
    gate.open();
    co_await site.expect_exact(co_await site.ship("stuck"));
  });
}

TEST(Shipping, AGroupThatStaysIdleCommitsOnceAMinuteAndSoonAgainAfterAWrite) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await sleep_for(15min);
    const KnownPoint idle = co_await site.point("g");
    store.counters() = {};
    co_await sleep_for(65s);
    co_await site.expect_exact(idle);
    co_await sleep_for(535s);
    EXPECT_LE(store.counters().puts, 2 * 11);
    co_await site.fill("g", 1);
    const KnownPoint soon = co_await site.point("g");
    co_await sleep_for(6s);
    co_await site.expect_exact(soon);
  });
}

TEST(Shipping, ManyIdleGroupsUploadLittleAndStillMoveOn) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    for (int i = 0; i < 60; ++i) co_await site.create(fmt::format("g{}", i));
    const KnownPoint idle = co_await site.point("g0");
    const sim::StoreCounters before = std::exchange(store.counters(), {});
    EXPECT_GT(before.puts, 0U);
    co_await sleep_for(60s);
    constexpr uint64_t kHeaders = 700;
    EXPECT_LT((store.counters().uploaded_bytes + store.counters().puts * kHeaders) / 60, 10'000U);
    co_await site.expect_exact(idle);
  });
}

}  // namespace
}  // namespace varve::rig
