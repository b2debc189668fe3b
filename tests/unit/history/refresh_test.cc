#include "node/history/refresh.h"

#include "base/util/defer.h"
#include "node/collect/jobs.h"
#include "reader.h"

namespace varve {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kVolume = 256 * kPage;

Task<uint64_t> fetched_by_a_restore(Estate& estate, const TestHost& host) {
  co_await estate.ship();
  for (const auto& [name, machine] : estate.machines) estate.store.cut(name);  // Only the reader counts.
  const Defer heal([&] { estate.store.heal(); });
  co_await sleep_for(1s);
  const uint64_t before = estate.store.counters().downloaded_bytes;
  TestReader reader(estate, false);
  const auto moment = co_await reader.open(Latest{});
  EXPECT_TRUE(co_await read_whole(*moment) == host.primary->content());
  co_return estate.store.counters().downloaded_bytes - before;
}

TEST(Refresh, ShortensTheRestoreOfAnAgedVolumeWithinItsBudget) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, kVolume);
    co_await host.protect();
    for (int round = 0; round < 16; ++round) {
      for (int i = 0; i < 128; ++i)
        co_await host.make(make_write(estate.world.below(256) * kPage, unique_bytes(estate.world, kPage)));
      co_await estate.ship();
    }
    EXPECT_GT(co_await fetched_by_a_restore(estate, host), 4 * kVolume);

    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    EXPECT_TRUE((co_await plan_refresh(*moment, {.budget = kVolume})).ranges.empty());
    EXPECT_LE((co_await plan_refresh(*moment, {.budget = 3 * kPage, .least_fetch = 0})).cost, 3 * kPage);
    const RefreshPlan plan = co_await plan_refresh(*moment, {.budget = kVolume, .least_fetch = 0});
    EXPECT_LT(plan.cost, kVolume / 4);
    const RefreshLimits informed{.budget = kVolume, .least_fetch = 0, .compression = 0.9};
    EXPECT_GT(plan.compression, 0.99);
    EXPECT_EQ((co_await plan_refresh(*moment, informed)).compression, 0.9);
    Order order{.kind = OrderKind::kRecopy, .ranges = plan.ranges.begin()->second};
    co_await estate.order(std::move(order));
    EXPECT_LT(co_await fetched_by_a_restore(estate, host), 3 * kVolume);
  };
  simulate(body, {}, 2);
}

size_t packs_in(sim::SimStore& store) {
  return std::ranges::count_if(store.objects(),
                               [](const auto& object) { return object.first.starts_with("packs/"); });
}

TEST(Refresh, MergesTheRemnantsOfHollowedPacks) {
  const auto body = [](Estate& estate) -> Task<> {
    const auto collect = [&]() -> Task<> {
      co_await estate.ship();
      co_await sleep_for(3s);
      co_await await_job(estate.admin, CollectRequest{}, 90s);
    };
    TestHost host(estate, kVolume);
    co_await host.protect();
    // Of each pack one page stays.
    for (uint64_t round = 0; round < 24; ++round) {
      for (uint64_t page = round; page < 64; ++page)
        co_await host.make(make_write(page * kPage, unique_bytes(estate.world, kPage)));
      co_await estate.ship();
    }
    co_await collect();
    EXPECT_GE(packs_in(estate.store), 24U);
    Order order{.kind = OrderKind::kRecopy};
    {
      TestReader reader(estate, false);
      const auto moment = co_await reader.open(Latest{});
      order.ranges = (co_await plan_refresh(*moment, {.budget = kVolume})).ranges.at(VolumeId{1});
    }
    co_await estate.order(std::move(order));
    co_await collect();
    EXPECT_LE(packs_in(estate.store), 8U);
    co_await fetched_by_a_restore(estate, host);
  };
  simulate(body, {.keep_all = 2s, .keep = {}}, 1);
}

TEST(Refresh, NodesMergeRemnantsThoughTheyHaveThosePacksAsTheyWereUploaded) {
  const auto body = [](Estate& estate) -> Task<> {
    estate.refresh = {.every = 1s, .least_fetch = 2 * kMiB};
    for (auto& [name, machine] : estate.machines) {
      machine.node.reset();
      co_await estate.start_node(name);
    }
    TestHost host(estate, kVolume);
    co_await host.protect();
    const auto write_from = [&](uint64_t first) -> Task<> {
      for (uint64_t page = first; page < 96; ++page) {
        const Bytes rest(std::string(kPage - 512, 0));
        co_await host.make(make_write(page * kPage, flatten({unique_bytes(estate.world, 512), rest})));
      }
      co_await estate.ship();
    };
    const auto collect = [&]() -> Task<> {
      co_await sleep_for(3s);
      co_await await_job(estate.admin, CollectRequest{}, 90s);
    };
    for (uint64_t round = 0; round < 24; ++round) co_await write_from(round);
    co_await collect();
    for (int round = 0; round < 16; ++round) {
      co_await write_from(24);
      co_await sleep_for(1s);
    }
    co_await collect();
    EXPECT_LE(packs_in(estate.store), 8U);
    co_await host.expect_mirrored();
  };
  simulate(body, {.keep_all = 2s, .keep = {}}, 1);
}

TEST(Refresh, LetsGoOfPacksThatOnlyAColdDeltaKeeps) {
  const auto body = [](Estate& estate) -> Task<> {
    const auto collect = [&]() -> Task<> {
      co_await estate.ship();
      co_await sleep_for(3s);
      co_await await_job(estate.admin, CollectRequest{}, 90s);
    };
    const auto plan = [&]() -> Task<RefreshPlan> {
      TestReader reader(estate, false);
      const auto moment = co_await reader.open(Latest{});
      co_return co_await plan_refresh(*moment, {.budget = kVolume});
    };
    TestHost host(estate, kVolume);
    co_await host.protect();
    // Like a database's log, which has an image of pages that are then rewritten.
    Chain images;
    for (uint64_t page = 0; page < 24; ++page) {
      co_await host.make(make_write(page * kPage, images.emplace_back(unique_bytes(estate.world, kPage))));
      co_await estate.ship();
    }
    for (uint64_t page = 0; page < images.size(); ++page)
      co_await host.make(make_write((64 + page) * kPage, images[page]));
    co_await host.make(make_write(0, unique_bytes(estate.world, 32 * kPage)));
    co_await collect();
    EXPECT_TRUE((co_await plan()).ranges.empty()) << "its own pack is not thinned yet";

    co_await host.make(make_write(0, unique_bytes(estate.world, 32 * kPage)));
    co_await collect();
    EXPECT_GE(packs_in(estate.store), 24U);
    Order order{.kind = OrderKind::kRecopy, .ranges = (co_await plan()).ranges.at(VolumeId{1})};
    co_await estate.order(std::move(order));
    co_await collect();
    EXPECT_LE(packs_in(estate.store), 3U);
    co_await fetched_by_a_restore(estate, host);
  };
  simulate(body, {.keep_all = 2s, .keep = {}}, 1);
}

TEST(Refresh, SpendsNothingOnFramesThatLiveDeltasKeep) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate, kVolume);
    co_await host.protect();
    const auto edit = [&](uint64_t page) {
      const Bytes kept = host.primary->content().slice(page * kPage, kPage - 16);
      return host.make(make_write(page * kPage, flatten({kept, unique_bytes(estate.world, 16)})));
    };
    // Of each frame one page stays and one lives on in a delta. The others are overwritten.
    for (uint64_t round = 0; round < 8; ++round) {
      for (uint64_t page = 2 * round; page < 32; ++page)
        co_await host.make(make_write(page * kPage, unique_bytes(estate.world, kPage)));
      co_await estate.ship();
      co_await edit(2 * round);
      co_await estate.ship();
    }
    TestReader reader(estate);
    const auto moment = co_await reader.open(Latest{});
    EXPECT_EQ((co_await plan_refresh(*moment, {.budget = kVolume, .least_fetch = 0})).cost, 0);
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve
