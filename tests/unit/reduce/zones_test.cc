#include "node/reduce/zones.h"

#include <gtest/gtest.h>

#include <set>

#include "node/reduce/zone_notes.h"

namespace varve {
namespace {

constexpr size_t kSlots = 400;
constexpr uint32_t kMarks = 100;

// Kinds take turns to write a zone, which comes back once, so many zones later. Zero is never.
class ZonesTest : public testing::Test {
 protected:
  ZonesTest() { zones_.restored(); }

  // For each kind, the share that was still there when it came back.
  std::vector<double> run(const std::vector<uint64_t>& delays, size_t turnovers) {
    std::vector<double> found(delays.size());
    for (size_t i = 0; i < turnovers * kSlots; ++i, ++next_) {
      zones_.add(next_);
      zones_.describe(next_, next_ % delays.size(), kMarks);
      for (size_t kind = 0; kind < delays.size(); ++kind) {
        const uint64_t due = next_ - delays[kind];
        if (due >= next_ || due % delays.size() != kind) continue;
        if (zones_.slot_of(due)) ++found[kind];
        zones_.used(due, {.seen = kMarks, .needed = kMarks});
      }
    }
    for (double& share : found)
      share *= static_cast<double>(delays.size()) / static_cast<double>(turnovers * kSlots);
    return found;
  }

  Zones zones_{kSlots};
  uint64_t next_ = 0;
};

TEST_F(ZonesTest, WhatComesBackAfterARingWouldHaveLostItStays) {
  const std::vector<uint64_t> delays{3 * kSlots, 0, 0, kSlots / 10};
  run(delays, 8);
  const std::vector<double> found = run(delays, 8);
  EXPECT_GT(found[0], 0.9);
  EXPECT_GT(found[3], 0.9);
}

TEST_F(ZonesTest, OfTwoKindsThatDoNotBothFitTheSoonerStaysWhole) {
  const std::vector<uint64_t> delays{kSlots, 4 * kSlots};
  run(delays, 10);
  const std::vector<double> found = run(delays, 10);
  EXPECT_GT(found[0], 0.85);
  EXPECT_GT(found[1], 0.1);
  EXPECT_TRUE(zones_.is_short());
}

TEST_F(ZonesTest, AChangeOfHabitsIsLearned) {
  run({2 * kSlots, 0, 0}, 20);
  run({0, 2 * kSlots, 0}, 30);
  EXPECT_GT(run({0, 2 * kSlots, 0}, 5)[1], 0.9);
}

TEST_F(ZonesTest, AKindIsUnwantedOnlyWhileOthersNeedTheRoomAndItNeverComesBack) {
  run({kSlots / 4, 0}, 10);
  EXPECT_TRUE(zones_.unwanted_kinds().empty());
  run({2 * kSlots, 0}, 30);
  EXPECT_EQ(zones_.unwanted_kinds(), std::set<SliceKind>{1});
  run({2 * kSlots, kSlots}, 10);
  EXPECT_TRUE(zones_.unwanted_kinds().empty());
}

TEST_F(ZonesTest, ACacheThatMissesNothingIsNotShort) {
  EXPECT_FALSE(zones_.is_short());
  run({kSlots / 4}, 1);
  EXPECT_TRUE(zones_.is_short());
  EXPECT_FALSE(zones_.misses());
  run({kSlots / 4}, 10);
  EXPECT_FALSE(zones_.is_short());
}

TEST(Zones, NotesOfAnyAgeAndOrderLeaveEachSlotOneZone) {
  std::minstd_rand random(kSlots);
  for (int round = 0; round < 200; ++round) {
    Zones zones(8);
    for (uint32_t slot = 0; slot < 8; ++slot) zones.restore(random() % 100, slot);
    zones.restored();
    for (uint64_t number = 100; number < 300; ++number) {
      if (number == 200) zones.shrink_to(5);
      const uint32_t slot = zones.add(number);
      ASSERT_EQ(zones.slot_of(number), slot);
    }
    std::multiset<uint32_t> slots;
    for (uint64_t number = 0; number < 300; ++number) {
      if (const auto slot = zones.slot_of(number)) slots.insert(*slot);
    }
    ASSERT_EQ(slots, (std::multiset<uint32_t>{0, 1, 2, 3, 4}));
  }
}

TEST(ZoneNotes, AFullPageKeepsAMarkOfEverySliceAndNoOtherSeedOpensIt) {
  ZoneNotes notes{7, 3, {{{1, 2}, 3}}};
  for (uint32_t i = 0; i < 1000; ++i) notes.marks.push_back({uint64_t{i} << 16, i / 10 * 1024, 1024});
  const Bytes page = notes.to_page(5);
  EXPECT_FALSE(ZoneNotes::from_page(page, 6));
  EXPECT_FALSE(ZoneNotes::from_page(page.slice(0, page.size() - 1), 5));
  const ZoneNotes read = ZoneNotes::from_page(page, 5).value_or(ZoneNotes());
  EXPECT_EQ(read.number, notes.number);
  EXPECT_EQ(read.kind, notes.kind);
  EXPECT_EQ(read.frames, notes.frames);
  std::set<uint32_t> offsets;
  for (const SliceMark& mark : read.marks) {
    EXPECT_EQ(mark.offset, (mark.key >> 16) / 10 * 1024);
    offsets.insert(mark.offset);
  }
  EXPECT_EQ(offsets.size(), 100);
}

}  // namespace
}  // namespace varve
