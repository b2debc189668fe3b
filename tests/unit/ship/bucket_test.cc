// The bucket is not the one that the last commit went to: it is empty, has gone back, or is a copy.
#include "stored/catalogue/layout.h"
#include "stored/pack/pack_file.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

using Objects = std::map<std::string, Bytes>;

Task<bool> ships_soon(Site& site, std::string group) {
  co_return !co_await failure_of(site.admin.call_leader(group, WaitShippedRequest{.patience = 20s}, 25s));
}

// The store restarts without its disk just before one of a commit's uploads, and later has it again.
TEST(Bucket, NothingThatWentToABrieflyEmptyOneIsCalledShipped) {
  for (const Duration spell : {Duration(20ms), Duration(1s), Duration(40s)}) {
    for (int upload = 1; upload <= 4; ++upload) {
      SCOPED_TRACE(fmt::format("before upload {}, for {} ms", upload, spell / 1ms));
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        co_await site.create("g");
        const KnownPoint first = co_await site.fill("g", 1);
        co_await site.write("g", 0, noise(64 * kKiB, 2));
        const KnownPoint second = co_await site.point("g");
        Scope away;
        int uploads = 0;
        site.hook = [&](Request request) -> Task<> {
          if (request.is_done || !request.what.starts_with("put ") || ++uploads != upload) co_return;
          away.spawn([&]() -> Task<> {
            Objects disk = std::exchange(store.objects(), {});
            co_await sleep_for(spell);
            store.objects() = std::move(disk);
          });
        };
        co_await ships_soon(site, "g");
        co_await away.join();
        site.hook = {};
        EXPECT_GE(uploads, upload);
        co_await site.write("g", 128 * kKiB, noise(64 * kKiB, 3));
        const KnownPoint third = co_await site.ship("g");
        for (const KnownPoint& point : {first, second, third}) co_await site.expect_exact(point);
        EXPECT_TRUE((co_await site.check()).damage.empty());
      });
    }
  }
}

// Each commit is then prepared while the one before ends.
TEST(Bucket, NorIsAnythingOfABacklog) {
  for (const Duration spell : {Duration(120ms), Duration(2s)}) {
    for (int upload = 3; upload <= 12; ++upload) {
      SCOPED_TRACE(fmt::format("before upload {}, for {} ms", upload, spell / 1ms));
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        co_await site.create("g");
        std::vector points = {co_await site.fill("g", 1)};
        store.faults().least = 50ms;
        store.faults().most = 100ms;
        Scope tasks;
        int uploads = 0;
        site.hook = [&](Request request) -> Task<> {
          if (request.is_done || !request.what.starts_with("put ") || ++uploads != upload) co_return;
          tasks.spawn([&]() -> Task<> {
            Objects disk = std::exchange(store.objects(), {});
            co_await sleep_for(spell);
            store.objects() = std::move(disk);
          });
        };
        for (uint64_t round = 0; round < 8; ++round) {
          co_await site.write("g", round * 8 * kKiB, noise(8 * kKiB, 2 + round));
          points.push_back(co_await site.point("g"));
          tasks.spawn([&]() -> Task<> { co_await ships_soon(site, "g"); });
          co_await sleep_for(150ms);
        }
        co_await tasks.join();
        site.hook = {};
        EXPECT_GE(uploads, upload);
        co_await site.ship("g");
        for (const KnownPoint& point : points) co_await site.expect_exact(point);
      });
    }
  }
}

TEST(Bucket, OneThatHasGoneBackStopsShippingUntilItsObjectsReturn) {
  for (const bool is_idle : {false, true}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("idle {}, restarts {}", is_idle, restarts));
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        co_await site.create("g");
        co_await site.fill("g", 1);
        const Objects earlier = store.objects();
        const KnownPoint lost = co_await site.fill("g", 2);
        co_await sleep_for(12s);
        const Objects whole = std::exchange(store.objects(), earlier);
        if (restarts) co_await site.restart_each();
        if (!is_idle) co_await site.write("g", 0, noise(4 * kKiB, 3));
        co_await sleep_for(90s);
        const ShipStatus status = co_await site.status("g");
        EXPECT_FALSE(status.lag);
        EXPECT_NE(status.trouble.find("gone back"), std::string::npos) << status.trouble;
        EXPECT_FALSE(co_await ships_soon(site, "g"));
        for (int again = 0; again < 2; ++again) co_await failure_of(site.collect());
        EXPECT_FALSE(co_await ships_soon(site, "g"));

        store.objects() = whole;
        co_await site.expect_exact(co_await site.ship("g"));
        co_await site.expect_exact(lost);
      });
    }
  }
}

TEST(Bucket, ACheckGivesUpWhatItHasLostAndNamesThat) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const KnownPoint kept = co_await site.fill("g", 5);
    co_await site.fill("g", 1);
    const Objects earlier = store.objects();
    co_await site.fill("g", 2);
    store.objects() = earlier;
    co_await site.write("g", 0, noise(kVolumeSize, 3));
    EXPECT_FALSE(co_await ships_soon(site, "g"));

    EXPECT_FALSE((co_await site.check()).damage.empty());
    co_await site.ship("g");
    co_await site.check();
    co_await site.expect_exact(co_await site.fill("g", 4));
    co_await site.expect_exact(kept);
  });
}

TEST(Bucket, OneThatHasLostOnlyCataloguesGoesOnAndIsReadWithoutAListing) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().list_delay = 24h;
    co_await site.create("g");
    co_await site.fill("g", 1);
    const Objects earlier = store.objects();
    for (int commit = 0; commit < 70; ++commit) co_await site.ship("g");
    store.objects() = earlier;
    co_await site.expect_exact(co_await site.fill("g", 2));
  });
}

TEST(Bucket, ACommitDoesNotLeanOnAnotherGroupsPackThatIsGone) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    for (const char* group : {"a", "b", "c", "d"}) co_await site.create(group);
    std::map<std::string, std::string> led;
    for (const char* group : {"a", "b", "c", "d"}) {
      const auto [neighbour, is_new] = led.emplace(co_await site.leader(group), group);
      if (is_new) continue;
      co_await site.fill(group, 1);
      const Objects earlier = store.objects();
      co_await site.fill(neighbour->second, 2);
      store.objects() = earlier;
      co_return co_await site.expect_exact(co_await site.fill(group, 2));
    }
    ADD_FAILURE() << "no two groups share a leader";
  });
}

TEST(Bucket, ANodeThatNamesACopyOfItShipsNothing) {
  sim::World world;
  sim::SimStore store(world);
  sim::SimStore copy(world);
  world.run([&]() -> Task<> {
    Site site(world, store);
    co_await site.create("first");
    co_await site.fill("first", 1);
    copy.objects() = store.objects();
    site.machines.at("n3").other_store = &copy;
    co_await site.restart_each();

    std::vector<KnownPoint> points;
    bool has_led = false;
    for (uint64_t number = 0; number < 12 && !has_led; ++number) {
      const std::string group = fmt::format("g{}", number);
      co_await site.create(group);
      has_led = co_await site.leader(group) == "n3";
      co_await site.write(group, 0, noise(64 * kKiB, 2 + number));
      points.push_back(co_await site.point(group));
      const bool is_shipped = co_await ships_soon(site, group);
      EXPECT_TRUE(is_shipped || has_led);
      if (is_shipped) co_await site.expect_exact(points.back());
    }
    EXPECT_TRUE(has_led);

    site.machines.at("n3").other_store = nullptr;
    co_await site.restart_each();
    for (const KnownPoint& point : points) {
      co_await site.ship(point.group);
      co_await site.expect_exact(point);
    }
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

TEST(Bucket, NorDoesItWhileTheOthersCannotReachTheirs) {
  for (const bool names_a_copy : {true, false}) {
    sim::World world;
    sim::SimStore store(world);
    sim::SimStore copy(world);
    world.run([&]() -> Task<> {
      Site site(world, store);
      co_await site.create("first");
      co_await site.fill("first", 1);
      copy.objects() = store.objects();
      co_await site.fill("first", 2);
      if (names_a_copy) site.machines.at("n3").other_store = &copy;
      for (const char* node : {"n1", "n2"}) store.cut(node);
      co_await site.restart_each();

      bool has_shipped = false;
      for (uint64_t number = 0; number < 4; ++number) {
        const std::string group = fmt::format("g{}", number);
        co_await site.create(group);
        co_await site.write(group, 0, noise(64 * kKiB, 3 + number));
        if (co_await ships_soon(site, group)) has_shipped = true;
      }
      EXPECT_EQ(has_shipped, !names_a_copy);
    });
  }
}

TEST(Bucket, OneThatRefusesBothDeletionsAndOverwritesStillTakesCommits) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    site.hook = [&](Request request) -> Task<> {
      const bool overwrites = request.what.starts_with("put catalogues/") && !request.is_done &&
                              store.objects().contains(request.what.substr(4));
      if (overwrites || request.what.starts_with("remove "))
        throw Error(ErrorCode::kDenied, "only new objects");
      co_return;
    };
    co_await site.create("g");
    for (uint64_t seed = 1; seed <= 3; ++seed) co_await site.expect_exact(co_await site.fill("g", seed));
  });
}

TEST(Bucket, LosingBothObjectsOfTheNewestCatalogueShowsAsSoonAsItIsCalledShipped) {
  for (const std::string_view refused : {"nothing", "deletions", "overwrites too"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      site.hook = [&](Request request) -> Task<> {
        if (refused != "nothing" && request.what.starts_with("remove "))
          throw Error(ErrorCode::kDenied, "no deletions");
        if (refused == "overwrites too" && request.what.starts_with("put catalogues/") && !request.is_done &&
            store.objects().contains(request.what.substr(4)))
          throw Error(ErrorCode::kDenied, "only new objects");
        co_return;
      };
      co_await site.create("g");
      co_await site.fill("g", 1);
      co_await site.write("g", 0, noise(4 * kKiB, 2));
      while ((co_await site.status("g")).lag != Duration{}) co_await sleep_for(100ms);
      for (const auto& [name, machine] : site.machines) site.kill(name);

      const auto direct = store.attach("reader");
      const Bucket bucket{*direct, site.key};
      const Catalogue newest = co_await find_catalogue(bucket, "g");
      EXPECT_FALSE(newest.later_is_damaged);
      store.objects().erase(catalogue_series(bucket, "g").key_of(newest.sequence));
      store.objects().erase(catalogue_series(bucket, "g").copy_key_of(newest.sequence));
      EXPECT_TRUE((co_await find_catalogue(bucket, "g")).later_is_damaged) << refused;
    });
  }
}

}  // namespace
}  // namespace varve::rig
