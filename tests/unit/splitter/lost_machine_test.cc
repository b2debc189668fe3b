#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

TEST(ExactOrRefused, AnIdleVolumeCostsLatestNoWriteWhenItsHostDiesWithACopy) {
  for (const size_t copy : {0, 1}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kSize);
      co_await host.protect();
      co_await sleep_for(2s);
      const NodeName node = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).copies.at(copy);
      const std::string busy = (co_await estate.state()).volumes.begin()->second.name;
      for (int i = 0; i < 20; ++i) co_await host.volume("g/" + busy).write(0, estate.noise(512));
      const Bytes saved = (busy == "v" ? host.primary : host.second_primary)->content();
      host.power_cut();
      estate.machines.at(node).node.reset();
      co_await sleep_for(10s);
      EXPECT_TRUE((co_await ask_for(estate, Latest{})).content == saved);
    });
  }
}

}  // namespace
}  // namespace varve::splitter
