#include <gtest/gtest.h>

#include "node/collect/versions.h"
#include "world/sim_kv.h"

namespace varve {
namespace {

TEST(Allotment, ACollectorThatWentBackWithItsMemoryCannotClaimAVersionAgain) {
  sim::World world(1);
  world.run(
      [&]() -> Task<> {
        sim::SimKv etcd(world);
        const std::unique_ptr<Kv> kv = etcd.attach("node");
        Allotment allotment = (co_await allot_to_hollowing(*kv, PackId{1, 1}, 0)).value();
        Allotment in_snapshot = allotment;
        EXPECT_TRUE(co_await claim_version(*kv, allotment));
        EXPECT_FALSE(co_await claim_version(*kv, in_snapshot));
      },
      1min);
}

TEST(Allotment, StoredVersionsShareAKeyUntilTheirPacksAreDeleted) {
  sim::World world(1);
  world.run(
      [&]() -> Task<> {
        sim::SimKv etcd(world);
        const std::unique_ptr<Kv> kv = etcd.attach("node");
        ObjectSet doomed;
        co_await parallel_for(20, 20, [&](size_t index) -> Task<> {
          const PackId pack{1, static_cast<uint32_t>(index + 1)};
          doomed.add(pack);
          co_await release_version(*kv, (co_await allot_to_hollowing(*kv, pack, 2)).value(), true);
        });
        EXPECT_EQ((co_await kv->list("collection/")).entries.size(), 1U);
        const PackId kept{1, 7};
        doomed.remove(kept);
        co_await drop_allotments(*kv, doomed);
        EXPECT_EQ((co_await allot_to_healing(*kv, kept, 0)).value().version, 4U);
        doomed.add(kept);
        co_await drop_allotments(*kv, doomed);
        EXPECT_TRUE((co_await kv->list("collection/")).entries.empty());
      },
      1min);
}

}  // namespace
}  // namespace varve
