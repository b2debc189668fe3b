// Another program's write to a primary, and where its gap begins.
#include "next_checkpoint.h"
#include "story.h"

namespace varve::splitter {
namespace {

TEST(Proof, AWriteWhileNoSplitterRunsIsAGapFromTheFilesTimeOrTheStart) {
  for (const bool crashes : {false, true}) {
    tell([&](Story& story) -> Task<> {
      co_await sleep_for(story.estate.world.chance(0.5) ? 1s : 1min);
      co_await story.remember();
      co_await sleep_for(200ms);
      if (crashes) story.host.kill();
      if (!crashes) co_await story.host.stop();
      story.tamper(Trace::kQuiet);
      co_await story.expect_start_inside_a_gap(true);
    });
  }
}

TEST(Proof, APointJustBeforeACrashOutlastsAWriteToTheFileAfterIt) {
  const auto body = [](Story& story) -> Task<> {
    co_await sleep_for(story.estate.world.between(20s, 21s));
    co_await story.remember();
    story.host.kill();
    story.tamper(Trace::kQuiet);
    co_await story.expect_start_inside_a_gap(true);
  };
  tell(body, {Kind::kFile});
}

TEST(Proof, AWriteBesideABusySplitterIsAGapFromThatWrite) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    Scope busy;
    busy.spawn([&]() -> Task<> {
      while (true) co_await story.write(kHot);
    });
    co_await sleep_for(300ms);
    story.tamper(Trace::kAlarm);
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(300ms);
    busy.cancel();
    co_await story.expect_gap_at(after);
  });
}

TEST(Proof, AWriteBesideAnIdleSplitterNeedsNoAlarm) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await sleep_for(25s);
    story.tamper(Trace::kQuiet);
    co_await story.host.primary->sync();
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(300ms);
    co_await story.expect_gap_at(after);
  });
}

TEST(Proof, ACheckpointDoesNotEraseTheEvidenceOfAWriteThatLeftNoTrace) {
  for (const uint64_t offset : {uint64_t{0}, kCold}) {
    tell([&](Story& story) -> Task<> {
      co_await story.remember();
      co_await sleep_for(25s);
      story.host.primary->tamper(make_write(offset, story.estate.noise(10)), Trace::kNone);
      const Timestamp after = co_await Estate::moment();
      co_await sleep_for(12s);
      co_await story.expect_gap_at(after);
    });
  }
}

TEST(Proof, WhatLiesBetweenATracelessWriteAndACrashIsSuspect) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await sleep_for(25s);
    co_await story.host.stop();
    co_await story.host.start();
    co_await wait_for_checkpoint(story.host);  // One before the crash would find the write itself.
    story.host.primary->tamper(make_write(kCold, story.estate.noise(10)), Trace::kNone);
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(300ms);
    story.host.kill();
    co_await story.expect_start_inside_a_gap();
    const GroupState state = co_await story.estate.state();
    EXPECT_TRUE(find_outage(state.suspect, after) != nullptr || state.outage_at(after) != nullptr);
    EXPECT_NE(find_outage(state.suspect, story.point), nullptr) << "no comparison has followed it";
  });
}

TEST(Proof, TheVeryEndOfAFirstCopyMayBeSuspect) {
  const Timestamp copied(100s);
  const Lapse found_at_start{.outside_change = OutsideChange{copied, true, copied - 1s}};
  for (Record record : {make_record(RecordKind::kLapse, encode(found_at_start)),
                        make_record(RecordKind::kCompared, encode(Compared{.differing = 1}))}) {
    GroupState state{.time = copied, .first_point = copied};
    state.volumes[VolumeId{1}] = {
        .phase = VolumePhase::kProtected, .compared_at = copied, .clean_at = copied};
    record.volume = VolumeId{1};
    record.position = state.position + 1;
    record.time = copied + 1s;
    state.apply(record);
    EXPECT_NE(find_outage(state.suspect, copied), nullptr);
  }
}

TEST(Proof, AWriteJustBeforeACleanStopIsSeen) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await sleep_for(300ms);
    story.tamper(Trace::kAlarm);
    co_await story.host.stop();
    const Timestamp stopped = co_await Estate::moment();
    co_await story.host.start();
    co_await story.expect_gap_at(stopped);
  });
}

TEST(Proof, PagesThatAnotherProgramHasRewrittenAreKeptAndAreAGap) {
  for (const bool was_flushed : {false, true}) {
    for (const bool loses_power : {false, true}) {
      const auto body = [&](Story& story) -> Task<> {
        TestHost& host = story.host;
        co_await wait_for_checkpoint(host);
        for (int version = 0; version < 3; ++version) co_await story.write(kHot, 200 * kKiB);
        co_await sleep_for(1200ms);
        co_await story.remember();
        co_await host.volume().write(was_flushed ? kCold : kHot, story.estate.noise(200 * kKiB));
        if (loses_power) co_await sleep_for(300ms);  // The write is then known to be acknowledged.
        loses_power ? host.power_cut() : host.kill();
        if (was_flushed) story.estate.store.faults().down = true;
        const uint64_t length = was_flushed ? 10 : 200 * kKiB;
        host.primary->tamper(make_write(kHot + (was_flushed ? 77 * kKiB : 0), story.estate.noise(length)));
        const Bytes left = host.primary->content();
        co_await host.start();
        EXPECT_TRUE(host.primary->content() == left);
        story.estate.store.faults().down = false;
        if (was_flushed) co_await sleep_for(1min);  // No sample has those ten bytes.
        co_await host.expect_mirrored();
        EXPECT_EQ((co_await story.estate.state()).gaps.size(), 1);
        EXPECT_TRUE(co_await story.estate.restore(story.point) == story.content);
      };
      tell(body, {Kind::kDevice});
    }
  }
}

TEST(Proof, AWriteDuringALongCutIsAGapFromThatWrite) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await sleep_for(1s);
    story.host.cut_off();
    co_await sleep_for(5s);
    story.tamper(Trace::kAlarm);
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(3min);
    story.estate.network.heal();
    co_await sleep_for(20s);
    co_await story.expect_gap_at(after);
  });
}

TEST(Proof, AWriteInACutIsInAGapThoughTheLogsTimeHasStoodStill) {
  tell([](Story& story) -> Task<> {
    co_await story.remember();
    co_await sleep_for(1s);
    story.host.cut_off();
    co_await sleep_for(5s);
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(-10min);
    co_await sleep_for(10s);
    story.tamper(Trace::kAlarm);
    co_await sleep_for(5s);
    const Timestamp after = (co_await story.estate.state()).time;
    story.estate.network.heal();
    co_await sleep_for(20s);
    EXPECT_NE(find_outage((co_await story.estate.state()).gaps, after), nullptr);
  });
}

}  // namespace
}  // namespace varve::splitter
