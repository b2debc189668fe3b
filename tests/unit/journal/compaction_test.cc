// A stream that is never trimmed shares every segment with one that is.
#include "fixture.h"

namespace varve {
namespace {

class JournalCompaction : public testing::Test, public JournalRig {
 protected:
  // Each round adds a small record to the first stream, and a large one to the second, which it trims.
  Task<> write(uint64_t rounds) {
    for (const uint64_t end = written_ + rounds; written_ < end; co_await sleep_for(50ms)) {
      ++written_;
      co_await append(kFirstStream, written_, written_, 500);
      co_await append(kSecondStream, written_, written_, 64 * kKiB);
      journal->trim(kSecondStream, {written_});
    }
  }

  uint64_t written_ = 0;
};

TEST_F(JournalCompaction, AStuckStreamHoldsOnlyItsOwnRoom) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await write(1000);
    EXPECT_LT(journal->used(), journal->capacity() / 2);
    co_await expect_records(kFirstStream, 1, written_);
    EXPECT_FALSE(journal->streams().contains(kSecondStream));
  });
}

TEST_F(JournalCompaction, APowerCutAtAnyMomentLosesNothing) {
  world.run([&]() -> Task<> {
    co_await reopen();
    for (int cut = 0; cut < 20; ++cut) {
      co_await write(100);
      // Only the compactor reads.
      const uint64_t read = disk.bytes_read();
      for (const Instant end = now() + 3s; disk.bytes_read() == read && now() < end;)
        co_await sleep_for(200us);
      co_await sleep_for(world.between(0ms, 5ms));
      co_await cut_power();
      EXPECT_FALSE(disowns(kFirstStream));
      co_await expect_records(kFirstStream, 1, written_);
      journal->trim(kSecondStream, {written_});
    }
  });
}

TEST_F(JournalCompaction, RecordsThatAreTrimmedMeanwhileStayAway) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await write(90);
    Scope writing;
    writing.spawn(write(100'000));
    for (uint64_t through = 1; through < 20; ++through) {
      const uint64_t read = disk.bytes_read();
      while (disk.bytes_read() == read) co_await sleep_for(100us);
      journal->trim(kFirstStream, {through});
      co_await sleep_for(100ms);
      EXPECT_EQ(journal->streams().at(kFirstStream).first.value, through + 1);
    }
  });
}

}  // namespace
}  // namespace varve
