#include "estate.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

void simulate_gap_group(const std::function<Task<>(Estate&)>& body) { simulate(body, kGapPolicy); }

TEST(Gap, OpensAfterMaxStallAndClosesByResendingOnlyWhatIsDirty) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    co_await host.protect();
    const Bytes before = host.primary->content();
    const Timestamp early = co_await Estate::moment();
    co_await sleep_for(2s);
    host.cut_off();
    const Instant sent = now();
    co_await host.volume().write(kMiB, estate.noise(8 * kKiB));
    EXPECT_GE(now() - sent, 2s);
    EXPECT_LT(now() - sent, 2200ms);
    co_await host.volume().zero(0, 4 * kKiB, false);
    const Timestamp inside = co_await Estate::moment();
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);

    host.primary->bytes_read = 0;
    estate.network.heal();
    co_await host.expect_mirrored();
    EXPECT_EQ(host.primary->bytes_read, 12 * kKiB);
    EXPECT_EQ(co_await failure_of(estate.restore(inside)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(early) == before);
  });
}

TEST(Gap, AHostPaysTheStallOnceForAllOfAGroupsVolumes) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
    co_await host.protect();
    host.cut_off();
    const Instant sent = now();
    for (const char* name : {"g/v", "g/w"}) co_await host.volume(name).write(0, estate.noise(10));
    EXPECT_LT(now() - sent, 2600ms);
  });
}

TEST(Gap, OnceClosedTakesAWholeStallToOpenAgain) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    for (int gap = 0; gap < 2; ++gap) {
      host.cut_off();
      const Instant sent = now();
      co_await host.volume().write(0, estate.noise(10));
      EXPECT_GE(now() - sent, 2s);
      estate.network.heal();
      co_await estate.wait_until_protected();
    }
  });
}

TEST(Gap, DoesNotOpenForAShortStallOrAnIdleCut) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.cut_off();
    co_await sleep_for(10s);
    estate.network.heal();
    co_await sleep_for(2s);
    host.cut_off();
    const auto heal = runtime().at(now() + 1s, [&] { estate.network.heal(); });
    co_await host.scribble(20);
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Gap, DoesNotOpenBecauseTheHostWasSuspended) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    sim::Process& machine = estate.world.add_process("suspended");
    Promise<> done;
    bool writing = false;
    const auto live = [&]() -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      writing = true;
      co_await host.scribble(300);
      co_await host.expect_mirrored();
    };
    Scope life;
    machine.enter([&] { life.spawn(deliver(live(), done)); });
    while (!writing) co_await sleep_for(1ms);
    for (int round = 0; round < 5; ++round) {
      co_await sleep_for(1ms);
      machine.pause();
      co_await sleep_for(10s);
      machine.resume();
    }
    co_await done.get();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Gap, OutlastsAPowerCutAndAStartWithoutTheCluster) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate, 64 * kMiB);
    host.primary->tamper(make_write(40 * kMiB, estate.noise(4 * kMiB)));
    co_await host.protect();
    const Bytes saved = estate.noise(100 * kKiB);
    co_await host.volume().write(20 * kMiB, saved);
    host.cut_off();
    const Bytes alone = estate.noise(100 * kKiB);
    co_await host.volume().write(0, alone);
    host.power_cut();
    co_await host.start();
    EXPECT_TRUE(host.primary->peek({0, alone.size()}) == alone);
    EXPECT_TRUE(host.primary->peek({20 * kMiB, saved.size()}) == saved);
    co_await host.volume().write(kMiB, estate.noise(100 * kKiB));
    co_await host.stop();
    estate.network.heal();
    const uint64_t logged = (co_await estate.state()).bytes;
    co_await host.start();
    co_await host.expect_mirrored();
    EXPECT_LT((co_await estate.state()).bytes - logged, kMiB);
  });
}

TEST(Gap, AHostThatHasHeardOfAMoveDoesNotStartAlone) {
  for (const bool was_serving : {false, true}) {
    simulate_gap_group([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      if (!was_serving) host.kill();
      const ReassignVolumeRequest move{.volume = "v", .host = "other"};
      co_await estate.admin.call_leader("g", move, 30s);
      EXPECT_TRUE(co_await failure_of(was_serving ? host.wait_for_failure() : host.start()));
      host.kill();
      host.cut_off();
      EXPECT_EQ(co_await failure_of(with_timeout(1min, "the start", host.start())), ErrorCode::kUnavailable);
    });
  }
}

TEST(Gap, AHostWhoseRetiredVolumeIsAnothersNowDoesNotPassThrough) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Session session = (co_await estate.state()).volumes.begin()->second.session;
    const ReassignVolumeRequest retire{.volume = "v", .keeps_serving = session};
    co_await estate.admin.call_leader("g", retire, 30s);
    co_await sleep_for(30s);
    co_await host.stop();
    TestHost other(estate, kSize, "other");
    co_await other.start();
    EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kDenied);
    host.kill();
    host.cut_off();
    EXPECT_EQ(co_await failure_of(with_timeout(1min, "the start", host.start())), ErrorCode::kUnavailable);
  });
}

TEST(Gap, APowerCutWhileComingBackLosesNoAcknowledgedWrite) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    for (uint64_t writes = 1; writes < 400; writes += 1 + writes / 3) {
      host.cut_off();
      co_await host.scribble(1);
      estate.network.heal();
      for (uint64_t i = 0; i < writes; ++i) co_await host.scribble(1);
      const Bytes acknowledged = host.primary->content();
      host.power_cut();
      co_await host.protect();
      EXPECT_TRUE(host.primary->content() == acknowledged);
    }
  });
}

TEST(Gap, IsNotAllowedOnceTheLogHasBeenToldOtherwise) {
  for (const bool detached : {false, true}) {
    simulate_gap_group([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await estate.set_policy({});
      co_await sleep_for(3s);
      if (detached) co_await host.stop();
      host.power_cut();
      host.cut_off();
      EXPECT_EQ(co_await failure_of(with_timeout(1min, "", host.start())), ErrorCode::kUnavailable);
      host.kill();
      co_await host.expect_mirrored();
    });
  }
}

TEST(Gap, CoversFullJournalsAndEndsWhenTheyDrain) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        estate.store.faults().down = true;
        Duration longest{};
        const Bytes data = estate.noise(256 * kKiB);
        for (int i = 0; i < 400; ++i) {
          const Instant sent = now();
          co_await host.volume().write(estate.world.below(kMiB), data);
          longest = std::max(longest, now() - sent);
          co_await sleep_for(20ms);
        }
        EXPECT_LT(longest, 3s);
        estate.store.faults().down = false;
        co_await host.expect_mirrored();
        EXPECT_EQ((co_await estate.state()).gaps.size(), 1);
      },
      kGapPolicy, 1);
}

TEST(Gap, UnderRandomFaultsEveryMomentIsExactOrRefused) {
  simulate_gap_group([](Estate& estate) -> Task<> {
    sim::World& world = estate.world;
    TestHost host(estate);
    host.options.copy_rate = kMiB;
    co_await host.protect();
    std::map<Timestamp, uint64_t> moments;
    for (int step = 0; step < 40; ++step) {
      const uint64_t fault = world.below(12);
      if (fault < 2) host.cut_off();
      if (fault > 7) estate.network.heal();
      if (fault == 2 || fault == 3) {
        co_await race(host.scribble(100), sleep_for(world.between(0s, fault == 2 ? 20ms : 3s)));
        world.chance(0.5) ? host.kill() : host.power_cut();
      }
      if (fault == 4) co_await host.stop();
      if (fault >= 2 && fault <= 4) {
        const auto heal = runtime().at(now() + 20s, [&] { estate.network.heal(); });
        co_await host.start();
      }
      host.primary->failing_edits = fault == 5;
      const Instant sent = now();
      co_await failure_of(host.scribble(1 + world.below(8)));
      EXPECT_LT(now() - sent, 3s);
      co_await failure_of(host.make(host.random_change()));  // Behind all that a failure has left in flight.
      host.primary->failing_edits = false;
      const Timestamp time = co_await Estate::moment();
      moments[time] = checksum(host.primary->content());
      co_await sleep_for(world.between(0s, 2s));
    }
    estate.network.heal();
    co_await host.expect_mirrored();
    for (const auto& [time, expected] : moments) {
      try {
        EXPECT_EQ(checksum(co_await estate.restore(time)), expected);
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), ErrorCode::kInGap);
      }
    }
  });
}

}  // namespace
}  // namespace varve::splitter
