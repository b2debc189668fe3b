// Where the writes that a primary has lost come from: the journals if they have them, and otherwise history.
#include "next_checkpoint.h"
#include "protocol/health.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

// Two volumes of one host, whose last writes are shipped, and are not durable on their primaries.
struct Victim {
  explicit Victim(Estate& in) : estate(in), host(in) {
    host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
  }

  Task<> lose_power() {
    co_await host.protect();
    co_await sleep_for(estate.world.between(0s, 25s));
    for (int round = 0; round < 3; ++round) {
      co_await host.scribble(30);
      co_await host.volume("g/w").write(estate.world.below(kMiB), estate.noise(64 * kKiB));
      co_await estate.ship();
    }
    saved = {host.primary->content(), host.second_primary->content()};
    host.power_cut();
    host.second_primary->power_cut();
    co_await estate.ship();
  }

  // The nodes lose power too, and with it their cache of what they have uploaded.
  Task<> lose_the_store() {
    estate.store.faults().down = true;
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    for (auto& [name, machine] : estate.machines) {
      machine.journal.power_cut();
      co_await estate.start_node(name);
    }
    co_await sleep_for(20s);
  }

  // After a reboot it first asks whether it is a clone of a host that still runs.
  Task<bool> starts_soon() {
    const auto start = [this]() -> Task<> {
      co_await host.start();
      co_await host.volume().wait_until_started();
      co_await host.volume("g/w").wait_until_started();
    };
    co_return !co_await failure_of(with_timeout(kOrderPollLasts + 5s, "starting", start()));
  }

  Task<> expect_whole() {
    EXPECT_TRUE(saved == std::pair(host.primary->content(), host.second_primary->content()));
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  }

  Estate& estate;
  TestHost host;
  std::pair<Bytes, Bytes> saved;
};

TEST(RollForward, NeedsNoStoreThoughTheLastWritesWereShipped) {
  simulate([](Estate& estate) -> Task<> {
    Victim victim(estate);
    co_await victim.lose_power();
    co_await sleep_for(1min);
    co_await victim.lose_the_store();
    co_await sleep_for(16min);
    EXPECT_TRUE(co_await victim.starts_soon());
    co_await victim.expect_whole();
  });
}

TEST(RollForward, WhatIsKeptOutlastsAMoveOfTheLogAndHoldsUpNoDrain) {
  simulate([](Estate& estate) -> Task<> {
    Victim victim(estate);
    co_await victim.lose_power();
    const std::vector<NodeName> old = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).copies;
    MoveLogRequest move;
    for (const auto& [name, machine] : estate.machines) {
      if (name != old.front()) move.copies.push_back(name);
    }
    co_await estate.admin.call_leader("g", move, 30s);
    co_await estate.ship();
    co_await sleep_for(10s);
    EXPECT_EQ((co_await estate.admin_rpc.call(old.front() + ":1", HealthRequest{}, 1s)).streams_held, 0);
    co_await victim.lose_the_store();
    EXPECT_TRUE(co_await victim.starts_soon());
    co_await victim.expect_whole();
  });
}

TEST(RollForward, TheJournalsKeepNothingForAHostThatStaysAway) {
  simulate([](Estate& estate) -> Task<> {
    Victim victim(estate);
    co_await victim.lose_power();
    co_await sleep_for(16min);
    co_await estate.ship();
    co_await victim.lose_the_store();
    EXPECT_FALSE(co_await victim.starts_soon());
    victim.host.kill();
    estate.store.faults().down = false;
    EXPECT_TRUE(co_await victim.starts_soon());
    co_await victim.expect_whole();
  });
}

// Its file system is mounted again, without a reboot. Another volume has pushed the write out of the
// journals.
TEST(RollForward, APrimaryThatLostItsCacheWaitsForTheStoreThoughTheJournalsHaveAllSinceTheLastLook) {
  simulate(
      [](Estate& estate) -> Task<> {
        Victim victim(estate);
        TestHost& host = victim.host;
        co_await host.protect();
        co_await wait_for_checkpoint(host);
        const auto synced = host.primary->take_copy();
        co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
        for (int i = 0; i < 8; ++i) {
          for (int j = 0; j < 4; ++j) co_await host.volume("g/w").write(0, estate.noise(kMiB));
          co_await estate.ship();
        }
        co_await host.volume("g/w").flush();
        estate.store.faults().down = true;
        co_await host.volume().write(400 * kKiB, estate.noise(4 * kKiB));
        co_await sleep_for(300ms);
        victim.saved = {host.primary->content(), host.second_primary->content()};
        host.kill();
        host.primary->put_back(synced);
        co_await victim.lose_the_store();
        EXPECT_FALSE(co_await victim.starts_soon());
        host.kill();
        estate.store.faults().down = false;
        EXPECT_TRUE(co_await victim.starts_soon());
        co_await victim.expect_whole();
      },
      {}, 1);
}

TEST(RollForward, WhatIsKeptForOneHostLeavesMostOfTheJournalToOthers) {
  simulate(
      [](Estate& estate) -> Task<> {
        Victim victim(estate);
        co_await victim.lose_power();
        TestHost other(estate, kSize, "other");
        other.volume_name = "x";
        co_await other.protect();
        for (int i = 0; i < 12; ++i) {
          for (int j = 0; j < 4; ++j) co_await other.volume().write(0, estate.noise(kMiB));
          co_await estate.ship();
          for (const Address& node : Estate::seeds())
            EXPECT_LT((co_await estate.admin_rpc.call(node, HealthRequest{}, 1s)).fullness(), 0.35);
        }
        EXPECT_TRUE(co_await victim.starts_soon());
        co_await victim.expect_whole();
      },
      {}, 1);
}

TEST(RollForward, GoesOnFromHistoryIfTheJournalsFreeItsWritesOnTheWay) {
  simulate([](Estate& estate) -> Task<> {
    Victim victim(estate);
    co_await victim.host.protect();
    for (int i = 0; i < 10; ++i) co_await victim.host.volume().write(i * 100 * kKiB, estate.noise(kMiB));
    const Bytes saved = victim.host.primary->content();
    victim.host.power_cut();
    TestHost other(estate, kSize, "other");
    other.volume_name = "x";
    co_await other.protect();
    const Bytes lacking = victim.host.primary->content();
    victim.host.primary->slowest = 5s;
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) co_return co_await victim.host.start();
      while (lacking != saved && victim.host.primary->content() == lacking) co_await sleep_for(100ms);
      for (int i = 0; i < 20; ++i) co_await other.volume().write(0, estate.noise(kMiB));
    });
    co_await victim.host.volume().wait_until_started();
    EXPECT_TRUE(victim.host.primary->content() == saved);
  });
}

// The copy that mended history is later in the log than the write, and is what the primary must hold.
TEST(RollForward, AWriteThatThePrimaryFailedDoesNotComeBack) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    estate.store.faults().down = true;
    host.primary->failing_edits = true;
    EXPECT_TRUE(co_await failure_of(host.volume().write(300 * kKiB, estate.noise(64 * kKiB))));
    host.primary->failing_edits = false;
    co_await sleep_for(100ms);
    co_await estate.wait_until_protected();
    const Bytes before = host.primary->content();
    host.kill();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == before);
    estate.store.faults().down = false;
    co_await host.expect_mirrored();
  });
}

TEST(RollForward, APrimaryThatHasGrownStillGetsItsSavedWrites) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, sim::SimPrimary::Kind::kDevice);
    co_await host.protect();
    co_await host.scribble(50);
    const Bytes saved = host.primary->content();
    host.power_cut();
    host.primary->tamper(make_resize(2 * kSize), sim::SimPrimary::Trace::kNone);
    host.primary->tamper(make_write(kSize, estate.noise(100)), sim::SimPrimary::Trace::kNone);
    co_await host.start();
    EXPECT_TRUE(host.primary->peek({0, kSize}) == saved);
    co_await host.expect_mirrored();
  });
}

TEST(RollForward, AStateDirectoryThatFailedBeforeThePowerDidCostsNoSavedWrite) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto state = host.state.take_copy();
    host.state.fail_syncs(true);
    co_await sleep_for(2min);
    co_await host.scribble(1);
    co_await sleep_for(12s);
    co_await host.scribble(50);
    const Bytes saved = host.primary->content();
    host.power_cut();
    host.state.fail_syncs(false);
    host.state.put_back(state);
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(RollForward, WaitsWhileTheOnlyCopyOfItsWritesIsDamaged) {
  simulate([](Estate& estate) -> Task<> {
    Victim victim(estate);
    co_await victim.lose_power();
    co_await sleep_for(16min);
    co_await estate.ship();
    co_await victim.lose_the_store();
    estate.store.faults().down = false;
    const auto whole = estate.store.objects();
    std::erase_if(estate.store.objects(),
                  [](const auto& entry) { return entry.first.starts_with("packs/"); });
    Scope starting;
    starting.spawn(victim.host.start());
    co_await sleep_for(1min);
    EXPECT_EQ(starting.size(), 1);
    estate.store.objects().insert(whole.begin(), whole.end());
    co_await victim.host.volume().wait_until_started();
    co_await victim.host.volume("g/w").wait_until_started();
    co_await victim.expect_whole();
  });
}

TEST(RollForward, AWriteThatFoundNoRoomKeepsNoVolumeFromStarting) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(20);
    host.primary->failing_edits = true;
    EXPECT_EQ(co_await failure_of(host.volume().write(300 * kKiB, estate.noise(64 * kKiB))),
              ErrorCode::kNoSpace);
    host.kill();
    co_await with_timeout(10s, "the start", host.start());
    co_await host.expect_mirrored();
  });
}

}  // namespace
}  // namespace varve::splitter
