// A cluster adopts a bucket in which an earlier release made a checkpoint without a fallback, so its etcd has
// no record of that damage.
#include "node/collect/old_checkpoints.h"

#include "stored/catalogue/layout.h"
#include "stored/timeline/layer_writer.h"
#include "stored/timeline/objects.h"
#include "stored/timeline/pages.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

Task<> close_span_without_fallback(Bucket bucket, Catalogue catalogue) {
  ObjectId last{7, 0};
  const auto next_id = [&] { return ObjectId{last.writer, ++last.serial}; };
  const VolumeId volume = catalogue.state.volumes.begin()->first;
  Span& open = catalogue.timeline.open;
  open.end = open.last();
  Checkpoint fresh{.mark = open.end, .volumes = {{volume, {"v", kVolumeSize}}}};
  const Extents lost{
      {.volume = volume, .length = kVolumeSize, .piece = {.pack = kLostPack, .length = 16 * kMiB}}};
  LayerWriter writer(bucket, next_id, 2, true);
  co_await writer.add(lost);
  fresh.layers.push_back((co_await writer.finish(fresh.mark.position)).value());
  const std::vector<Span> page{open};
  catalogue.timeline.pages.push_back(co_await put_page(bucket, next_id(), page));
  open = {.base = std::move(fresh)};
  ++catalogue.sequence;
  const Series series = catalogue_series(bucket, "g");
  co_await series.publish(catalogue.sequence, encode(catalogue));
}

// `test` gets the new cluster, and a pinned point that the checkpoint spoils.
void after_adoption(const std::function<Task<>(Site&, sim::SimStore&, Bucket, KnownPoint)>& test) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g", kShort);
    co_await old.write("g", 0, noise(8 * kKiB, 1));
    KnownPoint pinned = co_await old.ship("g");
    co_await sleep_for(1s);
    const CreateBookmarkRequest request{.name = "b", .pinned = true};
    pinned.time = (co_await old.admin.call_leader("g", request, kPatience)).time;
    co_await old.ship("g");
    for (const auto& [name, machine] : old.machines) old.kill(name);
    const auto direct = store.attach();
    const Bucket bucket{*direct, old.key};
    co_await close_span_without_fallback(bucket, co_await find_catalogue(bucket, "g"));
    EXPECT_EQ(co_await failure_of(old.expect_exact(pinned)), ErrorCode::kDamaged);

    Site site(world, store);
    co_await sleep_for(1s);
    co_await await_job(site.admin, AdoptRequest{}, kPatience);
    co_await test(site, store, bucket, pinned);
  });
}

// Returns the time from which every moment is still retained. Marking may fail, but thinning comes first.
Task<Timestamp> try_to_thin(Site& site, Bucket bucket) {
  co_await sleep_for(1min);
  co_await failure_of(site.collect());
  co_return (co_await find_catalogue(bucket, "g")).timeline.all_since;
}

Task<ObjectId> last_page(Bucket bucket) {
  co_return (co_await find_catalogue(bucket, "g")).timeline.pages.back().id;
}

TEST(OldCheckpoint, IsLinkedBeforeItIsThinnedThoughNoDamageIsOnRecord) {
  after_adoption([](Site& site, sim::SimStore&, Bucket bucket, KnownPoint pinned) -> Task<> {
    EXPECT_GE(co_await try_to_thin(site, bucket), pinned.time);
    co_await site.check();
    EXPECT_TRUE((co_await site.collect()).problems.empty());
    EXPECT_FALSE(co_await failure_of(site.expect_exact(pinned)));
  });
}

TEST(OldCheckpoint, IsNotThinnedWhileALostPageHidesIt) {
  after_adoption([](Site& site, sim::SimStore& store, Bucket bucket, KnownPoint pinned) -> Task<> {
    auto away = store.objects().extract(timeline_key(co_await last_page(bucket)));
    EXPECT_EQ(co_await try_to_thin(site, bucket), Timestamp{});
    co_await site.check();
    EXPECT_EQ(co_await try_to_thin(site, bucket), Timestamp{});
    store.objects().insert(std::move(away));
    EXPECT_GE(co_await try_to_thin(site, bucket), pinned.time);
    co_await site.check();
    co_await site.collect();
    EXPECT_FALSE(co_await failure_of(site.expect_exact(pinned)));
  });
}

TEST(OldCheckpoint, HoldsUpThinningOnlyUntilTheLostPageIsGivenUp) {
  after_adoption([](Site& site, sim::SimStore& store, Bucket bucket, KnownPoint pinned) -> Task<> {
    store.objects().erase(timeline_key(co_await last_page(bucket)));
    co_await site.check();
    EXPECT_EQ(co_await try_to_thin(site, bucket), Timestamp{});
    const CollectReport preview = co_await await_job(site.admin, CollectRequest{.dry_run = true}, kPatience);
    const CollectRequest request{.accepted_losses = preview.lost};
    co_await await_job(site.admin, request, kPatience);
    EXPECT_GE((co_await find_catalogue(bucket, "g")).timeline.all_since, pinned.time);
  });
}

TEST(OldCheckpoint, IsSearchedForOnceInEachEra) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    co_await site.collect();
    co_await site.collect();
    const auto etcd = site.kv.attach();
    EXPECT_EQ((co_await load_linked_groups(*etcd, 0)).size(), 1U);
    EXPECT_TRUE((co_await load_linked_groups(*etcd, 1)).empty());
  });
}

}  // namespace
}  // namespace varve::rig
