#include "estate.h"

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

}  // namespace
}  // namespace varve::splitter
