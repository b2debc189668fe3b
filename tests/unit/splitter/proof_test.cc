// A splitter proves that its primary is history's own, or there is a gap.
#include "estate.h"

namespace varve::splitter {
namespace {

using Kind = sim::SimPrimary::Kind;
using Trace = sim::SimPrimary::Trace;
using testing::IsEmpty;

// Away from the sampled pages, which would give a change away by themselves.
constexpr uint64_t kCold = 256 * kKiB;
constexpr uint64_t kHot = 512 * kKiB;
constexpr uint64_t kElsewhere = 768 * kKiB;

struct Story {
  Story(Estate& in, Kind of) : estate(in), kind(of), host(in) {
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kSize, kind);
  }

  Task<> write(uint64_t offset, size_t length = 4 * kKiB) {
    co_await host.volume().write(offset, estate.noise(length));
    co_await host.volume().flush();
  }

  void tamper(Trace trace) { host.primary->tamper(make_write(kElsewhere, estate.noise(10)), trace); }

  // A moment that must stay a point.
  Task<> remember() {
    content = host.primary->content();
    point = co_await Estate::moment();
  }

  // The primary has just been changed, and no splitter runs. `is_dated` if a file's time tells when.
  Task<> expect_start_inside_a_gap(bool is_dated = false) {
    const Bytes changed = host.primary->content();
    const Timestamp meanwhile = co_await Estate::moment();
    const Bytes history = co_await estate.restore(meanwhile);
    co_await sleep_for(5s);
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == changed) << "the primary was overwritten";
    if (is_dated && kind == Kind::kFile) co_return co_await expect_gap_at(meanwhile);
    co_await host.expect_mirrored();
    const GroupState state = co_await estate.state();
    EXPECT_TRUE(!state.gaps.empty() && state.gaps.back().from > meanwhile + 5s);
    EXPECT_NE(find_outage(state.suspect, meanwhile), nullptr);
    EXPECT_TRUE(co_await estate.restore(meanwhile) == history);
    EXPECT_TRUE(co_await estate.restore(point) == content);
  }

  Task<> expect_gap_at(Timestamp time) {
    co_await host.expect_mirrored();
    EXPECT_TRUE(find_outage((co_await estate.state()).gaps, time) != nullptr);
    EXPECT_EQ(co_await failure_of(estate.restore(time)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(point) == content);
  }

  Task<> expect_no_gap() {
    co_await sleep_for(30s);
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  }

  Estate& estate;
  Kind kind;
  TestHost host;
  Timestamp point;
  Bytes content;
};

void tell(const std::function<Task<>(Story&)>& body, std::vector<Kind> kinds = {Kind::kFile, Kind::kDevice},
          const GroupPolicy& policy = {}) {
  for (const Kind kind : kinds) {
    SCOPED_TRACE(kind == Kind::kFile ? "a file" : "a device");
    const auto begin = [&](Estate& estate) -> Task<> {
      Story story(estate, kind);
      co_await story.host.protect();
      co_await story.write(kCold);
      co_await body(story);
    };
    simulate(begin, policy, 2);
  }
}

TEST(Proof, APrimaryThatAloneWentBackIsKeptThoughItsLastPagesWereWrittenAgain) {
  tell([](Story& story) -> Task<> {
    const auto snapshot = story.host.primary->take_copy();
    co_await story.write(kCold);
    for (int i = 0; i < 300; ++i) {
      co_await story.write(kHot + (i % 20 * 4 * kKiB));
      co_await sleep_for(80ms);
    }
    co_await story.remember();
    for (int i = 0; i < 20; ++i) co_await story.host.volume().zero(kHot + (i * 4 * kKiB), 4 * kKiB, false);
    story.host.power_cut();
    story.host.primary->put_back(snapshot);
    co_await sleep_for(1s);
    co_await story.expect_start_inside_a_gap();
  });
}

TEST(Proof, APrimaryThatLacksTheLastFlushIsNotRolledForward) {
  for (const bool loses_power : {false, true}) {
    tell([&](Story& story) -> Task<> {
      const auto snapshot = story.host.primary->take_copy();
      co_await story.remember();
      co_await story.write(kHot);
      if (loses_power) co_await sleep_for(1200ms);
      loses_power ? story.host.power_cut() : story.host.kill();
      story.host.primary->put_back(snapshot);
      co_await story.expect_start_inside_a_gap();
    });
  }
}

// The snapshot is taken at each step of a start, and then while it serves.
TEST(Proof, AHostThatWentBackStaysBack) {
  for (const Duration delay : {0ms, 2ms, 4ms, 6ms, 9ms, 15ms, 11'000ms}) {
    tell(
        [&](Story& story) -> Task<> {
          TestHost& host = story.host;
          sim::World& world = story.estate.world;
          co_await host.stop();
          sim::SimDisk::Image state;
          sim::SimPrimary::Content primary;
          co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
            if (part == 0) co_return co_await host.start();
            co_await sleep_for(delay);
            state = host.state.take_copy();
            primary = host.primary->take_copy();
          });
          co_await story.write(kHot);
          co_await story.remember();
          if (world.chance(0.5)) {
            co_await host.stop();
          } else {
            co_await sleep_for(300ms);  // A snapshot that lacks less passes for a power cut.
            host.power_cut();
          }
          host.state.put_back(state);
          if (world.chance(0.7)) host.primary->put_back(primary);
          co_await story.expect_start_inside_a_gap();
        },
        {Kind::kDevice});
  }
}

TEST(Proof, AHostThatWentBackToJustBeforeItsStopIsSuspectFromTheStop) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.remember();
    co_await host.stop();
    co_await host.start();
    const auto state = host.state.take_copy();
    const auto primary = host.primary->take_copy();
    co_await story.write(kHot);
    co_await host.stop();
    host.state.put_back(state);
    host.primary->put_back(primary);
    const Timestamp changed = co_await Estate::moment();
    co_await sleep_for(1s);
    host.primary->change_metadata();
    co_await story.expect_start_inside_a_gap();
    EXPECT_NE(find_outage((co_await story.estate.state()).suspect, changed), nullptr);
  };
  tell(body, {Kind::kFile});
}

TEST(Proof, AHostThatWentBackIntoAGapAndStartsAloneOpensItsGapAtTheStop) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    host.cut_off();
    co_await story.write(kHot);
    const auto state = host.state.take_copy();
    const auto primary = host.primary->take_copy();
    story.estate.network.heal();
    co_await story.estate.wait_until_protected();
    co_await story.write(kHot);
    co_await story.remember();
    co_await host.stop();
    host.state.put_back(state);
    host.primary->put_back(primary);
    host.cut_off();
    co_await host.start();
    co_await story.write(kElsewhere);
    const Timestamp alone = co_await Estate::moment();
    story.estate.network.heal();
    co_await sleep_for(20s);
    co_await story.expect_gap_at(alone);
  };
  tell(body, {Kind::kFile}, kGapPolicy);
}

TEST(Proof, ALaterOutsideWriteDoesNotHideWhatAHostWroteAlone) {
  for (const bool is_away : {false, true}) {
    const auto body = [&](Story& story) -> Task<> {
      TestHost& host = story.host;
      co_await story.remember();
      co_await host.stop();
      host.cut_off();
      co_await host.start();
      co_await story.write(kElsewhere);
      const Timestamp alone = co_await Estate::moment();
      co_await sleep_for(2min);
      if (is_away) host.kill();
      story.tamper(Trace::kQuiet);
      if (is_away) co_await host.start();
      co_await sleep_for(1min);
      story.estate.network.heal();
      co_await sleep_for(20s);
      co_await story.expect_gap_at(alone);
    };
    tell(body, {Kind::kFile}, kGapPolicy);
  }
}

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

TEST(Proof, MomentsBeforeAStoppedHostIsRestoredStayPoints) {
  enum class Mend : uint8_t { kWritten, kReplaced, kReverted, kStateReverted };
  for (const Mend mend : {Mend::kWritten, Mend::kReplaced, Mend::kReverted, Mend::kStateReverted}) {
    tell([&](Story& story) -> Task<> {
      TestHost& host = story.host;
      const auto state = host.state.take_copy();
      const auto snapshot = host.primary->take_copy();
      co_await story.write(kHot);
      co_await sleep_for(2s);
      if (story.estate.world.chance(0.5)) co_await host.stop();
      host.kill();
      co_await sleep_for(1min);
      co_await story.remember();
      co_await sleep_for(1min);
      if (mend == Mend::kWritten) story.tamper(Trace::kQuiet);
      if (mend == Mend::kReplaced) {
        host.primary = std::make_unique<sim::SimPrimary>(story.estate.world, kSize, story.kind);
        host.primary->tamper(make_write(0, story.content));
      }
      if (mend == Mend::kReverted) host.primary->put_back(snapshot);
      if (mend == Mend::kStateReverted) host.state.put_back(state);
      co_await story.expect_start_inside_a_gap(mend == Mend::kWritten);
      EXPECT_NE(find_outage((co_await story.estate.state()).suspect, story.point), nullptr);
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
    co_await story.host.primary->sync(false);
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
    story.host.primary->tamper(make_write(kCold, story.estate.noise(10)), Trace::kNone);
    const Timestamp after = co_await Estate::moment();
    co_await sleep_for(300ms);
    story.host.kill();
    co_await story.expect_start_inside_a_gap();
    const GroupState state = co_await story.estate.state();
    EXPECT_TRUE(find_outage(state.suspect, after) != nullptr || state.outage_at(after) != nullptr);
    EXPECT_EQ(find_outage(state.suspect, story.point), nullptr);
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

TEST(KnownPages, OneThatLosesItsSlotWhileItIsReadIsNotCalledIntactIfItDiffers) {
  tell(
      [](Story& story) -> Task<> {
        KnownPages pages;
        sim::SimPrimary primary(story.estate.world, kSize);
        const auto write = [&](uint64_t offset) {
          const Edit edit{make_write(offset, story.estate.noise(100))};
          pages.before_edits({&edit, 1});
          primary.tamper(edit.record);
          pages.after_edits(true);
        };
        write(kCold);
        write(kHot);
        primary.tamper(make_write(kCold, story.estate.noise(10)));
        std::vector<Page> intact;
        Scope reading;
        reading.spawn([&]() -> Task<> { co_await pages.read_again(primary, intact); });
        co_await yield();
        for (uint64_t page = 0; page < 100; ++page) write(kElsewhere + page * kKiB);
        co_await reading.join();
        EXPECT_THAT(ranges_of(intact), testing::ElementsAre(Range{kHot, 100}));
      },
      {Kind::kFile});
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

TEST(Proof, ACloneDoesNotDisplaceItsOriginal) {
  for (const bool has_its_memory : {false, true}) {
    const auto body = [&](Story& story) -> Task<> {
      TestHost clone(story.estate);
      clone.state.put_back(story.host.state.take_copy());
      if (has_its_memory) {  // It has the same boot, and the same file.
        clone.primary = std::make_unique<sim::SimPrimary>(*story.host.primary);
        co_await sleep_for(5s);
      }
      EXPECT_EQ(co_await failure_of(clone.start()), ErrorCode::kDenied);
      co_await story.write(kHot);
      co_await story.expect_no_gap();
    };
    tell(body, {Kind::kFile});
  }
}

TEST(Proof, ACloneDoesNotDisplaceItsOriginalDuringAFailover) {
  for (const Duration lead : {0ms, 500ms, 1000ms, 1500ms}) {
    const auto body = [&](Story& story) -> Task<> {
      Estate& estate = story.estate;
      TestHost clone(estate);
      clone.state.put_back(story.host.state.take_copy());
      const Address leader = (co_await estate.admin.locate("g", 10s)).leader;
      const NodeName silent = leader.substr(0, leader.find(':'));
      for (const char* other : {"n1", "n2", "n3", "host", "admin"}) estate.network.cut(silent, other);
      co_await sleep_for(lead);
      EXPECT_EQ(co_await failure_of(clone.start()), ErrorCode::kDenied);
      co_await story.write(kHot);
      co_await story.expect_no_gap();
    };
    tell(body, {Kind::kFile});
  }
}

TEST(Proof, PagesThatAnotherProgramHasRewrittenAreNotRolledOver) {
  for (const bool was_flushed : {false, true}) {
    for (const bool loses_power : {false, true}) {
      const auto body = [&](Story& story) -> Task<> {
        TestHost& host = story.host;
        for (int version = 0; version < 3; ++version) co_await story.write(kHot, 200 * kKiB);
        co_await sleep_for(1200ms);
        co_await story.remember();
        co_await host.volume().write(was_flushed ? kCold : kHot, story.estate.noise(200 * kKiB));
        loses_power ? host.power_cut() : host.kill();
        if (was_flushed) story.estate.store.faults().down = true;
        const uint64_t length = was_flushed ? 10 : 200 * kKiB;
        host.primary->tamper(make_write(kHot + (was_flushed ? 77 * kKiB : 0), story.estate.noise(length)));
        const Bytes left = host.primary->content();
        co_await host.start();
        EXPECT_TRUE(host.primary->content() == left);
        story.estate.store.faults().down = false;
        co_await host.expect_mirrored();
        EXPECT_EQ((co_await story.estate.state()).gaps.size(), 1);
        EXPECT_TRUE(co_await story.estate.restore(story.point) == story.content);
      };
      tell(body, {Kind::kDevice});
    }
  }
}

TEST(Proof, AWriteThatTheKernelDroppedIsRolledForwardAndIsNoOutsideWrite) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await host.volume().write(kHot, story.estate.noise(4 * kKiB));
    const Bytes saved = host.primary->content();
    host.primary->tamper(make_zero(kHot, 4 * kKiB), Trace::kNone);
    host.primary->failing_syncs = true;
    co_await failure_of(host.wait_for_failure());
    host.kill();
    host.primary->failing_syncs = false;
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == saved);
    co_await story.expect_no_gap();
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

TEST(Proof, WritesMadeAloneAreRefusedThoughTheNoteHasForgottenThem) {
  const auto body = [](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.remember();
    co_await host.stop();
    const auto state = host.state.take_copy();
    host.cut_off();
    co_await host.start();
    co_await story.write(kHot);
    const Timestamp alone = co_await Estate::moment();
    co_await sleep_for(10s);
    co_await story.write(kElsewhere);
    host.kill();
    host.state.put_back(state);
    story.estate.network.heal();
    co_await host.start();
    co_await story.expect_gap_at(alone);
  };
  tell(body, {Kind::kFile, Kind::kDevice}, kGapPolicy);
}

}  // namespace
}  // namespace varve::splitter
