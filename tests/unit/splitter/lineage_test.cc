#include "marked_primary.h"
#include "rollback_rig.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

Task<> expect_refused(Estate& estate, TestHost& stale, const TestHost& current) {
  const GroupState before = co_await estate.state();
  const Bytes content = stale.primary->content();
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(co_await failure_of(stale.start()), ErrorCode::kUsage);
    stale.kill();
  }
  EXPECT_EQ((co_await estate.state()).gaps, before.gaps);
  EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == current.primary->content());
  EXPECT_TRUE(stale.primary->content() == content);
}

Task<> work_and_stop(TestHost& host) {
  co_await host.protect();
  co_await host.scribble(20);
  co_await host.expect_mirrored();
  co_await host.stop();
}

TEST(Lineage, ADiskThatWasLeftBehindNeedsConsentEachTime) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate);
    co_await work_and_stop(second);
    co_await expect_refused(estate, first, second);

    first.options.supersedes_until = co_await Estate::moment();
    co_await work_and_stop(first);
    EXPECT_TRUE(co_await estate.restore(first.options.supersedes_until) == second.primary->content());
    co_await expect_refused(estate, second, first);
    second.options.supersedes_until = co_await Estate::moment();
    co_await work_and_stop(second);
    co_await expect_refused(estate, first, second);  // Its consent was for an earlier time.
  });
}

TEST(Lineage, AnOldFileIsRefusedWithoutItsStateToo) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    co_await sleep_for(10s);
    TestHost second(estate);
    co_await work_and_stop(second);
    first.state.wipe();
    co_await expect_refused(estate, first, second);

    co_await sleep_for(10s);
    second.state.wipe();
    co_await work_and_stop(second);
  });
}

TEST(Lineage, AnOldFileIsRefusedWithTheUsualStateDirectory) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await work_and_stop(host);
    co_await sleep_for(10s);
    auto old = std::exchange(host.primary, std::make_unique<sim::SimPrimary>(estate.world, kSize));
    co_await work_and_stop(host);
    std::swap(old, host.primary);
    EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
    host.kill();
    std::swap(old, host.primary);
    co_await work_and_stop(host);
  });
}

TEST(Lineage, AnOldDeviceIsRefusedUntilItHasBeenRestored) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    TestHost second(estate);
    for (TestHost* host : {&first, &second}) {
      host->primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, sim::SimPrimary::Kind::kDevice);
      co_await work_and_stop(*host);
    }
    first.state.wipe();
    co_await expect_refused(estate, first, second);
    first.primary->tamper(make_write(0, second.primary->content()));
    first.primary->tamper(first.random_change());
    co_await work_and_stop(first);
  });
}

std::unique_ptr<sim::SimPrimary> disk_with(Estate& estate, const Bytes& content, sim::SimPrimary::Kind kind) {
  auto disk = std::make_unique<sim::SimPrimary>(estate.world, kSize, kind);
  disk->tamper(make_write(0, content));
  return disk;
}

TEST(Lineage, AnOldFileIsRefusedThoughItHasBeenWrittenSince) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    co_await work_and_stop(first);
    TestHost second(estate);
    co_await work_and_stop(second);
    co_await sleep_for(10s);
    first.state.wipe();
    first.primary->tamper(first.random_change());
    co_await expect_refused(estate, first, second);
  });
}

// Both points have the first disk's last writes, and lack the newest version of every later one.
TEST(Lineage, ANewDiskWithAPointFromAfterAChangeOfDisksIsAccepted) {
  for (const auto kind : {sim::SimPrimary::Kind::kFile, sim::SimPrimary::Kind::kDevice}) {
    for (const bool is_later : {false, true}) {
      simulate([&](Estate& estate) -> Task<> {
        TestHost first(estate);
        co_await first.protect();
        co_await first.volume().write(40 * kKiB, estate.noise(4 * kKiB));
        co_await first.stop();
        co_await sleep_for(10s);
        TestHost second(estate);
        second.primary = disk_with(estate, first.primary->content(), kind);
        co_await second.protect();
        if (is_later) co_await second.volume().write(0, estate.noise(4 * kKiB));
        const Bytes point = co_await estate.restore(co_await Estate::moment());
        co_await second.volume().write(0, estate.noise(4 * kKiB));
        co_await second.stop();
        co_await sleep_for(10s);

        TestHost restored(estate);
        restored.primary = disk_with(estate, point, kind);
        co_await restored.protect();
        EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == point);
      });
    }
  }
}

constexpr std::array kKinds{sim::SimPrimary::Kind::kFile, sim::SimPrimary::Kind::kDevice};

// The volume goes on with `second`, which is given its newest point.
Task<> change_disks(Estate& estate, TestHost& second, sim::SimPrimary::Kind kind) {
  co_await sleep_for(10s);
  second.primary = disk_with(estate, co_await estate.restore(co_await Estate::moment()), kind);
  co_await second.protect();
}

Task<> touch_and_forget(TestHost& host) {
  co_await sleep_for(10s);
  host.state.wipe();
  host.primary->tamper(make_write(0, host.primary->peek({0, 1})));
}

TEST(Lineage, AnOldDiskIsRefusedThoughItsSuccessorBeganWithAReplay) {
  for (const auto kind : kKinds) {
    for (const bool loses_power : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        TestHost first(estate);
        give_primary(estate, first, kind);
        co_await first.protect();
        const Bytes logged = estate.noise(4 * kKiB);
        const auto write_log = [&](TestHost& host) -> Task<> {
          for (uint64_t page = 0; page < 40; ++page) co_await host.volume().write(page * 4 * kKiB, logged);
          co_await host.volume().flush();
        };
        co_await write_log(first);
        co_await first.volume().write(kMiB, estate.noise(4 * kKiB));
        if (!loses_power) co_await first.stop();
        first.power_cut();
        TestHost second(estate);
        co_await change_disks(estate, second, kind);
        co_await write_log(second);
        co_await second.volume().write(500 * kKiB, estate.noise(4 * kKiB));
        co_await second.stop();
        co_await touch_and_forget(first);
        estate.store.faults().down = loses_power;
        EXPECT_EQ(co_await failure_of(first.start()), ErrorCode::kUsage);
        first.kill();
        estate.store.faults().down = false;
        co_await expect_refused(estate, first, second);
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(Lineage, AnOldDeviceWithTheNewestPointIsAcceptedThoughTheFirstChangesWereUndone) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    give_primary(estate, first, sim::SimPrimary::Kind::kDevice);
    co_await first.protect();
    co_await first.stop();
    TestHost second(estate);
    co_await change_disks(estate, second, sim::SimPrimary::Kind::kDevice);
    for (uint64_t page = 0; page < 10; ++page)
      co_await second.volume().write(page * 4 * kKiB, estate.noise(4 * kKiB));
    co_await second.make(make_zero(0, 40 * kKiB));
    co_await second.volume().write(kMiB, estate.noise(4 * kKiB));
    co_await second.stop();
    first.state.wipe();
    first.primary->tamper(make_write(0, second.primary->content()));
    co_await work_and_stop(first);
  });
}

// With two changes of disks, it is the third disk's splitter that undoes the second's writes.
TEST(Lineage, AnOldDiskIsRefusedThoughTheFirstChangesWereRolledBack) {
  for (const uint64_t undone : {3, 20}) {
    for (const bool changes_twice : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        TestHost first(estate);
        first.primary->tamper(make_write(0, estate.noise(kMiB)));  // So the rollback writes what it holds.
        co_await first.protect();
        co_await first.stop();
        TestHost second(estate);
        co_await change_disks(estate, second, sim::SimPrimary::Kind::kFile);
        const Timestamp before = co_await Estate::moment();
        for (uint64_t i = 0; i < undone; ++i)
          co_await second.volume().write(i * 32 * kKiB, estate.noise(16 * kKiB));
        TestHost third(estate);
        if (changes_twice) {
          co_await second.stop();
          co_await change_disks(estate, third, sim::SimPrimary::Kind::kFile);
        }
        TestHost& current = changes_twice ? third : second;
        co_await roll_back_to(estate, before);
        co_await current.volume().write(kMiB, estate.noise(4 * kKiB));
        const Timestamp later = co_await Estate::moment();
        co_await current.volume().write(kMiB + (64 * kKiB), estate.noise(4 * kKiB));
        co_await roll_back_to(estate, later);
        co_await current.stop();
        co_await touch_and_forget(first);
        co_await expect_refused(estate, first, current);

        first.primary->tamper(make_write(0, current.primary->content()));
        co_await work_and_stop(first);
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(Lineage, AnOldDeviceMayBeGivenAnyPointButAMarkFromBeforeLaterWritesIsVoid) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    MarkedPrimary& old = give_primary(estate, first, sim::SimPrimary::Kind::kDevice);
    old.marked_at = runtime().wall_time();
    co_await work_and_stop(first);
    const Bytes earlier = old.content();
    TestHost second(estate);
    co_await change_disks(estate, second, sim::SimPrimary::Kind::kDevice);
    co_await second.scribble(20);
    co_await second.stop();
    first.state.wipe();
    co_await expect_refused(estate, first, second);
    old.marked_at = runtime().wall_time();
    co_await first.protect();
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == earlier);
  });
}

TEST(Lineage, AMarkFromAFastClockEndsOnceItsDeviceHasBeenProtected) {
  simulate([](Estate& estate) -> Task<> {
    TestHost first(estate);
    give_primary(estate, first, sim::SimPrimary::Kind::kDevice).marked_at = runtime().wall_time() + 1h;
    co_await first.protect();
    co_await first.stop();
    TestHost second(estate);
    co_await change_disks(estate, second, sim::SimPrimary::Kind::kDevice);
    co_await second.scribble(20);
    co_await second.stop();
    first.state.wipe();
    co_await expect_refused(estate, first, second);
  });
}

TEST(Lineage, ANewDiskMayHaveTheNewestPointOrOneFromBeforeAChangeOfDisks) {
  for (const auto kind : kKinds) {
    for (const bool loses_power : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        TestHost first(estate);
        co_await first.protect();
        co_await first.scribble(20);
        const Bytes earlier = first.primary->content();
        co_await first.scribble(20);
        if (!loses_power) co_await first.stop();
        first.power_cut();
        TestHost second(estate);
        co_await change_disks(estate, second, kind);
        co_await second.scribble(20);
        co_await second.stop();
        co_await sleep_for(10s);
        for (const Bytes& content : {second.primary->content(), earlier}) {
          TestHost restored(estate);
          restored.primary = disk_with(estate, content, kind);
          co_await work_and_stop(restored);
        }
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(Lineage, APrimaryThatLostSavedWritesWithItsStateDirectoryIsRefusedUntilItHasThem) {
  for (const auto kind : {sim::SimPrimary::Kind::kFile, sim::SimPrimary::Kind::kDevice}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, kind);
      co_await host.protect();
      co_await host.scribble(20);
      const Bytes saved = host.primary->content();
      host.power_cut();
      host.state.wipe();
      EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
      host.kill();
      host.primary->tamper(make_write(0, co_await estate.restore(co_await Estate::moment())));
      co_await host.protect();
      EXPECT_TRUE(host.primary->content() == saved);
    });
  }
}

TEST(Lineage, ADeviceWithNewerWritesThanHistoryIsNotStale) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, sim::SimPrimary::Kind::kDevice);
    co_await host.protect();
    co_await host.scribble(20);
    co_await host.volume().write(kMiB, estate.noise(8 * kKiB));
    host.kill();
    host.state.wipe();
    host.primary->tamper(make_write(kMiB, estate.noise(4 * kKiB)));
    const Bytes newer = host.primary->content();
    co_await host.protect();
    EXPECT_TRUE(host.primary->content() == newer);
    co_await host.expect_mirrored();
  });
}

// The mark is dated by the log's reply, so it seems as much older as that is late.
TEST(KnownIssue, LateReplyAgesARestoreMark) {
  expect_known_issue("looks stale", [](bool is_reply_late) {
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost first(estate);
      MarkedPrimary& old = give_primary(estate, first, sim::SimPrimary::Kind::kDevice);
      co_await work_and_stop(first);
      TestHost second(estate);
      co_await change_disks(estate, second, sim::SimPrimary::Kind::kDevice);
      co_await second.scribble(20);
      co_await second.stop();
      first.state.wipe();
      co_await sleep_for(100ms);
      old.marked_at = runtime().wall_time();
      if (is_reply_late) estate.network.set_latency(150ms, 150ms);
      co_await first.start();
    };
    simulate(body, {}, 1);
  });
}

}  // namespace
}  // namespace varve::splitter
