#include "estate.h"
#include "next_checkpoint.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

TEST(FirstCopy, NeverLandsBehindANewerWrite) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(300 * kKiB, estate.noise(kMiB)));
    host.primary->slowest = 5ms;
    host.options.copy_rate = 2'000'000;
    const Timestamp too_early = co_await Estate::moment();
    co_await host.start();
    co_await host.scribble(300);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(too_early)), ErrorCode::kNotRetained);
  });
}

TEST(FirstCopy, DoesNotRelyOnALiveWriteThatWasNeverSaved) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 8 * kKiB);
    host.primary->tamper(make_write(0, estate.noise(8 * kKiB)));
    host.primary->slowest = 100ms;
    co_await host.start();
    host.cut_off();
    co_await race(host.make(make_write(0, estate.noise(8 * kKiB))), sleep_for(2s));
    host.kill();
    estate.network.reset_connections("host");
    estate.network.heal();
    co_await host.start();
    co_await host.expect_mirrored();
  });
}

TEST(FirstCopy, IsThrottledAndDoesNotHoldLiveWritesUp) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 8 * kMiB);
    host.primary->tamper(make_write(0, estate.noise(8 * kMiB)));
    host.options.copy_rate = kMiB;
    co_await host.start();
    for (int i = 0; i < 50; ++i) {
      const Instant sent = now();
      co_await host.make(host.random_change());
      EXPECT_LT(now() - sent, 20ms);
      co_await sleep_for(100ms);
    }
    const uint64_t left = (co_await estate.order({})).bytes;
    EXPECT_GT(left, 2 * kMiB);
    EXPECT_LT(left, 4 * kMiB);
    co_await host.expect_mirrored();
  });
}

TEST(FirstCopy, ZerosThatAreNoHolesAreNotCharged) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 16 * kMiB);
    host.primary->tamper(make_write(0, Bytes(std::vector<uint8_t>(16 * kMiB))));
    host.primary->tamper(make_write((9 * kMiB) + 5, estate.noise(2 * kMiB)));
    host.options.copy_rate = 100 * kKiB;
    const Instant began = now();
    co_await host.protect();
    EXPECT_NEAR(to_seconds(now() - began), 22, 3);
    co_await host.expect_mirrored();
  });
}

TEST(FirstCopy, OfScatteredBlocksReadsAndSendsOnlyThose) {
  constexpr uint64_t kSize = 32 * kMiB;
  constexpr uint64_t kBlock = 4 * kKiB;
  for (const uint64_t gap : {32 * kKiB, 512 * kKiB}) {
    simulate([&](Estate& estate) -> Task<> {
      const uint64_t blocks = 64;
      TestHost host(estate, kSize);
      for (uint64_t block = 0; block < blocks; ++block)
        host.primary->tamper(make_write(kMiB / 4 + (block * gap), estate.noise(kBlock)));
      co_await host.protect();
      EXPECT_EQ((co_await estate.state()).bytes, blocks * kBlock);
      if (gap > 256 * kKiB) EXPECT_LT(host.primary->bytes_read, 4 * blocks * kBlock);
      co_await host.expect_mirrored();
    });
  }
}

TEST(FirstCopy, DoesNotReadWhatTheHostHasTrimmed) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 16 * kMiB);
    host.primary->tamper(make_write(0, estate.noise(16 * kMiB)));
    host.options.copy_rate = 256 * kKiB;
    co_await host.start();
    co_await host.make(make_zero(kMiB + 5, 14 * kMiB));
    co_await estate.wait_until_protected();
    EXPECT_LT(host.primary->bytes_read, 5 * kMiB);
    co_await host.expect_mirrored();
  });
}

TEST(FirstCopy, DoesNotRelyOnATrimThatWasLostOrFailed) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 4 * kMiB);
    host.primary->tamper(make_write(0, estate.noise(4 * kMiB)));
    co_await host.primary->sync();
    host.options.copy_rate = 128 * kKiB;
    co_await host.start();
    host.primary->failing_edits = runtime().random() % 2 == 0;
    if (!host.primary->failing_edits) host.cut_off();
    co_await race(deliver(host.make(make_zero(0, 4 * kMiB)), Promise<>()), sleep_for(2s));
    co_await sleep_for(12s);
    host.primary->failing_edits = false;
    host.power_cut();
    estate.network.reset_connections("host");
    estate.network.heal();
    co_await host.start();
    co_await host.expect_mirrored();
  };
  simulate(body, {}, 8);
}

constexpr uint64_t kLongCopy = 40 * kMiB;
constexpr double kThinUplink = 200e3;

// Unpaced, the backlog would be half of the journals: over 30 MB.
Task<> expect_paced_copy(Estate& estate, TestHost& host) {
  estate.store.faults().bytes_per_second = kThinUplink;
  estate.store.faults().interleave = 16 * kKiB;
  host.primary->tamper(make_write(0, estate.noise(kLongCopy)));
  host.options.copy_head_start = 2 * kMiB;
  const Instant began = now();
  co_await host.start();
  co_await sleep_for(2s);
  while (!(co_await estate.state()).is_protected()) {
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s);
    EXPECT_LT(static_cast<double>(log.backlog_bytes), 1.5 * to_seconds(kFirstCopyLag) * kThinUplink);
    co_await sleep_for(2s);
  }
  co_await estate.ship();
  EXPECT_LT(to_seconds(now() - began), 1.15 * kLongCopy / kThinUplink);
  co_await host.expect_mirrored();
}

TEST(FirstCopy, FillsAThinUplinkWithoutBuildingUpLag) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kLongCopy);
    co_await expect_paced_copy(estate, host);
  });
}

TEST(Resync, OfAWholeVolumeIsPacedLikeAFirstCopy) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, kLongCopy);
    co_await host.protect();
    co_await host.stop();
    co_await expect_paced_copy(estate, host);
  });
}

TEST(FirstCopy, ResumesAfterAPowerCutAndKeepsSavedWrites) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate, 8 * kMiB);
    host.primary->tamper(make_write(0, estate.noise(8 * kMiB)));
    host.options.copy_rate = 256 * kKiB;
    co_await host.start();
    const Instant began = now();
    while (now() - began < 18s) {  // Then the last checkpoint has over half of the copy.
      co_await with_timeout(10500ms, "a checkpoint", wait_for_checkpoint(host));
    }
    co_await sleep_for(3s);
    co_await host.scribble(50);
    const Bytes before = host.primary->content();
    host.power_cut();
    const uint64_t logged = (co_await estate.state()).bytes;
    co_await host.protect();
    const uint64_t copied = (co_await estate.state()).bytes - logged;
    EXPECT_GT(copied, 0);
    EXPECT_LT(copied, 4 * kMiB);
    EXPECT_TRUE(host.primary->content() == before);
    co_await host.expect_mirrored();
  });
}

TEST(FirstCopy, SyncsAWriteToWhatIsNotCopiedYetWhateverTheRetention) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kSize)));
    host.options.copy_rate = 10 * kKiB;
    co_await host.start();
    co_await host.volume().write(kMiB, estate.noise(64 * kKiB));
    const Bytes saved = host.primary->content();
    host.power_cut();
    EXPECT_TRUE(host.primary->content() == saved);
  });
}

TEST(FirstCopy, APowerCutJustAfterItUncoversNothingThatLooksForeign) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, 8 * kKiB);
    host.primary->tamper(make_write(0, estate.noise(8 * kKiB)));
    co_await host.primary->sync();
    host.primary->slowest = 60ms;
    co_await host.start();
    co_await parallel_for(6, 6, [&](size_t) { return host.volume().write(0, estate.noise(8 * kKiB)); });
    co_await estate.wait_until_protected();
    const Bytes saved = host.primary->content();
    host.power_cut();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == saved);
  };
  simulate(body, {}, 40);
}

TEST(FirstCopy, KeepsSavedWritesThroughAPowerCutThatOutlastsRetention) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        host.primary->tamper(make_write(0, estate.noise(kSize)));
        host.options.copy_rate = 100 * kKiB;
        co_await host.start();
        co_await host.scribble(50);
        const Bytes saved = host.primary->content();
        host.power_cut();
        co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s);
        co_await sleep_for(5min);
        co_await host.protect();
        EXPECT_TRUE(host.primary->content() == saved);
      },
      {.keep_all = 2s, .keep = {}});
}

TEST(FirstCopy, OfAHugeEmptyVolumeIsQuickAndAHugeTrimIsOneRecord) {
  simulate([](Estate& estate) -> Task<> {
    constexpr uint64_t kTiB = 1024 * kGiB;
    TestHost host(estate, 64 * kTiB);
    const Instant began = now();
    co_await host.protect();
    EXPECT_LT(now() - began, 1s);
    EXPECT_EQ(host.primary->bytes_read, 0);
    const Bytes data = estate.noise(2000);
    co_await host.volume().write(17 * kTiB - 1000, data);
    const WriteId before = (co_await estate.state()).volumes.begin()->second.last_write;
    co_await host.volume().zero(kTiB, 16 * kTiB, false);
    EXPECT_EQ((co_await estate.state()).volumes.begin()->second.last_change(), before + 1);
    const Bytes around = co_await estate.restore(co_await Estate::moment(), Range{17 * kTiB - 1000, 2000});
    EXPECT_TRUE(is_all_zero(around.slice(0, 1000)) && around.slice(1000) == data.slice(1000));
  });
}

TEST(FirstCopy, WaitsOutAnUnreadablePrimary) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary->tamper(make_write(0, estate.noise(kMiB)));
    host.primary->failing_reads = true;
    co_await host.start();
    co_await sleep_for(5s);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    host.primary->failing_reads = false;
    co_await host.expect_mirrored();
  });
}

TEST(Primary, AFailedWriteIsAGapAndHistoryFollowsThePrimary) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.primary->failing_edits = true;
    EXPECT_EQ(co_await failure_of(host.volume().write(5000, estate.noise(9000))), ErrorCode::kNoSpace);
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kResize, .size = kMiB})),
              ErrorCode::kNoSpace);
    EXPECT_EQ(co_await failure_of(estate.order({.kind = OrderKind::kResize, .size = kGiB})),
              ErrorCode::kNoSpace);
    host.primary->failing_edits = false;
    co_await host.scribble(20);
    co_await host.expect_mirrored();
    EXPECT_FALSE((co_await estate.state()).gaps.empty());
  });
}

TEST(Primary, AFailedSyncEndsServiceAndTakesNoSavedWrite) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(20);
    const Bytes saved = host.primary->content();
    host.primary->failing_syncs = true;
    EXPECT_EQ(co_await failure_of(host.volume().write(0, saved.slice(0, 100))), ErrorCode::kFailed);
    host.primary->failing_syncs = false;
    EXPECT_EQ(co_await failure_of(host.volume().flush()), ErrorCode::kFailed);
    EXPECT_EQ(co_await failure_of(host.wait_for_failure()), ErrorCode::kFailed);
    co_await host.stop();
    host.primary->power_cut();
    co_await host.protect();
    EXPECT_TRUE(host.primary->content() == saved);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(DirtyMap, RoundsOutwardToMarkAndInwardToClear) {
  DirtyMap map(1000, 16, 16);
  EXPECT_TRUE(map.mark(Range{130, 70}));
  EXPECT_FALSE(map.mark(Range{128, 1}));
  EXPECT_TRUE(map.mark(Range{990, 500}));
  map.clear({129, 200});
  EXPECT_EQ(map.next(0), Range(128, 64));
  EXPECT_EQ(map.next(192), Range(960, 40));

  DirtyMap finer(970, 8, 1000);
  finer.mark(map.store());
  EXPECT_EQ(finer.next(130), Range(130, 62));
  EXPECT_EQ(finer.next(192), Range(960, 10));
  finer.clear({0, 970});
  EXPECT_FALSE(finer.any());
}

}  // namespace
}  // namespace varve::splitter
