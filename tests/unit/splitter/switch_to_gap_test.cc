#include "node/admin/messages.h"
#include "node/log/noted_vouches.h"
#include "unit/splitter/estate.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

using testing::Field;
using testing::Optional;

Task<std::optional<ErrorCode>> try_a_write(TestHost& host) {
  return failure_of(with_timeout(30s, "a write", host.scribble(1)));
}

// Two nodes of three are down, so nothing is committed. The one that is left led, held a copy, or neither.
TEST(SwitchToGap, FreesAHostWhoseLogHasNoLeader) {
  for (const NodeName left : {"n1", "n2", "n3"}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      const GroupInfo group = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).group;
      const Timestamp before = co_await Estate::moment();
      co_await estate.restore(before);
      for (auto& [name, machine] : estate.machines) {
        if (name != left) machine.node.reset();
      }
      co_await estate.admin.call_any(SetPolicyRequest{group, kGapPolicy}, 10s);
      EXPECT_EQ(co_await try_a_write(host), std::nullopt);
      const Timestamp alone = co_await Estate::moment();
      host.cut_off();
      for (auto& [name, machine] : estate.machines) {
        if (name != left) co_await estate.start_node(name);
      }
      co_await sleep_for(10s);
      EXPECT_THAT(co_await failure_of(estate.restore(alone)), Optional(ErrorCode::kInGap));
      estate.network.heal();
      co_await sleep_for(10s);
      co_await host.expect_mirrored();
      EXPECT_THAT(co_await failure_of(estate.restore(alone)), Optional(ErrorCode::kInGap));
      co_await estate.restore(before);
    });
  }
}

struct DoubtedSilence {
  Timestamp before;  // It was served, as unproven, before the host had leave to go alone.
  Timestamp alone;
};

// A failover casts doubt on a host that is cut off. It then reaches only etcd, writes alone, and is cut off
// again.
Task<DoubtedSilence> go_alone_in_doubt(Estate& estate, TestHost& host) {
  co_await host.protect();
  const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
  host.cut_off();
  estate.machines.at(log.leader).node.reset();
  co_await sleep_for(5s);
  DoubtedSilence silence{co_await Estate::moment()};
  co_await estate.restore(silence.before);
  EXPECT_NE((co_await estate.state()).volumes.begin()->second.doubt, Doubt::kNone);
  estate.machines.at(log.copies.at(1)).node.reset();
  estate.network.heal();
  co_await estate.admin.call_any(SetPolicyRequest{log.group, kGapPolicy}, 10s);
  EXPECT_EQ(co_await try_a_write(host), std::nullopt);
  silence.alone = co_await Estate::moment();
  host.cut_off();
  co_await estate.start_node(log.copies.at(1));
  co_await sleep_for(10s);
  co_return silence;
}

TEST(SwitchToGap, GoingAloneInDoubtTakesBackNoMomentFromBeforeTheVouch) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const DoubtedSilence silence = co_await go_alone_in_doubt(estate, host);
    estate.network.heal();
    co_await sleep_for(10s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(silence.before)), std::nullopt);
    EXPECT_THAT(co_await failure_of(estate.restore(silence.alone)), Optional(ErrorCode::kInGap));
  });
}

TEST(SwitchToGap, WhatAHostWroteAloneInDoubtIsAGapThoughItWasGivenUp) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const DoubtedSilence silence = co_await go_alone_in_doubt(estate, host);
    const GiveUpRequest request{.host = "host"};
    co_await estate.admin.call_leader("g", request, 5s);
    co_await estate.restore(silence.alone);
    estate.network.heal();
    co_await sleep_for(10s);
    co_await host.expect_mirrored();
    EXPECT_THAT(co_await failure_of(estate.restore(silence.alone)), Optional(ErrorCode::kInGap));
  });
}

// The host vouches in etcd and says no more, while the log goes on.
TEST(SwitchToGap, ALeaderThatWasOnlyCutOffServesNoMomentOfTheSilence) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
    host.kill();
    co_await estate.set_policy(kGapPolicy);
    co_await sleep_for(1s);
    const auto& [id, volume] = *log.state.volumes.begin();
    const auto network = estate.network.attach({Role::kHost, "host"});
    RpcClient rpc(*network);
    ClusterClient cluster(rpc, Estate::seeds());
    const Timestamp before = co_await Estate::moment();
    co_await estate.restore(before);
    const NoteVouchRequest request{log.group.id, id, volume.session, log.state.time, 2s};
    EXPECT_THAT(co_await cluster.call_any(request, 10s), Optional(Field(&SavedVouch::max_stall, 2s)));
    const Timestamp alone = co_await Estate::moment();
    EXPECT_THAT(co_await failure_of(estate.restore(alone)), Optional(ErrorCode::kInGap));
    co_await sleep_for(2min);  // The store has it by then.
    EXPECT_THAT(co_await failure_of(estate.restore(alone)), Optional(ErrorCode::kInGap));
    co_await estate.restore(before);
  });
}

TEST(SwitchToGap, AStateThatKnewNothingOfAVouchSettlesNothingAfterIt) {
  const Timestamp until{100s};
  const Placement placement{.vouches = {{VolumeId{1}, Session{7}, until, Position{50}}}};
  const auto state_at = [&](uint64_t position, uint64_t session) {
    GroupState state;
    state.time = until + 5s;
    state.volumes[VolumeId{1}].attached = true;
    state.volumes[VolumeId{1}].session = Session{session};
    add_vouches(state, placement, Position{position});
    return state;
  };
  EXPECT_EQ(state_at(49, 7).settled_until(), until);
  EXPECT_EQ(state_at(49, 7).outage_at(until + 1s), nullptr);
  EXPECT_EQ(state_at(49, 8).gaps.size(), 1);
  EXPECT_EQ(state_at(50, 7).settled_until(), until + 5s);
}

// Two nodes of three fail just as the host sends the vouch that takes going alone back.
TEST(KnownIssue, SwitchToGapDoesNotFreeAHostThatHasJustPromisedToStay) {
  expect_known_issue("the write still waits", [](bool is_unsaved) {
    Duration delay = is_unsaved ? 0s : 10s;
    const auto body = [&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await estate.set_policy({});
      const LogStatus log = co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s);
      co_await sleep_for(delay);
      for (auto& [name, machine] : estate.machines) {
        if (name != log.leader) machine.node.reset();
      }
      co_await sleep_for(5s);
      co_await estate.admin.call_any(SetPolicyRequest{{log.group.id, "g"}, kGapPolicy}, 10s);
      EXPECT_EQ(co_await try_a_write(host), std::nullopt) << "the write still waits";
    };
    for (int step = 0; step < 30; ++step, delay += 25ms) simulate(body, kGapPolicy, 1);
  });
}

}  // namespace
}  // namespace varve::splitter
