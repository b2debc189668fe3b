// Packs that are sound by themselves, but end too early for what needs them.
#include "stored/pack/pack_file.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(ShortPack, IsFoundByACheckThatReadsNoData) {
  for (const bool is_only_copied_from : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g", kShort);
      const std::string key = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
      if (is_only_copied_from) {
        co_await write_delta(site);
        co_await sleep_for(3s);
        co_await site.ship("g");
        co_await site.collect();
      }
      co_await site.forget_released_records();
      EXPECT_TRUE((co_await await_job(site.admin, CheckRequest{}, kPatience)).damage.empty());

      const std::string start = noise(kVolumeSize, 1).substr(0, 64 * kKiB);
      const PackRange range{parse_pack_key(key).value(), 0, 64 * kKiB};
      const Frame frame{.steps = {{.length = 64 * kKiB}}, .literals = as_view(start)};
      const std::vector<SealedFrame> frames = {{range, {}, seal_frame(site.key, range, frame, 1)}};
      store.objects().at(key) = flatten(assemble_pack(site.key, frames));
      const CheckReport report = co_await await_job(site.admin, CheckRequest{}, kPatience);
      EXPECT_EQ(report.damage.at(0).key, key);
    });
  }
}

}  // namespace
}  // namespace varve::rig
