#include "node/reduce/effort.h"

#include "encoders.h"
#include "estate.h"
#include "node/reduce/load_meter.h"
#include "node/reduce/plain_text.h"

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

constexpr size_t kFrame = 4 * kMiB;

TEST(EffortDial, SortsWhileEnoughWaitsForTheUplinkOrNothingIsInAHurry) {
  EffortDial dial({}, 8);
  EXPECT_TRUE(dial.sorts(kFrame, 1500ms, 0s, {}));
  EXPECT_FALSE(dial.sorts(kFrame, 1100ms, 0s, {}));
  EXPECT_TRUE(dial.sorts(kFrame, 0s, 1s, {}));
  EXPECT_FALSE(dial.sorts(kFrame, 0s, 100ms, {}));
  EXPECT_FALSE(dial.sorts(100 * kKiB, 1min, 1s, {}));
  EXPECT_FALSE(EffortDial(4, 8).sorts(kFrame, 1min, 1s, {}));
  settle(dial, kFullCores);
  EXPECT_FALSE(dial.sorts(kFrame, 1min, 1s, {}));
}

TEST(EffortDial, StopsSortingOnASlowMachineAndTriesAgainLater) {
  EffortDial dial({}, 8);
  const Instant moment = Instant() + 1h;
  dial.sorted(kFrame, 8s, moment);
  EXPECT_FALSE(dial.sorts(kFrame, 4s, 1s, moment));
  EXPECT_TRUE(dial.sorts(kFrame, 10s, 1s, moment));
  EXPECT_FALSE(dial.sorts(kFrame, 0s, 1s, moment + 30s));
  EXPECT_TRUE(dial.sorts(kFrame, 0s, 1s, moment + 1min));
}

TEST(EffortDial, GivesUpSortingBeforeAnythingElse) {
  EffortDial dial({}, 8);
  for (int period = 0; period < 30; ++period) {
    EXPECT_TRUE(dial.sorts(kFrame, 1500ms, 0s, {}));
    dial.follow(kFullCores);
  }
  EXPECT_EQ(dial.effort(), 4);
  dial.follow(kFullCores);
  EXPECT_EQ(dial.effort(), 3);
  EXPECT_FALSE(dial.sorts(kFrame, 0s, 1s, {}));
}

TEST(PlainText, IsInAnyLanguageButHasLittleElse) {
  Content text = encoders::rows(kMiB, 1);
  EXPECT_TRUE(is_plain_text(text));
  EXPECT_FALSE(is_plain_text(ByteView(text).first(10'000)));
  EXPECT_FALSE(is_plain_text(noise(kMiB, 1)));
  for (size_t row = 0; row + 128 < text.size(); row += 128) std::fill_n(&text[row], 24, 0);
  EXPECT_FALSE(is_plain_text(text));
  std::string abroad;
  while (abroad.size() < kMiB) abroad += "Заказ доставлен. 注文は配達されました。\n";
  EXPECT_TRUE(is_plain_text(as_view(abroad)));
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
