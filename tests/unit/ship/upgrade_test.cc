// The switch to a new release, in the simulated world. tests/system/test_upgrade.py runs the real old
// programs.
#include "clients/net/protocol_version.h"
#include "history/reading_store.h"
#include "host/service/standby.h"
#include "node/admin/membership.h"
#include "node/admin/upgrade_desk.h"
#include "node/admin/upgrade_readiness.h"
#include "node/admin/upgrade_steps.h"
#include "node/catalogue/ownership.h"
#include "node/log/placement.h"
#include "unit/ship/rig.h"
#include "world/failure.h"

namespace varve::rig {
namespace {

// Answers every call as a node of 0.3.0 does.
Task<> answer_as_an_old_node(std::unique_ptr<Listener> listener) {
  struct OldHeader {
    uint8_t version = 3;
  };
  Scope callers;
  while (true) {
    callers.spawn([](std::unique_ptr<Connection> caller) -> Task<> {
      const Bytes header = encode(OldHeader{});
      try {
        for (;; caller->send({Bytes(std::string(1, static_cast<char>(header.size()))), header}))
          co_await caller->receive();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has left.
      }
    }(co_await listener->accept()));
  }
}

// The desk asks nothing else of the store.
struct ProbedStore : ReadingStore {
  Task<bool> can_put_once() override { co_return has_multipart_uploads; }
  Task<std::optional<Bytes>> read(ReadObjectRequest /*request*/) override { co_return std::nullopt; }
  bool has_multipart_uploads = true;
};

// etcd as 0.3.0 leaves it, with a `gap` group that has a volume on each of two hosts.
class OldCluster {
 public:
  explicit OldCluster(sim::World& world) : network_(world), etcd_(world), kv(etcd_.attach("test")) {
    spdlog::set_level(spdlog::level::off);
  }

  Task<> start() {
    co_await kv->commit({.changes = {{"nodes/!moved", Bytes(std::string("moved"))}}});
    for (const std::string name : {"n1", "n2", "n3"}) {
      co_await replace(*kv, "members/" + name, {}, NodeInfo{name, name + ":1", "", name == "n3"});
      links_[name] = network_.attach({Role::kNode, name});
      nodes[name].spawn(answer_as_an_old_node(links_[name]->listen(name + ":1")));
    }
    co_await replace(*kv, group_key("g"), {}, GroupInfo{{1}, "g", {.on_overload = OverloadPolicy::kGap}});
    GroupState state;
    state.volumes[{1}] = {.name = "a", .host = "a", .attached = true};
    state.volumes[{2}] = {.name = "b", .host = "b", .attached = true};
    co_await replace(*kv, released_key({1}), {}, state);
  }

  void restart_as_new(const std::string& name) {
    nodes[name].cancel();
    nodes[name].spawn(wait_for_upgrade(*kv, *links_[name], store, {name, name + ":1", "", false, "new"},
                                       name + ":1", [] {}));
  }

  void restart_as_old(const std::string& name) {
    nodes[name].cancel();
    nodes[name].spawn(answer_as_an_old_node(links_[name]->listen(name + ":1")));
  }

  void reload(const std::string& name) {
    installed.insert(name);
    nodes[name].spawn(witness_install(*kv, name, "new", [this, name] { return installed.contains(name); }));
  }

  // A new splitter, whose old one hands over after `delay`. Returns whether it has kept the clients.
  Task<bool> stand_by(std::string host, Duration delay) {
    const auto links = network_.attach({Role::kHost, host});
    RpcClient rpc(*links);
    ClusterClient cluster(rpc, {"n1:1", "n2:1", "n3:1"});
    service::Standby standby(cluster, {"g/" + host}, false);
    co_await standby.wait_for_order();
    Scope taking;
    taking.spawn([&]() -> Task<> {
      co_await sleep_for(delay);
      standby.report_holding();
    });
    co_return co_await standby.wait_for_outcome();
  }

  Task<UpgradeReport> advance(UpgradeRequest request = {}) {
    const auto links = network_.attach({Role::kAdmin, "admin", "", Timestamp::max()});
    RpcClient rpc(*links);
    co_return co_await rpc.call("n1:1", request, 1min);
  }

  Task<bool> is_switched() { co_return (co_await load_protocol(*kv)).is_switched(); }
  Task<OverloadPolicy> policy() {
    co_return (co_await load<GroupInfo>(*kv, group_key("g"))).value.policy.on_overload;
  }

 private:
  sim::SimNetwork network_;
  sim::SimKv etcd_;
  std::map<std::string, std::unique_ptr<Network>> links_;

 public:
  std::unique_ptr<Kv> kv;
  ProbedStore store;
  std::set<std::string> installed;
  std::map<std::string, Scope> nodes;
};

// Each host takes a random time to hand over, and the waiting node may die at any moment.
TEST(Upgrade, EveryHostKeepsItsClientsIfAndOnlyIfTheClusterIsSwitched) {
  constexpr int kSeeds = 300;
  int switches = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    sim::World world(seed);
    world.run([&]() -> Task<> {
      const auto within = [](Duration limit) { return Duration(runtime().random() % limit.count()); };
      OldCluster cluster(world);
      co_await cluster.start();
      cluster.restart_as_new("n1");
      for (const char* name : {"n2", "n3"}) cluster.reload(name);
      co_await sleep_for(1s);
      EXPECT_EQ((co_await cluster.advance()).steps_left(), 2);
      EXPECT_EQ(co_await cluster.policy(), OverloadPolicy::kSlow);

      const std::array<Promise<bool>, 2> kept;
      Scope tasks;
      tasks.spawn(deliver(cluster.stand_by("a", within(5s)), kept[0]));
      tasks.spawn(deliver(cluster.stand_by("b", within(1s)), kept[1]));
      co_await sleep_for(1s);
      tasks.spawn(deliver(cluster.advance(), Promise<UpgradeReport>()));
      tasks.spawn([&]() -> Task<> {
        while (!co_await cluster.is_switched()) co_await sleep_for(100ms);
        for (const char* name : {"n2", "n3"}) cluster.nodes[name].cancel();
      });
      co_await sleep_for(500ms + within(6s));
      cluster.nodes["n1"].cancel();
      co_await sleep_for(within(8s));
      cluster.restart_as_new("n1");
      co_await sleep_for(10s);
      const bool is_switched = co_await cluster.is_switched();
      switches += is_switched ? 1 : 0;
      for (const Promise<bool>& each : kept) EXPECT_EQ(co_await each.get(), is_switched) << "seed " << seed;
      co_await finish_upgrade(*cluster.kv);
      EXPECT_EQ(co_await cluster.policy(), OverloadPolicy::kGap);
    });
  }
  EXPECT_GT(switches, 0);
  EXPECT_LT(switches, kSeeds);
}

TEST(Upgrade, IsRefusedOnAStoreWithoutMultipartUploads) {
  sim::World world;
  world.run([&]() -> Task<> {
    OldCluster cluster(world);
    cluster.store.has_multipart_uploads = false;
    co_await cluster.start();
    cluster.restart_as_new("n1");
    co_await sleep_for(1s);
    EXPECT_EQ(co_await failure_of(cluster.advance()), ErrorCode::kFailed);
    EXPECT_EQ(co_await cluster.policy(), OverloadPolicy::kGap);
  });
}

TEST(Upgrade, ANodeCountsAsReadyOnlyWhileItIs) {
  sim::World world;
  world.run([&]() -> Task<> {
    OldCluster cluster(world);
    const auto is_ready = [&]() -> Task<bool> {
      co_await sleep_for(1s);
      const UpgradeReport report = co_await cluster.advance();
      EXPECT_EQ(report.nodes.at(0).to_do, "");
      co_return report.nodes.at(1).to_do.empty();
    };
    co_await cluster.start();
    cluster.restart_as_new("n1");
    EXPECT_FALSE(co_await is_ready());

    cluster.reload("n2");
    EXPECT_TRUE(co_await is_ready());
    co_await cluster.advance({.cancels = true});
    EXPECT_FALSE(co_await is_ready());

    cluster.reload("n2");
    EXPECT_TRUE(co_await is_ready());
    cluster.installed.clear();
    EXPECT_FALSE(co_await is_ready());

    cluster.restart_as_new("n2");
    EXPECT_TRUE(co_await is_ready());
    cluster.restart_as_old("n2");
    EXPECT_FALSE(co_await is_ready());
  });
}

TEST(Upgrade, ASwitchIsCalledOffIfAPackageIsTakenBackWhileTheHostsHandOver) {
  sim::World world;
  world.run([&]() -> Task<> {
    OldCluster cluster(world);
    co_await cluster.start();
    cluster.restart_as_new("n1");
    for (const char* name : {"n2", "n3"}) cluster.reload(name);
    Scope tasks;
    for (const char* host : {"a", "b"}) tasks.spawn(deliver(cluster.stand_by(host, 20s), Promise<bool>()));
    co_await sleep_for(10s);
    const Promise<UpgradeReport> report;
    tasks.spawn(deliver(cluster.advance(), report));
    co_await sleep_for(10s);
    cluster.installed.erase("n3");
    EXPECT_EQ((co_await report.get()).called_off, "n3 is no longer ready");
    EXPECT_FALSE(co_await cluster.is_switched());
  });
}

TEST(Upgrade, NodesSwitchByThemselvesOnlyOnceMostWaitAndNoOldOneAnswers) {
  sim::World world;
  world.run([&]() -> Task<> {
    OldCluster cluster(world);
    co_await cluster.start();
    Kv& kv = *cluster.kv;
    cluster.nodes["n2"].cancel();
    cluster.restart_as_new("n1");
    cluster.nodes["n3"].cancel();
    co_await sleep_for(20s);
    EXPECT_FALSE(co_await cluster.is_switched());

    cluster.restart_as_new("n2");
    co_await sleep_for(5s);
    EXPECT_TRUE(co_await cluster.is_switched());
    EXPECT_TRUE((co_await kv.list("members/")).entries.empty());
    EXPECT_EQ(co_await failure_of(load_all<NodeInfo>(kv, "nodes/")), ErrorCode::kDamaged);
    const auto nodes = co_await load_all<NodeInfo>(kv, node_key(""));
    EXPECT_TRUE(nodes.size() == 3 && nodes.back().draining);
  });
}

TEST(Upgrade, NoSwitchSucceedsOnceItHasBeenCalledOff) {
  sim::World world;
  world.run([&]() -> Task<> {
    OldCluster cluster(world);
    co_await cluster.start();
    const ClusterProtocol seen = co_await load_protocol(*cluster.kv);
    EXPECT_FALSE(co_await settle_switch(*cluster.kv));
    EXPECT_FALSE(co_await try_to_switch(*cluster.kv, seen));
    EXPECT_EQ((co_await load_protocol(*cluster.kv)).nodes.size(), 3);
  });
}

TEST(Upgrade, ANodeEndsAtTheNextSwitchAndDoesNotStartAgain) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto kv = site.kv.attach();
    const auto links = site.network.attach({Role::kNode, "n1"});
    for (auto& [name, machine] : site.machines) site.kill(name);
    const Promise<> ended;
    Scope watching;
    watching.spawn(deliver(watch_protocol(*kv), ended));
    co_await sleep_for(1s);
    EXPECT_FALSE(ended.settled());
    co_await kv->commit({.changes = {{std::string(kProtocolKey), encode(kProtocolVersion + 1)}}});
    EXPECT_EQ(co_await failure_of(ended.get()), ErrorCode::kDenied);
    EXPECT_EQ(co_await failure_of(register_node(*kv, *links, {"n1", "n1:1"})), ErrorCode::kDenied);
  });
}

TEST(Upgrade, AStopThatAnEarlierReleaseLoggedHoldsBackTheMomentsAfterTheNodesStopped) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", {.on_overload = OverloadPolicy::kGap});
    const KnownPoint before = co_await site.fill("g", 1);
    co_await site.save("g", make_record(RecordKind::kVouch, encode(Vouch{before.time})));
    co_await site.save("g", make_record(RecordKind::kDetach));
    const Timestamp served = (co_await site.ship("g")).time;
    for (auto& [name, machine] : site.machines) site.kill(name);
    co_await sleep_for(10s);
    const Timestamp written_alone = runtime().wall_time();
    for (auto& [name, machine] : site.machines) site.start(name);
    const GroupState state = (co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience)).state;
    EXPECT_GE(state.settled_until(), served);
    EXPECT_LT(state.settled_until(), written_alone);
    co_await site.expect_exact(before);
  });
}

TEST(Upgrade, ANodeOfAnotherReleaseCountsAsDown) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const std::string old = co_await site.leader("g");
    site.kill(old);
    const auto links = site.network.attach({Role::kNode, old});
    Scope answering;
    answering.spawn(answer_as_an_old_node(links->listen(old + ":1")));
    co_await site.expect_exact(co_await site.fill("g", 1));
    EXPECT_TRUE((co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience)).state.gaps.empty());
  });
}

}  // namespace
}  // namespace varve::rig
