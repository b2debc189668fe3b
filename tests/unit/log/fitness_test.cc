// A node answers pings, and cannot do its job.
#include "log_cluster.h"

namespace varve {
namespace {

using Nodes = std::vector<NodeName>;

Task<> move_to(LogCluster& cluster, Nodes copies, std::string group = "g") {
  co_await cluster.admin.call_leader(std::move(group), MoveLogRequest{.copies = std::move(copies)}, 5s);
}

double fullness(LogCluster& cluster, const NodeName& node) {
  const Journal& journal = *cluster.machine(node).running->journal;
  return static_cast<double>(journal.used()) / static_cast<double>(journal.capacity());
}

Task<> keep_draining(LogCluster& cluster, std::string group) {
  return repeat("draining", 500ms, [&cluster, group]() -> Task<> { co_await cluster.drain(group); });
}

TEST(Fitness, ALeaderThatAloneLacksEtcdHandsItsLogOver) {
  for (const uint32_t copies : {2, 3}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3, {.copies = static_cast<decltype(GroupPolicy::copies)>(copies)});
      TestHost host(cluster);
      co_await host.attach();
      const NodeName leader = (co_await cluster.status()).leader;
      host.keep_writing(20ms);
      cluster.etcd.cut(leader);
      co_await sleep_for(20s);
      const LogStatus status = co_await cluster.status();
      EXPECT_NE(status.leader, leader);
      EXPECT_EQ(status.copies.size(), copies);
      EXPECT_GT(co_await cluster.drain(), 0);
      co_await sleep_for(20s);
      EXPECT_EQ((co_await cluster.status()).epoch, status.epoch);
      EXPECT_LT(host.longest_wait, 1s);
    });
  }
}

TEST(Fitness, AnOutageOfEtcdMovesNothing) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const Epoch epoch = (co_await cluster.status()).epoch;
    cluster.etcd.faults().down = true;
    co_await sleep_for(1min);
    cluster.etcd.faults().down = false;
    co_await sleep_for(1min);
    EXPECT_EQ((co_await cluster.status()).epoch, epoch);
  });
}

TEST(Fitness, ThreeCopiesGoOnWithoutOneHungDiskAndTakeItBack) {
  for (const size_t place : {0, 2}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3, {.copies = 3});
      TestHost host(cluster);
      co_await host.attach();
      sim::SimDisk& disk = cluster.machine((co_await cluster.status()).copies[place]).disk;
      disk.set_sync_time(30s, 30s);
      host.keep_writing(20ms);
      co_await sleep_for(25s);
      const LogStatus status = co_await cluster.status();
      EXPECT_EQ(status.copies.size(), 2);
      EXPECT_TRUE(status.degraded);
      disk.set_sync_time(100us, 1ms);
      co_await sleep_for(45s);
      EXPECT_EQ((co_await cluster.status()).copies.size(), 3);
      co_await host.stop();
      EXPECT_LT(host.longest_wait, 2s);
      host.expect_all_in(co_await cluster.read_all());
    });
  }
}

TEST(Fitness, ALogLeavesAFullDiskBeforeItsHostsAreSlowed) {
  for (const Nodes& copies : {Nodes{"n1", "n2"}, {"n2", "n1"}}) {
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          co_await cluster.begin(3);
          TestHost host(cluster);
          co_await host.attach();
          co_await move_to(cluster, copies);
          sim::SimDisk& disk = cluster.machine("n2").disk;
          disk.set_space(disk.bytes_used());
          for (int i = 0; i < 250; ++i, co_await sleep_for(20ms))
            co_await with_timeout(1s, "a write", host.write(64 * kKiB));
          EXPECT_EQ(std::ranges::count((co_await cluster.status()).copies, "n2"), 0);
          host.expect_all_in(co_await cluster.read_all());
        },
        2);
  }
}

TEST(Fitness, DisksWithRoomForOneSegmentStillTakeWrites) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        for (const NodeName node : {"n1", "n2"}) {
          co_await cluster.start(node);
          cluster.kill(node);
          cluster.machine(node).disk.wipe();
          cluster.machine(node).disk.set_space((2 * kMiB) + (40 * kKiB));
        }
        co_await cluster.begin(2);
        TestHost host(cluster);
        co_await host.attach();
        Scope draining;
        draining.spawn(keep_draining(cluster, "g"));
        for (int i = 0; i < 500; ++i) co_await with_timeout(30s, "a write", host.write(16 * kKiB));
      },
      2);
}

TEST(Fitness, ALogIsLedAgainAfterARestartOnFullDisks) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    for (const NodeName node : {"n1", "n2"})
      cluster.machine(node).disk.set_space(cluster.machine(node).disk.bytes_used());
    host.keep_writing(10ms, 64 * kKiB);
    co_await sleep_for(8s);
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    co_await sleep_for(30s);
    const uint64_t sent = host.sent;
    EXPECT_GT(co_await cluster.drain(), 0);
    co_await sleep_for(20s);
    EXPECT_GT(host.sent, sent);
  });
}

TEST(Fitness, TriesAtAnEpochThatFailDoNotPileUp) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        co_await host.attach();
        co_await move_to(cluster, {"n1", "n2"});
        co_await host.write();
        cluster.kill("n2");
        cluster.machine("n2").disk.wipe();
        cluster.machine("n2").disk.set_space(20 * kKiB);
        co_await cluster.start("n2");
        co_await sleep_for(3min);
        EXPECT_LT(cluster.machine("n1").running->journal->streams().size(), 40);
        cluster.machine("n2").disk.set_space(UINT64_MAX);
        co_await with_timeout(20s, "a write", host.write());
        host.expect_all_in(co_await cluster.read_all());
      },
      2);
}

TEST(Fitness, EpochsOnFullJournalsUseUpNoRoom) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        TestHost host(cluster);
        // They make each snapshot large.
        co_await parallel_for(500, 500, [&](size_t index) -> Task<> {
          const AttachRequest request{{}, fmt::format("{:064}", index), kGiB, {index + 1}, {}};
          co_await host.client.call_leader("g", request, 10s);
        });
        co_await host.attach();
        host.keep_writing(0ms, 64 * kKiB);
        co_await sleep_for(30s);
        for (int restart = 0; restart < 80; ++restart) {
          const NodeName node = restart % 2 == 0 ? "n1" : "n2";
          cluster.kill(node);
          co_await cluster.start(node);
          co_await sleep_for(2s);
        }
        EXPECT_GT(fullness(cluster, "n1"), 0.95);
        const uint64_t sent = host.sent;
        co_await cluster.drain();
        co_await sleep_for(15s);
        EXPECT_GT(host.sent, sent);
        EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
      },
      1, Journal::kMinCapacity);
}

TEST(Fitness, AGroupThatShipsNothingStopsNoOther) {
  for (const size_t size : {4 * kKiB, 256 * kKiB}) {
    SCOPED_TRACE(size);
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          co_await cluster.begin(3);
          co_await cluster.add_group("busy");
          co_await move_to(cluster, {"n1", "n2"});
          co_await move_to(cluster, {"n3", "n2"}, "busy");
          TestHost stuck(cluster);
          TestHost busy(cluster, "other", "busy");
          co_await stuck.attach();
          co_await busy.attach();
          Scope draining;
          draining.spawn(keep_draining(cluster, "busy"));
          stuck.keep_writing(200ms, size);
          busy.keep_writing(30ms, 64 * kKiB);
          co_await sleep_for(2min);
          EXPECT_LT(busy.longest_wait, 1s);
          const uint64_t sent = busy.sent;
          co_await sleep_for(3s);
          EXPECT_GT(busy.sent, sent + 50);
          draining.spawn(keep_draining(cluster, "g"));
          co_await with_timeout(20s, "its last write", stuck.stop());
        },
        1);
  }
}

TEST(Fitness, CopiesReturnToAZoneThatWasDown) {
  simulate([](LogCluster& cluster) -> Task<> {
    for (const NodeName node : {"n1", "n2", "n3"}) {
      co_await cluster.start(node);
      const NodeInfo info{node, node + ":1", node == "n3" ? "b" : "a"};
      co_await cluster.kv->commit({.changes = {{node_key(node), encode(info)}}});
    }
    co_await sleep_for(200ms);
    co_await cluster.add_group("g");
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing(20ms);
    cluster.kill("n3");
    co_await sleep_for(5s);
    const Epoch in_one_zone = (co_await cluster.status()).epoch;
    co_await sleep_for(30s);
    EXPECT_EQ((co_await cluster.status()).epoch, in_one_zone);
    co_await cluster.start("n3");
    co_await sleep_for(10s);
    const LogStatus status = co_await cluster.status();
    EXPECT_EQ(std::ranges::count(status.copies, "n3"), 1);
    co_await sleep_for(30s);
    EXPECT_EQ((co_await cluster.status()).epoch, status.epoch);
  });
}

TEST(Fitness, ALeaderWithoutEtcdIsReplacedAsSoonAsItNeedsAnEpoch) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    co_await move_to(cluster, {"n1", "n2"});
    TestHost host(cluster);
    co_await host.attach();
    cluster.etcd.cut("n1");
    cluster.kill("n2");
    co_await cluster.start("n2");
    co_await with_timeout(3s, "a write", host.write());
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Fitness, ALogGoesOnWithoutEtcdOnceItsFollowerAnswersAgain) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    sim::Process& follower = cluster.machine((co_await cluster.status()).copies[1]).process;
    cluster.etcd.faults().down = true;
    host.keep_writing();
    follower.pause();
    co_await sleep_for(10s);
    follower.resume();
    co_await with_timeout(10s, "a write", host.stop());
    host.expect_all_in(co_await cluster.read_all());
  });
}

}  // namespace
}  // namespace varve
