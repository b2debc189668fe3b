// An acknowledged write is durable on the primary, and a start only reads it. History follows the primary
// where writes were under way, and any other difference is a gap.
#include "base/util/units.h"
#include "next_checkpoint.h"
#include "protocol/ship_messages.h"
#include "stored/timeline/retention.h"
#include "story.h"

namespace varve::splitter {
namespace {

Task<> start_without_writing(TestHost& host) {
  const uint64_t edits = host.primary->edits_begun;
  co_await host.start();
  co_await host.volume().wait_until_started();
  EXPECT_EQ(host.primary->edits_begun, edits) << "a start has written the primary";
}

Task<VolumeState> volume_state(Estate& estate) {
  co_return (co_await estate.state()).volumes.begin()->second;
}

// The log gets all of these writes, and the power fails while the primary has some part of them.
Task<> lose_power_during(Story& story, std::vector<Range> writes, bool are_zeros = false) {
  TestHost& host = story.host;
  const WriteId last = (co_await volume_state(story.estate)).last_write;
  host.primary->slowest = 10min;
  Scope writing;
  for (const Range& range : writes) {
    Task<> write = are_zeros ? host.volume().zero(range.offset, range.length, false)
                             : host.volume().write(range.offset, story.estate.noise(range.length));
    writing.spawn(deliver(std::move(write), Promise<>()));
  }
  while ((co_await volume_state(story.estate)).unacknowledged.ranges_after(last).size() < writes.size())
    co_await sleep_for(10ms);
  writing.cancel();
  host.power_cut();
  host.primary->slowest = 300us;
}

TEST(Crash, ThePrimaryHasEveryAcknowledgedWriteThoughNoneWasFlushed) {
  tell([](Story& story) -> Task<> {
    for (int round = 0; round < 5; ++round) {
      co_await story.host.scribble(50);
      const Bytes saved = story.host.primary->content();
      story.host.power_cut();
      EXPECT_TRUE(story.host.primary->content() == saved);
      co_await start_without_writing(story.host);
    }
    co_await story.expect_no_gap();
  });
}

TEST(Crash, AFlushWaitsForNothing) {
  tell([](Story& story) -> Task<> {
    co_await story.host.scribble(10);
    const Instant began = now();
    co_await story.host.volume().flush();
    EXPECT_EQ(now(), began);
  });
}

TEST(Crash, OverlappingWritesReachThePrimaryInTheOrderOfTheLog) {
  tell([](Story& story) -> Task<> {
    story.host.primary->slowest = 20ms;
    for (int round = 0; round < 5; ++round) {
      co_await parallel_for(8, 8, [&](size_t index) -> Task<> {
        co_await sleep_for(index * 1ms);
        co_await story.host.volume().write(kHot + index, story.estate.noise(kKiB));
      });
      co_await story.host.expect_mirrored();
    }
  });
}

TEST(Crash, UnderLoadHistoryEqualsThePrimaryBeforeItIsServedWithNoGap) {
  tell([](Story& story) -> Task<> {
    for (int round = 0; round < 20; ++round) {
      story.host.primary->slowest = 5ms;
      co_await race(story.host.scribble(1000), sleep_for(story.estate.world.between(0ms, 300ms)));
      story.estate.world.chance(0.5) ? story.host.kill() : story.host.power_cut();
      co_await start_without_writing(story.host);
      EXPECT_TRUE(co_await story.estate.restore(co_await Estate::moment()) == story.host.primary->content());
    }
    co_await story.expect_no_gap();
    EXPECT_THAT((co_await story.estate.state()).suspect, IsEmpty());
  });
}

// It is several frames long, and more than a splitter otherwise sends ahead.
TEST(Crash, NoTimeNamesAPartOfTheStepWithWhichHistoryFollows) {
  simulate(
      [](Estate& estate) -> Task<> {
        Story story(estate, Kind::kDevice);
        story.host.primary = std::make_unique<sim::SimPrimary>(estate.world, 16 * kMiB, Kind::kDevice);
        story.host.primary->tamper(make_write(0, estate.noise(16 * kMiB)));
        co_await story.host.protect();
        co_await lose_power_during(story, {{kMiB, 3 * kMiB}, {5 * kMiB, 100}, {8 * kMiB, 3 * kMiB}});
        estate.store.faults().down = true;
        const Position before = (co_await estate.state()).position;
        co_await start_without_writing(story.host);
        std::vector<Timestamp> times;
        for (Position from = before + 1, end = (co_await estate.state()).position; from <= end;) {
          for (const Record& record :
               co_await estate.admin.call_leader("g", ReadLogRequest{.from = from, .max_bytes = kMiB}, 5s)) {
            if (record.changes_content()) times.push_back(record.time);
            from = record.position + 1;
          }
        }
        EXPECT_EQ(times.size(), 7);
        EXPECT_LT(times.back() - times.front(), 10ns);
        estate.store.faults().down = false;
        co_await story.expect_no_gap();
      },
      {}, 1);
}

// The step is larger than a batch. Its writes overlap, so a part of it would show the older one in part.
TEST(Crash, TheStoresLatestIsNeverAPartOfTheStepWithWhichHistoryFollows) {
  simulate(
      [](Estate& estate) -> Task<> {
        Story story(estate, Kind::kDevice);
        story.host.primary = std::make_unique<sim::SimPrimary>(estate.world, 16 * kMiB, Kind::kDevice);
        story.host.primary->tamper(make_write(0, estate.noise(16 * kMiB)));
        co_await story.host.protect();
        co_await lose_power_during(story, {{0, 8 * kMiB}, {4 * kMiB, 12 * kMiB}});
        co_await estate.ship();
        const Bytes before = co_await estate.restore(co_await Estate::moment());
        co_await start_without_writing(story.host);
        const Timestamp followed = co_await Estate::moment();
        std::set<Timestamp> shipped;
        for (; shipped.empty() || *shipped.rbegin() < followed; co_await sleep_for(5ms))
          shipped.insert(
              (co_await estate.admin.call_leader("g", ShipStatusRequest{}, 5s)).shipped_until.value());
        for (const Timestamp time : shipped) {
          const Bytes image = co_await estate.restore(time);
          EXPECT_TRUE(image == before || image == story.host.primary->content());
        }
      },
      {}, 1);
}

// Every record's moment is refused, or shows the volume as it was before the start or as it is after.
Task<> expect_no_point_inside_the_step(Story& story, Task<> starting) {
  Estate& estate = story.estate;
  const Bytes before = co_await estate.restore(co_await Estate::moment());
  Position from = (co_await estate.state()).position + 1;
  estate.store.faults().down = true;
  co_await std::move(starting);
  const Timestamp followed = co_await Estate::moment();
  std::vector<Timestamp> times;
  for (const Position end = (co_await estate.state()).position; from <= end;) {
    for (const Record& record :
         co_await estate.admin.call_leader("g", ReadLogRequest{.from = from, .max_bytes = kMiB}, 5s)) {
      if (record.changes_content()) times.push_back(record.time);
      from = record.position + 1;
    }
  }
  estate.store.faults().down = false;
  EXPECT_GT(times.size(), 1);
  for (const Timestamp time : times) {
    if (co_await failure_of(estate.restore(time)) == ErrorCode::kNotRetained) continue;
    const Bytes image = co_await estate.restore(time);
    EXPECT_TRUE(image == before || image == story.host.primary->content());
    if (testing::Test::HasFailure()) co_return;
  }
  EXPECT_TRUE(co_await estate.restore(followed) == story.host.primary->content());
  EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
}

TEST(Crash, NoPointIsInsideAStepOfAnySize) {
  for (const uint64_t length : {kMiB, 17 * kMiB}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          Story story(estate, Kind::kDevice);
          story.host.primary = std::make_unique<sim::SimPrimary>(estate.world, 2 * length, Kind::kDevice);
          story.host.primary->tamper(make_write(0, Bytes(std::string(2 * length, 'x'))));
          co_await story.host.protect();
          co_await lose_power_during(story, {{0, length}, {length, length}}, true);
          co_await expect_no_point_inside_the_step(story, start_without_writing(story.host));
        },
        {}, 1);
  }
}

// As when a failover keeps only its first records. The rest follows, or the next start sends all again.
TEST(Crash, AStepThatIsCutShortHasNoPointUntilItIsWhole) {
  for (const bool starts_again : {false, true}) {
    GroupState state;
    const auto apply = [&](Record record) {
      record.position = state.position + 1;
      record.time = state.time + 1s;
      record.volume = VolumeId{1};
      state.apply(record);
      return point_at_or_before(state.time, state, {});
    };
    const Record step{.kind = RecordKind::kStep, .length = 2};
    const Record attach = make_record(RecordKind::kAttach, encode(Attach{"v", "host", Session{1}, kMiB}));
    apply(attach);
    apply(make_record(RecordKind::kSynced));
    apply(step);
    const Timestamp before = state.time + 1s - 1ns;
    EXPECT_EQ(apply(make_zero(0, 10)), before);
    EXPECT_EQ(apply(make_record(RecordKind::kSnapshot, encode(state))), before);
    if (starts_again) {
      for (const Record& record : {attach, step, make_zero(0, 10)}) EXPECT_EQ(apply(record), before);
    }
    const auto after = apply(make_zero(20, 10));
    EXPECT_EQ(after, state.time);
    EXPECT_EQ(point_at_or_before(state.time - 1ns, state, {}), before);
  }
}

TEST(Crash, AStartNeedsNeitherTheStoreNorTheJournalsRecords) {
  tell([](Story& story) -> Task<> {
    Estate& estate = story.estate;
    co_await lose_power_during(story, {{kHot, 64 * kKiB}, {100, 100}});
    co_await estate.ship();
    co_await sleep_for(16min);
    co_await estate.ship();
    estate.store.faults().down = true;
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await sleep_for(20s);
    co_await with_timeout(kOrderPollLasts + 5s, "starting", start_without_writing(story.host));
    estate.store.faults().down = false;
    co_await story.expect_no_gap();
  });
}

TEST(Crash, InAResizeCostsNoGap) {
  for (const uint64_t size : {kSize / 2, 2 * kSize}) {
    tell(
        [&](Story& story) -> Task<> {
          TestHost& host = story.host;
          co_await host.scribble(20);
          const auto before = host.primary->take_copy();
          const auto until_it_is_logged = [&]() -> Task<> {
            for (const uint64_t edits = host.primary->edits_begun; host.primary->edits_begun == edits;)
              co_await sleep_for(1us);
          };
          OrderStatus status;
          const Order order{.kind = OrderKind::kResize, .size = size};
          co_await race(dynamic_cast<Volume&>(host.volume()).carry_out(order, status), until_it_is_logged());
          host.power_cut();
          host.primary->put_back(before);
          EXPECT_EQ((co_await volume_state(story.estate)).size, size);
          co_await start_without_writing(host);
          co_await story.expect_no_gap();
        },
        {Kind::kFile});
  }
}

TEST(Crash, TheLogKeepsFewRangesHoweverMuchIsWritten) {
  tell(
      [](Story& story) -> Task<> {
        size_t most = 0;
        for (int round = 0; round < 20; ++round) {
          co_await parallel_for(200, 32, [&](size_t index) { return story.write(index * kKiB, 16); });
          most = std::max(most, (co_await volume_state(story.estate)).unacknowledged.writes.size());
        }
        EXPECT_LT(most, 600);
        co_await sleep_for(300ms);
        EXPECT_THAT((co_await volume_state(story.estate)).unacknowledged.writes, IsEmpty());
      },
      {Kind::kFile});
}

// The gap for that write is open, and its range must not be forgotten before it has been copied.
TEST(Crash, AWriteThatThePrimaryFailedIsCopiedThoughTheStateDirectoryFailedToo) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    const auto state = host.state.take_copy();
    host.state.fail_syncs(true);
    host.primary->failing_edits = host.primary->failing_reads = true;
    EXPECT_TRUE(co_await failure_of(story.write(kHot, 64 * kKiB)));
    host.primary->failing_edits = false;
    co_await story.write(kElsewhere);
    co_await sleep_for(300ms);
    host.power_cut();
    host.primary->failing_reads = false;
    host.state.fail_syncs(false);
    host.state.put_back(state);
    co_await start_without_writing(host);
    co_await host.expect_mirrored();
  });
}

TEST(Crash, AWriteThatLeftItsSectorUnreadableIsAGapUntilThatIsWritten) {
  tell([](Story& story) -> Task<> {
    co_await story.write(kHot);
    co_await lose_power_during(story, {{kHot, 4 * kKiB}, {kElsewhere, 4 * kKiB}});
    story.host.primary->bad_sector = {kHot, 512};
    co_await start_without_writing(story.host);
    co_await sleep_for(10s);
    EXPECT_EQ(co_await failure_of(story.estate.restore(co_await Estate::moment())), ErrorCode::kInGap);
    co_await story.write(kHot, 512);
    co_await story.host.expect_mirrored();
  });
}

TEST(Crash, OfAPrimaryThatHasGrownCostsOnlyTheAddedRoom) {
  tell(
      [](Story& story) -> Task<> {
        TestHost& host = story.host;
        co_await host.scribble(50);
        host.power_cut();
        host.primary->tamper(make_resize(2 * kSize), Trace::kNone);
        host.primary->tamper(make_write(kSize, story.estate.noise(100)), Trace::kNone);
        const uint64_t bytes = (co_await story.estate.state()).bytes;
        co_await start_without_writing(host);
        co_await host.expect_mirrored();
        EXPECT_LT((co_await story.estate.state()).bytes - bytes, kSize / 2);
      },
      {Kind::kDevice});
}

TEST(Crash, AGapGroupStartsWithoutItsClusterAfterAnyCrash) {
  const auto body = [](Story& story) -> Task<> {
    co_await sleep_for(1s);
    co_await lose_power_during(story, {{kHot, 4 * kKiB}});
    story.host.cut_off();
    co_await with_timeout(10s, "starting", start_without_writing(story.host));
    co_await story.write(kElsewhere);
    story.estate.network.heal();
    co_await sleep_for(20s);
    co_await story.host.expect_mirrored();
  };
  tell(body, {Kind::kFile}, {.on_overload = OverloadPolicy::kGap, .max_stall = 2s});
}

// The primary is kept, history takes it in a gap, and the moment with every saved write is pinned.
Task<> expect_divergence(Story& story, Bytes saved) {
  co_await start_without_writing(story.host);
  EXPECT_FALSE((co_await story.estate.state()).gaps.empty()) << "the start has not found it";
  co_await story.host.expect_mirrored();
  const GroupState state = co_await story.estate.state();
  const Timestamp pinned = state.volumes.begin()->second.divergences.at(0).moment_before;
  EXPECT_THAT(with_pins_of_log({}, state), testing::Contains(pinned));
  EXPECT_TRUE(co_await story.estate.restore(pinned) == saved);
}

// As by `dd`, by `restore --onto` or by a fill. It leaves no mark, and no trace that outlasts a reboot.
TEST(Divergence, AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept) {
  for (const bool is_power_cut : {false, true}) {
    for (const uint64_t length : {4 * kKiB, kSize}) {
      tell([&](Story& story) -> Task<> {
        TestHost& host = story.host;
        co_await wait_for_checkpoint(host);
        const Bytes image = host.primary->content();
        for (int round = 0; round < 3; ++round)
          co_await host.volume().write(kSize - length, story.estate.noise(length));
        const Bytes saved = host.primary->content();
        if (is_power_cut) co_await sleep_for(300ms);
        is_power_cut ? host.power_cut() : host.kill();
        host.primary->tamper(make_write(0, image), Trace::kNone);
        co_await expect_divergence(story, saved);
      });
    }
  }
}

TEST(Divergence, AnotherProgramsWriteOverAnUnflushedOneIsKeptThoughTheStoreIsDown) {
  tell([](Story& story) -> Task<> {
    co_await story.host.volume().write(kHot, story.estate.noise(4 * kKiB));
    story.host.kill();
    story.host.primary->tamper(make_write(kHot + 100, story.estate.noise(16)), Trace::kNone);
    story.estate.store.faults().down = true;
    co_await start_without_writing(story.host);
    EXPECT_EQ((co_await story.estate.state()).gaps.size(), 1);
    story.estate.store.faults().down = false;
    co_await story.host.expect_mirrored();
  });
}

// The host is busy, so the state directory lags the log.
TEST(Divergence, ADiskThatLiedAboutItsSyncsIsFoundAtTheStart) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    const auto durable = host.primary->take_copy();
    const auto state = host.state.take_copy();
    host.state.fail_syncs(true);
    co_await story.write(kHot);
    co_await sleep_for(150ms);
    const Bytes saved = host.primary->content();
    host.power_cut();
    host.state.fail_syncs(false);
    host.state.put_back(state);
    host.primary->put_back(durable);
    co_await expect_divergence(story, saved);
  });
}

TEST(Divergence, ThatOnlyAComparisonFindsPinsTheMomentBeforeToo) {
  tell([](Story& story) -> Task<> {
    co_await story.host.volume().write(kHot, story.estate.noise(10));
    const Bytes saved = story.host.primary->content();
    story.host.kill();
    story.tamper(Trace::kNone);
    co_await start_without_writing(story.host);
    co_await sleep_for(30s);
    co_await story.host.expect_mirrored();
    const VolumeState volume = co_await volume_state(story.estate);
    EXPECT_TRUE(co_await story.estate.restore(volume.divergences.at(0).moment_before) == saved);
  });
}

// Its note is as a splitter before 0.4.0 left it, whose primary had these writes only in the page cache.
Task<Bytes> crash_as_an_older_splitter(Story& story) {
  TestHost& host = story.host;
  co_await wait_for_checkpoint(host);
  const auto synced = host.primary->take_copy();
  co_await host.volume().write(kHot, story.estate.noise(4 * kKiB));
  co_await host.volume().zero(kCold, 100, false);
  host.kill();
  Note note = open_note((co_await host.state.load("g@v.note")).value());
  note.is_written_through = false;
  co_await NoteFile(host.state, "g@v.note").save(note);
  for (const char* file : {"g@v.note.tally", "g@v.note.tally-synced", "g@v.look"})
    co_await host.state.remove(file);
  const Bytes saved = host.primary->content();
  host.primary->put_back(synced);
  co_return saved;
}

Timestamp time_after(std::string_view words, std::string_view text) {
  text.remove_prefix(text.find(words) + words.size());
  return parse_time(text.substr(0, text.find_first_of(" `")));
}

TEST(OlderSplitter, APrimaryThatLacksSavedWritesIsRefusedUntilTheyAreRestored) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    const Bytes saved = co_await crash_as_an_older_splitter(story);
    const Bytes left = host.primary->content();
    std::string refusal;
    host.options.on_failure = [&](std::string_view, std::string_view why) { refusal = why; };
    for (int tries = 0; tries < 2; ++tries) {
      EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
      host.kill();
    }
    EXPECT_THAT(refusal, testing::HasSubstr(" --onto v="));
    EXPECT_TRUE(host.primary->content() == left);
    EXPECT_TRUE(co_await story.estate.restore(time_after("`varve restore g@", refusal)) == saved);
    host.primary->tamper(make_write(0, saved));
    co_await start_without_writing(host);
    co_await story.expect_no_gap();
  });
}

TEST(OlderSplitter, NoRestoreIsNamedIfNoPointHasTheLastWrite) {
  tell([](Story& story) -> Task<> {
    TestHost& host = story.host;
    co_await story.estate.set_policy(kGapPolicy);
    co_await crash_as_an_older_splitter(story);
    co_await sleep_for(5s);
    const Bytes left = host.primary->content();
    std::string refusal;
    host.options.on_failure = [&](std::string_view, std::string_view why) { refusal = why; };
    EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
    host.kill();
    EXPECT_THAT(refusal, testing::Not(testing::HasSubstr("varve restore")));
    host.options.supersedes_until = time_after("`--supersede ", refusal);
    co_await start_without_writing(host);
    co_await sleep_for(30s);
    co_await host.expect_mirrored();
    EXPECT_TRUE(host.primary->content() == left);
  });
}

// To the log and the note, a write that both journals have lost is one that was never made.
TEST(OlderSplitter, NoRestoreOntoThePrimaryIsNamedIfOnlyThatHasAWrite) {
  for (const uint64_t offset : {kHot + 10, kElsewhere}) {
    tell([&](Story& story) -> Task<> {
      TestHost& host = story.host;
      co_await crash_as_an_older_splitter(story);
      host.primary->tamper(make_write(offset, story.estate.noise(8)), Trace::kNone);
      std::string refusal;
      host.options.on_failure = [&](std::string_view, std::string_view why) { refusal = why; };
      EXPECT_EQ(co_await failure_of(host.start()), ErrorCode::kUsage);
      host.kill();
      EXPECT_THAT(refusal, testing::Not(testing::HasSubstr("=PRIMARY")));
      EXPECT_THAT(refusal, testing::HasSubstr("--onto v=ANOTHER_DISK"));
    });
  }
}

TEST(OlderSplitter, AnOperatorMayKeepSuchAPrimary) {
  tell([](Story& story) -> Task<> {
    const Bytes saved = co_await crash_as_an_older_splitter(story);
    story.host.options.supersedes_until = Timestamp::max();
    co_await expect_divergence(story, saved);
  });
}

}  // namespace
}  // namespace varve::splitter
