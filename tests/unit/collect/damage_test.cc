// Each kind of object in the bucket, damaged or lost under a running cluster.
#include "catalogue/layout.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

TEST(Damage, ACheckOrACollectionStoresLostCataloguesAndRostersAgain) {
  for (const bool by_check : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      const KnownPoint point = co_await site.fill("g", 2);
      std::erase_if(store.objects(),
                    [](const auto& object) { return object.first.starts_with("catalogues/"); });
      if (by_check) EXPECT_EQ((co_await site.check()).damage.size(), 1U);
      if (!by_check) co_await site.collect();
      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      for (const Series& series : {roster_series(bucket), catalogue_series(bucket, "g")})
        EXPECT_TRUE((co_await series.survey()).is_whole);
      co_await site.expect_exact(point);
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

}  // namespace
}  // namespace varve::rig
