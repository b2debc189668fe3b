#include "estate.h"

namespace varve::splitter {
namespace {

// Every node of the host's config dies in the end.
Task<> replace_nodes(Estate& estate, TestHost& host) {
  co_await host.protect();
  co_await estate.start_node("n4");
  co_await estate.start_node("n5");
  const NodeName leader = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
  co_await estate.admin.call_leader("g", MoveLogRequest{.copies = {leader, "n4"}}, 5s);
  co_await sleep_for(5s);
  for (const NodeName old : {"n1", "n2", "n3"}) estate.machines.at(old).node.reset();
}

TEST(NewNodes, ASplitterHearsOfThemWhileItsLeaderStays) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await replace_nodes(estate, host);
    co_await with_timeout(10s, "a write", host.scribble(1));
  };
  simulate(body, {}, 2);
}

TEST(NewNodes, ItStillKnowsThemAfterARestart) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await replace_nodes(estate, host);
    for (int restarts = 0; restarts < 2; ++restarts) {
      host.power_cut();
      co_await with_timeout(30s, "a start", host.start());
      co_await with_timeout(30s, "a write", host.scribble(1));
    }
  };
  simulate(body, {}, 2);
}

}  // namespace
}  // namespace varve::splitter
