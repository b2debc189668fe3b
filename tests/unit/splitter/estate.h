// Three whole simulated nodes, and hosts that each protect the volume g/v.
#pragma once

#include <gmock/gmock.h>

#include "host/splitter/splitter.h"
#include "node/wiring/node.h"
#include "protocol/orders.h"
#include "world/failure.h"
#include "world/sim_disk.h"
#include "world/sim_kv.h"
#include "world/sim_network.h"
#include "world/sim_primary.h"
#include "world/sim_store.h"

namespace varve::splitter {

constexpr uint64_t kSize = 2 * kMiB + 77;
inline const GroupPolicy kGapPolicy{.on_overload = OverloadPolicy::kGap, .max_stall = 2s};

class Estate {
 public:
  struct Machine {
    explicit Machine(sim::World& world) : journal(world), index(world) {}
    sim::SimDisk journal;
    sim::SimDisk index;
    std::unique_ptr<Network> network;
    std::unique_ptr<Kv> kv;
    std::unique_ptr<ObjectStore> store;
    std::unique_ptr<Node> node;
  };

  explicit Estate(sim::World& in) : world(in) {}

  Task<> begin(GroupPolicy policy);
  Task<> start_node(NodeName name);
  Task<> set_policy(GroupPolicy policy);
  Task<> ship();

  Task<GroupState> state();
  Task<> wait_until_protected();

  // A moment that is after all that has happened, and before all that follows.
  static Task<Timestamp> moment();

  // Throws if that moment is lost, or waits for a host. One that is only doubtful is asked for as unproven,
  // so that no doubt passes for a gap. To test doubts, use unproven.h.
  Task<Bytes> restore(Timestamp time, std::optional<Range> range = {});
  Task<OrderStatus> order(Order order) { return give_order(admin, "g", "v", std::move(order)); }
  Bytes noise(size_t length);

  static std::vector<Address> seeds() { return {"n1:1", "n2:1", "n3:1"}; }

  sim::World& world;
  RefreshOptions refresh;  // For nodes that start from now on.
  sim::SimNetwork network{world};
  sim::SimKv etcd{world};
  sim::SimStore store{world};
  std::map<NodeName, Machine> machines;
  std::unique_ptr<ObjectStore> admin_store = store.attach("admin");
  std::unique_ptr<Network> admin_network = network.attach({Role::kAdmin, "admin"});
  RpcClient admin_rpc{*admin_network};
  ClusterClient admin{admin_rpc, seeds()};

 private:
  GroupInfo group_;
};

class TestHost {
 public:
  explicit TestHost(Estate& estate, uint64_t size = kSize, std::string name = "host");

  Task<> start();
  Task<> protect();  // Starts, and waits until the group is protected.
  Task<> stop();
  Task<> stop_for_successor() {
    return running_->splitter.stop_for_successor({group_name + "/" + volume_name});
  }
  void kill() { running_.reset(); }
  void power_cut();
  void cut_off();
  Task<BypassOutcomes> bypass() { return running_->splitter.bypass("operator"); }

  nbd::Export& volume() { return volume(group_name + "/" + volume_name); }
  nbd::Export& volume(const std::string& name) { return *running_->splitter.exports().at(name); }
  Task<> wait_for_failure() { return running_->splitter.watch_for_failures(); }

  // A write or a zeroing of any length and alignment.
  Record random_change(uint64_t longest = 20 * kKiB);
  Task<> make(Record change);
  Task<> scribble(size_t count);

  // Once the group is protected, its newest moment equals the primary.
  Task<> expect_mirrored();

  sim::SimDisk state;
  std::unique_ptr<sim::SimPrimary> primary;
  std::unique_ptr<sim::SimPrimary> second_primary;  // Of g/w, if it is set.
  SplitterOptions options;
  std::string group_name = "g";
  std::string volume_name = "v";

 private:
  struct Running {
    Running(TestHost& host, std::unique_ptr<Network> attached)
        : network(std::move(attached)), splitter(host.state, cluster, host.options) {}
    std::unique_ptr<Network> network;
    RpcClient rpc{*network};
    ClusterClient cluster{rpc, Estate::seeds()};
    Splitter splitter;
  };

  Estate& estate_;
  std::string name_;
  std::unique_ptr<Running> running_;
};

// Runs `body` for several seeds; VARVE_SEEDS=N runs that many.
void simulate(const std::function<Task<>(Estate&)>& body, const GroupPolicy& policy = {}, uint64_t seeds = 3);

}  // namespace varve::splitter
