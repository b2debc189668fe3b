// After a crash, a primary that was restored onto can hold just what a power cut might have left.
#include "marked_primary.h"
#include "next_checkpoint.h"

namespace varve::splitter {
namespace {

using Kind = sim::SimPrimary::Kind;

TEST(RestoredOnto, APrimaryIsKeptThoughItLacksOnlyWritesThatWereNotFlushed) {
  for (const Kind kind : {Kind::kFile, Kind::kDevice}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      MarkedPrimary& primary = give_primary(estate, host, kind);
      co_await host.protect();
      co_await host.scribble(20);
      co_await host.stop();
      co_await host.start();
      const Bytes good = primary.content();
      for (uint64_t page = 64; page < 80; ++page)
        co_await host.volume().write(page * 4 * kKiB, estate.noise(4 * kKiB));
      co_await sleep_for(300ms);
      host.kill();
      co_await sleep_for(10s);
      primary.tamper(make_write(0, good));
      primary.is_marked = kind == Kind::kFile;
      co_await host.start();
      EXPECT_TRUE(primary.content() == good);
      co_await host.expect_mirrored();
    });
  }
}

TEST(RestoredOnto, AFileThatAPowerCutTakesBackToItsRestoreIsRolledForward) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    MarkedPrimary& primary = give_primary(estate, host, Kind::kFile);
    primary.is_marked = true;
    co_await host.protect();
    const auto restored = primary.take_copy();
    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    const Bytes saved = primary.content();
    host.power_cut();
    primary.put_back(restored);
    co_await host.start();
    EXPECT_TRUE(primary.content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

// The application's writes follow a checkpoint, and the next is seconds away.
Task<> protect_until_checkpoint(TestHost& host) {
  co_await host.protect();
  co_await sleep_for(1s);
  co_await wait_for_checkpoint(host);
}

TEST(RestoredOnto, AMarkedDeviceIsKeptThoughFewOfItsSectorsWereWritten) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    MarkedPrimary& primary = give_primary(estate, host, Kind::kDevice);
    co_await protect_until_checkpoint(host);
    const Bytes good = primary.content();
    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    host.kill();
    co_await sleep_for(1s);
    primary.tamper(make_zero(300 * kKiB, 4 * kKiB));
    primary.marked_at = runtime().wall_time();
    co_await protect_until_checkpoint(host);
    EXPECT_TRUE(primary.content() == good);

    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    const Bytes saved = primary.content();
    host.kill();
    primary.tamper(make_zero(300 * kKiB, 4 * kKiB), MarkedPrimary::Trace::kNone);
    co_await host.start();
    EXPECT_TRUE(primary.content() == saved) << "a mark counts once";
  });
}

TEST(RestoredOnto, ADeviceThatItsOwnSplitterHasWrittenAllOverIsRolledForward) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    MarkedPrimary& primary = give_primary(estate, host, Kind::kDevice);
    co_await protect_until_checkpoint(host);
    for (int round = 0; round < 5; ++round) {
      co_await host.volume().write(kMiB, estate.noise(512 * kKiB));
      co_await host.volume().flush();
    }
    co_await host.volume().write(300 * kKiB, estate.noise(4 * kKiB));
    const Bytes saved = primary.content();
    co_await sleep_for(300ms);
    primary.failing_syncs = true;
    primary.tamper(make_zero(300 * kKiB, 4 * kKiB), MarkedPrimary::Trace::kNone);
    co_await failure_of(host.volume().flush());
    host.kill();
    primary.failing_syncs = false;
    co_await host.start();
    EXPECT_TRUE(primary.content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(RestoredOnto, NorDoesADeviceThatIsWrittenAllOverBetweenTwoLooksPassForRestored) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    MarkedPrimary& primary = give_primary(estate, host, Kind::kDevice);
    co_await protect_until_checkpoint(host);
    co_await host.volume().write(0, estate.noise(4 * kKiB));
    co_await sleep_for(300ms);
    primary.hangs_looks = true;
    for (int round = 0; round < 3; ++round) co_await host.volume().write(kMiB, estate.noise(kSize - kMiB));
    const Bytes saved = primary.content();
    host.kill();
    primary.hangs_looks = false;
    primary.tamper(make_zero(0, 4 * kKiB), MarkedPrimary::Trace::kNone);
    co_await host.start();
    EXPECT_TRUE(primary.content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(RestoredOnto, AnUnmarkedDeviceIsKeptThoughItsSplitterHadEditedMuchOfIt) {
  for (const uint64_t length : {kSize / 3, kSize}) {
    for (const bool is_trim : {false, true}) {
      simulate([&](Estate& estate) -> Task<> {
        TestHost host(estate);
        MarkedPrimary& primary = give_primary(estate, host, Kind::kDevice);
        const Bytes good = is_trim ? estate.noise(kSize) : primary.content();
        primary.tamper(make_write(0, good));
        co_await protect_until_checkpoint(host);
        co_await host.make(is_trim ? make_zero(0, length) : make_write(0, estate.noise(length)));
        co_await sleep_for(300ms);
        host.kill();
        primary.tamper(make_write(0, good));
        co_await host.start();
        EXPECT_TRUE(primary.content() == good);
        co_await host.expect_mirrored();
      });
    }
  }
}

}  // namespace
}  // namespace varve::splitter
