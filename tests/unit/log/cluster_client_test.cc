#include "protocol/cluster_client.h"

#include <gtest/gtest.h>

#include "clients/net/address.h"
#include "protocol/health.h"
#include "world/failure.h"
#include "world/sim_network.h"

namespace varve {
namespace {

TEST(ClusterClient, ManySlowCallsShareOneSearchAndAllFollowTheNewLeader) {
  constexpr size_t kCalls = 200;
  sim::World world;
  world.run([&]() -> Task<> {
    sim::SimNetwork network(world);
    const std::vector<Address> nodes = {"old:1", "new:1"};
    Address leader = nodes[0];
    size_t questions = 0;
    std::vector<std::unique_ptr<Network>> links;
    std::list<RpcServer> servers;
    for (const Address& node : nodes) {
      RpcServer& server = servers.emplace_back();
      server.handle<LocateRequest>(kEveryone, [&](Identity, LocateRequest) -> Task<Location> {
        ++questions;
        co_return Location{
            .group = {.name = "g"}, .leader = leader, .copies = nodes, .leads = node == leader};
      });
      server.handle<LogStatusRequest>(kEveryone, [&](Identity, LogStatusRequest) -> Task<LogStatus> {
        if (node == nodes[0]) co_await sleep_for(1h);
        co_return LogStatus{};
      });
      server.start(links.emplace_back(network.attach({Role::kNode, node.substr(0, 3)}))->listen(node));
    }
    const auto link = network.attach({Role::kAdmin, "admin"});
    RpcClient rpc(*link);
    ClusterClient client(rpc, nodes);
    co_await client.locate("g", 10s);

    Scope failover;
    failover.spawn([&]() -> Task<> {
      co_await sleep_for(5s);
      leader = nodes[1];
    });
    const Instant began = now();
    co_await parallel_for(kCalls, kCalls, [&](size_t) -> Task<> {
      co_await client.call_leader("g", LogStatusRequest{}, 1min);
    });
    EXPECT_LT(now() - began, 6s);
    EXPECT_LT(questions, 5 * kCalls);  // A search of its own would take each call a hundred.
  });
}

TEST(ClusterClient, ACallLeavesNodesThatAnswerPingsAndLackEtcd) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    sim::World world(seed);
    world.run([&]() -> Task<> {
      sim::SimNetwork network(world);
      const std::vector<Address> nodes = {"a:1", "b:1", "c:1"};
      std::vector<std::unique_ptr<Network>> links;
      std::list<RpcServer> servers;
      for (const Address& node : nodes) {
        RpcServer& server = servers.emplace_back();
        server.handle<HealthRequest>(
            kEveryone, [](Identity, HealthRequest) -> Task<NodeHealth> { co_return NodeHealth{}; });
        server.handle<LogStatusRequest>(kEveryone, [&](Identity, LogStatusRequest) -> Task<LogStatus> {
          if (node == nodes.back()) co_return LogStatus{};
          co_await sleep_for(4s);
          throw Error(ErrorCode::kUnavailable, "etcd does not answer");
        });
        server.start(links.emplace_back(network.attach({Role::kNode, node.substr(0, 1)}))->listen(node));
      }
      const auto link = network.attach({Role::kAdmin, "admin"});
      RpcClient rpc(*link);
      ClusterClient client(rpc, nodes);
      EXPECT_FALSE(co_await failure_of(client.call_any(LogStatusRequest{}, 10s))) << seed;
    });
  }
}

TEST(ClusterClient, VolumesThatWaitForABusyLeaderAskFewOfManyNodes) {
  sim::World world;
  world.run([&]() -> Task<> {
    sim::SimNetwork network(world);
    std::vector<Address> nodes;
    for (int node = 0; node < 120; ++node) nodes.push_back(fmt::format("n{}:1", node));
    std::map<Address, size_t> questions;
    std::vector<std::unique_ptr<Network>> links;
    std::list<RpcServer> servers;
    for (const Address& node : nodes) {
      RpcServer& server = servers.emplace_back();
      server.handle<LocateRequest>(kEveryone, [&](Identity, LocateRequest) -> Task<Location> {
        ++questions[node];
        co_return Location{
            .group = {.name = "g"}, .leader = nodes[0], .copies = {nodes[0]}, .leads = node == nodes[0]};
      });
      server.start(links.emplace_back(network.attach({Role::kNode, host_of(node)}))->listen(node));
    }
    const auto link = network.attach({Role::kHost, "host"});
    RpcClient rpc(*link);
    ClusterClient client(rpc, nodes);
    const Location at = co_await client.locate("g", 10s);
    co_await race(parallel_for(6, 6, [&](size_t) -> Task<> { co_await client.await_successor(at); }),
                  sleep_for(8s));
    EXPECT_LE(questions.size(), 17);
    EXPECT_LE(questions[nodes[0]], 60);
  });
}

TEST(ClusterClient, TurnsFromANodeThatAnswersPingsButCannotReadTheStore) {
  for (const ErrorCode code : {ErrorCode::kDenied, ErrorCode::kUnavailable}) {
    sim::World world;
    world.run([&]() -> Task<> {
      sim::SimNetwork network(world);
      const std::vector<Address> nodes = {"one:1", "two:1"};
      bool all_fail = false;
      std::vector<std::unique_ptr<Network>> links;
      std::list<RpcServer> servers;
      for (const Address& node : nodes) {
        RpcServer& server = servers.emplace_back();
        server.handle<HealthRequest>(kEveryone, [&](Identity, HealthRequest) -> Task<NodeHealth> {
          if (node == nodes[1]) co_await sleep_for(50ms);
          co_return NodeHealth{};
        });
        server.handle<LogStatusRequest>(kEveryone, [&](Identity, LogStatusRequest) -> Task<LogStatus> {
          if (node == nodes[0] || all_fail) throw Error(code, "its keys are old");
          co_return LogStatus{};
        });
        server.start(links.emplace_back(network.attach({Role::kNode, node.substr(0, 3)}))->listen(node));
      }
      const auto link = network.attach({Role::kAdmin, "admin"});
      RpcClient rpc(*link);
      ClusterClient client(rpc, nodes);
      EXPECT_EQ(co_await failure_of(client.call_any_able(LogStatusRequest{}, 30s, Lane::kControl)),
                std::nullopt);
      all_fail = true;
      EXPECT_EQ(co_await failure_of(client.call_any_able(LogStatusRequest{}, 30s, Lane::kControl)), code);
    });
  }
}

}  // namespace
}  // namespace varve
