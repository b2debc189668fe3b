// What a mirror downloads to prove a database's history, and what it may remember of its bucket meanwhile.
#include <gmock/gmock.h>

#include "node/collect/store_check.h"
#include "node/mirror/service.h"
#include "node/mirror/sweep.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

constexpr uint64_t kPage = 8 * kKiB;

// One process of `varve mirror`.
class Follower {
 public:
  Follower(sim::World& world, sim::SimStore& first, sim::SimStore& second)
      : disk_(world),
        from_(first.attach()),
        to_(second.attach(), "mirror", hook_),
        service_({*from_, {1}}, {to_, {1}},
                 {.delete_after = 1h, .scratch = {std::filesystem::temp_directory_path(), [this] {
                                                    return disk_.open(std::to_string(++files_));
                                                  }}}) {}

  // Returns what went wrong.
  Task<std::string> catch_up() {
    co_await service_.catch_up();
    const mirror::Status status = service_.status();
    const std::optional<Error> trouble = status.trouble ? status.trouble : status.groups.at("g").trouble;
    co_return trouble ? trouble->what() : "";
  }

 private:
  Interceptor hook_;
  sim::SimDisk disk_;
  int files_ = 0;
  std::unique_ptr<ObjectStore> from_;
  HookedStore to_;
  mirror::Service service_;
};

Task<KnownPoint> edit_pages(Site& site, uint64_t seed) {
  const std::string image = (co_await site.point("g")).image;
  for (uint64_t at = 0; at < kVolumeSize / 2; at += kPage)
    co_await site.write("g", at, noise(64, at + seed) + image.substr(at + 64, kPage - 64));
  co_return co_await site.ship("g");
}

// The first half of the volume is deltas. Their frames copy from a hollowed pack, and name a deleted one.
Task<> age_database(Site& site, sim::SimStore& store) {
  co_await site.create("g", kShort);
  co_await site.fill("g", 1);
  co_await site.write("g", kVolumeSize / 2, noise(kVolumeSize / 2, 2));
  co_await site.ship("g");
  std::string image = (co_await site.point("g")).image;
  for (size_t at = 0; at < image.size(); at += 512) image[at] ^= 1;
  co_await site.write("g", 0, image);
  co_await site.ship("g");
  co_await site.write("g", kVolumeSize / 2, noise(kVolumeSize / 2, 3));
  co_await site.ship("g");
  co_await sleep_for(3s);
  co_await site.ship("g");
  const CollectReport report = co_await site.collect();
  EXPECT_GT(report.hollowed_packs, 0U);
  EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 13 / 10);
}

Task<> expect_whole(sim::SimStore& store) {
  const auto direct = store.attach();
  std::string doing;
  EXPECT_THAT((co_await check_store({*direct, {1}}, "g", true, 8 * kMiB, doing)).damage, testing::IsEmpty());
}

TEST(MirrorProof, AStepDownloadsNoBaseThatWasProvedBefore) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await age_database(site, store);
    sim::SimStore second(world);
    second.faults().verifies_in_place = true;
    Follower follower(world, store, second);
    EXPECT_EQ(co_await follower.catch_up(), "");
    EXPECT_LT(second.counters().downloaded_bytes, kVolumeSize * 3 / 2);
    for (uint64_t round = 0; round < 6; ++round) {
      co_await site.write("g", 0, noise(kPage, 100 + round));
      co_await edit_pages(site, round);
      second.counters() = {};
      EXPECT_EQ(co_await follower.catch_up(), "");
      if (round > 0) EXPECT_LT(second.counters().downloaded_bytes, kVolumeSize / 8) << round;
    }
    co_await expect_whole(second);
  });
}

// The loss comes after the mirror has read the pack, and no step can see it.
TEST(MirrorProof, AnAuditFindsTheLossOfAPackThatStepsRecall) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const auto bases = co_await added_by(site.fill("g", 1), store, "packs/");
    sim::SimStore second(world);
    Follower follower(world, store, second);
    for (uint64_t round = 0; round < 2; ++round) {
      co_await write_delta(site);
      EXPECT_EQ(co_await follower.catch_up(), "");
    }
    for (const auto& [name, machine] : site.machines) site.kill(name);
    for (const auto& [key, content] : bases) {
      store.objects().erase(key);
      second.objects().erase(key);
    }
    co_await sleep_for(21min);
    for (int audit = 0; audit < 2; ++audit)
      EXPECT_THAT(co_await follower.catch_up(), testing::HasSubstr("missing"));
    store.objects().insert(bases.begin(), bases.end());
    EXPECT_EQ(co_await follower.catch_up(), "");
    co_await expect_whole(second);
  });
}

// Nothing needs the pack for a while, and the first bucket does not collect it.
TEST(MirrorProof, APackThatTheMirrorHasDeletedIsCopiedAgainForANewWrite) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const auto bases = co_await added_by(site.fill("g", 1), store, "packs/");
    sim::SimStore second(world);
    const auto from = store.attach();
    const auto to = second.attach();
    mirror::Route route{{*from, site.key}, {*to, site.key}};
    const Timeline timeline = (co_await find_catalogue(route.from, "g")).timeline;
    const auto copy = [&]() -> Task<> {
      mirror::Copier copier(route, mirror::Copier::Packs::kRecalled);
      co_await copier.copy_timeline(timeline, {});
      co_await copier.copy_packs();
    };
    mirror::Claim claim(route.from, route.to);
    co_await claim.take();
    co_await copy();
    for (int audit = 0; audit < 2; ++audit, co_await sleep_for(2s)) {
      route.wanted = {};
      co_await mirror::sweep(route, claim, 1s, {});
    }
    EXPECT_EQ(bytes_under(second, "packs/"), 0U);
    co_await copy();
    for (const auto& [key, content] : bases) EXPECT_TRUE(second.objects().contains(key));
  });
}

}  // namespace
}  // namespace varve::rig
