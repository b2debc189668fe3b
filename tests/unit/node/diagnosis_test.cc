#include "node/admin/diagnosis.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

using enum Cause;

Timestamp at(int seconds) { return Timestamp(std::chrono::seconds(seconds)); }

// At second 100, node a leads the group g and node b leads h. Each has one volume, on the host db.
class Diagnosis : public testing::Test {
 protected:
  Diagnosis() {
    for (const auto& [node, name] : {std::pair("a", "g"), std::pair("b", "h")}) {
      const NodeHealth health{.journal_used = 200, .journal_capacity = 1000, .write_rate = 20};
      cluster_.nodes.push_back({.info = {node}, .health = health, .store = StoreNews{.last_write_age = 1s}});
      GroupReport& group = cluster_.groups.emplace_back();
      group.group.name = name;
      group.log = {.leader = node, .copies = {node}};
      group.log->state = {.time = at(100), .first_point = at(10)};
      group.log->state.volumes[{1}] = {.name = "v", .host = "db", .phase = VolumePhase::kProtected};
      group.ship.lag = 0s;
      group.splitters.emplace();
    }
  }

  GroupReport& g() { return cluster_.groups.at(0); }
  GroupReport& h() { return cluster_.groups.at(1); }
  VolumeState& volume() { return g().log->state.volumes.at({1}); }

  std::string states() {
    diagnose(cluster_);
    return fmt::format("{} {}", g().condition(), h().condition());
  }

  Concern only_concern() {
    diagnose(cluster_);
    EXPECT_EQ(cluster_.attention().size(), 1);
    return cluster_.attention().at(0);
  }

  ClusterReport cluster_{.etcd_answered = true, .time = at(100)};
};

TEST_F(Diagnosis, NothingIsSaidOfAHealthyCluster) {
  EXPECT_EQ(states(), "protected protected");
  EXPECT_TRUE(cluster_.attention().empty());
}

TEST_F(Diagnosis, ADeadHostIsOneLineForAllItsGroups) {
  g().splitters = {{"v", "db", Presence::kSilent, at(80)}};
  EXPECT_EQ(states(), "no-splitter protected");
  h().splitters = {{"v", "db", Presence::kSilent, at(70)}};
  const Concern concern = only_concern();
  EXPECT_EQ(concern.fact(), "The splitter on db is silent.");
  EXPECT_EQ(concern.circumstances(at(100)), "Since 1970-01-01T00:01:10Z (30s ago); touches g and h.");
}

TEST_F(Diagnosis, ALineNamesOnlyAFewSubjects) {
  for (const char* host : {"{}", "d", "c", "b", "a"})
    g().splitters->push_back({"v", host, Presence::kStopped});
  EXPECT_EQ(only_concern().fact(), "The splitter on a, b, c and 2 more has been stopped.");
}

TEST_F(Diagnosis, SplittersThatNobodyCouldAskAboutAreNotTakenForLive) {
  g().splitters.reset();
  EXPECT_EQ(states(), "unavailable protected");
}

TEST_F(Diagnosis, AStoreOutageHasADeadlineAndNoDrain) {
  g().ship = {.lag = 60s, .backlog_bytes = 200, .write_rate = 10, .drain_rate = 30};
  cluster_.nodes[0].store = {.failing_for = 8s};
  EXPECT_EQ(states(), "not-shipping protected");
  EXPECT_FALSE(cluster_.forecast(g()).drained_in);
  g().ship.lag = 8s;
  const Concern concern = only_concern();
  EXPECT_EQ(concern.since, at(92));
  EXPECT_EQ(concern.deadline, at(120));

  cluster_.nodes[1].store->last_write_age = 9s;
  EXPECT_EQ(states(), "not-shipping not-shipping");
  EXPECT_EQ(only_concern().groups.size(), 2);
}

TEST_F(Diagnosis, AGroupWithoutALeaderKeepsTheStoreAndTheJournalsAsCauses) {
  g().log.reset();
  g().splitters.reset();
  for (NodeReport& node : cluster_.nodes) {
    node.health->journal_used = 970;
    node.store = {.failing_for = 50s};
  }
  EXPECT_EQ(states(), "unavailable not-shipping");
  EXPECT_TRUE(g().has(kStoreFailing) && g().has(kJournalFilling) && !g().has(kNodeDown));
  for (const Concern& concern : cluster_.attention())
    EXPECT_FALSE(concern.text().remedy.starts_with("Start"));

  cluster_.nodes[0].health.reset();
  diagnose(cluster_);
  EXPECT_TRUE(g().has(kNodeDown));
}

TEST_F(Diagnosis, ALeaderWithoutNewsOfTheStoreNeedsAttention) {
  cluster_.nodes[0].store.reset();
  const Concern concern = only_concern();
  EXPECT_EQ(concern.cause, kUnanswered);
  EXPECT_EQ(concern.groups, std::set<std::string>{"g"});
}

TEST_F(Diagnosis, AForecastEndsWhereHostsAreSlowed) {
  g().ship = {.lag = 60s, .write_rate = 10};
  cluster_.nodes[0].store = {.failing_for = 8s};
  EXPECT_TRUE(only_concern().circumstances(at(100)).ends_with("journals slow hosts in 20s."));
  cluster_.nodes[0].health->journal_used = 600;
  EXPECT_TRUE(only_concern().circumstances(at(100)).ends_with("journals are full enough to slow hosts."));
}

TEST_F(Diagnosis, TheLastCleanMomentIsCleanForEveryVolumeThatItIsGivenFor) {
  g().log->state.alerts["v"] = {.raised = at(60), .last_clean = at(50)};
  g().log->state.alerts["w"] = {.raised = at(70), .last_clean = at(40)};
  EXPECT_EQ(only_concern().detail, "The last clean moment is g@1970-01-01T00:00:40.000000000Z");
  h().log->state.alerts["v"] = {.raised = at(80), .last_clean = at(30)};
  EXPECT_EQ(only_concern().detail.find('@'), std::string::npos);
}

TEST_F(Diagnosis, ABucketThatIsLostStopsGroupsThatHaveNoLag) {
  using Kind = BucketTrouble::Kind;
  for (const auto& [kind, cause] : {std::pair(Kind::kFenced, kFenced), std::pair(Kind::kOutrun, kOutrun),
                                    std::pair(Kind::kEmptied, kBucketEmptied)}) {
    cluster_.bucket_trouble = {kind, at(50)};
    EXPECT_EQ(states(), kind == Kind::kEmptied ? "not-shipping not-shipping" : "fenced fenced");
    EXPECT_EQ(only_concern().cause, cause);
    EXPECT_EQ(only_concern().since, at(50));
  }
}

TEST_F(Diagnosis, AShippersErrorCountsOnceItHoldsWritesBack) {
  g().ship = {.lag = 1s, .trouble = "over quota"};
  EXPECT_EQ(states(), "protected protected");
  g().ship.lag = 10s;
  EXPECT_EQ(states(), "not-shipping protected");
  EXPECT_EQ(only_concern().detail, "over quota");
}

TEST_F(Diagnosis, DoubtIsNotCalledAGap) {
  volume().doubt = Doubt::kStrong;
  volume().held_since = at(60);
  EXPECT_EQ(states(), "in-doubt protected");
  EXPECT_EQ(only_concern().since, at(60));
}

TEST_F(Diagnosis, AComparisonThatHoldsLatestBackIsNotCalledProtected) {
  volume().rechecked_since = at(60);
  EXPECT_EQ(states(), "in-doubt protected");
  EXPECT_FALSE(g().is_protected());
  EXPECT_EQ(only_concern().since, at(60));
}

TEST_F(Diagnosis, AMismatchAndAnUnfinishedRollbackNameTheirVolume) {
  volume().rollback = {.began = at(70)};
  EXPECT_EQ(states(), "rolling-back protected");
  EXPECT_EQ(only_concern().since, at(70));
  volume().rollback.reset();
  volume().mismatch = {at(80), 4096};
  EXPECT_EQ(states(), "verify-failed protected");
  EXPECT_EQ(only_concern().fact(), "The history of g/v was found to differ from the primary.");
}

TEST_F(Diagnosis, TheGravestCauseComesFirstAndGivesTheState) {
  cluster_.collector = {.trouble = "AccessDenied"};
  EXPECT_EQ(states(), "gc-failing gc-failing");
  EXPECT_TRUE(g().is_protected());
  g().splitters = {{"v", "db", Presence::kRevoked}};
  EXPECT_EQ(states(), "no-splitter gc-failing");
  EXPECT_FALSE(g().is_protected());
  EXPECT_EQ(cluster_.attention().at(0).cause, kSplitterRevoked);
}

TEST_F(Diagnosis, WhatHasNoDateOfItsOwnKeepsTheOneAtWhichItWasFirstSeen) {
  cluster_.nodes[0].health.reset();
  diagnose(cluster_);
  date_symptoms(cluster_, {});
  const FirstSeen seen = cluster_.first_seen();
  cluster_.time = at(200);
  cluster_.nodes[1].health.reset();
  diagnose(cluster_);
  date_symptoms(cluster_, seen);
  EXPECT_EQ(cluster_.first_seen(), (FirstSeen{{{kNodeDown, "a"}, at(100)}, {{kNodeDown, "b"}, at(200)}}));
}

}  // namespace
}  // namespace varve
