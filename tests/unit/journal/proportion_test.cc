// What a read costs stays in proportion to what it returns.
#include "fixture.h"

namespace varve {
namespace {

std::vector<Record> records_of(StreamId stream, uint64_t first, uint64_t last, size_t size) {
  std::vector<Record> records;
  for (; first <= last; ++first) records.push_back(record_at(stream, first, size));
  return records;
}

TEST(Proportion, ABacklogThatCameAfterItsTailIsReadOnce) {
  constexpr uint64_t kBacklog = 10'000;
  constexpr size_t kSize = 512;
  JournalRig rig;
  rig.world.run([&]() -> Task<> {
    co_await rig.reopen(4 * Journal::kMinCapacity);
    co_await rig.append(kFirstStream, kBacklog + 1, kBacklog + 1, kSize);
    for (uint64_t first = 1; first < kBacklog; first += 1000)
      co_await rig.journal->fill_in(kFirstStream, records_of(kFirstStream, first, first + 999, kSize),
                                    Journal::Room::kOrdinary);
    co_await sleep_for(5s);
    const uint64_t before = rig.disk.bytes_read();
    co_await rig.expect_records(kFirstStream, 1, kBacklog + 1);
    EXPECT_LT(rig.disk.bytes_read() - before, 2 * kBacklog * kSize);
  });
}

TEST(Proportion, ARecordThatReplacesAnotherInItsSegmentIsTheOneThatIsRead) {
  JournalRig rig;
  rig.world.run([&]() -> Task<> {
    co_await rig.reopen();
    co_await rig.append(kFirstStream, 1, 9, 100);
    co_await rig.journal->fill_in(kFirstStream, records_of(kFirstStream, 5, 5, 200),
                                  Journal::Room::kOrdinary);
    const std::vector<Record> records = co_await rig.journal->read(kFirstStream, {1}, kMiB);
    EXPECT_EQ(records.size(), 9U);
    for (const Record& record : records)
      EXPECT_EQ(record.length, record.position == Position{5} ? 200U : 100U);
  });
}

TEST(Proportion, RecordsKeepNoOtherStreamsBytesAlive) {
  constexpr uint64_t kRecords = 10;
  constexpr size_t kSize = 512;
  JournalRig rig;
  rig.world.run([&]() -> Task<> {
    co_await rig.reopen();
    for (uint64_t position = 1; position <= kRecords; ++position) {
      co_await rig.append(kFirstStream, position, position, kSize);
      co_await rig.append(kSecondStream, position, position, 15 * kKiB);
    }
    const std::vector<Record> records = co_await rig.journal->read(kFirstStream, {1}, kMiB);
    EXPECT_EQ(records.size(), kRecords);
    const auto address = [](const Record& record) { return std::bit_cast<uintptr_t>(record.payload.data()); };
    EXPECT_LT(address(records.back()) - address(records.front()), 2 * kRecords * kSize);
    co_await rig.expect_records(kFirstStream, 1, kRecords);
  });
}

}  // namespace
}  // namespace varve
