// A host that may have written alone holds its group's moments back, and never costs the other hosts theirs.
#include "node/admin/report.h"
#include "unit/history/reader.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct TwoHosts {
  explicit TwoHosts(Estate& in) : estate(in), lost(in, kSize, "lost"), healthy(in, kSize, "healthy") {
    healthy.volume_name = "w";
  }

  // The healthy host makes a write that only `moment` has.
  Task<> write_after_the_loss(bool stops_cleanly) {
    co_await lost.protect();
    co_await healthy.protect();
    if (stops_cleanly) co_await lost.stop();
    lost.kill();
    co_await sleep_for(5s);
    co_await healthy.scribble(5);
    wanted = healthy.primary->content();
    moment = co_await Estate::moment();
    co_await healthy.scribble(5);
    co_await sleep_for(1s);
  }

  Task<> expect_unproven(Source& source) const {
    EXPECT_EQ(co_await failure_of(resolve_point(source, moment)), ErrorCode::kInGap);
    source.accept_unproven();
    const auto opened = co_await Moment::open(source, {co_await resolve_point(source, moment)});
    EXPECT_TRUE(co_await opened->read(opened->volumes().rbegin()->first, 0, kSize) == wanted);
    EXPECT_TRUE(caveats_of(source, moment, moment).is_unproven);
  }

  Estate& estate;
  TestHost lost;
  TestHost healthy;
  Bytes wanted;
  Timestamp moment;
};

Task<> end_the_lost_host(Estate& estate, TestHost& successor, std::string_view ending) {
  ReassignVolumeRequest request{.volume = "v"};
  if (ending == "moved") request.host = "other";
  if (ending != "replaced") co_await estate.admin.call_leader("g", request, 5s);
  if (ending != "retired") co_await successor.protect();
}

TEST(Withheld, MomentsOutlastTheEndOfASilentHostUntilItIsGivenUp) {
  for (const std::string_view ending : {"retired", "moved", "replaced"}) {
    for (const bool stops_cleanly : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, stops cleanly: {}", ending, stops_cleanly));
      const auto body = [&](Estate& estate) -> Task<> {
        TwoHosts hosts(estate);
        co_await hosts.write_after_the_loss(stops_cleanly);
        TestHost successor(estate, kSize, ending == "moved" ? "other" : "lost");
        co_await end_the_lost_host(estate, successor, ending);
        co_await estate.ship();
        EXPECT_EQ(co_await failure_of(estate.restore(hosts.moment)), ErrorCode::kInGap);
        EXPECT_EQ(co_await failure_of(TestReader(estate, false).open(hosts.moment)), ErrorCode::kInGap);
        const CreateBookmarkRequest bookmark{.name = "b", .time = hosts.moment};
        EXPECT_EQ(co_await failure_of(estate.admin.call_leader("g", bookmark, 5s)), ErrorCode::kInGap);

        TestReader from_store(estate, false);
        from_store.source.give_up({"lost"});
        co_await hosts.expect_unproven(from_store.source);
        const GiveUpRequest request{.host = "lost"};
        co_await estate.admin.call_leader("g", request, 5s);
        TestReader reader(estate);
        co_await hosts.expect_unproven(reader.source);
      };
      simulate(body, kGapPolicy, 1);
    }
  }
}

TEST(Withheld, MomentsOutlastAnAdoptionAndThinning) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.write_after_the_loss(false);
    GroupState adopted = co_await estate.state();
    const Timestamp end = adopted.time;
    const Timestamp proven = adopted.settled_until();
    adopted.lose_history(end);
    const Retention kept = plan_retention({.keep_all = 1s, .keep = {}}, adopted, {}, end + 1h, {});
    EXPECT_EQ(point_at_or_before(end, adopted, kept), proven);
    adopted.withheld.clear();
    EXPECT_EQ(point_at_or_before(end, adopted, kept), end);
    EXPECT_EQ(adopted.outage_at(hosts.moment), nullptr);
    EXPECT_NE(find_outage(adopted.unproven_stretches(), hosts.moment), nullptr);
  };
  simulate(body, kGapPolicy, 1);
}

TEST(Withheld, ALoneStartIsDatedNoLaterForAStepOfTheClocks) {
  const auto body = [](Estate& estate) -> Task<> {
    sim::Process& process = estate.world.add_process("host");
    TestHost host(estate);
    Scope running;
    const auto on_host = [&](Task<> task) -> Task<> {
      const Promise<> done;
      process.enter([&] { running.spawn(deliver(std::move(task), done)); });
      co_await done.get();
    };
    co_await on_host(host.protect());
    co_await on_host(host.stop());
    host.cut_off();
    co_await on_host(host.start());
    co_await on_host(host.scribble(5));
    co_await sleep_for(4s);
    const Timestamp alone = co_await Estate::moment();
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(30s);
    co_await sleep_for(5s);
    estate.network.heal();
    co_await sleep_for(30s);
    EXPECT_NE(find_outage((co_await estate.state()).gaps, alone), nullptr);
    process.enter([&] { host.kill(); });
  };
  simulate(body, kGapPolicy);
}

TEST(Withheld, WhatAStoppedHostWritesAloneIsInNoPoint) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(5);
    const Bytes at_the_stop = host.primary->content();
    co_await host.stop();
    const Timestamp stopped = co_await Estate::moment();
    host.cut_off();
    co_await host.start();
    co_await host.scribble(5);
    const Timestamp alone = co_await Estate::moment();
    const CreateBookmarkRequest bookmark{.name = "b", .pinned = true};
    EXPECT_EQ(co_await failure_of(estate.admin.call_leader("g", bookmark, 30s)), ErrorCode::kInGap);
    EXPECT_LT(co_await estate.admin.call_leader("g", WaitShippedRequest{}, 2min), stopped);
    for (const bool through_cluster : {true, false}) {
      TestReader reader(estate, through_cluster);
      EXPECT_EQ(co_await failure_of(reader.open(alone)), ErrorCode::kInGap);
      const auto latest = co_await reader.open(Latest{});
      EXPECT_LT(latest->mark().time, stopped);
      EXPECT_TRUE(co_await read_whole(*latest) == at_the_stop);
      const Caveats caveats = caveats_of(reader.source, Latest{}, latest->mark().time);
      EXPECT_THAT(caveats.warnings, ElementsAre(HasSubstr("varve give-up host")));
    }

    // It knows what it wrote, so no operator can release those moments.
    estate.network.heal();
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).withheld, IsEmpty());
    EXPECT_EQ(co_await failure_of(estate.restore(alone)), ErrorCode::kInGap);
  };
  simulate(body, kGapPolicy, 1);
}

TEST(Withheld, WritesBehindAStoppedHostAreNotShippedUntilItIsBack) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.write_after_the_loss(true);
    const WaitShippedRequest wait{.patience = 30s};
    EXPECT_EQ(co_await failure_of(estate.admin.call_leader("g", wait, 31s)), ErrorCode::kUnavailable);
    co_await hosts.lost.protect();
    co_await estate.ship();
    TestReader reader(estate, false);
    co_await hosts.expect_unproven(reader.source);
  };
  simulate(body, kGapPolicy, 1);
}

TEST(Withheld, AStopThatAnEarlierReleaseLoggedHoldsNothingBack) {
  GroupState state{.time = Timestamp(100s), .first_point = Timestamp(1s)};
  state.volumes[{1}] = {
      .phase = VolumePhase::kProtected, .vouched_until = state.time, .clean_at = state.time};
  for (Record record : {make_record(RecordKind::kDetach), make_record(RecordKind::kTick)}) {
    record.volume = VolumeId{1};
    record.position = state.position + 1;
    record.time = state.time + 1s;
    state.apply(record);
  }
  EXPECT_EQ(state.settled_until(), state.time);
  EXPECT_NE(find_outage(state.unproven_stretches(), state.time), nullptr);
}

TEST(Withheld, ThinnedPointsThatWaitForAHostAreNotListed) {
  GroupReport report;
  GroupState& state = report.stored.emplace().state;
  state = {.time = Timestamp(100s), .first_point = Timestamp(1s)};
  state.volumes[{1}] = {.vouched_until = Timestamp(50s)};
  state.withheld["lost"] = {{Timestamp(15s), Timestamp(25s)}};
  report.stored->retention = {Timestamp(90s), {Timestamp(10s), Timestamp(20s), Timestamp(60s)}};
  const std::vector<RestorableRange> listed = report.restorable();
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed.front().from, Timestamp(10s));
}

}  // namespace
}  // namespace varve::splitter
