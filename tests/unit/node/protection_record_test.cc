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

}  // namespace
}  // namespace varve
