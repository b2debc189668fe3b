// Who answers, or asks, is not who it should be.
#include "log_cluster.h"
#include "node/log/peer_messages.h"

namespace varve {
namespace {

TEST(Identity, AnotherNodeAtADeadNodesAddressDoesNotAnswerForIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 10; ++i) co_await host.write();
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    cluster.machine("n1").disk.wipe();
    co_await cluster.kv->commit({.changes = {{node_key("n2"), encode(NodeInfo{"n2", "n3:1"})}}});
    co_await cluster.start("n1");
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
    co_await cluster.kv->commit({.changes = {{node_key("n2"), encode(NodeInfo{"n2", "n2:1"})}}});
    co_await cluster.start("n2");
    host.expect_all_in(co_await cluster.read_all());
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

TEST(Identity, OnlyAHostOfTheGroupCanHaveItsLeaderReplaced) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    TestHost stranger(cluster, "other");
    co_await host.attach();
    for (const bool is_shipped : {false, true}) {
      if (is_shipped) co_await cluster.drain();
      for (TestHost* caller : {&stranger, &host}) {
        const LogStatus before = co_await cluster.status();
        const LocateRequest complaint{.group = "g", .unreachable = before.leader + ":1"};
        co_await caller->rpc.call(before.copies[1] + ":1", complaint, 1s);
        co_await sleep_for(1s);
        EXPECT_EQ((co_await cluster.status()).leader != before.leader, caller == &host);
      }
    }
  });
}

TEST(Identity, OnlyAVolumesHostCanTestifyForIt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    TestHost stranger(cluster, "other");
    co_await host.attach();
    const LogStatus status = co_await cluster.status();
    host.attachment.reset();
    for (const NodeName& node : status.copies) cluster.kill(node);
    co_await cluster.start(status.copies[0]);
    const auto& [id, volume] = *status.state.volumes.begin();
    const LocateRequest testimony{"g", {{id, volume.session, volume.last_write}}};
    co_await stranger.rpc.call(status.copies[0] + ":1", testimony, 1s);
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
    co_await host.rpc.call(status.copies[0] + ":1", testimony, 1s);
    EXPECT_EQ(co_await failure_of(cluster.status()), std::nullopt);
  });
}

TEST(Identity, ALeaderThatMayHaveBeenReplacedUnseenDoesNotAnswerAsOne) {
  for (const bool is_moved : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
      const LogStatusRequest quick{.group = (co_await cluster.status()).group.id, .quick = true};
      co_await sleep_for(15s);
      cluster.etcd.cut("n1");
      if (is_moved) {
        co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n2", "n3"}}, 5s);
      } else {
        for (const NodeName other : {"n2", "n3"}) {
          cluster.network.cut("n1", other);
          cluster.network.cut(other, "n1");
        }
        co_await sleep_for(2s);
      }
      EXPECT_EQ(co_await failure_of(cluster.admin_rpc.call("n1:1", quick, 1s)), ErrorCode::kNotLeader);
      EXPECT_FALSE((co_await cluster.admin_rpc.call("n1:1", LocateRequest{"g"}, 1s)).leads);
      EXPECT_EQ((co_await cluster.status()).leader, "n2");
    });
  }
}

TEST(Identity, ALeaderThatHasJustBeenReplacedConfirmsNoAnswer) {
  for (const bool has_etcd : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
      co_await sleep_for(15s);
      const GroupId group = (co_await cluster.status()).group.id;
      const Epoch epoch = (co_await load<Placement>(*cluster.kv, placement_key(group))).value.open.epoch;
      const LogStatusRequest confirmed{.group = group, .quick = true, .confirmed = true};
      cluster.etcd.faults().watch_lag = 1min;
      if (!has_etcd) cluster.etcd.cut("n1");
      EXPECT_EQ(co_await failure_of(cluster.admin_rpc.call("n1:1", confirmed, 2s)), std::nullopt);
      co_await cluster.machine("n3").running->rpc.call("n2:1", TakeOverRequest{group, epoch, {"n2", "n3"}},
                                                       5s);
      EXPECT_NE(co_await failure_of(cluster.admin_rpc.call("n1:1", confirmed, 2s)), std::nullopt);
    });
  }
}

TEST(Identity, ALeaderWithoutItsFollowerIsConfirmedByEtcd) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    const std::vector<NodeName> copies = (co_await cluster.status()).copies;
    cluster.kill(copies[1]);
    const LogStatusRequest confirmed{.quick = true, .confirmed = true};
    EXPECT_EQ((co_await cluster.admin.call_leader("g", confirmed, 2s)).leader, copies[0]);
  });
}

}  // namespace
}  // namespace varve
