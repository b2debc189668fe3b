// In a busy region the primary gets a write while the log is still saving it.
#include "story.h"

namespace varve::splitter {
namespace {

Task<> keep_busy(Story& story) {
  for (const Instant end = now() + 700ms; now() < end;) co_await story.write(kHot);
}

// The primary has this write, and the log cannot get it.
struct Stranded {
  Task<> begin(Story& story, uint64_t offset = kElsewhere) {
    co_await keep_busy(story);
    story.host.cut_off();
    content = story.estate.noise(4 * kKiB);
    tasks.spawn(deliver(story.host.volume().write(offset, content), answer));
    co_await sleep_for(1s);
    is_on_primary = story.host.primary->peek({offset, content.size()}) == content;
  }

  Bytes content;
  bool is_on_primary = false;
  Promise<> answer;
  Scope tasks;
};

TEST(EarlyWrite, IsNeitherAnsweredNorReadUntilItIsSaved) {
  tell([](Story& story) -> Task<> {
    Stranded write;
    co_await write.begin(story);
    EXPECT_TRUE(write.is_on_primary);
    const Promise<Bytes> read;
    write.tasks.spawn(deliver(story.host.volume().read(kElsewhere, 4 * kKiB), read));
    co_await story.host.volume().read(kHot, 4 * kKiB);
    co_await sleep_for(1s);
    EXPECT_FALSE(write.answer.settled());
    EXPECT_FALSE(read.settled());
    story.estate.network.heal();
    co_await write.answer.get();
    EXPECT_TRUE(co_await read.get() == write.content);
    co_await story.expect_no_gap();
  });
}

TEST(EarlyWrite, ReachesHistoryAfterACrashWithNoGap) {
  for (const bool loses_power : {false, true}) {
    tell([&](Story& story) -> Task<> {
      Stranded write;
      co_await write.begin(story);
      EXPECT_TRUE(write.is_on_primary);
      write.tasks.cancel();
      story.estate.network.reset_connections("host");
      loses_power ? story.host.power_cut() : story.host.kill();
      story.estate.network.heal();
      co_await sleep_for(20s);
      const Range range{kElsewhere, write.content.size()};
      EXPECT_TRUE(is_all_zero(co_await story.estate.restore(co_await Estate::moment(), range)));
      co_await story.host.start();
      co_await story.host.expect_mirrored();
      co_await story.expect_no_gap();
    });
  }
}

TEST(EarlyWrite, HidesNoOtherProgramsWriteAfterAKill) {
  tell([](Story& story) -> Task<> {
    co_await keep_busy(story);
    co_await story.remember();
    story.host.kill();
    story.host.primary->tamper(make_write(kHot, story.estate.noise(10)));
    co_await story.host.start();
    co_await story.host.expect_mirrored();
    EXPECT_EQ((co_await story.estate.state()).gaps.size(), 1);
  });
}

// Nothing tells those bytes from a write that the log never got.
TEST(EarlyWrite, HidesAnotherProgramsWriteToItsRegionAfterAPowerCutButEarlierPointsStay) {
  tell([](Story& story) -> Task<> {
    co_await keep_busy(story);
    co_await story.remember();
    story.host.power_cut();
    story.host.primary->tamper(make_write(kHot, story.estate.noise(10)));
    co_await story.host.start();
    co_await story.expect_no_gap();
    EXPECT_TRUE(co_await story.estate.restore(story.point) == story.content);
  });
}

TEST(EarlyWrite, IsNotMadeOutsideTheNotedRegions) {
  simulate([](Estate& estate) -> Task<> {
    Story story(estate, Kind::kFile);
    story.host.primary = std::make_unique<sim::SimPrimary>(estate.world, 9 * kMiB);
    co_await story.host.protect();
    Stranded write;
    co_await write.begin(story, (8 * kMiB) - kKiB);
    EXPECT_TRUE(is_all_zero(story.host.primary->peek({7 * kMiB, 2 * kMiB})));
  });
}

TEST(EarlyWrite, IsAnsweredInsideAGapOnceItsSplitterGoesAlone) {
  const auto body = [](Story& story) -> Task<> {
    Stranded write;
    co_await write.begin(story);
    EXPECT_TRUE(write.is_on_primary);
    co_await write.answer.get();
    const Timestamp answered = co_await Estate::moment();
    story.host.power_cut();
    story.estate.network.heal();
    co_await story.host.start();
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(story.estate.restore(answered)), ErrorCode::kInGap);
  };
  tell(body, {Kind::kFile}, kGapPolicy);
}

}  // namespace
}  // namespace varve::splitter
