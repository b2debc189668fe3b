// The search for another program's bytes, among the pages that a roll forward would overwrite.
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

TEST(ForeignBytes, AreFoundAfterACrashInAResize) {
  for (const bool is_written_directly : {true, false}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      const Bytes saved = estate.noise(4 * kKiB);
      co_await host.volume().write(kHot, saved);
      const auto until_it_is_noted = [&]() -> Task<> {
        while (!open_note((co_await host.state.load("g@v.note")).value()).resizing_to)
          co_await sleep_for(10us);
      };
      OrderStatus status;
      const Order order{.kind = OrderKind::kResize, .size = 2 * kSize};
      co_await race(dynamic_cast<Volume&>(host.volume()).carry_out(order, status), until_it_is_noted());
      host.power_cut();
      const Bytes right = is_written_directly ? estate.noise(4 * kKiB) : saved;
      if (is_written_directly) host.primary->tamper(make_write(kHot, right));
      co_await host.start();
      EXPECT_TRUE(host.primary->peek({kHot, 4 * kKiB}) == right);
      co_await host.expect_mirrored();
      EXPECT_EQ((co_await estate.state()).gaps.empty(), !is_written_directly);
    });
  }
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

// Each page gets three more versions, and a power cut leaves any mix of the four. The cluster has all but the
// last `unshipped` in the store.
Task<> lose_many_pages(Estate& estate, TestHost& host, int unshipped) {
  host.primary = std::make_unique<sim::SimPrimary>(estate.world, 4 * kMiB, sim::SimPrimary::Kind::kDevice);
  host.primary->tamper(make_write(0, estate.noise(4 * kMiB)));
  co_await host.protect();
  for (int left = 2; left >= 0; --left) {
    co_await host.volume().write(kHot, estate.noise(3 * kMiB));
    if (left == unshipped) co_await estate.ship();
  }
}

TEST(ForeignBytes, AreFoundInOnePageAmongHundredsThatAPowerCutTook) {
  for (const int unshipped : {0, 1, 3}) {
    for (const bool is_written : {false, true}) {
      const auto body = [&](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await lose_many_pages(estate, host, unshipped);
        const Bytes saved = host.primary->content();
        host.power_cut();
        if (is_written) host.primary->tamper(make_write(kHot + (700 * 4 * kKiB) + 100, estate.noise(16)));
        const Bytes left = host.primary->content();
        co_await host.protect();
        EXPECT_TRUE(host.primary->content() == (is_written ? left : saved));
        // If a checkpoint has left nothing to roll forward, a comparison finds it.
        if (is_written && (co_await estate.state()).gaps.empty()) co_await sleep_for(30s);
        EXPECT_EQ((co_await estate.state()).gaps.size(), is_written ? 1 : 0);
      };
      simulate(body, {}, 1);
    }
  }
}

TEST(ForeignBytes, AreFoundThoughTheStoreIsSlow) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await lose_many_pages(estate, host, 0);
    host.power_cut();
    co_await restart_nodes(estate);
    estate.store.faults().least = estate.store.faults().most = 1200ms;
    host.primary->tamper(make_write(kHot + 100, estate.noise(16)));
    const Bytes left = host.primary->content();
    co_await host.protect();
    EXPECT_TRUE(host.primary->content() == left);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
