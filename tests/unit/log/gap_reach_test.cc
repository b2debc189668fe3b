// What a host's records can do to its group's older moments.
#include "node/log/gap_reach.h"

#include "log_cluster.h"
#include "protocol/report_messages.h"

namespace varve {
namespace {

bool is_in_gap(const GroupState& state, Timestamp time) { return find_outage(state.gaps, time) != nullptr; }

// Returns a moment of the first of three minutes.
Task<Timestamp> write_for_a_while(LogCluster& cluster, TestHost& host) {
  co_await host.write();
  const Timestamp point = (co_await cluster.status()).state.time;
  for (int step = 0; step < 36; ++step) {
    co_await sleep_for(5s);
    co_await host.write();
  }
  co_return point;
}

TEST(GapReach, WhatALongRecheckDisputesIsWithheldUntilItsHostIsGivenUp) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        co_await host.attach();
        host.attachment->append(make_record(RecordKind::kVouch, encode(Vouch{.rechecks = true})));
        const Timestamp point = co_await write_for_a_while(cluster, host);
        const Lapse lapse{.found_by_recheck = true, .spares_until = Timestamp{}};
        host.attachment->append(make_record(RecordKind::kLapse, encode(lapse)));
        co_await host.write();
        GroupState state = (co_await cluster.status()).state;
        EXPECT_GT(state.gaps.at(0).from, state.time - kLongestUnchecked - 1s);
        EXPECT_NE(state.outage_at(point), nullptr);
        EXPECT_NE(state.outage_at(state.gaps.at(0).from), nullptr);

        co_await cluster.admin.call_leader("g", GiveUpRequest{.host = "host"}, 5s);
        state = (co_await cluster.status()).state;
        EXPECT_EQ(state.outage_at(point), nullptr);
        EXPECT_NE(find_outage(state.unproven, point), nullptr);
      },
      1);
}

TEST(GapReach, ANewVolumeHasNoPastToDispute) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        co_await host.attach();
        const Timestamp point = co_await write_for_a_while(cluster, host);
        TestHost other(cluster, "other");
        const AttachRequest request{.volume = "w", .size = kMiB, .session = {1}, .last_seen = point - 1h};
        Attachment added(other.client, co_await other.client.call_leader("g", request, 5s));
        added.append(make_record(RecordKind::kSynced));
        const Lapse lapse{.outside_change = OutsideChange{.may_precede_silence = true}};
        co_await added.wait_until_saved(added.append(make_record(RecordKind::kLapse, encode(lapse))));
        EXPECT_EQ((co_await cluster.status()).state.outage_at(point), nullptr);
      },
      1);
}

TEST(GapReach, ARollbackThatAHostNeverEndsRefusesOnlyLaterMoments) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        TestHost other(cluster, "other");
        co_await host.attach();
        co_await other.attach("w");
        const GroupState before = (co_await cluster.status()).state;
        const BeginRollbackRequest request{
            .rollback = {.token = 1, .volumes = {before.find_volume("w").value()}},
            .deadline = Timestamp::max()};
        co_await other.client.call_leader("g", request, 5s);
        co_await host.write();
        EXPECT_EQ((co_await cluster.status()).state.outage_at(before.time), nullptr);
        co_await cluster.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 5s);
        EXPECT_TRUE((co_await cluster.status()).state.is_protected());
      },
      1);
}

TEST(GapReach, NoSilenceAndNoDoubtReachesPastADay) {
  const Timestamp left{20'000 * 24h};
  for (const Lapse& lapse : {Lapse{.found_loss = true}, Lapse{.outside_change = OutsideChange{left, true}}}) {
    const VolumeState volume{.host = "host",
                             .phase = VolumePhase::kProtected,
                             .doubt = Doubt::kSlight,
                             .doubted_since = left,
                             .given_up = true,
                             .clean_at = left};
    GroupState state{.time = left + 90 * 24h, .volumes = {{{1}, volume}}, .first_point = left - 1h};
    GroupState as_stored_earlier = state;
    Record record = make_record(RecordKind::kLapse, encode(lapse));
    record.position = state.position + 1;
    record.time = state.time + 1s;
    record.volume = {1};
    as_stored_earlier.apply(record);
    EXPECT_TRUE(is_in_gap(as_stored_earlier, left + 1h));
    limit_reach(state, volume, record);
    state.apply(record);
    EXPECT_FALSE(is_in_gap(state, left + 88 * 24h));
    EXPECT_TRUE(is_in_gap(state, state.time - 23h));
    EXPECT_EQ(state.gaps_and_withheld(), as_stored_earlier.gaps);
  }
}

}  // namespace
}  // namespace varve
