#include "node/collect/dispensable.h"

#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Dispensable, TheVerdictTakesNoRoundTripForEachPack) {
  constexpr int kPacks = 60;
  constexpr Duration kRoundTrip = 300ms;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    std::vector<PackId> packs;
    for (uint64_t index = 0; index < kPacks; ++index) {
      co_await site.write("g", index * 8 * kKiB, noise(8 * kKiB, index));
      const auto added = co_await added_by(site.ship("g"), store, "packs/");
      for (const auto& [key, content] : added) packs.push_back(parse_pack_key(key).value());
    }
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    const std::vector timelines = {(co_await find_catalogue(bucket, "g")).timeline};
    store.faults().least = store.faults().most = kRoundTrip;
    const PackId unused{packs.back().writer, packs.back().serial + 1000};
    for (const PackId absent : {unused, packs.front(), packs.back()}) {
      ObjectSet asked;
      asked.add(absent);
      const Instant began = now();
      EXPECT_EQ(co_await are_dispensable(bucket, 8 * kMiB, timelines, asked), absent == unused);
      EXPECT_LT(now() - began, kPacks / 3 * kRoundTrip);
    }
  });
}

}  // namespace
}  // namespace varve::rig
