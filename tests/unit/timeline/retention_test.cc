#include "stored/timeline/retention.h"

#include <gmock/gmock.h>

#include "stored/format/doubts.h"

namespace varve {
namespace {

using testing::ElementsAre;

Timestamp at(Duration since) { return Timestamp(1000 * 24h) + since; }

GroupState state_until(Duration end) { return {.time = at(end), .first_point = at(10min)}; }

TEST(Retention, KeepsTheFirstGoodMomentOfEachPeriod) {
  GroupState state = state_until(6h);
  state.gaps = {{at(110min), at(130min)}, {at(170min), at(250min)}};
  const GroupPolicy policy{.keep_all = 90min, .keep = {{1h, 24h}}};
  const Retention plan = plan_retention(policy, state, {}, at(6h), {at(15min)});
  EXPECT_EQ(plan.all_since, at(270min));
  EXPECT_THAT(plan.points, ElementsAre(at(10min), at(15min), at(1h), at(130min), at(250min)));
}

TEST(Retention, EachPeriodOfEachTierHasItsFirstMomentThatCanStillBeRestored) {
  GroupState state = state_until(9h);
  state.gaps = {{at(360min), at(365min)}};
  const GroupPolicy policy{.keep_all = 1h, .keep = {{1h, 3h}, {4h, 24h}}};
  const Retention kept{at(2h), {at(70min)}};
  const auto moments = {at(20min),  at(70min),  at(130min), at(250min),
                        at(310min), at(361min), at(370min), at(380min)};
  EXPECT_THAT(one_of_each_period(moments, policy, state, kept, at(9h)),
              ElementsAre(at(370min), at(70min), at(250min)));
}

TEST(Retention, ACoarserTierTakesOverThePointsOfAFinerOne) {
  const GroupPolicy policy{.keep_all = 1h, .keep = {{1h, 3h}, {4h, 12h}}};
  Retention kept;
  for (Duration time = 17min; time < 21h; time += 17min)
    kept = plan_retention(policy, state_until(time), kept, at(time), {});
  EXPECT_THAT(kept.points, ElementsAre(at(8h), at(12h), at(16h), at(17h), at(18h), at(19h)));
}

TEST(Retention, TheLastGoodMomentOutlivesAnyPolicy) {
  GroupState state = state_until(100h);
  state.gaps = {{.from = at(1h)}};
  EXPECT_THAT(plan_retention({.keep_all = 1s, .keep = {}}, state, {}, at(9000h), {}).points,
              ElementsAre(at(1h)));
}

TEST(Retention, ALastingDoubtIsThinnedAndKeepsWhatEitherOutcomeNeeds) {
  GroupState state = state_until(6h);
  state.volumes[{1}] = {.doubt = Doubt::kSlight, .doubted_since = at(90min), .held_since = at(90min)};
  const Retention plan = plan_retention({.keep_all = 1h, .keep = {{2h, 24h}}}, state, {}, at(6h), {});
  EXPECT_EQ(plan.all_since, at(5h));
  EXPECT_THAT(plan.points, ElementsAre(at(10min), at(90min), at(2h), at(4h)));
}

TEST(Retention, TheMomentAtWhichASplitterStoppedStaysWhileItIsAway) {
  GroupState state = state_until(6h);
  state.volumes[{1}] = {.clean_at = at(90min)};
  EXPECT_THAT(plan_retention({.keep_all = 1h, .keep = {}}, state, {}, at(6h), {}).points,
              ElementsAre(at(90min)));
}

TEST(Retention, ASilentSplittersLastExactMomentStaysThoughOneOfItsVolumesPassesToAnother) {
  GroupState state = state_until(6h);
  for (const uint32_t id : {1, 2}) {
    VolumeState& volume = state.volumes[{id}];
    volume.host = "host";
    volume.phase = VolumePhase::kProtected;
    volume.splitter = 7;
    volume.may_bypass = true;
    volume.no_bypass_until = at(90min + id * 1s);
    volume.clean_at = at(2h);  // A late record, which promises nothing.
  }
  const Retention kept = plan_retention({.keep_all = 1h, .keep = {}}, state, {}, at(6h), {});
  EXPECT_EQ(point_at_or_before(at(6h), exact_view(state), kept), at(90min + 2s));
  state.volumes[{2}].splitter = 9;
  EXPECT_EQ(point_at_or_before(at(6h), exact_view(state), kept), at(90min + 1s));
}

TEST(Retention, NearestPointsSkipGapsAndThinnedTime) {
  GroupState state = state_until(10h);
  state.gaps = {{at(7h), at(8h)}};
  state.first_copies = {{at(450min), at(9h)}};
  const Retention kept{at(6h), {at(1h), at(2h)}};
  EXPECT_EQ(point_at_or_before(at(30min), state, kept), std::nullopt);
  EXPECT_EQ(point_at_or_after(at(0h), state, kept), at(1h));
  EXPECT_EQ(point_at_or_before(at(5h), state, kept), at(2h));
  EXPECT_EQ(point_at_or_after(at(5h), state, kept), at(6h));
  EXPECT_EQ(point_at_or_before(at(510min), state, kept), at(7h));
  EXPECT_EQ(point_at_or_after(at(430min), state, kept), at(9h));
  EXPECT_EQ(point_at_or_before(at(11h), state, kept), at(10h));
  EXPECT_EQ(point_at_or_after(at(11h), state, kept), std::nullopt);
}

TEST(Retention, ALongerKeepAllKeepsThinnedPointsUntilItHasPassed) {
  const Retention thinned =
      plan_retention({.keep_all = 1h, .keep = {{2h, 24h}}}, state_until(6h), {}, at(6h), {});
  ASSERT_THAT(thinned.points, ElementsAre(at(10min), at(2h), at(4h)));
  const GroupPolicy longer{.keep_all = 24h, .keep = {}};
  EXPECT_EQ(plan_retention(longer, state_until(7h), thinned, at(7h), {}), thinned);
  EXPECT_THAT(plan_retention(longer, state_until(26h), thinned, at(26h), {}).points,
              ElementsAre(at(2h), at(4h)));
  EXPECT_THAT(plan_retention(longer, state_until(30h), thinned, at(30h), {}).points, testing::IsEmpty());
}

TEST(Retention, APeriodThatBeginsInAStepOfTheClockKeepsAPointThatATimeCanName) {
  GroupState state = state_until(6h);
  state.mistimed = {{at(2h - 4s), at(2h + 1s)}};
  const Retention plan = plan_retention({.keep_all = 1h, .keep = {{2h, 24h}}}, state, {}, at(6h), {});
  EXPECT_THAT(plan.points, testing::Contains(at(2h + 1s)));
  EXPECT_EQ(point_at_or_after(at(90min), state, plan, Naming::kByTime), at(2h + 1s));
  EXPECT_EQ(point_at_or_before(at(2h), state, plan, Naming::kByTime), at(10min));
}

// An earlier release kept nothing else of the period, and a bookmark can still name it.
TEST(Retention, APeriodsOnlyPointStaysThoughNoTimeCanNameIt) {
  GroupState state = state_until(6h);
  state.mistimed = {{at(2h - 4s), at(2h + 1s)}};
  const Retention kept{at(5h), {at(2h), at(4h)}};
  EXPECT_EQ(plan_retention({.keep_all = 1h, .keep = {{2h, 24h}}}, state, kept, at(6h), {}), kept);
}

TEST(Retention, APeriodWhoseFirstPointIsSpoiledKeepsAWholeOneToo) {
  const std::vector<Outage> spoiled{{at(110min), at(130min)}, {.from = at(230min)}};
  const Retention plan =
      plan_retention({.keep_all = 1h, .keep = {{2h, 24h}}}, state_until(6h), {}, at(6h), {}, spoiled);
  EXPECT_THAT(plan.points, ElementsAre(at(10min), at(2h), at(130min), at(230min), at(4h)));
}

}  // namespace
}  // namespace varve
