#include "node/ship/backlog_parts.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/util/bytes.h"

namespace varve {
namespace {

constexpr uint64_t kBatch = 128 * kMiB;

struct Drained {
  Duration longest_lead{};
  size_t batches = 0;
  size_t turns = 0;  // Of the last group.
};

// Ships the older half of two minutes' writes.
Drained drain(const std::vector<double>& rates, uint64_t most_ahead) {
  std::vector<GroupBacklog> backlogs;
  for (const double rate : rates) backlogs.push_back({static_cast<uint64_t>(rate * 120), 120s});
  Drained drained;
  for (; std::ranges::max(backlogs, {}, &GroupBacklog::age).age > 60s; ++drained.batches) {
    const std::vector<uint64_t> parts = next_parts(backlogs, kBatch, most_ahead);
    const uint64_t taken = std::reduce(parts.begin(), parts.end());
    EXPECT_LE(taken, kBatch);
    if (taken == 0) return {.longest_lead = 1h};
    drained.turns += parts.back() > 0 && !backlogs.back().has_turn ? 1 : 0;
    for (size_t i = 0; i < parts.size(); ++i) {
      const uint64_t left = backlogs[i].bytes - parts[i];
      backlogs[i] = {left, from_seconds(static_cast<double>(left) / rates[i]), parts[i] > 0};
    }
    const auto [newest, oldest] = std::ranges::minmax(backlogs, {}, &GroupBacklog::age);
    drained.longest_lead = std::max(drained.longest_lead, oldest.age - newest.age);
  }
  return drained;
}

TEST(BacklogParts, WhatFitsABatchIsTakenWhole) {
  const std::vector<GroupBacklog> backlogs{{100 * kMiB, 15s}, {4096, 8s, true}, {kMiB, 0s}};
  EXPECT_EQ(next_parts(backlogs, kBatch, kGiB), std::vector<uint64_t>({100 * kMiB, 4096, kMiB}));
  EXPECT_TRUE(next_parts({}, kBatch, kGiB).empty());
}

TEST(BacklogParts, GroupsTakeLongTurnsInFullBatchesAndNoneIsLeftBehind) {
  std::vector<double> rates{1e3, 1e6, 5e6};
  rates.resize(13, 40e6);
  const Drained drained = drain(rates, 64 * kGiB);
  EXPECT_GT(drained.turns, 1);
  EXPECT_LE(drained.turns, 30);
  EXPECT_LE(drained.longest_lead, 3010ms);
  EXPECT_LE(drained.batches, 1.1 * 406e6 * 63 / kBatch);
}

TEST(BacklogParts, ShortTurnsGrowUnlessTheyAreOldOrFillTheJournal) {
  const auto each = [](size_t groups, uint64_t bytes, Duration age) {
    return std::vector(groups, GroupBacklog{bytes, age});
  };
  EXPECT_TRUE(should_grow(each(8, 16 * kMiB, 500ms), kBatch, kGiB));
  EXPECT_FALSE(should_grow(each(8, 64 * kMiB, 2s), kBatch, kGiB));
  EXPECT_FALSE(should_grow(each(1, kBatch, 500ms), kBatch, kGiB));
  EXPECT_FALSE(should_grow(each(8, 16 * kMiB, 3s), kBatch, kGiB));
  EXPECT_FALSE(should_grow(each(8, 16 * kMiB, 500ms), kBatch, 64 * kMiB));
}

TEST(BacklogParts, ASmallJournalShortensTheTurns) {
  EXPECT_LE(drain(std::vector(10, 40e6), 400'000'000).longest_lead, 1050ms);
}

}  // namespace
}  // namespace varve
