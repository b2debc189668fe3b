// A host or the command dies during a rollback, or it cannot end.
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

TEST(Rollback, IsWholeOrNotBegunOnEveryHostWhoeverDiesAtAnyStep) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    co_await hosts.scribble();
    const Timestamp good = co_await Estate::moment();
    const Images target = hosts.primaries();
    std::set<bool> outcomes;
    // The command waits for about a second before it decides, so its life counts from either side of that.
    std::vector<std::pair<Duration, bool>> lives;
    for (Duration life = 10ms; life < 1s; life += life / 2)
      lives.insert(lives.end(), {{life, false}, {life, true}});
    for (const auto& [life, is_late] : lives) {
      const auto live = [&]() -> Task<> {
        if (is_late) co_await hosts.marked.wait();
        co_await sleep_for(life);
      };
      co_await hosts.scribble();
      const Images before = hosts.primaries();
      const Timestamp began = co_await Estate::moment();
      co_await race(deliver(hosts.roll_back(good), Promise<RolledBack>()), live());
      std::vector<TestHost*> dead;
      for (TestHost* host : {&hosts.one, &hosts.other}) {
        if (estate.world.chance(0.5)) dead.emplace_back(host)->power_cut();
      }
      const Timestamp died = co_await Estate::moment();
      for (TestHost* host : dead) co_await host->start();
      co_await hosts.until_served();
      const Images after = hosts.primaries();
      EXPECT_TRUE(after == target || after == before);
      outcomes.insert(after == target);
      for (Timestamp time = died; time > began;
           time -= (died - time <= life ? life : died - began) / 8 + 5ms) {
        const std::optional<Images> images = co_await hosts.history_at(time);
        EXPECT_TRUE(!images || images == before || images == after);
      }
      EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == after);
    }
    EXPECT_THAT(outcomes, testing::ElementsAre(false, true));
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(Rollback, PinsItsTargetAndKeepsEveryClientAwayUntilTheLastHostReturns) {
  with_two_hosts(
      [](Estate& estate, TwoHosts& hosts) -> Task<> {
        co_await hosts.scribble();
        const Timestamp good = co_await Estate::moment();
        const Images target = hosts.primaries();
        co_await hosts.scribble();
        co_await hosts.begin_rollback(good);
        hosts.other.power_cut();
        co_await sleep_for(3min);
        co_await thin(estate);
        EXPECT_FALSE((co_await estate.state()).is_protected());
        EXPECT_FALSE(admits_clients(hosts.one.volume()));
        EXPECT_FALSE(co_await hosts.history_at(co_await Estate::moment()));
        EXPECT_TRUE(co_await hosts.history_at(good) == target);

        co_await hosts.other.start();
        co_await hosts.until_served();
        EXPECT_TRUE(hosts.primaries() == target);
        co_await sleep_for(3min);
        co_await estate.ship();
        co_await thin(estate);
        EXPECT_FALSE(co_await hosts.history_at(good));
      },
      kBriefPolicy);
}

TEST(Rollback, ThatIsUnfinishedCanBeUndone) {
  with_two_hosts([](Estate&, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    const Images before = hosts.primaries();
    const Timestamp undo = co_await Estate::moment();
    co_await hosts.begin_rollback(good);
    const RolledBack result = co_await hosts.roll_back(undo);
    EXPECT_TRUE(hosts.primaries() == before);
    EXPECT_TRUE(co_await hosts.history_at(result.undo.time) == before);
    co_await hosts.until_served();
  });
}

TEST(Rollback, ThatCannotEndIsReplacedAfterAnyNumberOfOthers) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    co_await hosts.scribble();
    co_await estate.ship();
    const Position good = (co_await estate.state()).position;
    const auto old = estate.store.objects();
    for (TestHost* host : {&hosts.one, &hosts.other}) co_await host->volume().zero(0, kMiB / 4, false);
    co_await estate.ship();
    const Position present = (co_await estate.state()).position;
    const Images before = hosts.primaries();
    for (const auto& [key, object] : old) {
      if (key.starts_with("packs/")) estate.store.objects().erase(key);
    }
    co_await restart_every_node(estate);
    for (int attempt = 0; attempt < 18; ++attempt) {
      co_await rehearse_rollback(estate.admin, "g", {"v", "w"}, good, {});
      EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v", "w"}, good)),
                ErrorCode::kDamaged);
    }
    EXPECT_FALSE(admits_clients(hosts.one.volume()));
    co_await roll_volumes_back(estate.admin, "g", {"v", "w"}, present);
    co_await hosts.until_served();
    EXPECT_TRUE(hosts.primaries() == before);
  };
  simulate(body, {}, 1);
}

TEST(Rollback, NeverOverwritesAPrimaryThatDidNotPromiseItNorCallsItDone) {
  for (const bool loses_state : {false, true}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      const Timestamp good = co_await Estate::moment();
      const Images target = hosts.primaries();
      co_await hosts.scribble();
      co_await hosts.begin_rollback(good);
      hosts.other.power_cut();
      if (loses_state) {
        hosts.other.state.wipe();
      } else {
        hosts.other.primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB / 4);
        hosts.other.primary->tamper(make_write(0, estate.noise(kMiB / 4)));
      }
      const Bytes left = hosts.other.primary->content();
      hosts.other.primary->slowest = 1ms;
      hosts.other.options.supersedes_until = Timestamp::max();
      co_await hosts.other.start();
      EXPECT_FALSE(admits_clients(hosts.other.volume()));
      co_await sleep_for(1min);
      EXPECT_TRUE((hosts.primaries() == Images{{"v", target.at("v")}, {"w", left}}));
      co_await hosts.expect_torn_until_repeated(good, target);
    });
  }
}

TEST(Rollback, APrimaryThatCannotFinishItIsRefused) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    const Bytes before = hosts.other.primary->content();
    co_await hosts.begin_rollback(good);
    while (hosts.other.primary->content() == before) co_await sleep_for(1ms);
    hosts.other.kill();
    hosts.other.primary->slowest = 1ms;
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    for (int start = 0; start < 2; ++start) {
      EXPECT_EQ(co_await failure_of(hosts.other.start()), ErrorCode::kUsage);
      hosts.other.kill();
    }
    EXPECT_FALSE((co_await estate.state()).find_volume("w"));
    hosts.other.options.supersedes_until = co_await Estate::moment();
    co_await hosts.other.protect();
    co_await hosts.until_served();
  });
}

TEST(Rollback, EndsOnceTheVolumeOfADeadHostIsRetired) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    const Bytes target = hosts.one.primary->content();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    hosts.other.power_cut();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    while (!admits_clients(hosts.one.volume())) co_await sleep_for(100ms);
    EXPECT_TRUE(hosts.one.primary->content() == target);
    co_await hosts.one.expect_mirrored();
  });
}

TEST(Rollback, LetsClientsBackToAWholeVolumeWhoseProtectionIsEnded) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    const Bytes target = hosts.one.primary->content();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    hosts.other.power_cut();
    co_await sleep_for(30s);
    EXPECT_FALSE(admits_clients(hosts.one.volume()));
    const GroupState state = co_await estate.state();
    const Session session = state.volumes.at(state.find_volume("v").value()).session;
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .keeps_serving = session},
                                      10s);
    co_await sleep_for(30s);
    EXPECT_TRUE(admits_clients(hosts.one.volume()));
    EXPECT_TRUE(hosts.one.primary->content() == target);
  });
}

}  // namespace
}  // namespace varve::splitter
