// A segment that is away for so long that a checkpoint is made without it.
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

Task<Timeline> timeline_of(Site& site) {
  co_return (co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).timeline;
}

Task<> commit_some(Site& site, int count) {
  for (int commit = 0; commit < count; ++commit) {
    co_await site.write("g", commit * 100, noise(50, runtime().random()));
    co_await site.ship("g");
  }
}

Task<> thin_and_collect(Site& site) {
  for (int round = 0; round < 2; ++round) {
    co_await sleep_for(3s);
    co_await site.collect();
  }
}

TEST(LostSegment, SpoilsNoneOfTheIdleTimeBeforeIt) {
  for (const int commits : {0, 1, 2, 3}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(commits);
      co_await site.create("g", kShort);
      co_await site.fill("g", 1);
      co_await commit_some(site, commits);
      co_await sleep_for(3s);
      KnownPoint idle = co_await site.point("g");
      const CreateBookmarkRequest request{.name = "b", .pinned = true};
      idle.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
      co_await commit_some(site, 1);
      const Timeline timeline = co_await timeline_of(site);
      store.objects().erase(timeline_key(timeline.open.segments.at(timeline.open.segments.size() - 1).id));
      co_await site.expect_exact(idle);
      EXPECT_GT((co_await site.check()).damage.at(0).spoils.at(0).from, idle.time);
      for (uint64_t seed = 2; seed < 6; ++seed) co_await site.fill("g", seed);
      co_await site.check();
      co_await thin_and_collect(site);
      co_await site.expect_exact(idle);
    });
  }
}

TEST(LostSegment, APointFromAfterTheCheckpointIsWholeOnceItIsBackAndCostsNothingOnceItHasExpired) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    Timeline timeline;
    for (uint64_t seed = 2; timeline.pages.empty() || timeline.open.segments.size() != 1; ++seed) {
      co_await site.write("g", 100 * kKiB, noise(16 * kKiB, seed));
      co_await site.ship("g");
      timeline = co_await timeline_of(site);
    }
    auto away = store.objects().extract(timeline_key(timeline.open.segments.back().id));
    co_await commit_some(site, 14);
    co_await sleep_for(3s);
    co_await failure_of(site.collect());
    co_await site.check();
    EXPECT_LT((co_await timeline_of(site)).open.segments.size(), 4U);

    co_await commit_some(site, 2);
    KnownPoint pinned = co_await site.point("g");
    const CreateBookmarkRequest request{.name = "b", .pinned = true};
    pinned.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
    for (uint64_t seed = 20; seed < 25; ++seed) co_await site.fill("g", seed);
    EXPECT_FALSE((co_await site.check()).damage.empty());
    co_await thin_and_collect(site);
    EXPECT_EQ(co_await failure_of(site.expect_exact(pinned)), ErrorCode::kDamaged);
    const auto spoils_it = [&](const Damage& damage) {
      return damage.spoils.at(0).from <= pinned.time && damage.spoils.at(0).until >= pinned.time;
    };
    EXPECT_TRUE(std::ranges::any_of((co_await site.check()).damage, spoils_it));

    store.objects().insert(std::move(away));
    const auto etcd = site.kv.attach();
    co_await site.expect_exact(pinned);
    EXPECT_TRUE((co_await site.check()).damage.empty());
    EXPECT_TRUE((co_await etcd->list("collection/damage/")).entries.empty());
    co_await thin_and_collect(site);
    co_await site.expect_exact(pinned);
    EXPECT_TRUE((co_await site.check()).damage.empty());

    co_await site.admin.call_leader("g", PinBookmarkRequest{.name = "b", .pinned = false}, kPatience);
    co_await site.admin.call_leader("g", DeleteBookmarkRequest{.name = "b"}, kPatience);
    co_await thin_and_collect(site);
    EXPECT_TRUE((co_await timeline_of(site)).fallbacks.empty());
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 5 / 4);
    co_await site.expect_exact(co_await site.ship("g"));
  });
}

// Its pack is younger than the hold, and no point that can be opened shows it. With more commits, a
// checkpoint is made meanwhile, whose fallback is such a point too.
TEST(LostSegment, APointThatIsPinnedWhileItIsAwayKeepsWhatWasWrittenSince) {
  for (const int commits : {0, 12}) {
    SCOPED_TRACE(commits);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g", kShort);
      co_await site.fill("g", 1);
      auto away = store.objects().extract(timeline_key((co_await timeline_of(site)).open.segments.back().id));
      co_await site.check();
      co_await thin_and_collect(site);
      const auto rewrite = [&](uint64_t seed) -> Task<KnownPoint> {
        co_await site.write("g", 100 * kKiB, noise(64 * kKiB, seed));
        co_return co_await site.ship("g");
      };
      KnownPoint pinned = co_await rewrite(2);
      const CreateBookmarkRequest request{.name = "b", .pinned = true};
      pinned.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
      co_await rewrite(3);
      co_await commit_some(site, commits);
      co_await site.check();
      co_await rewrite(4);
      co_await thin_and_collect(site);
      co_await site.forget_released_records();

      store.objects().insert(std::move(away));
      co_await site.expect_exact(pinned);
      EXPECT_TRUE((co_await site.check()).damage.empty());
      EXPECT_TRUE((co_await site.collect()).problems.empty());
    });
  }
}

}  // namespace
}  // namespace varve::rig
