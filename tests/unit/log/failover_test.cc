// One fault while a host writes: it waits a little, and loses nothing.
#include "log_cluster.h"
#include "world/known_issue.h"

namespace varve {
namespace {

struct Fault {
  std::string name;
  Duration longest_wait;
  std::function<void(LogCluster&, const NodeName& leader, const NodeName& follower)> strike;
};

using Node = const NodeName&;

const std::vector<Fault> kFaults = {
    {"LeaderKilled", 250ms, [](LogCluster& c, Node leader, Node) { c.kill(leader); }},
    {"FollowerKilled", 250ms, [](LogCluster& c, Node, Node follower) { c.kill(follower); }},
    {"LeaderKilledWhileEtcdLosesAnswersAndWatchesLag", 500ms,
     [](LogCluster& c, Node leader, Node) {
       c.etcd.faults().watch_lag = 1min;
       c.etcd.faults().answers_to_lose = 2;
       c.kill(leader);
     }},
    {"LeaderPaused", 1500ms, [](LogCluster& c, Node leader, Node) { c.machine(leader).process.pause(); }},
    {"FollowerPaused", 1500ms,
     [](LogCluster& c, Node, Node follower) { c.machine(follower).process.pause(); }},
    {"LeaderIsolated", 800ms, [](LogCluster& c, Node leader, Node) { c.isolate(leader); }},
    {"FollowerIsolated", 800ms, [](LogCluster& c, Node, Node follower) { c.isolate(follower); }},
    {"LeaderMuteToFollower", 2s,
     [](LogCluster& c, Node leader, Node follower) { c.network.cut(leader, follower); }},
    {"FollowerMuteToLeader", 2s,
     [](LogCluster& c, Node leader, Node follower) { c.network.cut(follower, leader); }},
    {"LeaderMuteToHost", 2s, [](LogCluster& c, Node leader, Node) { c.network.cut(leader, "host"); }},
    {"LeaderDiskFails", 250ms,
     [](LogCluster& c, Node leader, Node) { c.machine(leader).disk.fail_syncs(true); }},
    {"FollowerDiskFails", 250ms,
     [](LogCluster& c, Node, Node follower) { c.machine(follower).disk.fail_syncs(true); }},
    {"LeaderDiskHangs", 2s,
     [](LogCluster& c, Node leader, Node) { c.machine(leader).disk.set_sync_time(8s, 8s); }},
    {"FollowerDiskHangs", 2s,
     [](LogCluster& c, Node, Node other) { c.machine(other).disk.set_sync_time(8s, 8s); }},
    {"ConnectionsReset", 250ms,
     [](LogCluster& c, Node leader, Node) { c.network.reset_connections(leader); }},
    {"EtcdDown", 10ms, [](LogCluster& c, Node, Node) { c.etcd.faults().down = true; }},
    {"EtcdDownAndConnectionsReset", 250ms,
     [](LogCluster& c, Node leader, Node) {
       c.etcd.faults().down = true;
       c.network.reset_connections(leader);
     }},
};

class Failover : public testing::TestWithParam<Fault> {};

TEST_P(Failover, CostsLittleTimeAndNoWrite) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus before = co_await cluster.status();
    host.keep_writing();
    co_await sleep_for(cluster.world.between(200ms, 400ms));
    GetParam().strike(cluster, before.copies[0], before.copies[1]);
    co_await sleep_for(3s);
    const uint64_t sent_during = host.sent;
    cluster.heal();
    for (const NodeName& node : before.copies) cluster.machine(node).process.resume();
    co_await sleep_for(1s);
    co_await host.stop();
    EXPECT_GT(sent_during, 200);
    EXPECT_LT(to_seconds(host.longest_wait), to_seconds(GetParam().longest_wait));
    host.expect_all_in(co_await cluster.read_all());
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

INSTANTIATE_TEST_SUITE_P(Log, Failover, testing::ValuesIn(kFaults),
                         [](const auto& test) { return test.param.name; });

TEST(Log, AHealthyClusterKeepsItsEpoch) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    cluster.network.set_latency(1ms, 40ms);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    co_await sleep_for(30s);
    co_await host.stop();
    EXPECT_EQ((co_await cluster.status()).epoch, Epoch{1});
  });
}

TEST(Log, ACopyThatStaysSluggishIsReplaced) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    const NodeName slow = (co_await cluster.status()).copies[cluster.world.below(2)];
    cluster.machine(slow).disk.set_sync_time(250ms, 450ms);
    co_await sleep_for(5s);
    EXPECT_EQ(std::ranges::count((co_await cluster.status()).copies, slow), 0);
    co_await host.stop();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, ANodeThatLosesPacketsIsLeftAndStaysOut) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3 + cluster.world.below(3));
        TestHost host(cluster);
        co_await host.attach();
        host.keep_writing(20ms, 512);
        const NodeName lossy = (co_await cluster.status()).copies[cluster.world.below(2)];
        cluster.network.lose_packets(lossy, 0.25);
        co_await sleep_for(8s);
        const LogStatus left = co_await cluster.status();
        EXPECT_EQ(std::ranges::count(left.copies, lossy), 0);
        host.longest_wait = {};
        co_await sleep_for(1min);
        EXPECT_EQ((co_await cluster.status()).epoch, left.epoch);
        EXPECT_LT(host.longest_wait, 100ms);
        co_await host.stop();
        host.expect_all_in(co_await cluster.read_all());
      },
      10);
}

TEST(Log, LossThatAllNodesShareMovesLittle) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing(20ms, 512);
    for (const char* node : {"n1", "n2", "n3", "n4"}) cluster.network.lose_packets(node, 0.05);
    co_await sleep_for(2min);
    EXPECT_LE((co_await cluster.status()).epoch, Epoch{10});
    co_await host.stop();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, CopiesThatAreAllSluggishAreReplacedEverLessOften) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    const NodeName leader = (co_await cluster.status()).leader;
    for (const char* node : {"n1", "n2", "n3", "n4"}) {
      if (node != leader) cluster.machine(node).disk.set_sync_time(250ms, 450ms);
    }
    co_await sleep_for(2min);
    EXPECT_LE((co_await cluster.status()).epoch, Epoch{8});
    co_await host.stop();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, NothingIsAcknowledgedWithOneNodeAlive) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    const NodeName follower = (co_await cluster.status()).copies[1];
    cluster.kill(follower);
    const WriteId write = host.send();
    co_await sleep_for(30s);
    EXPECT_LT(host.attachment->progress().saved, write);
    co_await cluster.start(follower);
    co_await host.attachment->wait_until_saved(write);
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, AGroupIsDegradedFromAFailoverUntilItsOldWritesHaveTheirCopies) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    const LogStatus before = co_await cluster.status();
    cluster.isolate(before.copies[cluster.world.below(2)]);
    co_await host.write();
    EXPECT_TRUE((co_await cluster.status()).degraded);
    co_await sleep_for(5s);
    EXPECT_FALSE((co_await cluster.status()).degraded);
  });
}

TEST(Log, ThreeCopiesOutliveTwoNodesAndComeBackToThree) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4, {.copies = 3});
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus before = co_await cluster.status();
    host.keep_writing();
    co_await sleep_for(cluster.world.between(200ms, 400ms));
    const std::vector<NodeName> victims = {before.copies[0], before.copies[1 + cluster.world.below(2)]};
    for (const NodeName& node : victims) cluster.kill(node);
    co_await sleep_for(2s);
    EXPECT_TRUE((co_await cluster.status()).degraded);
    for (const NodeName& node : victims) {
      cluster.machine(node).disk.wipe();
      co_await cluster.start(node);
    }
    co_await sleep_for(6s);
    co_await host.stop();
    EXPECT_LT(host.longest_wait, 1s);
    EXPECT_FALSE((co_await cluster.status()).degraded);
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, TheUnshippedTailGetsItsSecondCopyBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 50; ++i) co_await host.write(64 * kKiB);
    for (const NodeName& node : (co_await cluster.status()).copies) {
      cluster.kill(node);
      co_await sleep_for(3s);
    }
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, LogsTakeTurnsToGetTheirSecondCopiesBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const std::vector<std::string> groups = {"a", "b", "c", "d"};
    for (const std::string& group : groups) {
      co_await cluster.add_group(group);
      co_await cluster.admin.call_leader(group, MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
      TestHost host(cluster, group, group);
      co_await host.attach();
      for (int i = 0; i < 16; ++i) co_await host.write(256 * kKiB);
    }
    LogCluster::Machine& spare = cluster.machine("n3");
    spare.disk.set_sync_time(50ms, 50ms);
    cluster.kill("n2");
    for (uint64_t used = spare.running->journal->used(); used < 16 * kMiB;) {
      co_await sleep_for(40ms);
      const uint64_t before = std::exchange(used, spare.running->journal->used());
      EXPECT_LT(used - before, 3 * kMiB);
    }
    co_await sleep_for(2s);
    for (const std::string& group : groups) EXPECT_FALSE((co_await cluster.status(group)).degraded);
  });
}

TEST(Log, ALeaderTakesLittleBeyondASilentCopy) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus before = co_await cluster.status();
    const Journal& journal = *cluster.machine(before.leader).running->journal;
    const uint64_t used = journal.used();
    cluster.isolate(before.copies[1]);
    for (int i = 0; i < 100; ++i, co_await sleep_for(4ms)) host.send(12 * kKiB);
    EXPECT_LT(journal.used() - used, 400 * kKiB);
    co_await host.write();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, ReleasesDoNotMakeAFailoverStartAgain) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    for (int i = 0; i < 100; ++i) co_await host.write();
    const auto log = co_await cluster.log();
    Scope shipping;
    shipping.spawn(repeat("releasing", 60ms, [&]() -> Task<> {
      GroupState state = log->released();
      state.apply((co_await log->read(state.position + 1, 1)).at(0));
      co_await log->release(state);
    }));
    cluster.machine("n3").disk.set_sync_time(100ms, 100ms);
    cluster.kill("n2");
    const Instant began = now();
    co_await host.write();
    EXPECT_LT(to_seconds(now() - began), 1);
  });
}

TEST(Log, AMoveDelaysWritesBriefly) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    for (const std::vector<NodeName>& copies :
         {std::vector<NodeName>{"n1", "n2"}, {"n3", "n4"}, {"n4", "n3"}, {"n4", "n1"}}) {
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = copies}, 5s);
      co_await sleep_for(300ms);
      EXPECT_EQ((co_await cluster.status()).copies, copies);
    }
    co_await host.stop();
    EXPECT_LT(host.longest_wait, 100ms);
    host.expect_all_in(co_await cluster.read_all());
  });
}

// The member of etcd that a node watches may have died with the leader.
TEST(Log, ALeaderThatDiesJustAfterAMoveIsReplacedThoughWatchesLag) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    host.keep_writing();
    co_await sleep_for(1s);
    cluster.etcd.faults().watch_lag = 1min;
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n3", "n4"}}, 5s);
    co_await sleep_for(cluster.world.between({}, 500ms));
    cluster.kill("n3");
    co_await sleep_for(3s);
    co_await host.stop();
    EXPECT_LT(to_seconds(host.longest_wait), 0.5);
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, ANodeThatGoesSilentAtAnyStepOfAMoveCostsNoMoreThanAtAnyOtherTime) {
  for (const bool drains : {false, true}) {
    for (Duration after{}; after < 40ms; after += 1ms) {
      simulate(
          [=](LogCluster& cluster) -> Task<> {
            co_await cluster.begin(4);
            TestHost host(cluster);
            co_await host.attach();
            co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
            host.keep_writing();
            co_await sleep_for(100ms);
            Scope moving;
            if (drains) {
              co_await cluster.kv->commit(
                  {.changes = {{node_key("n1"), encode(NodeInfo{"n1", "n1:1", "", true})}}});
            } else {
              moving.spawn(deliver(cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n3"}}, 1s),
                                   Promise<Done>()));
            }
            co_await sleep_for(after);
            cluster.isolate(drains ? "n2" : "n3");
            co_await sleep_for(4s);
            co_await host.stop();
            EXPECT_LT(to_seconds(host.longest_wait), 1.5) << "after " << after.count() << " ns";
            host.expect_all_in(co_await cluster.read_all());
          },
          1);
    }
  }
}

TEST(Log, ADrainingNodeEndsUpEmpty) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    const NodeName node = (co_await cluster.status()).copies[cluster.world.below(2)];
    co_await cluster.kv->commit(
        {.changes = {{node_key(node), encode(NodeInfo{node, node + ":1", "", true})}}});
    co_await sleep_for(1s);
    co_await cluster.drain();
    co_await sleep_for(6s);
    EXPECT_EQ((co_await cluster.admin_rpc.call(node + ":1", HealthRequest{}, 1s)).streams_held, 0);
    EXPECT_LT(host.longest_wait, 100ms);
  });
}

TEST(KnownIssue, ANodeThatDiesWhileEtcdIsDownStopsItsGroupsWrites) {
  for (const size_t copy : {0, 1}) {
    expect_known_issue("a write", [&](bool is_etcd_down) {
      simulate([&](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3);
        TestHost host(cluster);
        co_await host.attach();
        const NodeName victim = (co_await cluster.status()).copies.at(copy);
        cluster.etcd.faults().down = is_etcd_down;
        co_await host.write();
        cluster.kill(victim);
        co_await with_timeout(1min, "a write", host.write());
      });
    });
  }
}

}  // namespace
}  // namespace varve
