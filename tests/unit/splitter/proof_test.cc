// What is no outside write opens no gap, and what cannot be proven is compared.
#include "story.h"

namespace varve::splitter {
namespace {

TEST(Proof, ChangedMetadataStartsAComparisonAndNoGap) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.expect_no_gap();
    co_await host.stop();
    host.primary->bytes_read = 0;
    co_await host.start();
    co_await story.expect_no_gap();
    EXPECT_EQ(host.primary->bytes_read, 0);
    co_await host.stop();
    host.primary->change_metadata();
    co_await host.start();
    co_await story.expect_no_gap();
    EXPECT_GT(host.primary->bytes_read, 0);
  });
}

TEST(Proof, WhatNoEvidenceShowsAfterABusyCrashTheComparisonFinds) {
  tell([](Story& story) -> Task<> {
    co_await story.host.volume().write(kHot, story.estate.noise(10));
    story.host.kill();
    story.tamper(Trace::kQuiet);
    co_await story.host.start();
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
  });
}

TEST(Proof, AJumpOfTheHostsClockIsNoGap) {
  for (const Duration jump : {Duration(3min), Duration(-3min), Duration(24h)}) {
    simulate([&](Estate& estate) -> Task<> {
      sim::Process& machine = estate.world.add_process("host");
      const auto live = [&]() -> Task<> {
        Story story(estate, Kind::kFile);
        co_await story.host.protect();
        story.host.primary->slowest = 20ms;
        for (int round = 0; round < 20; ++round) {
          const auto timer = runtime().at(now() + estate.world.between(0ms, 100ms),
                                          [&] { machine.shift_wall_clock(round % 2 == 0 ? jump : -jump); });
          co_await race(story.host.scribble(1000), sleep_for(100ms));
          estate.world.chance(0.5) ? story.host.kill() : story.host.power_cut();
          co_await story.host.start();
        }
        co_await story.expect_no_gap();
      };
      const Promise<> done;
      Scope life;
      machine.enter([&] { life.spawn(deliver(live(), done)); });
      co_await done.get();
    });
  }
}

TEST(Proof, ManyFailuresOfOnePrimaryAreOneGap) {
  const auto body = [](Story& story) -> Task<> {
    co_await story.remember();
    for (int i = 0; i < 100; ++i) {
      story.host.primary->failing_edits = true;
      EXPECT_EQ(co_await failure_of(story.write(kHot)), ErrorCode::kNoSpace);
      story.host.primary->failing_edits = false;
      co_await story.write(kCold);
      co_await sleep_for(story.estate.world.between(0s, 1s));
    }
    const Timestamp inside = co_await Estate::moment();
    co_await story.expect_gap_at(inside);
    EXPECT_EQ((co_await story.estate.state()).gaps.size(), 1);
  };
  tell(body, {Kind::kFile});
}

TEST(Proof, AWriteWhoseSyncFailedIsNotAcknowledgedAndIsNoOutsideWrite) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    host.primary->failing_syncs = true;
    EXPECT_TRUE(co_await failure_of(host.volume().write(kHot, story.estate.noise(4 * kKiB))));
    co_await failure_of(host.wait_for_failure());
    host.power_cut();
    host.primary->failing_syncs = false;
    const Bytes left = host.primary->content();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == left);
    co_await story.expect_no_gap();
    EXPECT_THAT((co_await story.estate.state()).suspect, IsEmpty());
  };
  tell(body, {Kind::kFile});
}

TEST(Proof, AnEqualCountDoesNotProveADeviceThatWasStoppedForAWhile) {
  const auto body = [](Story& story) -> Task<> {
    co_await story.host.stop();
    story.tamper(Trace::kNone);
    co_await sleep_for(1min);
    co_await story.host.start();
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
  };
  tell(body, {Kind::kDevice});
}

TEST(Proof, ACopyThatForestallsAComparisonLeavesItsPointsSuspect) {
  tell([](Story& story) -> Task<> {
    co_await story.host.volume().write(kHot, story.estate.noise(10));
    story.host.kill();
    story.tamper(Trace::kNone);
    co_await story.host.start();
    const Timestamp lacking = co_await Estate::moment();
    co_await sleep_for(1s);
    story.host.primary->tamper(make_write(kCold, story.estate.noise(10)), Trace::kAlarm);
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
    EXPECT_NE(find_outage((co_await story.estate.state()).suspect, lacking), nullptr);
  });
}

TEST(Proof, AChangeIsDatedThoughTheNodesAnswerSlowly) {
  for (const bool is_slow : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.stop();
      co_await sleep_for(10s);
      host.primary->tamper(make_write(0, estate.noise(8)));
      co_await sleep_for(10s);
      const Timestamp after = co_await Estate::moment();
      const Session last = (co_await estate.state()).volumes.begin()->second.session;
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_return co_await host.start();
        // It notes a new session just before it asks to attach.
        while (open_note((co_await host.state.load("g@v.note")).value()).sessions.back() == last)
          co_await sleep_for(10us);
        for (const auto& [name, machine] : estate.machines)
          estate.network.back_off(name, "host", is_slow ? 1s : 0s, 2300ms);
      });
      co_await sleep_for(1min);
      co_await host.expect_mirrored();
      const GroupState state = co_await estate.state();
      EXPECT_TRUE(find_outage(state.gaps, after) || find_outage(state.suspect, after));
      EXPECT_NE(find_outage(state.gaps, after), nullptr) << "a moment after the change is not refused";
    });
  }
}

}  // namespace
}  // namespace varve::splitter
