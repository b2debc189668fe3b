// A rollback that must not begin changes nothing, and keeps no client out.
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

TEST(Rollback, IsRefusedIfAVolumeOfThePointHasBeenAddedAgain) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    co_await hosts.other.stop();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    co_await hosts.other.protect();
    co_await hosts.scribble();
    const Images before = hosts.primaries();
    EXPECT_EQ(co_await failure_of(hosts.roll_back(good)), ErrorCode::kFailed);
    EXPECT_TRUE(hosts.primaries() == before);
    co_await hosts.until_served();
  });
}

TEST(Rollback, IsRefusedWhileAVolumeThatStaysCouldOpenAGapOverItsUndo) {
  for (const bool is_killed : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TwoHosts hosts(estate);
      co_await hosts.one.protect();
      const Timestamp good = co_await Estate::moment();
      const Bytes target = hosts.one.primary->content();
      co_await hosts.other.protect();
      if (!is_killed) co_await hosts.other.stop();
      hosts.other.kill();
      hosts.other.primary->tamper(make_write(0, estate.noise(10)));
      co_await hosts.one.scribble(20);
      const Bytes before = hosts.one.primary->content();
      EXPECT_TRUE(co_await failure_of(hosts.roll_back(good)));
      EXPECT_TRUE(hosts.one.primary->content() == before);
      EXPECT_TRUE(admits_clients(hosts.one.volume()));

      co_await hosts.other.protect();
      const RolledBack result = co_await hosts.roll_back(good);
      EXPECT_TRUE(hosts.one.primary->content() == target);
      EXPECT_TRUE((co_await hosts.history_at(result.undo.time)).value().at("v") == before);
    });
  }
}

TEST(Rollback, IsRefusedUntilAPrimaryThatDiffersHasBeenRepaired) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    host.primary->tamper(make_write(300 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    co_await estate.order({.kind = OrderKind::kVerify});
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good)), ErrorCode::kFailed);
    co_await estate.order({.kind = OrderKind::kRepair});
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

TEST(Rollback, ThatLosesToAnotherKeepsNoClientOut) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    const auto overtake = [&]() -> Task<> { co_await roll_volumes_back(estate.admin, "g", {"v"}, good); };
    EXPECT_EQ(
        co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = overtake})),
        ErrorCode::kFailed);
    EXPECT_TRUE(admits_clients(host.volume()));
  });
}

TEST(Rollback, DoesNotBeginIfItsTargetHasBeenThinnedAwayMeanwhile) {
  with_two_hosts(
      [](Estate& estate, TwoHosts& hosts) -> Task<> {
        const Timestamp good = co_await Estate::moment();
        const auto expire = [&]() -> Task<> {
          co_await sleep_for(3min);
          co_await estate.ship();
          co_await thin(estate);
        };
        EXPECT_EQ(co_await failure_of(hosts.roll_back(good, expire)), ErrorCode::kNotRetained);
        EXPECT_EQ((co_await estate.state()).last_rollback, 0);
        EXPECT_TRUE(admits_clients(hosts.one.volume()));
        for (const Bookmark& bookmark : co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s))
          EXPECT_FALSE(bookmark.pinned);
      },
      kBriefPolicy);
}

TEST(Rollback, DoesNotBeginAfterItsPromisesHaveRunOut) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    const Bytes before = host.primary->content();
    const auto stall = [&]() -> Task<> {
      host.power_cut();
      co_await host.start();
      EXPECT_FALSE(admits_clients(host.volume()));
      while (!admits_clients(host.volume())) co_await sleep_for(10ms);
    };
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = stall})),
              ErrorCode::kFailed);
    co_await sleep_for(2min);
    EXPECT_TRUE(host.primary->content() == before);
    EXPECT_EQ((co_await estate.state()).last_rollback, 0);
  });
}

TEST(Rollback, ItsPromisesRunOutWhileTheLogsTimeStandsStill) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    const Bytes good = host.primary->content();
    const Position target = (co_await estate.state()).position;
    co_await host.scribble(20);
    const Bytes before = host.primary->content();
    const auto stall = [&]() -> Task<> {
      static_cast<sim::Process&>(runtime()).shift_wall_clock(-10min);
      co_await sleep_for(55s);
      EXPECT_FALSE(admits_clients(host.volume()));
      co_await sleep_for(15s);
      EXPECT_TRUE(admits_clients(host.volume()));
      estate.machines.at((co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s)).leader)
          .node.reset();
    };
    EXPECT_EQ(
        co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, target, {.on_promised = stall})),
        ErrorCode::kFailed);
    EXPECT_THAT((co_await estate.state()).first_copies, testing::IsEmpty());
    EXPECT_TRUE(host.primary->content() == before);
    co_await roll_volumes_back(estate.admin, "g", {"v"}, target, {});
    EXPECT_TRUE(host.primary->content() == good);
  });
}

TEST(Rollback, AVolumeThatIsHalfRolledBackIsNotLeftToItsSplitter) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Images target = hosts.primaries();
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    const GroupState state = co_await estate.state();
    const ReassignVolumeRequest retire{
        .volume = "w", .keeps_serving = state.volumes.at(state.find_volume("w").value()).session};
    EXPECT_EQ(co_await failure_of(estate.admin.call_leader("g", retire, 10s)), ErrorCode::kFailed);
    co_await hosts.until_served();
    EXPECT_TRUE(hosts.primaries() == target);
  });
}

TEST(Rollback, ASecondRollbackLeavesOutNoVolumeThatTheFirstHasNotFinished) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.one.protect();
    const Timestamp alone = co_await Estate::moment();
    co_await hosts.other.protect();
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    EXPECT_EQ(co_await failure_of(hosts.roll_back(alone)), ErrorCode::kFailed);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
