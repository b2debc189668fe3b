// Rules of the log that the tests of whole failures would pass without. scripts/planted breaks each.
#include "log_cluster.h"
#include "node/log/peer_messages.h"

namespace varve {
namespace {

// Talks to the copies of the open epoch as another node would.
struct Peer {
  explicit Peer(LogCluster& in) : cluster(in) {}

  Task<> learn() {
    status = co_await cluster.status();
    const auto placement = co_await load<Placement>(*cluster.kv, placement_key(status.group.id));
    stream = {status.group.id, placement.value.open.epoch};
  }

  template <class Request>
  Task<typename Request::Reply> ask(const NodeName& node, Request request) {
    return rpc.call(node + ":1", std::move(request), 1s);
  }

  Task<std::optional<ErrorCode>> append_tick(const NodeName& node) {
    Record tick = make_record(RecordKind::kTick);
    tick.position = status.state.position + 1;
    tick.time = status.state.time + 1ns;
    return failure_of(
        exchange_frame(paths, node + ":1", AppendFrame{stream.group, stream.epoch}, {tick}, 1s));
  }

  LogCluster& cluster;
  std::unique_ptr<Network> network = cluster.network.attach({Role::kNode, "peer"});
  RpcClient rpc{*network};
  Paths paths{*network};
  LogStatus status;
  StreamId stream;
};

TEST(Rules, ASealedCopyTakesNoAppends) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    Peer peer(cluster);
    co_await peer.learn();
    co_await peer.ask(peer.status.copies[1], SealRequest{peer.stream});
    EXPECT_EQ(co_await peer.append_tick(peer.status.copies[1]), ErrorCode::kFenced);
  });
}

TEST(Rules, ARestartedCopyTakesNoAppendsThoughItsDiskKnowsOfNoSeal) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    Peer peer(cluster);
    co_await peer.learn();
    for (const NodeName& node : peer.status.copies) cluster.kill(node);
    co_await cluster.start(peer.status.copies[1]);
    EXPECT_EQ(co_await peer.append_tick(peer.status.copies[1]), ErrorCode::kNotFound);
  });
}

TEST(Rules, ATailThatOnlyOneCopyHadIsOnTwoBeforeItIsAcknowledged) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    Peer peer(cluster);
    co_await peer.learn();
    const NodeName leader = peer.status.copies[0];
    cluster.network.cut(peer.status.copies[1], leader);
    const WriteId write = host.send();
    co_await sleep_for(50ms);
    EXPECT_LT(host.attachment->progress().saved, write);
    cluster.kill(leader);
    co_await host.attachment->wait_until_saved(write);

    const Placement next = (co_await load<Placement>(*cluster.kv, placement_key(peer.stream.group))).value;
    const LogSpan& tail = next.closed.back();
    EXPECT_EQ(tail.last, peer.status.state.position + 1);
    EXPECT_EQ(tail.nodes(), next.open.nodes());
    for (const NodeName& node : tail.nodes())
      EXPECT_TRUE(co_await peer.ask(node, HoldsRequest{peer.stream, tail.first, tail.end()})) << node;
  });
}

TEST(Rules, OfTwoRivalsOneLeads) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    Peer peer(cluster);
    co_await peer.learn();
    const std::vector<std::vector<NodeName>> rivals = {{"n1", "n2"}, {"n3", "n4"}};
    std::vector<std::vector<NodeName>> winners;
    co_await parallel_for(2, 2, [&](size_t index) -> Task<> {
      const TakeOverRequest request{peer.stream.group, peer.stream.epoch, rivals[index]};
      if (!co_await failure_of(peer.ask(rivals[index][0], request))) winners.push_back(rivals[index]);
    });
    EXPECT_EQ(winners, std::vector<std::vector<NodeName>>{(co_await cluster.status()).copies});
  });
}

TEST(Rules, ALeaderThatCannotCommitAcknowledgesNoResend) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    const Record saved = (co_await cluster.read_all()).back();
    host.attachment.reset();
    const LogStatus status = co_await cluster.status();
    const auto& [id, volume] = *status.state.volumes.begin();
    cluster.machine(status.copies[1]).process.pause();
    const WritesFrame resend{
        status.group.id,       id, volume.session, volume.session_began, volume.last_write - 1,
        runtime().wall_time(), 1s};
    std::vector records = {saved};
    records[0].write = volume.last_write;
    EXPECT_TRUE(co_await failure_of(
        exchange_frame(host.client.paths(), status.leader + ":1", resend, records, 300ms)));
  });
}

TEST(Rules, TimeRisesThroughAFailoverAfterEveryClockIsSetBack) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    for (const NodeName node : {"n1", "n2", "n3"}) cluster.machine(node).process.shift_wall_clock(-1h);
    co_await sleep_for(3s);
    co_await host.write();
    cluster.kill((co_await cluster.status()).leader);
    co_await host.write();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Rules, AnEpochOnTooFewNodesIsDegraded) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2, {.copies = 3});
    co_await sleep_for(3s);
    EXPECT_TRUE((co_await cluster.status()).degraded);
  });
}

TEST(Rules, NoPositionIsUsedAgainAfterEveryCopyIsLost) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 10; ++i) co_await host.write();
    const Position lost = (co_await cluster.status()).state.position;
    for (const NodeName node : {"n1", "n2"}) {
      cluster.kill(node);
      cluster.machine(node).disk.wipe();
    }
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    EXPECT_GT((co_await cluster.read_all()).front().position, lost);
  });
}

TEST(Rules, DamageThatAReadMeetsIsRewritten) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (int i = 0; i < 10; ++i) co_await host.write(3000);
    Peer peer(cluster);
    co_await peer.learn();
    co_await sleep_for(1min);
    LogCluster::Machine& leader = cluster.machine(peer.status.leader);
    leader.disk.flip_bit("journal-000001.segment", (40 * kKiB) + 2000);
    Journal& journal = *leader.running->journal;
    const StreamExtent extent = journal.streams().at(peer.stream);
    co_await journal.read(peer.stream, extent.first, kMiB);
    EXPECT_FALSE(journal.holds(peer.stream, extent.first, extent.last));
    host.expect_all_in(co_await cluster.read_all());
    EXPECT_TRUE(journal.holds(peer.stream, extent.first, extent.last));
  });
}

// Both copies are off, and etcd has no note of the last write. One disk is from before it.
struct OldDisk {
  explicit OldDisk(LogCluster& in) : cluster(in), host(in) {}

  Task<> happen(const std::function<Task<>()>& meanwhile) {
    co_await cluster.begin(3);
    co_await host.attach();
    co_await sleep_for(1s);
    status = co_await cluster.status();
    const auto old = cluster.machine(status.copies[1]).disk.take_copy();
    cluster.etcd.faults().down = true;
    co_await meanwhile();
    for (const NodeName& node : status.copies) cluster.power_cut(node);
    cluster.etcd.faults().down = false;
    cluster.machine(status.copies[1]).disk.put_back(old);
  }

  Task<> expect_waiting_for_the_other() {
    co_await cluster.start(status.copies[1]);
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
    co_await cluster.start(status.copies[0]);
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  }

  LogCluster& cluster;
  TestHost host;
  LogStatus status;
};

TEST(Rules, ASplitterThatWasToldOfLaterWritesDoesNotEndTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    OldDisk test(cluster);
    co_await test.happen([&] { return test.host.write(); });
    co_await test.expect_waiting_for_the_other();
    test.host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Rules, ASessionThatADiskDoesNotKnowDoesNotEndTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    OldDisk test(cluster);
    co_await test.happen([&] { return test.host.attach(); });
    test.host.attachment.reset();
    const auto& [id, volume] = *test.status.state.volumes.begin();
    Scope testifying;
    testifying.spawn(repeat("testifying", 100ms, [&]() -> Task<> {
      const LocateRequest request{"g", {{id, Session{7}, volume.last_write}}};
      co_await test.host.rpc.call(test.status.copies[1] + ":1", request, 1s);
    }));
    co_await test.expect_waiting_for_the_other();
  });
}

TEST(Rules, TestimonyFromBeforeTheSealDoesNotEndTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    OldDisk test(cluster);
    Address outsider;
    co_await test.happen([&]() -> Task<> {
      for (const NodeName node : {"n1", "n2", "n3"}) {
        if (std::ranges::count(test.status.copies, node) == 0) outsider = node + ":1";
      }
      const auto& [id, volume] = *test.status.state.volumes.begin();
      co_await test.host.rpc.call(outsider, LocateRequest{"g", {{id, volume.session, volume.last_write}}},
                                  1s);
      co_await test.host.write();
      test.host.attachment.reset();
    });
    Scope complaining;
    complaining.spawn(repeat("complaining", 100ms, [&]() -> Task<> {
      co_await test.host.rpc.call(outsider, LocateRequest{"g", {}, test.status.leader + ":1"}, 1s);
    }));
    co_await test.expect_waiting_for_the_other();
  });
}

TEST(Rules, AWipedCopyLeavesStrongDoubtEvenAfterTheEpochsStartWasReleased) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await cluster.drain();
    host.attachment.reset();
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    cluster.machine("n2").disk.wipe();
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    EXPECT_EQ((co_await cluster.status()).state.volumes.begin()->second.doubt, Doubt::kStrong);
  });
}

TEST(Rules, ADiskFromBeforeTheEpochLeavesStrongDoubt) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.start("n2");
    const auto old = cluster.machine("n2").disk.take_copy();
    co_await cluster.begin(1);
    TestHost host(cluster);
    co_await host.attach();
    host.attachment.reset();
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    cluster.machine("n2").disk.put_back(old);
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    EXPECT_EQ((co_await cluster.status()).state.volumes.begin()->second.doubt, Doubt::kStrong);
  });
}

}  // namespace
}  // namespace varve
