#include "node/admin/membership.h"

#include <gmock/gmock.h>

#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(Membership, OnlyOneNodeOfANameRuns) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto kv = site.kv.attach();
    const auto links = site.network.attach({Role::kNode, "n2"});
    const NodeInfo namesake{"n2", "elsewhere:1"};
    EXPECT_EQ(co_await failure_of(register_node(*kv, *links, namesake)), ErrorCode::kExists);

    // One that is silent may be dead, so it loses the name, and stops once it sees that.
    Site::Machine& old = site.machines.at("n2");
    old.process.pause();
    co_await register_node(*kv, *links, namesake);
    old.process.resume();
    co_await sleep_for(500ms);
    RpcClient rpc(*links);
    EXPECT_EQ(co_await failure_of(rpc.call("n2:1", HealthRequest{}, 100ms)), ErrorCode::kUnavailable);
  });
}

TEST(Membership, ADrainThatCouldNeverEndIsRefused) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("everywhere", {.copies = 3});
    const auto kv = site.kv.attach();
    try {
      co_await change_node(*kv, "n1", NodeChange::kDrain);
      ADD_FAILURE();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("the copies of everywhere"));
    }
    EXPECT_FALSE((co_await load<NodeInfo>(*kv, node_key("n1"))).value.draining);
    co_await change_node(*kv, "n1", NodeChange::kRemove);
  });
}

}  // namespace
}  // namespace varve::rig
