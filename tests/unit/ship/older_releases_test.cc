// What a node of 0.1.0 or 0.2.0 finds in etcd after an upgrade. tests/system/test_upgrade.py runs the real
// ones.
#include "node/admin/membership.h"
#include "node/catalogue/ownership.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

// Answers every call as a node of 0.2.0 does.
Task<> answer_as_an_old_node(std::unique_ptr<Listener> listener) {
  struct OldHeader {
    uint8_t version = 2;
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

TEST(OlderReleases, AreShutOutOnceMostNodesHaveStoppedRunningThem) {
  sim::World world;
  world.run([&]() -> Task<> {
    sim::SimNetwork network(world);
    sim::SimKv etcd(world);
    const auto kv = etcd.attach("test");
    co_await replace(*kv, "bucket/owner", {}, Owner{.cluster = 7, .era = 2});
    co_await replace(*kv, "removed-nodes/n4", {}, NodeInfo{"n4", "n4:1"});
    std::map<std::string, std::unique_ptr<Network>> links;
    std::map<std::string, Scope> old;
    for (const std::string name : {"n1", "n2", "n3"}) {
      co_await replace(*kv, "nodes/" + name, {}, NodeInfo{name, name + ":1", "", name == "n3"});
      links[name] = network.attach({Role::kNode, name});
      if (name != "n1") old[name].spawn(answer_as_an_old_node(links[name]->listen(name + ":1")));
    }
    const auto start = [&](std::string name) {
      return with_timeout(20s, "starting", register_node(*kv, *links["n1"], {name, name + ":1"}));
    };

    EXPECT_EQ(co_await failure_of(start("n1")), ErrorCode::kUnavailable);
    EXPECT_EQ((co_await kv->list("nodes/")).entries.size(), 3);
    EXPECT_EQ((co_await load<Owner>(*kv, "bucket/owner")).value.cluster, 7);

    old.erase("n2");
    co_await start("n1");
    EXPECT_EQ((co_await kv->list("nodes/")).entries.size(), 1);
    EXPECT_EQ(co_await failure_of(load_all<NodeInfo>(*kv, "nodes/")), ErrorCode::kDamaged);
    EXPECT_EQ(co_await failure_of(load<Owner>(*kv, "bucket/owner")), ErrorCode::kDamaged);
    EXPECT_EQ((co_await load_owner(*kv)).value.era, 2);
    const auto nodes = co_await load_all<NodeInfo>(*kv, node_key(""));
    EXPECT_TRUE(nodes.size() == 3 && nodes.back().draining);

    co_await start("n3");
    EXPECT_EQ(co_await failure_of(start("n4")), ErrorCode::kDenied);
    co_await change_node(*kv, "n4", NodeChange::kAdmit);
    co_await change_node(*kv, "n5", NodeChange::kAdmit);
    co_await start("n4");
    co_await start("n6");
    EXPECT_EQ((co_await kv->list("removed-nodes/")).entries.size(), 6) << "each is barred to older releases";
  });
}

// Such a node lists itself, and then waits until it has read the list.
TEST(OlderReleases, OneThatANewClusterHasNeverListedCannotBeginAndHoldsUpNoOther) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto kv = site.kv.attach();
    co_await replace(*kv, "nodes/late", {}, NodeInfo{"late", "late:1"});
    Mirror<NodeInfo> directory(*kv, "nodes/");
    EXPECT_TRUE(co_await failure_of(with_timeout(5s, "loading", directory.wait_until_loaded())));
    EXPECT_TRUE(directory.all().empty());

    const auto links = site.network.attach({Role::kNode, "late"});
    Scope answering;
    answering.spawn(answer_as_an_old_node(links->listen("late:1")));
    co_await site.restart_each();
    co_await site.expect_exact(co_await site.fill("g", 1));
  });
}

TEST(OlderReleases, ANodeThatStillAnswersCountsAsDown) {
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
