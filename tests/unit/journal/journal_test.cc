#include "fixture.h"
#include "world/known_issue.h"

namespace varve {
namespace {

class JournalTest : public testing::Test, public JournalRig {
 protected:
  // Returns how many records fitted.
  Task<uint64_t> fill(StreamId stream, uint64_t first, size_t size) {
    uint64_t count = 0;
    while (true) {
      const auto failure = co_await failure_of(append(stream, first + count, first + count, size));
      if (failure) {
        EXPECT_EQ(failure, ErrorCode::kNoSpace);
        co_return count;
      }
      ++count;
    }
  }
};

TEST_F(JournalTest, ASmallAppendPassesOtherStreamsLargeOnesButNotItsOwn) {
  world.run([&]() -> Task<> {
    co_await reopen(4 * Journal::kMinCapacity);
    std::vector<std::pair<StreamId, Position>> synced;
    journal->on_synced([&](StreamId stream, Position through) { synced.emplace_back(stream, through); });
    for (uint64_t position = 1; position <= 20; ++position)
      journal->queue(kFirstStream, std::array{record_at(kFirstStream, position, 512 * kKiB)});
    journal->queue(kFirstStream, std::array{record_at(kFirstStream, 21, 100)});
    journal->queue(kSecondStream, std::array{record_at(kSecondStream, 1, 100)});
    co_await sleep_for(5s);
    EXPECT_EQ(synced.front(), std::pair(kSecondStream, Position{1}));
    EXPECT_TRUE(std::ranges::is_sorted(synced.begin() + 1, synced.end()));
    EXPECT_EQ(synced.back(), std::pair(kFirstStream, Position{21}));
    co_await cut_power();
    co_await expect_records(kFirstStream, 1, 21);
    co_await expect_records(kSecondStream, 1, 1);
  });
}

TEST_F(JournalTest, ConcurrentAppendsShareASync) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 1, 100);
    co_await sleep_for(1s);
    const uint64_t before = disk.syncs();
    co_await parallel_for(50, 50, [&](size_t i) { return append({{10 + i}, {1}}, 1, 1, 4096); });
    EXPECT_EQ(disk.syncs(), before + 1);
    EXPECT_EQ(journal->streams().size(), 51U);
  });
}

TEST_F(JournalTest, TracksExtentsHolesAndSnapshots) {
  world.run([&]() -> Task<> {
    co_await reopen();
    Record snapshot = make_record(RecordKind::kSnapshot, Bytes(std::string("state")));
    snapshot.position = {5};
    co_await journal->append(kFirstStream, {snapshot});
    co_await append(kFirstStream, 6, 9, 1000);
    co_await append(kFirstStream, 12, 14, 1000);
    co_await cut_power();
    const StreamExtent& extent = journal->streams().at(kFirstStream);
    EXPECT_EQ(std::tuple(extent.first.value, extent.last.value, extent.last_snapshot.value),
              std::tuple(5, 14, 5));
    EXPECT_FALSE(journal->holds(kFirstStream, {6}, {14}));
    EXPECT_EQ((co_await journal->read(kFirstStream, {6}, kMiB)).size(), 4U);
    EXPECT_EQ((co_await journal->read(kFirstStream, {6}, 0)).size(), 1U);
    EXPECT_EQ(co_await failure_of(journal->read(kFirstStream, {10}, kMiB)), ErrorCode::kNotFound);

    co_await append(kFirstStream, 9, 12, 1000);
    co_await expect_records(kFirstStream, 6, 14);
    journal->trim(kFirstStream, {7});
    EXPECT_EQ(std::tuple(extent.first.value, extent.last.value, extent.last_snapshot.value),
              std::tuple(8, 14, 0));
    journal->trim(kFirstStream, {UINT64_MAX});
    EXPECT_TRUE(journal->streams().empty());
  });
}

TEST_F(JournalTest, ATrimCoversQueuedRecordsAndACancelledAppendStays) {
  world.run([&]() -> Task<> {
    co_await reopen();
    Scope().spawn(append(kFirstStream, 1, 1, 100));
    Scope().spawn(append(kSecondStream, 1, 1, 100));
    journal->trim(kFirstStream, {1});
    co_await journal->append(kSecondStream, {});
    EXPECT_FALSE(journal->streams().contains(kFirstStream));
    co_await expect_records(kSecondStream, 1, 1);
  });
}

TEST_F(JournalTest, APinnedSegmentDoesNotBlockReuseOfTheOthers) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kSecondStream, 1, 1, 100);
    uint64_t next = 1;
    for (int lap = 0; lap < 4; ++lap) {
      const uint64_t count = co_await fill(kFirstStream, next, 60000);
      EXPECT_GT(count * 60000, journal->capacity() * 8 / 10);
      EXPECT_LT(disk.bytes_used(), journal->capacity() * 105 / 100);
      co_await expect_records(kFirstStream, next, next + count - 1);
      next += count;
      journal->trim(kFirstStream, {next - 1});
    }
    co_await cut_power();
    co_await expect_records(kSecondStream, 1, 1);
  });
}

TEST_F(JournalTest, TakesRecordsLargerThanASegmentAgainAndAgain) {
  world.run([&]() -> Task<> {
    co_await reopen(48 * kMiB);
    for (uint64_t position = 1; position <= 3; ++position) {
      journal->trim(kFirstStream, {position - 1});
      co_await append(kFirstStream, position, position, kMaxWriteSize);
      co_await expect_records(kFirstStream, position, position);
    }
    co_await cut_power();
    co_await expect_records(kFirstStream, 3, 3);
  });
}

TEST_F(JournalTest, AChangedCapacityLosesNothing) {
  world.run([&]() -> Task<> {
    co_await reopen(64 * kMiB);
    const uint64_t count = co_await fill(kFirstStream, 1, 200000);
    co_await reopen(16 * kMiB);
    co_await expect_records(kFirstStream, 1, count);
    EXPECT_EQ(co_await fill(kSecondStream, 1, 200000), 0U);
    journal->trim(kFirstStream, {count});
    const uint64_t more = co_await fill(kSecondStream, 1, 200000);
    EXPECT_GT(more, 50U);
    co_await sleep_for(1s);
    EXPECT_LT(disk.bytes_used(), 17 * kMiB);
    co_await reopen(128 * kMiB);
    co_await expect_records(kSecondStream, 1, more);
  });
}

TEST_F(JournalTest, RestartsDoNotUseUpTheJournal) {
  world.run([&]() -> Task<> {
    for (uint64_t life = 1; life <= 100; ++life) {
      co_await cut_power();
      co_await append(kFirstStream, life, life, 100);
    }
    EXPECT_LT(journal->used(), kMiB);
    co_await expect_records(kFirstStream, 1, 100);
  });
}

TEST_F(JournalTest, OpeningReadsLittleOfAFullJournal) {
  world.run([&]() -> Task<> {
    co_await reopen(64 * kMiB);
    const uint64_t count = co_await fill(kFirstStream, 1, 16000);
    co_await sleep_for(1s);
    const uint64_t before = disk.bytes_read();
    co_await reopen(64 * kMiB);
    EXPECT_LT(disk.bytes_read() - before, 5 * kMiB);
    EXPECT_TRUE(journal->holds(kFirstStream, {1}, {count}));
  });
}

TEST_F(JournalTest, AFullDiskRefusesRecordsAndThenRecovers) {
  world.run([&]() -> Task<> {
    disk.set_space(5 * kMiB);
    co_await reopen();
    const uint64_t count = co_await fill(kFirstStream, 1, 4000);
    EXPECT_LE(journal->capacity(), 5 * kMiB);
    co_await cut_power();
    co_await expect_records(kFirstStream, 1, count);
    journal->trim(kFirstStream, {count});
    co_await append(kSecondStream, 1, 30, 100000);
    disk.set_space(kGiB);
    co_await sleep_for(11s);
    EXPECT_EQ(journal->capacity(), Journal::kMinCapacity);
    co_await append(kSecondStream, 31, 100, 100000);
    EXPECT_FALSE(journal->failed());
  });
}

TEST_F(JournalTest, ItTakesRecordsAfterRestartsThoughAnotherProgramTakesAllThatItFrees) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 1, 100);
    co_await sleep_for(1s);
    for (uint64_t life = 2; life <= 8; ++life) {
      disk.set_space(0);
      co_await cut_power();
      co_await with_timeout(10s, "an append", append(kFirstStream, life, life, 100));
      journal->trim(kFirstStream, {life - 1});
      co_await sleep_for(1s);
    }
    co_await expect_records(kFirstStream, 8, 8);
  });
}

TEST(KnownIssue, AFullDiskOfUnshippedWritesTakesNoRecordAfterARestart) {
  expect_known_issue("the append waits", [](bool stays_full) {
    JournalRig rig;
    rig.world.run([&]() -> Task<> {
      co_await rig.reopen();
      co_await rig.append(kFirstStream, 1, 1, 100);
      for (uint64_t life = 2; life <= 4; ++life) {
        co_await sleep_for(1s);
        if (stays_full) rig.disk.set_space(0);
        co_await rig.cut_power();
        const auto failure =
            co_await failure_of(with_timeout(10s, "", rig.append(kFirstStream, life, life, 100)));
        EXPECT_FALSE(failure) << "the append waits";
        if (failure) co_return;
      }
    });
  });
}

TEST_F(JournalTest, AFailedSyncIsFinal) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 3, 5000);
    disk.fail_syncs(true);
    EXPECT_EQ(co_await failure_of(append(kFirstStream, 4, 4, 5000)), ErrorCode::kFailed);
    disk.fail_syncs(false);
    EXPECT_TRUE(journal->failed());
    EXPECT_EQ(co_await failure_of(append(kFirstStream, 4, 4, 5000)), ErrorCode::kFailed);
    EXPECT_EQ(journal->streams().at(kFirstStream).last.value, 3U);
    co_await expect_records(kFirstStream, 1, 3);
  });
}

TEST_F(JournalTest, ItsIdentityOutlastsARestartButNotAWipe) {
  world.run([&]() -> Task<> {
    co_await reopen();
    const uint64_t identity = journal->identity(kFirstStream);
    co_await cut_power();
    EXPECT_EQ(journal->identity(kFirstStream), identity);
    journal.reset();
    disk.wipe();
    co_await reopen();
    EXPECT_NE(journal->identity(kFirstStream), identity);
  });
}

TEST_F(JournalTest, AJournalThatWasMadeSmallerThanWhatItHoldsHasEmergencyRoom) {
  world.run([&]() -> Task<> {
    co_await reopen(4 * Journal::kMinCapacity);
    co_await append(kFirstStream, 1, 32, kMiB);
    co_await reopen();
    EXPECT_EQ(co_await failure_of(append(kSecondStream, 1, 1, 100)), ErrorCode::kNoSpace);
    co_await journal->append(kSecondStream, {record_at(kSecondStream, 1, 100)}, Journal::Room::kEmergency);
  });
}

TEST_F(JournalTest, AMomentWithoutDescriptorsIsNoFailure) {
  world.run([&]() -> Task<> {
    co_await reopen();
    disk.fail_opens(true);
    const auto mending = runtime().at(now() + 5s, [&] { disk.fail_opens(false); });
    co_await append(kFirstStream, 1, 40, 64 * kKiB);
    EXPECT_FALSE(journal->failed());
    co_await expect_records(kFirstStream, 1, 40);
  });
}

}  // namespace
}  // namespace varve
