// A pack that rots in the store while the reducer's cache still has it.
#include "node/admin/report.h"
#include "node/ship/base_watch.h"
#include "unit/collect/packs.h"
#include "world/known_issue.h"

namespace varve::rig {
namespace {

Bytes pack_of(const Key& key, PackId pack, const std::string& content) {
  const PackRange range{pack, 0, content.size()};
  const Frame frame{.steps = {{.length = static_cast<uint32_t>(content.size())}},
                    .literals = as_view(content)};
  const std::vector<SealedFrame> frames = {{range, {}, seal_frame(key, range, frame, 1)}};
  return flatten(assemble_pack(key, frames));
}

TEST(RottenBase, NewWritesDoNotLeanOnItAndItIsStoredAgain) {
  for (const bool verifies_in_place : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(verifies_in_place);
      store.faults().verifies_in_place = verifies_in_place;
      co_await site.create("g");
      co_await site.write("g", 0, noise(kVolumeSize, 1));
      const KnownPoint first = co_await site.point("g");
      const auto base = co_await added_by(site.ship("g"), store, "packs/");
      store.damage(base.begin()->first, 100 * kKiB);
      store.faults().list_delay = 30s;  // So healing cannot end first.
      co_await site.expect_exact(co_await write_delta(site));
      co_await sleep_for(2min);
      co_await site.expect_exact(first);
    });
  }
}

TEST(RottenBase, IsFoundOnceItsVerdictIsSixHoursOld) {
  sim::World world;
  sim::SimStore store(world);
  sim::SimKv kv(world);
  world.run([&]() -> Task<> {
    const Key key{1};
    const auto etcd = kv.attach();
    const auto client = store.attach();
    Condemned condemned(*etcd);
    const PackId pack{co_await condemned.enrol(key), 1};
    store.objects()[pack_key(pack)] = pack_of(key, pack, noise(kKiB, 1));
    co_await condemned.refresh();
    const auto watch = watch_now_and_then({*client, key}, condemned, {});
    const std::set bases{pack};
    const auto is_refused = [&]() -> Task<bool> {
      watch->begin("g", bases);
      const BaseWatch::Commit commit{"g", bases, now()};
      co_await watch->wait_for(commit);
      co_await condemned.refresh();
      co_return condemned.objects().contains(pack);
    };
    EXPECT_FALSE(co_await is_refused());
    store.damage(pack_key(pack), 100);
    co_await sleep_for(6h);
    EXPECT_TRUE(co_await is_refused());
  });
}

TEST(RottenBase, ASoundOneIsDownloadedOnceAtMost) {
  for (const bool verifies_in_place : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      store.faults().verifies_in_place = verifies_in_place;
      co_await site.create("g");
      co_await site.fill("g", 1);
      const uint64_t before = store.counters().downloaded_bytes;
      for (int round = 0; round < 4; ++round) co_await write_delta(site);
      EXPECT_EQ((store.counters().downloaded_bytes - before) / kVolumeSize, verifies_in_place ? 0 : 1);
    });
  }
}

TEST(RottenBase, SpoilsNoLaterWriteIfEveryCommitVerifiesItsBases) {
  for (const bool verifies_in_place : {false, true}) {
    for (const bool is_deleted : {false, true}) {
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        store.faults().verifies_in_place = verifies_in_place;
        site.verifies_every_base = true;
        co_await site.restart_each();
        co_await site.create("g");
        const std::string base = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
        co_await write_delta(site);
        EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 3 / 2);
        store.damage(base, 100 * kKiB);
        if (is_deleted) store.objects().erase(base);
        store.faults().list_delay = 30s;  // So healing cannot end first.
        co_await site.expect_exact(co_await write_delta(site));
      });
    }
  }
}

// As if the cache had noted the wrong place for its bytes. Every object opens.
TEST(SpotCheck, ABaseThatHoldsOtherBytesThanTheCacheIsReportedAndCostsNoNewWrite) {
  const auto scenario = [&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const std::string key = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
    store.objects()[key] = pack_of(site.key, parse_pack_key(key).value(), noise(kVolumeSize, 2));
    co_await sleep_for(11min);
    co_await site.expect_exact(co_await write_delta(site));
    const ClusterReport report = co_await survey(site.admin, {});
    EXPECT_GT(std::ranges::count(report.symptoms, Cause::kMistakeCaught, &Symptom::cause), 0);
  };
  EXPECT_THAT([&] { simulate(scenario); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("all else went right")));
}

TEST(KnownIssue, NewWritesLeanOnABaseThatRotsAfterItsVerdict) {
  expect_known_issue("pack ", [](bool has_verdict) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      const auto base = co_await added_by(site.fill("g", 1), store, "packs/");
      if (has_verdict) co_await write_delta(site);
      store.damage(base.begin()->first, 100 * kKiB);
      co_await site.expect_exact(co_await write_delta(site));
    });
  });
}

}  // namespace
}  // namespace varve::rig
