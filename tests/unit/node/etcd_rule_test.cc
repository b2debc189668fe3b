#include <gtest/gtest.h>

#include "node/etcd/start_rule.h"

namespace varve {
namespace {

using State = EtcdPeerView::State;
using Members = std::vector<EtcdPeerView>;

const EtcdPeerView kSilent{};
const EtcdPeerView kStopped{.is_stopped = true};
const EtcdPeerView kRunning{.state = State::kRunning};
const EtcdPeerView kEmpty{.state = State::kWaiting, .seen_empty = true};

EtcdPeerView waiting(uint64_t term, uint64_t index) { return {State::kWaiting, {term, index}}; }

// One letter for each member: it Waits, Founds, Resumes, or waits for the Nodes, the Silent one or the
// Operator; or
// '-' if it has no choice to make.
std::string moves(const Members& members, Duration unchanged_for = 0s,
                  const std::vector<uint64_t>& seen = {9, 9}) {
  std::string letters;
  for (size_t self = 0; self < members.size(); ++self) {
    const bool chooses = members[self].state == State::kWaiting;
    letters +=
        chooses ? "WFRNSO"[static_cast<int>(choose_etcd_move(members, self, unchanged_for, seen))] : '-';
  }
  return letters;
}

TEST(EtcdRule, AfterTheBarrierAMemberKeepsItsIdentityUnlessItsDiskIsEmptyOrForeign) {
  using enum EtcdReturn;
  EXPECT_EQ(choose_etcd_return({.log = {3, 50}, .is_member = true, .term = 3}, 0s), kKeepIdentity);
  EXPECT_EQ(choose_etcd_return({.log = {2, 10}, .is_member = true, .term = 3}, 0s), kKeepIdentity);
  EXPECT_EQ(choose_etcd_return({.log = {}, .is_member = true, .term = 3}, 0s), kJoinAsNew);
  EXPECT_EQ(choose_etcd_return({.log = {3, 50}, .is_member = false, .term = 3}, 0s), kJoinAsNew);
  EXPECT_EQ(choose_etcd_return({.log = {4, 50}, .is_member = true, .term = 3}, 0s), kJoinAsNew);
}

TEST(EtcdRule, AMemberThatAStartDidWithoutJoinsAsANewOne) {
  EXPECT_EQ(choose_etcd_return({.log = {3, 50}, .is_member = true, .was_left_out = true, .term = 3}, 0s),
            EtcdReturn::kJoinAsNew);
}

TEST(EtcdRule, ADiskFromBeforeTheLeadersTermNeverVotesBesideAPossibleRival) {
  using enum EtcdReturn;
  ReturnFacts facts{.log = {2, 10}, .is_member = true, .term = 3, .may_have_rival = true};
  EXPECT_EQ(choose_etcd_return(facts, 1s), kWait);
  EXPECT_EQ(choose_etcd_return(facts, 6s), kJoinAsNew);
  facts.log = {3, 11};
  EXPECT_EQ(choose_etcd_return(facts, 0s), kKeepIdentity);
}

TEST(EtcdRule, OfFiveMembersTheThreeFreshestStart) {
  const EtcdPeerView old = waiting(2, 10);
  const EtcdPeerView fresh = waiting(3, 51);
  EXPECT_EQ(moves({old, old, old, fresh, kSilent}, 6s), "RRWR-");
  EXPECT_EQ(moves({old, old, kSilent, fresh, kSilent}, 6s, {52, 9}), "SS-S-");
  EXPECT_EQ(moves({old, kSilent, kSilent, fresh, kSilent}, 1h), "W--W-");
}

TEST(EtcdRule, OnlyThreeEmptyDisksFoundACluster) {
  EXPECT_EQ(moves({kEmpty, kEmpty, kEmpty}), "FFF");
  EXPECT_EQ(moves({kEmpty, kEmpty, kSilent}, 1h), "WW-");
  EXPECT_EQ(moves({kEmpty, kEmpty, kRunning}, 1h), "WW-");
  EXPECT_EQ(moves({kEmpty, kEmpty, waiting(2, 9)}, 1h), "WWR");
}

TEST(EtcdRule, AfterAPowerCutTheStalestDiskStaysOut) {
  EXPECT_EQ(moves({waiting(2, 90), waiting(3, 50), waiting(3, 51)}), "WRR");
  EXPECT_EQ(moves({waiting(3, 50), waiting(3, 50), waiting(3, 50)}), "RRW");
  EXPECT_EQ(moves({waiting(3, 50), kEmpty, waiting(3, 51)}), "RWR");
}

TEST(EtcdRule, AnOldDiskDoesNotMakeAQuorumWithALaggingSurvivor) {
  EXPECT_EQ(moves({waiting(2, 10), kRunning, waiting(3, 51)}, 1h), "W-R");
}

TEST(EtcdRule, ASilentMemberIsWaitedForAndThenDoneWithout) {
  EXPECT_EQ(moves({waiting(2, 10), waiting(3, 51), kSilent}, 1s), "WW-");
  EXPECT_EQ(moves({waiting(2, 10), waiting(3, 51), kSilent}, 6s), "RR-");
  EXPECT_EQ(moves({waiting(2, 10), kSilent, kSilent}, 1h), "W--");
}

TEST(EtcdRule, AFrozenMemberDoesNotBlockTheOthersForEver) {
  EXPECT_EQ(moves({waiting(3, 50), kRunning, kRunning}, 6s), "W--");
  EXPECT_EQ(moves({waiting(3, 50), kRunning, kRunning}, 20s), "R--");
}

TEST(EtcdRule, AFrozenMemberIsDoneWithoutOnlyIfTheNodesBearTheOthersOut) {
  const EtcdPeerView started_old{State::kRunning, {2, 10}};
  const EtcdPeerView started_fresh{State::kRunning, {3, 51}};
  const EtcdPeerView answering{.state = State::kRunning, .log = {0, 51}, .answers = true};
  EXPECT_EQ(moves({kRunning, started_old, waiting(2, 9)}, 1h, {51, 51}), "--S");
  EXPECT_EQ(moves({kRunning, started_old, waiting(3, 51)}, 1h, {51}), "--N");
  EXPECT_EQ(moves({started_fresh, started_old, waiting(2, 9)}, 1h, {51, 51}), "--O");
  EXPECT_EQ(moves({started_fresh, started_fresh, waiting(2, 9)}, 1h, {51, 51}), "--R");
  EXPECT_EQ(moves({kRunning, answering, waiting(3, 51)}, 1h, {51, 51}), "--R");
  EXPECT_EQ(moves({kRunning, answering, waiting(2, 9)}, 1h, {51, 51}), "--O");
}

TEST(EtcdRule, ASilentMemberIsDoneWithoutOnlyIfTheNodesBearTheOthersOut) {
  const Members two = {waiting(3, 52), waiting(3, 51), kSilent};
  EXPECT_EQ(moves(two, 1h, {}), "NN-");
  EXPECT_EQ(moves(two, 1h, {51}), "NN-");
  EXPECT_EQ(moves(two, 1h, {51, 40}), "RR-");
  EXPECT_EQ(moves(two, 1h, {51, 40, 53}), "SS-");
}

TEST(EtcdRule, ADiskThatIsBehindNeverStartsOnTheWordOfOneThatMayBeOld) {
  const EtcdPeerView behind = waiting(2, 10);
  const EtcdPeerView current = waiting(3, 51);
  EXPECT_EQ(moves({behind, current, kStopped}, 1h, {51, 51}), "OR-");
  EXPECT_EQ(moves({behind, {State::kRunning, {3, 51}}, kStopped}, 1h, {51, 51}), "O--");
  EXPECT_EQ(moves({behind, behind, current, current, kSilent}, 1h, {51, 51}), "RWRR-");
  EXPECT_EQ(moves({behind, behind, current, kStopped, kStopped}, 1h, {51, 51}), "OOR--");
}

TEST(EtcdRule, ADiskThatIsBehindJoinsOneThatRanOnUnlessItCouldOutvoteIt) {
  const EtcdPeerView ran_on{.state = State::kRunning, .log = {0, 51}, .answers = true};
  EXPECT_EQ(moves({waiting(2, 10), ran_on, kStopped}, 1h, {51, 51}), "R--");
  EXPECT_EQ(moves({waiting(2, 10), ran_on, kStopped}, 1h, {51, 52}), "S--");
  EXPECT_EQ(moves({waiting(2, 10), ran_on, kSilent}, 1h, {51, 51}), "O--");
}

TEST(EtcdRule, AMemberThatKeepsDyingIsDoneWithoutUnlessItIsNeeded) {
  EtcdPeerView dying = waiting(3, 50);
  EXPECT_EQ(moves({dying, kRunning, waiting(3, 50)}, 6s).back(), 'W');
  dying.failed_starts = 2;
  EXPECT_EQ(moves({dying, kRunning, waiting(3, 50)}, 6s).back(), 'R');
  EXPECT_EQ(moves({dying, kSilent, waiting(3, 50)}, 6s).back(), 'R');
}

}  // namespace
}  // namespace varve
