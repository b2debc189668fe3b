// The store runs without its disk, and a group has no stored writes whose absence would give that away.
#include "node/catalogue/ownership.h"
#include "stored/catalogue/layout.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

using Objects = std::map<std::string, Bytes>;

// The group's first write comes while the bucket is empty, and must outlast the return of `disk`.
Task<> expect_first_write_to_wait(Site& site, sim::SimStore& store, Objects disk) {
  co_await site.write("g", 0, noise(64 * kKiB, 1));
  const KnownPoint point = co_await site.point("g");
  EXPECT_TRUE(co_await failure_of(site.admin.call_leader("g", WaitShippedRequest{.patience = 30s}, 35s)));
  store.objects() = std::move(disk);
  co_await site.ship("g");
  co_await site.expect_exact(point);
}

TEST(EmptyBucket, IsNotTakenForOursByANewGroup) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    Gate gate;
    site.hook = gate.hook([](const Request& request) {
      return request.is_done && request.what.starts_with("put catalogues/roster/0");
    });
    co_await site.create("g");
    co_await gate.reached();
    co_await sleep_for(100ms);
    Objects disk = std::exchange(store.objects(), {});
    gate.open();
    co_await expect_first_write_to_wait(site, store, std::move(disk));
    site.hook = {};
  });
}

TEST(EmptyBucket, GetsNoRosterFromANodeThatTakesItsFirstGroup) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.ship("g");
    co_await sleep_for(6s);  // Each node has seen the label, and trusts that for a while.
    const std::string leader = co_await site.leader("g");
    Objects disk = std::exchange(store.objects(), {});
    site.kill(leader);
    co_await sleep_for(3s);
    site.start(leader);
    EXPECT_TRUE(store.objects().empty());
    co_await expect_first_write_to_wait(site, store, std::move(disk));
  });
}

TEST(EmptyBucket, GetsNoRosterFromACollectionThatIsUnderWay) {
  for (Duration delay = 0ms; delay < 1s; delay += 20ms) {
    SCOPED_TRACE(delay / 1ms);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.ship("g");
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_return void(co_await failure_of(site.collect()));
        co_await sleep_for(delay);
        store.objects().clear();
      });
      // A stamp lies beside the rosters. It may be replaced just then, and must prove nothing.
      EXPECT_EQ(bytes_under(store, "catalogues/roster/"), bytes_under(store, "catalogues/roster/stamp-"));
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kFailed);
    });
  }
}

TEST(EmptyBucket, ACatalogueThatWentThereIsNotCalledShipped) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await site.write("g", 0, noise(kKiB, 2));
    const KnownPoint point = co_await site.point("g");
    int to_lose = 2;  // The catalogue and its copy.
    site.hook = [&](Request request) -> Task<> {
      if (request.is_done && request.what.starts_with("put catalogues/") && to_lose-- > 0)
        store.objects().erase(request.what.substr(request.what.find(' ') + 1));
      co_return;
    };
    co_await site.admin.call_leader("g", WaitShippedRequest{.patience = 30s}, 35s);
    site.hook = {};
    EXPECT_LE(to_lose, 0);
    const auto direct = store.attach();
    EXPECT_GE((co_await find_catalogue({*direct, site.key}, "g")).state.time, point.time);
  });
}

// The catalogue is read back from the empty bucket, and all that proves the bucket from the real one.
TEST(EmptyBucket, NorIsOneThatWasReadBackJustBeforeTheDiskReturned) {
  for (const bool is_inherited : {false, true}) {
    SCOPED_TRACE(is_inherited);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      co_await site.write("g", 0, noise(kKiB, 2));
      const KnownPoint point = co_await site.point("g");
      Gate gate;
      if (is_inherited) {
        site.hook = gate.before("put catalogues/");
        co_await gate.reached();
        site.kill(gate.held->node);
      }
      std::string taken;
      Scope returning;
      site.hook = [&](Request request) -> Task<> {
        if (taken.empty() && request.what.starts_with("put catalogues/")) {
          taken = request.what.substr(4);
          returning.spawn([&, disk = std::exchange(store.objects(), {})]() -> Task<> {
            co_await sleep_for(300ms);
            store.objects() = disk;
          });
        }
        if (request.what.starts_with("probe ") && !request.what.ends_with(taken)) co_await returning.join();
      };
      HookedStore::sees_probes = true;
      co_await site.admin.call_leader("g", WaitShippedRequest{.patience = 30s}, 35s);
      HookedStore::sees_probes = false;
      site.hook = {};
      co_await returning.join();
      EXPECT_FALSE(taken.empty());
      co_await site.expect_exact(point);
    });
  }
}

// The store loses its disk while an upload that begins with `key` is on its way.
Task<Objects> empty_under(Site& site, sim::SimStore& store, std::string key, Task<> cause) {
  Gate gate;
  site.hook = gate.before("put " + key);
  Objects disk;
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) co_return co_await std::move(cause);
    co_await gate.reached();
    disk = std::exchange(store.objects(), {});
    gate.open();
  });
  co_await sleep_for(1s);
  site.hook = {};
  EXPECT_GT(bytes_under(store, key), 0U);
  co_return disk;
}

TEST(EmptyBucket, DoesNotPassForOursWithARosterThatWasOnItsWay) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    Objects disk = co_await empty_under(site, store, "catalogues/roster/0", site.create("g"));
    co_await expect_first_write_to_wait(site, store, std::move(disk));
  });
}

TEST(EmptyBucket, DoesNotPassForOursWithALabelThatWasOnItsWay) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.ship("g");
    store.objects().erase("owners/0");
    Objects disk = co_await empty_under(site, store, "owners/0", sleep_for(0s));
    co_await expect_first_write_to_wait(site, store, std::move(disk));
  });
}

// Anyone may publish them again, so any of them may be on its way.
TEST(EmptyBucket, DoesNotPassForOursWithEveryCatalogueAndRosterAndCanBeStartedOver) {
  for (const bool does_disk_return : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await (does_disk_return ? site.ship("g") : site.fill("g", 2));
      Objects disk = store.objects();
      std::erase_if(store.objects(),
                    [](const auto& object) { return !object.first.starts_with("catalogues/"); });
      if (does_disk_return) co_return co_await expect_first_write_to_wait(site, store, std::move(disk));
      const AdoptRequest adopt{.accepted_losses = {"g"}};
      EXPECT_EQ((co_await await_job(site.admin, adopt, kPatience)).found, AdoptReport::Found::kEmpty);
      EXPECT_EQ(store.objects().count("owners/1"), 1U);
    });
  }
}

TEST(EmptyBucket, IsNotSuspectedHoweverOftenOneFolderOfProofsIsLost) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.ship("g");
    constexpr std::array kFolders = {"owners/", "catalogues/roster/", "stamps/"};
    for (uint64_t round = 0; round < 6; ++round) {
      const auto is_lost = [&](const auto& object) {
        return object.first.starts_with(kFolders.at(round % 3));
      };
      EXPECT_GT(std::erase_if(store.objects(), is_lost), 0U);
      co_await site.expect_exact(co_await site.fill("g", round));
      co_await sleep_for(30s);
    }
  });
}

TEST(EmptyBucket, DoesNotPassForOursWithAStampThatWasOnItsWay) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("earlier");
    co_await site.ship("earlier");
    std::erase_if(store.objects(), [](const auto& object) { return object.first.starts_with("stamps/"); });
    Objects disk = co_await empty_under(site, store, "stamps/", sleep_for(0s));
    co_await site.create("g");
    co_await expect_first_write_to_wait(site, store, std::move(disk));
  });
}

TEST(EmptyBucket, APackThatItTookAndNoPointNeedsIsNoLoss) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.ship("g");
    const std::string leader = co_await site.leader("g");
    Gate gate;  // This leader stores packs, and commits none.
    site.hook = gate.before("put timelines/");
    const auto store_pack = [&](std::string content) -> Task<KnownPoint> {
      const uint64_t before = bytes_under(store, "packs/");
      co_await site.write("g", 0, std::move(content));
      while (bytes_under(store, "packs/") == before) co_await sleep_for(10ms);
      co_return co_await site.point("g");
    };
    const Objects disk = store.objects();
    const KnownPoint first = co_await store_pack(noise(64 * kKiB, 1));
    store.objects() = disk;
    const KnownPoint second = co_await store_pack(noise((60 * kKiB) + 77, 1) + noise(256 * kKiB, 2));
    co_await sleep_for(1s);
    site.kill(leader);
    site.hook = {};
    co_await sleep_for(3s);
    site.start(leader);
    // This rig's host never vouches, so only that node's word ends the doubt.
    while (
        !(co_await site.admin.call_leader("g", LogStatusRequest{}, 30s)).state.unproven_stretches().empty())
      co_await sleep_for(100ms);
    co_await site.ship("g");

    co_await site.expect_exact(first);
    co_await site.expect_exact(second);
    EXPECT_TRUE((co_await site.check()).damage.empty());
    EXPECT_EQ((co_await site.collect()).problems, std::vector<std::string>());
  });
}

// The store hides every proof of a new cluster's bucket in turn, while nodes look at it side by side.
TEST(EmptyBucket, IsNotSuspectedOnceANewClustersHiddenProofsAreBack) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    sim::World world(seed);
    sim::SimKv etcd(world);
    sim::SimStore store(world);
    store.faults().stragglers = 0.2;
    const auto kv = etcd.attach();
    const auto client = store.attach();
    const Bucket bucket{*client, {1}};
    world.run([&]() -> Task<> {
      co_await parallel_for(4, 4, [&](size_t part) -> Task<> {
        for (int round = 0; round < 8; ++round) {
          if (part > 0) {
            co_await failure_of(confirm_ownership(*kv, bucket));
            continue;
          }
          co_await sleep_for(300ms);
          if (store.objects().empty()) continue;
          const auto index = static_cast<ptrdiff_t>(world.below(store.objects().size()));
          auto away = store.objects().extract(std::next(store.objects().begin(), index));
          co_await sleep_for(300ms);
          store.objects().insert(std::move(away));
        }
      });
      co_await sleep_for(10s);
      EXPECT_FALSE(co_await failure_of(confirm_ownership(*kv, bucket))) << seed;
    });
  }
}

// As release 0.3.0 could leave a new cluster: it had stored both of its labels again, and trusted neither.
TEST(EmptyBucket, IsNotSuspectedIfItsLabelsWereStoredAgain) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const auto etcd = site.kv.attach("test");
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    co_await confirm_ownership(*etcd, bucket);
    const uint64_t cluster = (co_await read_label(bucket, 0)).value().cluster;
    co_await write_label(bucket, 0, {cluster, 1});
    co_await write_label_at(bucket, "catalogues/roster/owner-0", {cluster, 3});
    EXPECT_FALSE(co_await failure_of(confirm_ownership(*etcd, bucket)));
  });
}

// An upload is delivered once more when the store has just lost its disk.
TEST(EmptyBucket, DoesNotPassForOursWithAnyOneOfItsObjects) {
  for (size_t index = 0, objects = 1; index < objects; ++index) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("earlier");
      co_await site.ship("earlier");
      Objects disk = std::exchange(store.objects(), {});
      objects = disk.size();
      SCOPED_TRACE(
          store.objects().insert(*std::next(disk.begin(), static_cast<ptrdiff_t>(index))).first->first);
      co_await site.create("g");
      co_await expect_first_write_to_wait(site, store, std::move(disk));
    });
  }
}

// Every set of the label and the stamps is delivered once more. All four are all that a new cluster has
// stored.
TEST(EmptyBucket, DoesNotPassForOursWithAnyOfItsLabelAndStamps) {
  constexpr std::array kProofs = {"stamps/", "owners/stamp-", "catalogues/roster/stamp-", "owners/0"};
  for (const bool has_history : {true, false}) {
    for (unsigned repeated = 1; repeated < (has_history ? 16U : 15U); ++repeated) {
      SCOPED_TRACE(fmt::format("{} {:04b}", has_history, repeated));
      simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        const auto etcd = site.kv.attach("test");
        const auto direct = store.attach();
        const Bucket bucket{*direct, site.key};
        co_await confirm_ownership(*etcd, bucket);
        if (has_history) co_await site.create("earlier");
        if (has_history) co_await site.fill("earlier", 2);
        Objects disk = std::exchange(store.objects(), {});
        for (const auto& object : disk) {
          for (size_t proof = 0; proof < kProofs.size(); ++proof) {
            if ((repeated >> proof & 1) != 0 && object.first.starts_with(kProofs.at(proof)))
              store.objects().insert(object);
          }
        }
        co_await site.create("g");
        co_await expect_first_write_to_wait(site, store, std::move(disk));
      });
    }
  }
}

// Two stamps are delivered once more, with each pack or timeline object in turn.
TEST(EmptyBucket, DoesNotPassForOursWithTwoStampsAndAnObjectOfItsHistory) {
  for (size_t index = 0, objects = 1; index < objects; ++index) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("earlier");
      co_await site.fill("earlier", 2);
      Objects disk = std::exchange(store.objects(), {});
      std::vector<std::string> history;
      for (const auto& [key, content] : disk) {
        if (key.starts_with("stamps/") || key.starts_with("owners/stamp-")) store.objects()[key] = content;
        if (key.starts_with("packs/") || key.starts_with("timelines/")) history.push_back(key);
      }
      objects = history.size();
      SCOPED_TRACE(history.at(index));
      store.objects().insert(*disk.find(history.at(index)));
      co_await site.create("g");
      co_await expect_first_write_to_wait(site, store, std::move(disk));
    });
  }
}

TEST(EmptyBucket, DoesNotPassForOursThoughEveryUploadIsDeliveredAgain) {
  for (const bool has_history : {true, false}) {
    SCOPED_TRACE(has_history);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      store.faults().duplicates = 1;
      store.faults().late = 20min;
      const auto etcd = site.kv.attach("test");
      const auto direct = store.attach();
      co_await confirm_ownership(*etcd, {*direct, site.key});
      if (has_history) co_await site.create("earlier");
      if (has_history) co_await site.fill("earlier", 2);
      store.faults().duplicates = 0;
      Objects disk = std::exchange(store.objects(), {});
      co_await sleep_for(store.faults().late);
      EXPECT_TRUE(store.objects().contains("owners/0"));
      EXPECT_EQ(bytes_under(store, "packs/") > 0, has_history);
      co_await site.create("g");
      co_await expect_first_write_to_wait(site, store, std::move(disk));
    });
  }
}

TEST(EmptyBucket, ThatHasLostAStampBeforeAnythingWasShippedCanBeAdopted) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const auto etcd = site.kv.attach("test");
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    co_await confirm_ownership(*etcd, bucket);
    std::erase_if(store.objects(), [](const auto& object) { return object.first.starts_with("stamps/"); });
    EXPECT_EQ(co_await failure_of(confirm_ownership(*etcd, bucket)), ErrorCode::kFailed);
    co_await await_job(site.admin, AdoptRequest{}, kPatience);
    co_await site.create("g");
    co_await site.expect_exact(co_await site.fill("g", 1));
  });
}

}  // namespace
}  // namespace varve::rig
