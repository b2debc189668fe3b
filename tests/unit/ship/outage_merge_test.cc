#include "node/ship/outage_merge.h"

#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

Timestamp at(Duration since) { return Timestamp(since); }

// Each lasts a second, and a second lies between two, but for a day after the first.
GroupState with_gaps(size_t count) {
  GroupState state{.volumes = {{{1}, {.phase = VolumePhase::kProtected}}}, .first_point = at(0s)};
  for (state.time = at(1s); state.gaps.size() < count; state.time += state.gaps.size() == 1 ? 24h : 2s)
    state.gaps.push_back({state.time, state.time + 1s});
  return state;
}

TEST(OutageMerge, RetainedHistoryIsKeptFarBeyondTheUsualNumberOfGaps) {
  GroupState state = with_gaps(kOutagesWithoutLoss);
  EXPECT_FALSE(merge_outages(state, {}, {}));
  EXPECT_EQ(state.gaps.size(), kOutagesWithoutLoss);
}

TEST(OutageMerge, ExpiredStretchesGoFirstAndRetainedPointsStay) {
  GroupState state = with_gaps(3000);
  const Timestamp point = *state.gaps[5].to;
  const Timestamp recent = *state.gaps[1500].to;
  EXPECT_TRUE(merge_outages(state, {recent, {point}}, {}));
  EXPECT_EQ(state.gaps.size(), kOutagesListedExactly);
  EXPECT_EQ(find_outage(state.gaps, point), nullptr);
  EXPECT_EQ(std::ranges::count_if(state.gaps, [&](const Outage& gap) { return gap.from > recent; }), 1499);
}

TEST(OutageMerge, TheShortestStretchesGoButNoneWithABookmark) {
  const GroupState before = with_gaps(kOutagesWithoutLoss + 500);
  GroupState state = before;
  const std::vector named = {*state.gaps[1].to, state.gaps[3].from, *state.gaps[7].to + 1ms};
  EXPECT_TRUE(merge_outages(state, {}, named));
  EXPECT_EQ(state.gaps.size(), kOutagesWithoutLoss);
  EXPECT_EQ(find_outage(state.gaps, at(12h)), nullptr);
  for (const Timestamp time : named) EXPECT_EQ(find_outage(state.gaps, time), nullptr);
  for (const Outage& gap : before.gaps) EXPECT_NE(find_outage(state.gaps, gap.from + 1ns), nullptr);
}

TEST(OutageMerge, AFloodOfNewGapsCostsNoThinnedPoint) {
  GroupState state = with_gaps(kOutagesWithoutLoss + 500);
  state.gaps[2].from = *state.gaps[1].to + 1ms;
  const Timestamp point = *state.gaps[1].to;
  EXPECT_TRUE(merge_outages(state, {*state.gaps[2].to, {point}}, {}));
  EXPECT_EQ(find_outage(state.gaps, point), nullptr);
}

TEST(OutageMerge, StretchesOfDoubtAreJoinedOnlyWhereNothingIsKept) {
  GroupState state = with_gaps(0);
  // The list for single volumes is full of later ones, so each new stretch counts for the whole group.
  for (Duration far = 1000h; state.unproven_volumes["other"].size() < 2 * kMaxVolumesInGroup; far += 2s)
    state.unproven_volumes["other"].push_back({at(far), at(far + 1s)});
  std::vector<Timestamp> between;
  const auto add = [&](RecordKind kind, Duration after, uint64_t offset = 0) {
    Record record = make_record(kind, encode(Checked{}));
    record.position = state.position + 1;
    record.time = state.time + after;
    record.volume = {1};
    record.offset = offset;
    state.apply(record);
  };
  while (between.size() < kOutagesListedExactly + 50) {
    between.push_back(state.time + 500ms);
    state.volumes.at({1}).may_start_alone = true;
    state.volumes.at({1}).clean_at = state.time + 1s;
    add(RecordKind::kChecked, 4s, (state.time + 1s).time_since_epoch().count());
  }
  const auto count_doubted = [&](const std::vector<Outage>& stretches) {
    return std::ranges::count_if(between, [&](Timestamp time) { return find_outage(stretches, time); });
  };
  EXPECT_FALSE(merge_outages(state, {}, {}));
  EXPECT_EQ(count_doubted(state.unproven) + count_doubted(state.suspect), 0);
  const std::vector named = {between[1]};
  EXPECT_TRUE(merge_outages(state, {between[60]}, named));
  for (const std::vector<Outage>& stretches : {state.unproven, state.suspect}) {
    EXPECT_EQ(stretches.size(), kOutagesListedExactly);
    EXPECT_EQ(find_outage(stretches, between[1]), nullptr);
    EXPECT_EQ(find_outage(stretches, between[60]), nullptr);
  }
}

TEST(OutageMerge, AtTheLimitTheNewestGapStaysOpenUntilOthersAreMerged) {
  GroupState state = with_gaps(kMaxOutages - 1);
  for (const RecordKind kind :
       {RecordKind::kLapse, RecordKind::kSynced, RecordKind::kLapse, RecordKind::kSynced})
    state.apply({.kind = kind, .position = state.position + 1, .time = state.time + 1s, .volume = {1}});
  EXPECT_EQ(state.gaps.size(), kMaxOutages);
  EXPECT_FALSE(state.is_protected());
  EXPECT_EQ(find_outage(state.gaps, at(12h)), nullptr);
  EXPECT_TRUE(merge_outages(state, {}, {}));
  EXPECT_TRUE(state.is_protected());
}

TEST(OutageMerge, ACollectionMergesGapsAndAPinnedBookmarkBetweenThemStillRestores) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 10s, .keep = {}});
    const auto ask = [&](auto request) { return site.admin.call_leader("g", request, kPatience); };
    Bookmark pinned;
    for (size_t gap = 0; gap < kOutagesListedExactly + 50; ++gap) {
      co_await site.save("g", make_record(RecordKind::kLapse));
      co_await site.save("g", make_record(RecordKind::kSynced));
      if (gap == 0) pinned = co_await ask(CreateBookmarkRequest{.name = "b", .pinned = true});
    }
    co_await sleep_for(1min);
    co_await site.write("g", 0, "x");
    co_await site.ship("g");
    co_await site.collect();
    const GroupState state = (co_await ask(LogStatusRequest{})).state;
    EXPECT_EQ(state.gaps.size(), kOutagesListedExactly);
    EXPECT_EQ(point_at_or_before(pinned.time, state, {}), pinned.time);
  });
}

}  // namespace
}  // namespace varve::rig
