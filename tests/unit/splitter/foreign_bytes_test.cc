// The search for another program's bytes, in a log whose positions have jumped.
#include "estate.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kHot = 512 * kKiB;

Task<> restart_nodes(Estate& estate) {
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
}

// Writes one page many times, before and after a restart of the nodes. They then restart while it is dead.
Task<> write_through_restarts(Estate& estate, TestHost& host) {
  host.primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB, sim::SimPrimary::Kind::kDevice);
  co_await host.protect();
  for (int version = 0; version < 8; ++version) {
    co_await host.volume().write(kHot, estate.noise(4 * kKiB));
    if (version == 3) co_await restart_nodes(estate);
  }
  host.power_cut();
  co_await restart_nodes(estate);
}

TEST(ForeignBytes, AreFoundAfterTheNodesHaveRestarted) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await write_through_restarts(estate, host);
    host.primary->tamper(make_write(kHot, estate.noise(4 * kKiB)));
    const Bytes left = host.primary->content();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == left);
    co_await host.expect_mirrored();
  });
}

TEST(ForeignBytes, AreNotWhatAPowerCutLeavesOfVersionsOnBothSidesOfARestart) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await write_through_restarts(estate, host);
    co_await host.start();
    co_await host.expect_mirrored();
    EXPECT_TRUE((co_await estate.state()).gaps.empty());
  });
}

TEST(ForeignBytes, ThatWereCopiedAreNotFoundAgainAfterAPowerCut) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB, sim::SimPrimary::Kind::kDevice);
    co_await host.protect();
    co_await host.volume().write(0, estate.noise(4 * kKiB));
    co_await host.expect_mirrored();
    host.primary->tamper(make_write(100, estate.noise(28)), sim::SimPrimary::Trace::kNone);
    host.kill();
    co_await host.protect();
    co_await host.volume().write(kHot, estate.noise(64 * kKiB));
    co_await host.expect_mirrored();
    const Bytes saved = host.primary->content();
    host.power_cut();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == saved);
  });
}

}  // namespace
}  // namespace varve::splitter
