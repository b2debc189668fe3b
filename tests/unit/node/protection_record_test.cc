#include "node/admin/protection_record.h"

#include <gtest/gtest.h>

#include "node/admin/diagnosis.h"
#include "world/sim_kv.h"

namespace varve {
namespace {

Timestamp at(int minute) { return Timestamp(std::chrono::minutes(minute)); }

// A keeper watches one group for half an hour. `change` is applied to each survey of minutes 10 to 19.
class Record : public testing::Test {
 protected:
  static ClusterReport survey_at(Timestamp time, Timestamp first_point) {
    ClusterReport cluster{.etcd_answered = true, .time = time};
    GroupReport& group = cluster.groups.emplace_back();
    group.group.name = "g";
    group.log = {.state = {.time = time, .first_point = first_point}};
    group.log->state.volumes[{1}] = {.name = "v", .host = "db", .phase = VolumePhase::kProtected};
    group.ship.lag = 0s;
    group.splitters.emplace();
    return cluster;
  }

  GroupProtection sum(int from, int to, const std::function<void(ClusterReport&)>& change,
                      Timestamp began_again = at(0)) {
    sim::World world;
    sim::SimKv etcd(world);
    PeriodProtection period;
    world.run([&]() -> Task<> {
      const auto kv = etcd.attach();
      RpcServer server;
      server.handle<RecordDrillRequest>({}, [](auto, auto) -> Task<Done> { co_return Done{}; });
      ProtectionRecord record(*kv, server);
      ClusterReport cluster;
      for (Timestamp time = at(0); time < at(30); time += 10s) {
        cluster = survey_at(time, time < began_again ? at(0) : began_again);
        if (at(10) <= time && time < at(20)) change(cluster);
        diagnose(cluster);
        co_await record.add(cluster);
      }
      period = co_await record.sum_up(at(from), at(to));
      period.add_present(cluster);
    });
    return period.groups.at("g");
  }
};

TEST_F(Record, CountsTheMinutesInWhichAGroupHadNoProtection) {
  const auto lose_splitter = [](Presence how) {
    return [how](ClusterReport& cluster) { cluster.groups[0].splitters = {{"v", "db", how}}; };
  };
  const std::map<std::string, std::function<void(ClusterReport&)>> changes = {
      {"dead", lose_splitter(Presence::kSilent)},
      {"stopped", lose_splitter(Presence::kStopped)},
      {"revoked", lose_splitter(Presence::kRevoked)},
      {"given up", [](auto& cluster) { cluster.groups[0].log->state.volumes.at({1}).given_up = true; }},
      {"retired", [](auto& cluster) { cluster.groups[0].log->state.volumes.clear(); }},
      {"deleted", [](auto& cluster) { cluster.groups.clear(); }},
      {"never started", [](auto& cluster) { cluster.failed_volumes = {{"g/wal", "db", "no such file"}}; }}};
  for (const auto& [name, change] : changes) {
    const GroupProtection inside = sum(12, 15, change);
    EXPECT_EQ(inside.unprotected_minutes, 3U) << name;
    EXPECT_EQ(inside.first_covered, std::nullopt) << name;
    EXPECT_EQ(sum(5, 25, change).unprotected_minutes, 10U) << name;
    const GroupProtection before = sum(2, 10, change);
    EXPECT_EQ(before.unprotected_minutes, 0U) << name;
    EXPECT_EQ(before.first_covered, at(2)) << name;
  }
}

TEST_F(Record, CountsALapseThatFillsNoMinuteButNotASingleSample) {
  const auto dead_between = [](Timestamp from, Timestamp to) {
    return [=](ClusterReport& cluster) {
      if (from <= cluster.time && cluster.time < to)
        cluster.groups[0].splitters = {{"v", "db", Presence::kSilent}};
    };
  };
  EXPECT_EQ(sum(5, 25, dead_between(at(11) + 20s, at(12) + 45s)).unprotected_minutes, 2U);
  EXPECT_EQ(sum(5, 25, dead_between(at(11) + 20s, at(11) + 25s)).unprotected_minutes, 0U);
}

TEST_F(Record, HistoryThatWasGivenUpIsAGap) {
  const auto nothing = [](ClusterReport&) {};
  EXPECT_EQ(sum(5, 25, nothing, at(15)).gaps, (std::map<Timestamp, Timestamp>{{at(5), at(15)}}));
  EXPECT_TRUE(sum(15, 25, nothing, at(15)).gaps.empty());
  EXPECT_TRUE(sum(0, 25, nothing).gaps.empty());
}

// Each group lags most at noon, is exposed for a minute, and passes a drill. The first has a gap over
// midnight.
ProtectionDay whole_day(int number, int groups) {
  constexpr uint64_t kWholeHour = (uint64_t{1} << 60) - 1;
  ProtectionDay day;
  for (uint8_t hour = 0; hour < 24; ++hour) day.watched[hour] = kWholeHour;
  for (int index = 0; index < groups; ++index) {
    GroupDay& group = day.groups[fmt::format("g{}", index)];
    for (uint8_t hour = 0; hour < 24; ++hour) group.worst_lag[hour] = 20 + runtime().random() % 8;
    group.worst_lag[12] = 30 + number + (index == 0 ? 0 : runtime().random() % 64);
    group.covered = day.watched;
    group.exposed[3] = 1;
    group.drills_passed[20] = 1;
  }
  day.groups["g0"].gaps[at(number * 1440 - 5)] = at(number * 1440 + 5);
  return day;
}

// Stores the days as release 0.3.0 did.
void with_older_days(int days, int groups, const std::function<Task<>(ProtectionRecord&, Kv&)>& test) {
  sim::World world;
  sim::SimKv etcd(world);
  world.run([&]() -> Task<> {
    const auto kv = etcd.attach();
    for (int day = 1; day <= days; ++day)
      co_await kv->commit(
          {.changes = {{fmt::format("protection/{:06}", day), encode(whole_day(day, groups))}}});
    RpcServer server;
    server.handle<RecordDrillRequest>({}, [](auto, auto) -> Task<Done> { co_return Done{}; });
    ProtectionRecord record(*kv, server);
    co_await test(record, *kv);
  });
}

TEST_F(Record, OlderDaysAreConvertedOnceAndSummedToTheMinute) {
  with_older_days(9, 3, [](ProtectionRecord& record, Kv& kv) -> Task<> {
    co_await parallel_for(2, 2, [&](size_t) -> Task<> {
      const PeriodProtection period = co_await record.sum_up(at(2 * 1440 + 600), at(7 * 1440 - 2));
      const GroupProtection& sum = period.groups.at("g0");
      EXPECT_EQ(period.recorded_since, at(1440));
      EXPECT_EQ(period.unwatched_minutes, 0U);
      EXPECT_EQ(sum.worst_lag, 36s);
      EXPECT_EQ(sum.worst_hour, at(6 * 1440 + 720));
      EXPECT_EQ(sum.first_covered, at(2 * 1440 + 600));
      EXPECT_EQ(sum.unprotected_minutes, 4U);
      EXPECT_EQ(sum.drills_passed, 5U);
      EXPECT_EQ(sum.gaps.size(), 5U);
      EXPECT_EQ(sum.gaps.at(at(7 * 1440 - 5)), at(7 * 1440 - 2));
    });
    EXPECT_TRUE((co_await kv.list("protection/")).entries.empty());
  });
}

TEST_F(Record, KeepsTheNewest400Days) {
  with_older_days(402, 1, [](ProtectionRecord& record, Kv& kv) -> Task<> {
    co_await record.add(survey_at(at(403 * 1440), at(0)));
    EXPECT_EQ((co_await kv.list("protection")).entries.size(), 800U);
    EXPECT_EQ((co_await record.sum_up(at(0), at(404 * 1440))).recorded_since, at(4 * 1440));
  });
}

TEST_F(Record, AReportReadsAFewBytesForEachGroupAndDay) {
  with_older_days(3, 2000, [](ProtectionRecord& record, Kv& kv) -> Task<> {
    EXPECT_EQ((co_await record.sum_up(at(0), at(5 * 1440))).groups.at("g1999").drills_passed, 3U);
    EXPECT_LT((co_await kv.get("protection-sums/000002")).value().value.size(), 2000U * 8);
    EXPECT_LT((co_await kv.get("protection-days/000002")).value().value.size(), 2000U * 64);
  });
}

}  // namespace
}  // namespace varve
