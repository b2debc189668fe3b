#include "node/reduce/effort.h"

#include "encoders.h"
#include "estate.h"
#include "node/reduce/load_meter.h"

namespace varve {
namespace {

constexpr Load kCalm{.batches = 0.1, .lag = 15s};
constexpr Load kSlowUplink{.batches = 0.1, .uplink_is_full = true, .is_behind = true, .lag = 1min};
constexpr Load kFullCores{.batches = 4, .cores_full = 0.9, .is_behind = true, .lag = 5s};

int settle(EffortDial& dial, const Load& load) {
  for (int period = 0; period < 30; ++period) dial.follow(load);
  return dial.effort();
}

TEST(EffortDial, SpendsSpareCpuOnABacklogAndGivesItBack) {
  EffortDial dial({}, 8);
  EXPECT_EQ(settle(dial, kCalm), 4);
  EXPECT_EQ(settle(dial, kSlowUplink), kHighestEffort);
  EXPECT_FALSE(dial.is_pressed());
  EXPECT_EQ(settle(dial, kFullCores), kLowestEffort);
  EXPECT_TRUE(dial.is_pressed());
  EXPECT_EQ(settle(dial, kCalm), 4);
}

TEST(EffortDial, GivesUpNothingWhileTheCoresKeepTheUplinkFull) {
  Load both = kFullCores;
  both.uplink_is_full = both.unfolds = true;
  both.lag = 1min;
  for (const Load& before : {kSlowUplink, kFullCores}) {
    EffortDial dial({}, 8);
    settle(dial, before);
    EXPECT_EQ(settle(dial, both), before.uplink_is_full ? kHighestEffort : 4);
    EXPECT_EQ(dial.cores_for_unfolding(), 8);
    EXPECT_TRUE(dial.refines(false));
  }
}

TEST(EffortDial, GivesUpUnfoldingOnlyForALongBacklogAndNeverTheCaches) {
  EffortDial dial({}, 8);
  Load load = kFullCores;
  load.unfolds = true;
  dial.follow(load);
  EXPECT_EQ(dial.effort(), 3);
  EXPECT_EQ(settle(dial, load), 3);
  EXPECT_EQ(dial.cores_for_unfolding(), 8);
  load.lag = 1min;
  EXPECT_EQ(settle(dial, load), kLowestEffort);
  EXPECT_LT(dial.cores_for_unfolding(), 1);
  EXPECT_TRUE(dial.remembers() && dial.refines(true));
  EXPECT_FALSE(dial.refines(false) || EffortDial(kLowestEffort, 8).remembers());
  settle(dial, kCalm);
  EXPECT_EQ(dial.cores_for_unfolding(), 8);
}

TEST(EffortDial, DoesNotTakeABusyDiskCacheForAFullUplinkOrFullCores) {
  EffortDial dial({}, 8);
  EXPECT_EQ(settle(dial, {.batches = 4, .is_behind = true, .unfolds = true, .lag = 1min}), 3);
  EXPECT_EQ(dial.cores_for_unfolding(), 8);
}

TEST(EffortDial, SortsOnlyTextThatWaitsForTheUplinkAndGivesThatUpFirst) {
  EffortDial dial({}, 8);
  Instant moment;
  const Content text = encoders::rows(kMiB, 1);
  const Content binary = noise(kMiB, 1);
  // Of 100 frames a second. Each that is sorted fills the cores for another hundredth of the time, and
  // the uplink runs dry once they are always full.
  const auto sorted_beside = [&](double cores_full, Duration lag = 1min, bool uplink_is_full = true) {
    int sorted = 0;
    for (int second = 0; second < 60; ++second, moment += 1s) {
      int count = 0;
      EXPECT_FALSE(dial.sorts(binary, moment));
      for (int frame = 0; frame < 100; ++frame) count += dial.sorts(text, moment) ? 1 : 0;
      dial.follow({.batches = 2,
                   .cores_full = cores_full + (count / 100.0),
                   .uplink_is_full = uplink_is_full && cores_full + (count / 100.0) < 1,
                   .lag = lag});
      if (second >= 30) sorted += count;
    }
    EXPECT_EQ(dial.effort(), 4);
    return sorted / 30;
  };
  EXPECT_NEAR(sorted_beside(0), 38, 2);
  EXPECT_NEAR(sorted_beside(0.6), 38, 2);
  EXPECT_LT(sorted_beside(0.85), 15);
  EXPECT_NEAR(sorted_beside(0), 38, 2);
  EXPECT_EQ(sorted_beside(0, 5s), 0);
  EXPECT_EQ(sorted_beside(0, 1min, false), 0);
}

TEST(EffortDial, KeepsAFixedEffortAndRefusesAWrongOne) {
  EffortDial dial(kHighestEffort, 8);
  EXPECT_EQ(settle(dial, kFullCores), kHighestEffort);
  EXPECT_THROW(EffortDial(0, 8), Error);
  EXPECT_THROW(EffortDial(6, 8), Error);
}

using LoadMeterTest = Estate;

TEST_F(LoadMeterTest, CountsBatchesOverIdleTimeToo) {
  world_.run([&]() -> Task<> {
    std::vector<Load> loads;
    LoadMeter meter([] { return true; }, [] { return false; },
                    [&](const Load& load) { loads.push_back(load); });
    co_await sleep_for(1min);
    EXPECT_TRUE(loads.empty());
    meter.unfolded_much();
    for (int batch = 0; batch < 3; ++batch) meter.begin(7s);
    while (loads.size() < 2) co_await sleep_for(1s);
    EXPECT_LT(loads[0].batches, 0.1);
    EXPECT_NEAR(loads[1].batches, 3, 0.01);
    EXPECT_TRUE(loads[0].unfolds && loads[1].uplink_is_full);
    EXPECT_FALSE(loads[1].unfolds || loads[1].is_behind);
    EXPECT_EQ(loads[1].lag, 7s);
  });
}

}  // namespace
}  // namespace varve
