#include "node/admin/plan.h"

#include <gtest/gtest.h>

#include "base/util/error.h"

namespace varve {
namespace {

Workload customer(double reduction) {
  return {.rate = 600'000'000,
          .burst_rate = 3'000'000'000,
          .burst = 20min,
          .reduction = reduction,
          .uplink = 400'000'000,
          .data = 180'000'000'000'000,
          .nodes = 12,
          .data_reduction = 2,
          .groups = 200,
          .node_rate = 300'000'000};
}

TEST(Plan, ABurstThatOutrunsTheUplink) {
  const Plan plan = make_plan(customer(4));
  EXPECT_EQ(plan.backlog, 1'680'000'000'000U);
  EXPECT_NEAR(to_seconds(plan.peak_lag), 17.5 * 60, 30);
  EXPECT_EQ(plan.drain_time, 28min);
  EXPECT_EQ(plan.burst_reduction, 7.5);
  EXPECT_GT(plan.journal_size * 0.6 * 11, 2.0 * plan.backlog);
}

TEST(Plan, TheNodesCoresLimitShippingAsTheUplinkDoes) {
  Workload workload = customer(10);
  workload.node_rate = 70'000'000;
  const Plan plan = make_plan(workload);
  EXPECT_EQ(plan.drain_rate, 11 * 70e6);
  EXPECT_EQ(plan.backlog, (3000 - 770) * 1200 * 1'000'000ULL);

  workload.nodes = least_nodes(workload);
  EXPECT_TRUE(make_plan(workload).keeps_up);
  --workload.nodes;
  EXPECT_FALSE(make_plan(workload).keeps_up);
  workload.nodes = 100;
  workload.groups = 2;
  EXPECT_FALSE(make_plan(workload).keeps_up);
}

constexpr uint64_t kTB = 1'000'000'000'000;

TEST(Plan, MoreFlashReducesFurtherUntilItHoldsAllOfTheData) {
  const auto reduction = [](uint64_t flash) { return figures_of({.flash = flash}, 15 * kTB).reduction; };
  EXPECT_DOUBLE_EQ(reduction(kTB), figures_of({}, 0).reduction);
  EXPECT_LT(reduction(kTB / 2), reduction(kTB));
  EXPECT_LT(reduction(kTB), reduction(4 * kTB));
  EXPECT_LT(reduction(4 * kTB), reduction(15 * kTB));
  EXPECT_DOUBLE_EQ(reduction(15 * kTB), reduction(100 * kTB));
  EXPECT_THROW(figures_of({.flash = kTB}, 0), Error);
}

TEST(Plan, FlashCountsOnlyAsFarAsMemoryCanIndexIt) {
  const NodeFigures small = figures_of({.flash = kTB}, 15 * kTB);
  EXPECT_LE(small.memory, 8e9);
  const NodeFigures large = figures_of({.flash = 2 * kTB}, 15 * kTB);
  EXPECT_NEAR(figures_of({.memory = large.memory, .flash = 8 * kTB}, 15 * kTB).reduction, large.reduction,
              0.01);
  EXPECT_THROW(figures_of({.memory = 100'000'000}, 0), Error);
}

TEST(Plan, CoresCountOnlyAsFarAsTheyWereMeasured) {
  const auto rate = [](uint32_t cores) { return figures_of({.cores = cores}, 0).rate; };
  EXPECT_EQ(2 * rate(4), rate(8));
  EXPECT_LE(rate(16), 2 * rate(8));
  EXPECT_EQ(rate(64), rate(16));
  EXPECT_THROW(rate(0), Error);
}

TEST(Plan, WhatIsGivenWinsOverTheBenchmark) {
  Workload given{.rate = 600'000'000, .uplink = 400'000'000};
  const Workload usual = with_defaults(given, {.cores = 2});
  EXPECT_EQ(usual.reduction, figures_of({}, 0).reduction);
  EXPECT_EQ(usual.nodes, least_nodes(usual));
  given.reduction = 3;
  given.node_rate = 100'000'000;
  const Workload own = with_defaults(given, {.cores = 2});
  EXPECT_EQ(own.reduction, 3);
  EXPECT_EQ(own.data_reduction, 2);
  EXPECT_EQ(own.nodes, 8U);
}

TEST(Plan, EnoughReductionLeavesNoBacklog) { EXPECT_EQ(make_plan(customer(7.5)).backlog, 0U); }

TEST(Plan, TheBurstCountsTowardsKeepingUp) {
  EXPECT_FALSE(make_plan(customer(1.55)).keeps_up);
  EXPECT_TRUE(make_plan(customer(1.6)).keeps_up);
  EXPECT_THROW(make_plan(customer(0)), Error);
}

TEST(Plan, WritesThatReduceWellDoNotShrinkTheFirstCopy) {
  const Workload workload = customer(1000);
  EXPECT_GT(make_plan(workload).store.size, workload.data / 2);
}

TEST(Plan, TheFirstCopyTakesTheUplinkAtTheRatioOfDataAtRest) {
  Workload workload = customer(6);
  workload.burst_rate = 0;
  workload.burst = 0s;
  EXPECT_NEAR(to_seconds(make_plan(workload).first_copy_time), 180e12 / 2 / (400e6 - 100e6), 1);
  workload.node_rate = 70'000'000;
  EXPECT_NEAR(to_seconds(make_plan(workload).first_copy_time), 180e12 / (770e6 - 600e6), 1);
}

TEST(Plan, UpkeepsDownloadsMustFitTheLinkAndTheirBudget) {
  Workload workload = customer(4);
  const Plan plan = make_plan(workload);
  EXPECT_LT(std::max(plan.store.downloaded_bytes, plan.store.uploaded_bytes), 400e6 * 30 * 86400 * 2 / 3);
  EXPECT_TRUE(plan.downloads_fit);
  workload.downlink = 100'000'000;
  EXPECT_FALSE(make_plan(workload).downloads_fit);
  workload.background_reads = std::exchange(workload.downlink, 0);
  EXPECT_FALSE(make_plan(workload).downloads_fit);
  workload.has_upkeep_node = true;
  EXPECT_TRUE(make_plan(workload).downloads_fit);
}

TEST(Plan, TheBillGoesByThePrices) {
  Workload workload = customer(4);
  const StorePlan usual = make_plan(workload).store;
  EXPECT_NEAR(usual.bill.total(),
              ((0.023 * usual.size + 0.09 * usual.downloaded_bytes) / 1e9) + (5e-6 * usual.writes) +
                  (4e-7 * usual.reads),
              1);
  workload.prices = kFreeStore;
  const StorePlan free = make_plan(workload).store;
  EXPECT_EQ(free.bill.total(), 0);
  EXPECT_LT(free.size, usual.size);
  EXPECT_GT(free.downloaded_bytes, 2 * usual.downloaded_bytes);
}

TEST(Plan, ThinnedPointsHoldNoMoreThanTheVolumesAndTheBasesOfTheirDeltas) {
  Workload workload = customer(2);
  workload.data = 2'000'000'000;
  workload.policy = {.keep_all = 0s, .keep = {{24h, 10 * 24h}}};
  workload.uplink *= 10;
  workload.prices = kFreeStore;
  EXPECT_NEAR(make_plan(workload).store.size, 1.5 * (1 + 11) * 1e9, 1e6);
  workload.reduction = 4;
  EXPECT_NEAR(make_plan(workload).store.size, 1.5 * (1 + (3 * 11)) * 1e9, 1e6);
}

TEST(Plan, DeltasCostDownloadsToCollect) {
  Workload workload = customer(20);
  workload.prices = kFreeStore;
  workload.policy = {.keep_all = 1min, .keep = {}};
  workload.data = 100'000'000'000;
  EXPECT_GT(make_plan(workload).store.downloaded_bytes, 0.6 * 400e6 * 30 * 86400);
  workload.data_reduction = workload.reduction;
  EXPECT_LT(make_plan(workload).store.downloaded_bytes, 0.2 * 400e6 * 30 * 86400);
}

TEST(Plan, AnUplinkWithLittleToSpareLeavesMoreGarbage) {
  Workload workload = customer(4);
  workload.prices = kFreeStore;
  workload.policy.keep = {};
  const StorePlan ample = make_plan(workload).store;
  workload.uplink = 170'000'000;
  const StorePlan tight = make_plan(workload).store;
  EXPECT_GT(tight.size, 1.5 * ample.size);
  EXPECT_NEAR(tight.uploaded_bytes, 170e6 * 30 * 86400, 1e9);
}

TEST(Plan, AMinimumStorageTimeBillsAllThatWasUploadedInIt) {
  Workload workload = customer(4);
  workload.policy = {.keep_all = 24h, .keep = {}};
  workload.prices = kFreeStore;  // Or the minimum would also change what is rewritten.
  const StorePlan without = make_plan(workload).store;
  EXPECT_EQ(without.billed_size, without.size);
  workload.prices.minimum = 90 * 24h;
  const StorePlan with = make_plan(workload).store;
  EXPECT_EQ(with.size, without.size);
  EXPECT_GT(with.billed_size, 3 * with.uploaded_bytes);
}

TEST(Plan, ALockKeepsAPeriodsUploadsAndCostsRenewals) {
  Workload workload = customer(4);
  const StorePlan without = make_plan(workload).store;
  workload.lock = 30 * 24h;
  const StorePlan with = make_plan(workload).store;
  EXPECT_GT(with.size, without.size + without.uploaded_bytes);
  EXPECT_GT(with.writes, without.writes);
}

TEST(Plan, RequestsStopGrowingWithTheGroupsUntilEachWaitsItsLongest) {
  Workload workload = customer(4);
  workload.policy.keep = {};  // Thinning makes requests by the packs, whatever the groups.
  const uint64_t writes = make_plan(workload).store.writes;
  workload.groups = 400;
  EXPECT_EQ(make_plan(workload).store.writes, writes);
  workload.groups = 12;
  EXPECT_LT(make_plan(workload).store.writes, writes);
  workload.groups = 4000;
  EXPECT_GT(make_plan(workload).store.writes, 5 * writes);
}

TEST(Plan, AMonthEndCostsWhatChangesInAMonth) {
  Workload workload = customer(2);
  workload.uplink *= 2;
  workload.policy.keep = {};
  const auto size = [&] { return static_cast<double>(make_plan(workload).store.size); };
  const double without = size();
  workload.policy.keep = {{std::chrono::months(1), std::chrono::years(7), true}};
  const double of_all = size() - without;
  EXPECT_GT(of_all, 84.0 * workload.data / 2);
  workload.changes[24h] = workload.data / 100;
  EXPECT_NEAR((size() - without) / of_all, 0.304, 0.001);
  workload.changes[std::chrono::years(1)] = workload.data / 10;
  EXPECT_NEAR((size() - without) / of_all, 0.1, 0.001);
}

TEST(Plan, ThinningVerifiesTheWorkingSetDailyHoweverFineTheTier) {
  Workload workload = customer(4);
  const auto writes_with = [&](Duration keep_all, Duration every) {
    workload.policy = {.keep_all = keep_all, .keep = {{every, 30 * 24h}}};
    return static_cast<double>(make_plan(workload).store.writes);
  };
  EXPECT_NEAR(writes_with(72h, 1min) / writes_with(72h, 1h), 1, 0.01);
  EXPECT_GT(writes_with(3h, 1h) / writes_with(72h, 1h), 5);
}

TEST(Plan, TheIndexGrowsWithHistoryAndShrinksWithTheNodes) {
  Workload workload = customer(4);
  const uint64_t usual = make_plan(workload).store.index_memory;
  workload.nodes *= 2;
  EXPECT_NEAR(make_plan(workload).store.index_memory, usual / 2.0, 1);
  workload.policy = {.keep_all = 0s, .keep = {}};
  EXPECT_NEAR(make_plan(workload).store.index_memory, 180 * 35e6 * 4 / 3 / workload.nodes, 1e3);
}

TEST(Plan, TheDiskCachesHoldTheWorkingSetTwiceWithANodeDown) {
  Workload workload = customer(4);
  workload.working_set = 11'000'000'000'000;
  const Plan plan = make_plan(workload);
  EXPECT_EQ(plan.disk_cache, 2'000'000'000'000U);
  EXPECT_NEAR(plan.disk_cache_memory, 2e12 / 512, 1);
  workload.working_set = workload.data + 1;
  EXPECT_THROW(make_plan(workload), Error);
}

}  // namespace
}  // namespace varve
