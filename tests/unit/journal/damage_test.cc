#include <algorithm>

#include "fixture.h"
#include "node/journal/batch.h"
#include "node/journal/fixed.h"

namespace varve {
namespace {

constexpr auto kFirstSegment = "journal-000001.segment";
constexpr uint64_t kBlock = journal::kBlock;

class JournalDamage : public testing::Test, public JournalRig {
 protected:
  // Record N is then block N - 1 of the first segment.
  Task<> write_ten_blocks() {
    co_await reopen();
    co_await append(kFirstStream, 1, 10, 3000);
  }

  void edit_disk(const std::function<void(sim::SimDisk::Image&)>& edit) {
    journal.reset();
    auto image = disk.take_copy();
    edit(image);
    disk.put_back(image);
  }
};

TEST_F(JournalDamage, InTheMiddleIsNotTakenForATornTail) {
  for (const uint64_t offset : {3, 40, 60, 2000}) {
    disk.wipe();
    world.run([&]() -> Task<> {
      co_await write_ten_blocks();
      disk.flip_bit(kFirstSegment, (4 * kBlock) + offset);
      for (int restart = 0; restart < 3; ++restart) {
        co_await cut_power();
        EXPECT_FALSE(disowns(kFirstStream));
        EXPECT_EQ(disowns(kSecondStream), offset != 2000);
        EXPECT_FALSE(journal->holds(kFirstStream, {5}, {5}));
        co_await expect_records(kFirstStream, 1, 4);
        co_await expect_records(kFirstStream, 6, 10);
      }
      journal.reset();
    });
  }
}

TEST_F(JournalDamage, ToAStreamsLastRecordDisownsThatStreamForGood) {
  for (const uint64_t offset : {3, 40, 60, 2000}) {
    disk.wipe();
    world.run([&]() -> Task<> {
      co_await write_ten_blocks();
      co_await append(kSecondStream, 1, 1, 3000);
      disk.flip_bit(kFirstSegment, (9 * kBlock) + offset);
      co_await cut_power();
      EXPECT_TRUE(disowns(kFirstStream));
      EXPECT_FALSE(disowns(kSecondStream));
      const StreamId later{{3}, {1}};
      const uint64_t identity = journal->identity(later);
      co_await append(later, 1, 30, 100000);
      for (const StreamId stream : {kFirstStream, kSecondStream, later}) journal->trim(stream, {30});
      co_await sleep_for(1s);
      co_await cut_power();
      EXPECT_TRUE(disowns(kFirstStream));
      EXPECT_EQ(journal->identity(later), identity);
      journal.reset();
    });
  }
}

TEST_F(JournalDamage, ElsewhereMakesABrokenLastBatchDamageToo) {
  for (const bool is_damaged_elsewhere : {false, true}) {
    disk.wipe();
    world.run([&]() -> Task<> {
      co_await write_ten_blocks();
      disk.flip_bit(kFirstSegment, (9 * kBlock) + 2000);
      if (is_damaged_elsewhere) disk.flip_bit(kFirstSegment, (4 * kBlock) + 2000);
      for (int restart = 0; restart < 2; ++restart) {
        co_await cut_power();
        EXPECT_EQ(disowns(kFirstStream), is_damaged_elsewhere);
        co_await expect_records(kFirstStream, 6, 9);
      }
      journal.reset();
    });
  }
}

TEST_F(JournalDamage, ARecordThatWasFilledInAfterItDoesNotPassForTheLast) {
  world.run([&]() -> Task<> {
    co_await write_ten_blocks();
    co_await journal->fill_in(kFirstStream, {record_at(kFirstStream, 9, 3000)}, Journal::Room::kOrdinary);
    for (const uint64_t block : {8, 9}) disk.flip_bit(kFirstSegment, (block * kBlock) + 3);
    co_await cut_power();
    co_await expect_records(kFirstStream, 1, 9);
    EXPECT_TRUE(disowns(kFirstStream));
  });
}

TEST_F(JournalDamage, FoundByAReadIsRepairedByFillingIn) {
  world.run([&]() -> Task<> {
    co_await write_ten_blocks();
    disk.flip_bit(kFirstSegment, (9 * kBlock) + 2000);
    EXPECT_EQ((co_await journal->read(kFirstStream, {1}, kMiB)).size(), 9U);
    EXPECT_EQ(co_await failure_of(journal->read(kFirstStream, {10}, kMiB)), ErrorCode::kDamaged);
    EXPECT_FALSE(journal->holds(kFirstStream, {1}, {10}));
    EXPECT_EQ(journal->streams().at(kFirstStream).last.value, 10U);
    co_await journal->fill_in(kFirstStream, {record_at(kFirstStream, 10, 3000)}, Journal::Room::kOrdinary);
    co_await cut_power();
    co_await expect_records(kFirstStream, 1, 10);
  });
}

TEST_F(JournalDamage, AMissingSegmentOrBothManifestsAreReported) {
  const std::vector<std::vector<std::string>> losses{{kFirstSegment},
                                                     {"journal-a.manifest", "journal-b.manifest"}};
  for (const auto& names : losses) {
    disk.wipe();
    world.run([&]() -> Task<> {
      co_await write_ten_blocks();
      edit_disk([&](auto& image) { std::ranges::for_each(names, [&](auto& name) { image.erase(name); }); });
      co_await reopen();
      EXPECT_TRUE(disowns(kFirstStream));
      journal.reset();
    });
  }
}

TEST_F(JournalDamage, ToATableOrOneManifestLosesNothing) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 300, 3000);
    co_await sleep_for(1s);
    const auto sound = disk.take_copy();
    for (const auto& [name, offset] :
         std::vector<std::pair<std::string, uint64_t>>{{"journal-a.manifest", 20},
                                                       {"journal-b.manifest", 14},
                                                       {"journal-000001.table", 18},
                                                       {"journal-000001.table", 500}}) {
      journal.reset();
      disk.put_back(sound);
      disk.flip_bit(name, offset);
      co_await reopen();
      EXPECT_FALSE(disowns(kFirstStream));
      co_await expect_records(kFirstStream, 1, 300);
    }
  });
}

TEST_F(JournalDamage, NoFlippedBitGivesAWrongRecordOrSilentlyShortensAStream) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 200, 3900);
    co_await sleep_for(1s);
    const auto sound = disk.take_copy();
    for (int trial = 0; trial < 100; ++trial) {
      journal.reset();
      disk.put_back(sound);
      for (int flips = 0; flips < 20; ++flips) disk.flip_bit();
      co_await reopen();
      EXPECT_TRUE(disowns(kFirstStream) || journal->streams().at(kFirstStream).last.value == 200);
      uint64_t lost = 0;
      for (uint64_t position = 1; position <= 200; ++position) {
        if (co_await failure_of(journal->read(kFirstStream, {position}, 0))) {
          ++lost;
          continue;
        }
        const auto records = co_await journal->read(kFirstStream, {position}, 0);
        EXPECT_TRUE(encode(records.front()) == encode(record_at(kFirstStream, position, 3900)));
      }
      EXPECT_LE(lost, 20U);
    }
  });
}

TEST_F(JournalDamage, StaleBatchesOfARecycledFileAreNotRecords) {
  world.run([&]() -> Task<> {
    co_await reopen();
    co_await append(kFirstStream, 1, 1000, 3000);
    journal->trim(kFirstStream, {1000});
    co_await append(kSecondStream, 1, 300, 3000);
    co_await cut_power();
    EXPECT_FALSE(disowns(kFirstStream));
    EXPECT_FALSE(journal->holds(kFirstStream, {1}, {1}));
    EXPECT_EQ(journal->streams().at(kSecondStream).last.value, 300U);
  });
}

TEST_F(JournalDamage, HostDataThatHoldsThisVerySegmentIsNotTakenForBatches) {
  world.run([&]() -> Task<> {
    co_await write_ten_blocks();
    const std::vector<uint8_t> segment = disk.take_copy().at(kFirstSegment).bytes;
    // Placed so that the copied batches begin on blocks, and the batch around them is then torn.
    Record record = make_write(0, Bytes(std::vector<uint8_t>(segment.size() + kBlock)));
    record.position = {11};
    const uint64_t head =
        journal::kBatchHeaderSize + journal::Entry(kFirstStream, record).size() - record.payload.size();
    std::vector<uint8_t> imitation(kBlock - head);
    imitation.insert(imitation.end(), segment.begin(), segment.end());
    record = make_write(0, Bytes(std::move(imitation)));
    record.position = {11};
    co_await journal->append(kFirstStream, {record});
    edit_disk([&](auto& image) {
      auto& bytes = image.at(kFirstSegment).bytes;
      EXPECT_TRUE(std::equal(segment.begin(), segment.end(), bytes.begin() + (11 * kBlock)));
      std::fill_n(bytes.begin() + (10 * kBlock), 512, 0);
    });
    co_await reopen();
    EXPECT_FALSE(disowns(kFirstStream));
    EXPECT_EQ(journal->streams().at(kFirstStream).last.value, 10U);
  });
}

TEST_F(JournalDamage, ALaterFormatIsRefusedAndLeftAlone) {
  world.run([&]() -> Task<> {
    co_await write_ten_blocks();
    const uint64_t seed = 0x7661727665;
    std::vector<uint8_t> later(journal::kEnvelopeOverhead);
    later[8] = journal::kFormatVersion + 1;
    journal::stamp(later, seed);
    edit_disk([&](auto& image) { image.at("journal-a.manifest") = {later.size(), later}; });
    EXPECT_EQ(co_await failure_of(reopen()), ErrorCode::kFailed);
    EXPECT_EQ(disk.take_copy().at("journal-a.manifest").bytes, later);
  });
}

TEST_F(JournalDamage, AReadErrorIsNotHeldAndIsTriedAgain) {
  world.run([&]() -> Task<> {
    co_await write_ten_blocks();
    disk.fail_reads(true);
    EXPECT_EQ(co_await failure_of(journal->read(kFirstStream, {10}, kMiB)), ErrorCode::kFailed);
    EXPECT_EQ(co_await failure_of(journal->read(kFirstStream, {3}, kMiB)), ErrorCode::kFailed);
    EXPECT_FALSE(journal->holds(kFirstStream, {3}, {3}));
    co_await append(kFirstStream, 11, 11, 3000);
    EXPECT_TRUE(journal->holds(kFirstStream, {11}, {11}));
    disk.fail_reads(false);
    EXPECT_EQ((co_await journal->read(kFirstStream, {1}, kMiB)).size(), 11U);
    co_await expect_records(kFirstStream, 1, 11);
  });
}

}  // namespace
}  // namespace varve
