#include "host/splitter/own_count.h"

#include <gtest/gtest.h>

namespace varve::splitter {
namespace {

class OwnCountTest : public testing::Test {
 protected:
  static constexpr uint64_t kDevice = 64 * kMiB;

  OwnCountTest() { read(0); }

  void edit(Record record) {
    count.before_edits(std::array{Edit{std::move(record)}}, ++batches, kDevice);
    count.after_edits();
  }

  void write(uint64_t offset, uint64_t length) { edit(make_write(offset, Bytes(std::string(length, 'x')))); }

  void read(uint64_t counted) {
    count.before_reading();
    count.after_reading({.counter = "c", .sectors = counted / kCountedSector});
  }

  OwnCount count;
  uint64_t batches = 0;
};

TEST_F(OwnCountTest, WritesThatTheCacheMergesCountOnce) {
  for (int round = 0; round < 100; ++round) write(0, kMiB);
  EXPECT_EQ(count.bytes_to_come(), 100 * kMiB) << "each may have been written back since the reading";
  read(0);
  EXPECT_GE(count.bytes_to_come(), kMiB);
  EXPECT_LT(count.bytes_to_come(), kMiB + (kDevice / 500));
}

TEST_F(OwnCountTest, NothingIsToComeOfWhatWasCountedSyncedOrZeroed) {
  write(kDevice - kMiB, kMiB);
  read(kMiB);
  EXPECT_EQ(count.bytes_to_come(), 0);
  write(0, kMiB);
  write(0, kMiB);
  count.note_synced(batches);
  edit(make_zero(0, kDevice));
  write(4 * kKiB - 1, 2);
  read(2 * kMiB);
  EXPECT_EQ(count.bytes_to_come(), 8 * kKiB);
}

TEST_F(OwnCountTest, EditsThatAReadingOverlapsAreStillToCome) {
  count.before_edits(std::array{Edit{make_zero(0, kMiB)}}, ++batches, kDevice);
  count.before_reading();
  count.after_edits();
  write(kMiB, kMiB);
  count.after_reading({.counter = "c"});
  EXPECT_EQ(count.bytes_to_come(), 2 * kMiB);
}

}  // namespace
}  // namespace varve::splitter
