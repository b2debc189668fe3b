#include "reader.h"

namespace varve {
namespace {

TEST(Moment, JustBeforeEveryNodeLostPowerOpensBeforeItIsShipped) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    estate.store.faults().least = estate.store.faults().most = 4s;
    co_await host.scribble(20);
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    const Timestamp down = co_await Estate::moment();
    for (auto& [name, machine] : estate.machines) {
      machine.journal.power_cut();
      co_await estate.start_node(name);
    }
    co_await estate.wait_until_protected();
    TestReader reader(estate);
    const auto moment = co_await reader.open(Resolved{down});
    EXPECT_LT((co_await reader.source.catalogue())->state.time, down);
    EXPECT_TRUE(co_await read_whole(*moment) == host.primary->content());
  });
}

}  // namespace
}  // namespace varve
