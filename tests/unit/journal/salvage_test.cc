#include "base/runtime/scope.h"
#include "base/util/defer.h"
#include "fixture.h"

namespace varve {
namespace {

constexpr size_t kSize = 100 * kKiB;

class SalvageTest : public testing::Test, protected JournalRig {
 protected:
  void run(std::function<Task<>()> test) {
    world.run([&]() -> Task<> {
      const Defer close([&] { journal.reset(); });
      co_await reopen();
      co_await test();
    });
  }

  Task<> append_and_trim(uint64_t first, uint64_t last) {
    for (; first <= last; ++first) {
      co_await append(kFirstStream, first, first, kSize);
      journal->trim(kFirstStream, {first});
      EXPECT_LT(journal->used(), kMiB);
      EXPECT_EQ(journal->capacity(), Journal::kMinCapacity);
    }
    co_await sleep_for(1s);
  }

  Task<size_t> count_salvaged(Position from = {}) {
    for (size_t count = 0;;) {
      const auto records = co_await journal->salvage(kFirstStream.group, from, kMiB);
      if (records.empty()) co_return count;
      for (const Record& record : records)
        EXPECT_TRUE(encode(record) == encode(record_at(kFirstStream, record.position.value, kSize)));
      count += records.size();
      from = records.back().position + 1;
    }
  }
};

TEST_F(SalvageTest, TrimmedRecordsOutlastRestartsButAreNoPartOfTheLog) {
  run([&]() -> Task<> {
    co_await append_and_trim(1, 100);
    for (int restarts = 0; restarts < 3; ++restarts) {
      EXPECT_EQ(co_await count_salvaged(), 100);
      co_await cut_power();
      EXPECT_EQ(co_await count_salvaged(), 100);
      EXPECT_FALSE(journal->holds(kFirstStream, {90}, {90}));
      EXPECT_LT(journal->used(), kMiB);
      journal->trim(kFirstStream, {100});
      co_await sleep_for(1s);
    }
  });
}

TEST_F(SalvageTest, TheOldestGiveWayEvenWhileTheyAreRead) {
  run([&]() -> Task<> {
    const auto keep_reading = [&]() -> Task<> {
      while (true) {
        co_await count_salvaged();
        co_await sleep_for(1ms);
      }
    };
    co_await race(append_and_trim(1, 500), keep_reading());
    EXPECT_EQ(co_await count_salvaged({401}), 100);
    EXPECT_LT(disk.bytes_used(), Journal::kMinCapacity * 105 / 100);
  });
}

TEST_F(SalvageTest, TheyGiveWayOnAFullDiskAndCostNoCapacity) {
  disk.set_space(6 * kMiB);
  run([&]() -> Task<> {
    co_await append_and_trim(1, 300);
    EXPECT_EQ(co_await count_salvaged({281}), 20);
  });
}

TEST_F(SalvageTest, DamageToThemCostsNothingElse) {
  run([&]() -> Task<> {
    co_await append_and_trim(1, 100);
    journal.reset();
    disk.flip_bit("journal-000001.segment", 1000);
    disk.flip_bit("journal-000002.table", 20);
    co_await disk.remove("journal-000003.segment");
    co_await reopen();
    EXPECT_FALSE(disowns(kFirstStream));
    EXPECT_GE(co_await count_salvaged(), 85);
    co_await append_and_trim(101, 300);
  });
}

}  // namespace
}  // namespace varve
