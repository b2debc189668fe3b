// A node answers pings, and no write that needs it ever ends.
#include "log_cluster.h"

namespace varve {
namespace {

using Nodes = std::vector<NodeName>;

Task<> move_to(LogCluster& cluster, Nodes copies) {
  co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = std::move(copies)}, 5s);
}

Task<NodeHealth> health_of(LogCluster& cluster, NodeName node) {
  return cluster.admin_rpc.call(node + ":1", HealthRequest{}, 5s);
}

TEST(FalseHealth, AHungDiskIsNamedAndNoLogIsMovedToIt) {
  for (const Duration stall : {Duration(4s), Duration(1h)}) {
    const auto body = [&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      co_await move_to(cluster, Nodes{"n1", "n2"});
      host.keep_writing(20ms);
      cluster.machine("n2").disk.set_sync_time(stall, stall);
      co_await sleep_for(15s);
      const NodeHealth health = co_await health_of(cluster, "n2");
      EXPECT_GT(health.delays.disk, 2s);
      EXPECT_TRUE(health.slow_part && !health.is_fit());

      host.longest_wait = {};
      EXPECT_EQ(co_await failure_of(move_to(cluster, Nodes{"n3", "n2"})), ErrorCode::kUnavailable);
      NodeInfo leader = (co_await load<NodeInfo>(*cluster.kv, node_key("n1"))).value;
      leader.draining = true;
      co_await cluster.kv->commit({.changes = {{node_key("n1"), encode(leader)}}});
      co_await sleep_for(15s);
      co_await with_timeout(1min, "the last write", host.stop());
      EXPECT_LT(host.longest_wait, 500ms);
    };
    simulate(body, 2);
  }
}

TEST(FalseHealth, ALeaderThatLosesLargePacketsIsNamedAndReplaced) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    co_await move_to(cluster, Nodes{"n1", "n2"});
    co_await host.write(4 * kKiB);
    cluster.network.tap([&cluster](std::string_view message) {
      const Duration spell = message.size() > 1500 ? 1ns : 0ns;
      for (const std::string other : {"host", "n2", "n3"}) {
        cluster.network.back_off("n1", other, spell, 1h);
        cluster.network.back_off(other, "n1", spell, 1h);
      }
    });
    std::vector<uint8_t> noise(4 * kKiB);
    std::ranges::generate(noise, [&] { return cluster.world.random(); });
    const WriteId write = host.attachment->append(make_write(0, Bytes(std::move(noise))));
    co_await with_timeout(15s, "a write", host.attachment->wait_until_saved(write));
    co_await sleep_for(1min);
    EXPECT_EQ((co_await cluster.status()).copies, (Nodes{"n2", "n3"}));
    for (const NodeName node : {"n1", "n2", "n3"})
      EXPECT_EQ((co_await health_of(cluster, node)).slow_part.has_value(), node == "n1");
  };
  simulate(body, 3);
}

TEST(FalseHealth, ALogFailsOverThoughItsFollowerLacksEtcdAndNoHostAsks) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(4);
    {
      TestHost host(cluster);
      co_await host.attach();
      co_await move_to(cluster, cluster.world.chance(0.5) ? Nodes{"n1", "n2"} : Nodes{"n2", "n1"});
      cluster.etcd.cut("n2");
      co_await sleep_for(25s);
      co_await host.write();
    }
    EXPECT_EQ((co_await cluster.status()).leader, "n1");
    cluster.kill("n1");
    co_await sleep_for(5s);
    EXPECT_EQ(std::ranges::count(co_await cluster.read_all(), RecordKind::kWrite, &Record::kind), 1);
  };
  simulate(body, 4);
}

}  // namespace
}  // namespace varve
