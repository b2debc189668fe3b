#include <gtest/gtest.h>

#include "node/etcd/release.h"
#include "node/etcd/start_rule.h"

namespace varve {
namespace {

using State = EtcdPeerView::State;
using Members = std::vector<EtcdPeerView>;

const EtcdPeerView kSilent{};
const EtcdPeerView kRunning{.state = State::kRunning};
const EtcdPeerView kEmpty{.state = State::kWaiting, .seen_empty = true};

EtcdPeerView waiting(uint64_t term, uint64_t index) {
  return {State::kWaiting, {term, index}, {term, true}, false, true};
}

// One letter for each member: it Waits, Founds, Resumes, or asks the Operator. '-' has no choice to make.
std::string moves(const Members& members, Duration unchanged_for = 0s) {
  std::string letters;
  for (size_t self = 0; self < members.size(); ++self) {
    const bool chooses = members[self].state == State::kWaiting;
    letters += chooses ? "WFRO"[static_cast<int>(choose_etcd_move(members, self, unchanged_for))] : '-';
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

TEST(EtcdRule, ADiskThatHasNotCaughtUpNeverVotesBesideAPossibleRival) {
  using enum EtcdReturn;
  ReturnFacts facts{.log = {2, 10}, .is_member = true, .term = 3, .may_have_rival = true};
  EXPECT_EQ(choose_etcd_return(facts, 1s), kWait);
  EXPECT_EQ(choose_etcd_return(facts, 6s), kJoinAsNew);
  facts.log = {3, 11};
  EXPECT_EQ(choose_etcd_return(facts, 6s), kJoinAsNew);
}

EtcdPeerView unsure(EtcdPeerView member) {
  member.is_voter = false;
  return member;
}

TEST(EtcdRule, AMemberThatRaftMayLackIsNeverTheOneThatStaysOut) {
  EXPECT_EQ(moves({kSilent, waiting(2, 11), waiting(2, 10), unsure(kEmpty)}, 6s), "-ROW");
  EXPECT_EQ(moves({kSilent, kRunning, waiting(2, 10), unsure(kEmpty)}, 6s), "--OW");
  EXPECT_EQ(moves({kRunning, kRunning, waiting(2, 10), unsure(kEmpty)}, 6s), "--OW");
  EXPECT_EQ(moves({kRunning, waiting(2, 11), waiting(2, 10), unsure(kEmpty)}, 6s), "-ROW");
}

TEST(EtcdRule, AMemberThatRaftMayHaveHelpsToMakeAQuorumWhileAVoterStaysOut) {
  EXPECT_EQ(moves({kRunning, kRunning, waiting(2, 10), unsure(waiting(2, 11))}), "--WW");
  EXPECT_EQ(moves({kRunning, kRunning, waiting(2, 10), unsure(waiting(2, 11))}, 6s), "--OR");
  EXPECT_EQ(moves({kRunning, kRunning, waiting(2, 10), unsure(waiting(2, 9))}, 6s), "--OR");
  EXPECT_EQ(moves({kSilent, kSilent, waiting(2, 10), unsure(waiting(2, 11))}, 6s), "--WW");
}

// The third may have made a commit with one of the two, whose disk is old.
TEST(EtcdRule, TwoVotersDoNotStartWithoutAThirdThatRaftMayHave) {
  EXPECT_EQ(moves({waiting(2, 11), waiting(2, 10)}), "RR");
  EXPECT_EQ(moves({waiting(2, 11), waiting(2, 10), unsure(kSilent)}, 6s), "RO-");
  EXPECT_EQ(moves({waiting(2, 11), waiting(2, 10), unsure(waiting(2, 12))}), "RWW");
  EXPECT_EQ(moves({kRunning, waiting(2, 10), unsure(waiting(2, 12))}, 6s), "-OR");
  EXPECT_EQ(moves({waiting(2, 11), waiting(2, 10), unsure(kEmpty)}), "RRW");
  EtcdPeerView with_old_list = waiting(2, 11);
  with_old_list.has_unlisted_member = true;
  EXPECT_EQ(moves({with_old_list, waiting(2, 10)}, 6s), "OR");
}

TEST(EtcdRule, InvitationsThatNobodyTookUpCostThreeVotersNoOperator) {
  const EtcdPeerView same = waiting(2, 10);
  EXPECT_EQ(moves({same, same, same, unsure(kSilent)}), "RRW-");
  EXPECT_EQ(moves({same, same, same, unsure(kSilent), unsure(kSilent), unsure(kSilent)}, 6s), "RRO---");
}

TEST(EtcdRelease, MayBeTheClustersOrTheNextUnlessItCorruptsData) {
  const auto fits = [](const std::string& installed, const std::string& of_cluster) {
    return objection_to_release("etcd Version: " + installed + "\nGo Version: go1.23.4", of_cluster).empty();
  };
  EXPECT_TRUE(fits("3.4.23", "3.4.0") && fits("3.5.6", "3.4.0") && fits("3.7.1", "") && fits("odd", "3.4.0"));
  EXPECT_FALSE(fits("3.4.23", "3.5.0") || fits("3.6.4", "3.4.0") || fits("3.5.5", "3.5.0") ||
               fits("3.5.0", ""));
}

TEST(EtcdRule, OfFiveMembersTheThreeFreshestStart) {
  const EtcdPeerView old = waiting(2, 10);
  const EtcdPeerView fresh = waiting(3, 51);
  EXPECT_EQ(moves({old, old, old, fresh, old}), "RRWRW");
  EXPECT_EQ(moves({old, old, old, fresh, kSilent}, 1s), "RWWR-");
  EXPECT_EQ(moves({old, old, old, fresh, kSilent}, 6s), "RROR-");
  EXPECT_EQ(moves({old, old, kSilent, fresh, kSilent}, 6s), "RO-R-");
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
  EXPECT_EQ(moves({waiting(2, 10), kRunning, waiting(3, 51)}, 1h), "O-R");
}

TEST(EtcdRule, NoWaitMakesTwoOfThreeDoWithoutASilentOrFrozenMember) {
  for (const EtcdPeerView& third : {kSilent, kRunning}) {
    EXPECT_EQ(moves({waiting(2, 10), waiting(3, 51), third}, 1s), "WR-");
    EXPECT_EQ(moves({waiting(3, 51), waiting(3, 51), third}, 1h), "RO-");
    EXPECT_EQ(moves({kRunning, waiting(3, 51), third}, 1h), "-O-");
  }
  EXPECT_EQ(moves({waiting(2, 10), kSilent, kSilent}, 1h), "W--");
}

TEST(EtcdRule, AMemberThatKnowsOfALaterElectionDoesNotStayOutForThoseThatCouldHoldItAgain) {
  const EtcdPeerView unaware = waiting(2, 11);
  EtcdPeerView voter = waiting(2, 10);
  voter.ballot = {3, true};
  EXPECT_EQ(moves({unaware, unaware, unaware, voter, kSilent}, 1h), "RROO-");
  EXPECT_EQ(moves({kRunning, kRunning, unaware, voter, waiting(3, 12)}), "--WWR");
  EXPECT_EQ(moves({kRunning, kRunning, unaware, voter, voter}, 1h), "--ORO");
  EXPECT_EQ(moves({unaware, unaware, unaware, voter, voter}), "RRRWW");
}

}  // namespace
}  // namespace varve
