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
        Allotment allotment = co_await allot_version(*kv, PackId{1, 1}, 0);
        Allotment in_snapshot = allotment;
        EXPECT_TRUE(co_await claim_version(*kv, allotment));
        EXPECT_FALSE(co_await claim_version(*kv, in_snapshot));
      },
      1min);
}

}  // namespace
}  // namespace varve
