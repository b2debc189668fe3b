#include <gtest/gtest.h>

#include "node/collect/versions.h"
#include "unit/collect/packs.h"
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
        EXPECT_TRUE(co_await claim_version(*kv, allotment, {}));
        EXPECT_FALSE(co_await claim_version(*kv, in_snapshot, {}));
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

// A node gets a job and stalls. Meanwhile another hollows the pack, and it dies, and is deleted. Then its
// first upload is delivered once more.
TEST(Allotment, AJobThatOutlivesItsPackStoresNoVersionAgain) {
  rig::simulate([&](rig::Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", rig::kShort);
    const auto [key, content] = *(co_await rig::added_by(site.fill("g", 1), store, "packs/")).begin();
    co_await site.write("g", 64 * kKiB, rig::noise(rig::kVolumeSize - (64 * kKiB), 2));
    co_await site.ship("g");
    co_await sleep_for(3s);
    size_t uploads = 0;
    store.observe([&, hollowed = key + ".1"](const std::string& name, const std::optional<Bytes>& stored) {
      if (stored && name == hollowed) ++uploads;
    });
    rig::Gate gate;
    site.hook = gate.before("commit collection/allotted/");
    Scope stalled;
    stalled.spawn([&]() -> Task<> { co_await failure_of(site.collect()); });
    co_await gate.reached();
    const std::string node = gate.held->node;
    site.machines.at(node).process.pause();
    gate.open();
    stalled.cancel();
    co_await sleep_for(20s);
    co_await site.save("g", make_record(RecordKind::kVouch, encode(Vouch{})));
    co_await site.collect();
    EXPECT_EQ(uploads, 1U);
    co_await site.fill("g", 3);
    co_await sleep_for(3s);
    co_await site.collect();
    EXPECT_FALSE(store.objects().contains(key + ".1"));
    store.objects()[key] = content;
    site.machines.at(node).process.resume();
    co_await sleep_for(20s);
    EXPECT_EQ(uploads, 1U);
    store.observe({});
  });
}

}  // namespace
}  // namespace varve
