#include "node/admin/messages.h"
#include "unit/splitter/estate.h"
#include "world/known_issue.h"

namespace varve::splitter {
namespace {

// Two nodes of three are down, so the log has no leader.
TEST(KnownIssue, SwitchToGapDoesNotFreeHosts) {
  expect_known_issue("the write still waits", [](bool is_switched_late) {
    simulate([&](Estate& estate) -> Task<> {
      const GroupPolicy policy{.on_overload = OverloadPolicy::kGap, .max_stall = 2s};
      TestHost host(estate);
      co_await host.protect();
      const GroupInfo group = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).group;
      const SetPolicyRequest change{group, policy};
      if (!is_switched_late) co_await estate.admin.call_any(change, 10s);
      co_await sleep_for(10s);
      for (const NodeName node : {"n1", "n2"}) estate.machines.at(node).node.reset();
      if (is_switched_late) co_await estate.admin.call_any(change, 10s);
      EXPECT_EQ(co_await failure_of(with_timeout(30s, "a write", host.scribble(1))), std::nullopt)
          << "the write still waits";
    });
  });
}

}  // namespace
}  // namespace varve::splitter
