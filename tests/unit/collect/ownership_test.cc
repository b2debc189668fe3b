// The bucket against a second cluster, an old etcd, and a cluster that adopts it.
#include "node/catalogue/ownership.h"

#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

const GroupPolicy kShort{.keep_all = 2s, .keep = {}};

Task<AdoptReport> adopt(Site& site) { return await_job(site.admin, AdoptRequest{}, kPatience); }

void power_off(Site& site) {
  for (const auto& [name, machine] : site.machines) site.kill(name);
}

Task<KnownPoint> write_unshipped(Site& site) {
  co_await site.write("g", 0, noise(kVolumeSize, 3));
  co_return KnownPoint{"g", (co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience)).state.time};
}

Task<std::optional<BucketTrouble::Kind>> trouble_kind(Site& site) {
  const auto kv = site.kv.attach();
  const auto trouble = trouble_of((co_await load_owner(*kv)).value);
  co_return trouble ? std::optional(trouble->kind) : std::nullopt;
}

TEST(Ownership, AClusterThatTheBucketHasOutrunGivesReadersNothingFromItsFirstMoment) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const auto backup = site.kv.snapshot();
    co_await site.fill("g", 2);
    power_off(site);
    co_await sleep_for(1s);
    site.kv.roll_back(backup);
    store.faults().down = true;
    for (const auto& [name, machine] : site.machines) site.start(name);
    EXPECT_EQ(co_await failure_of(site.admin.call_any(CatalogueRequest{"g"}, 20s)), ErrorCode::kUnavailable);
    store.faults().down = false;
    EXPECT_EQ(co_await failure_of(site.admin.call_any(CatalogueRequest{"g"}, kPatience)), ErrorCode::kFailed);
    EXPECT_EQ(co_await trouble_kind(site), BucketTrouble::Kind::kOutrun);
  });
}

TEST(Ownership, AnEmptiedBucketIsNeverCalledShippedAndIsForgivenOnceItIsBack) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const KnownPoint point = co_await site.fill("g", 1);
    auto objects = std::exchange(store.objects(), {});
    EXPECT_TRUE(co_await failure_of(site.ship("g")));
    EXPECT_EQ(co_await trouble_kind(site), BucketTrouble::Kind::kEmptied);
    store.objects().merge(objects);
    co_await sleep_for(30s);
    co_await site.ship("g");
    EXPECT_EQ(co_await trouble_kind(site), std::nullopt);
    co_await site.expect_exact(point);
  });
}

TEST(Adoption, TheOldClusterGivesReadersNothingOfTheNewOnesWhileItsEtcdIsDown) {
  for (const bool has_noticed : {true, false}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      co_await old.fill("g", 1);
      old.kv.faults().down = !has_noticed;
      Site site(world, store);
      co_await adopt(site);
      co_await sleep_for(30s);
      old.kv.faults().down = site.kv.faults().down = true;
      EXPECT_EQ(co_await failure_of(old.admin.call_any(CatalogueRequest{"g"}, kPatience)),
                ErrorCode::kFailed);
      EXPECT_TRUE((co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).may_lack_bookmarks);
    });
  }
}

TEST(Adoption, TheOldClusterCallsNothingShippedOrPinnedFromThenOn) {
  for (const bool pins_first : {true, false}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      co_await old.fill("g", 1);
      Site site(world, store);
      co_await adopt(site);
      const KnownPoint unknown = co_await write_unshipped(old);
      if (pins_first) {
        EXPECT_EQ(co_await failure_of(old.admin.call_any(ConfirmBucketRequest{}, kPatience)),
                  ErrorCode::kFailed);
      }
      EXPECT_TRUE(co_await failure_of(old.ship("g")));
      const CreateBookmarkRequest bookmark{.name = "b"};
      EXPECT_EQ(co_await failure_of(old.admin.call_leader("g", bookmark, kPatience)), ErrorCode::kFailed);
      EXPECT_LT((co_await old.status("g")).shipped_until, unknown.time);
      EXPECT_GT((co_await old.status("g")).backlog_bytes, 0U);
      EXPECT_EQ(co_await failure_of(old.admin.call_any(CatalogueRequest{"g"}, kPatience)),
                ErrorCode::kFailed);
      EXPECT_EQ(co_await trouble_kind(old), BucketTrouble::Kind::kFenced);
    });
  }
}

TEST(Adoption, ANewLeaderOfTheOldClusterDoesNotCallShippedWhatItFindsInTheStore) {
  for (int pause = 0; pause < 15; pause += 5) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      co_await old.fill("g", 1);
      co_await sleep_for(pause * 1s);
      Site site(world, store);
      co_await adopt(site);
      const KnownPoint unknown = co_await write_unshipped(old);
      Scope waiter;
      waiter.spawn([&]() -> Task<> { co_await failure_of(old.ship("g")); });
      co_await sleep_for(1s);
      old.kill(co_await old.leader("g"));
      EXPECT_LT((co_await old.status("g")).shipped_until, unknown.time);
    });
  }
}

TEST(Ownership, ASecondClusterChangesNothingWithTheSameKeyOrAnother) {
  for (const Key key : {Key{1}, Key{2}}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      power_off(site);
      co_await sleep_for(1s);
      const auto before = store.objects();
      Site second(world, store, key);
      store.faults().down = true;  // Otherwise no group is made.
      co_await second.create("g");
      store.faults().down = false;
      co_await second.write("g", 0, "x");
      co_await sleep_for(1min);
      EXPECT_NE((co_await second.status("g")).trouble.find("another cluster"), std::string::npos);
      EXPECT_EQ((co_await second.status("g")).lag, std::nullopt);
      EXPECT_EQ(co_await failure_of(second.collect()), ErrorCode::kFailed);
      EXPECT_EQ(co_await failure_of(adopt(second)), ErrorCode::kFailed);
      EXPECT_TRUE(store.objects() == before);
    });
  }
}

TEST(Ownership, AClusterOnAnOldEtcdCollectsAndOverwritesNothing) {
  for (const bool knows_the_group : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create(knows_the_group ? "g" : "earlier");
      co_await site.fill(knows_the_group ? "g" : "earlier", 1);
      const auto backup = site.kv.snapshot();
      if (!knows_the_group) co_await site.create("g");
      const KnownPoint later = co_await site.fill("g", 2);
      power_off(site);
      co_await sleep_for(1s);
      const auto before = store.objects();
      site.kv.roll_back(backup);
      for (const auto& [name, machine] : site.machines) site.start(name);
      co_await sleep_for(1min);
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kFailed);
      for (const auto& [key, content] : before) EXPECT_TRUE(store.objects()[key] == content) << key;
      co_await site.expect_exact(later);
    });
  }
}

TEST(Ownership, AnOldEtcdThatOneGroupShowsUpStopsEveryGroup) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    for (const char* group : {"idle", "busy"}) {
      co_await site.create(group);
      co_await site.ship(group);
    }
    site.hook = [](Request request) -> Task<> {
      if (request.what == "commit catalogues/idle" && !request.is_done) co_await sleep_for(1h);
    };
    co_await sleep_for(1s);
    const auto backup = site.kv.snapshot();
    co_await site.fill("busy", 1);
    power_off(site);
    site.hook = {};
    site.kv.roll_back(backup);
    for (const auto& [name, machine] : site.machines) site.start(name);
    co_await sleep_for(40s);
    const auto before = store.objects();
    co_await sleep_for(1min);
    EXPECT_TRUE(store.objects() == before);
    EXPECT_NE((co_await site.status("idle")).trouble.find("old copy"), std::string::npos);
  });
}

TEST(Ownership, ALostLabelStopsNeitherItsClusterNorAnAdoptionAndLetsNoStrangerIn) {
  for (const bool is_missing : {true, false}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      const auto lose_label = [&] {
        if (is_missing) store.objects().erase("owners/0");
        if (!is_missing) store.damage("owners/0");
      };
      co_await old.create("g");
      co_await old.fill("g", 1);
      lose_label();
      co_await sleep_for(1min);
      const KnownPoint point = co_await old.fill("g", 2);
      co_await old.collect();
      power_off(old);
      co_await sleep_for(1s);
      lose_label();
      const auto before = store.objects();
      Site site(world, store);
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kFailed);
      EXPECT_TRUE(store.objects() == before);
      EXPECT_EQ((co_await adopt(site)).groups.size(), 1U);
      co_await site.collect();
      co_await site.expect_exact(point);
    });
  }
}

TEST(Adoption, DoesWithoutALabelThatTheStoreRefuses) {
  simulate([](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    const KnownPoint point = co_await old.fill("g", 1);
    power_off(old);
    co_await sleep_for(1s);
    store.faults().archived.insert("owners/0");
    Site site(world, store);
    EXPECT_EQ((co_await adopt(site)).groups.size(), 1U);
    co_await site.expect_exact(point);
  });
}

TEST(Adoption, KeepsAllHistoryFencesTheOldClusterAndUploadsLittle) {
  simulate([](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    std::vector<KnownPoint> points = {co_await old.fill("g", 1)};
    co_await old.admin.call_leader("g", CreateBookmarkRequest{.name = "b", .pinned = true}, kPatience);
    points.push_back(co_await old.fill("g", 2));

    Site site(world, store);
    EXPECT_EQ((co_await adopt(site)).groups.at(0).name, "g");
    EXPECT_TRUE((co_await adopt(site)).was_ours);
    const KnownPoint unknown = co_await write_unshipped(old);
    co_await sleep_for(30s);
    co_await old.write("g", 0, "x");
    co_await sleep_for(30s);
    EXPECT_NE((co_await old.status("g")).trouble.find("adopted"), std::string::npos);
    EXPECT_EQ(co_await failure_of(old.collect()), ErrorCode::kFailed);
    EXPECT_EQ((co_await site.admin.call_leader("g", ListBookmarksRequest{}, kPatience)).size(), 1U);

    co_await site.collect();
    const uint64_t before = bytes_under(store, "packs/");
    co_await site.attach("g");
    co_await site.write("g", 0, points.back().image);
    co_await site.save("g", make_record(RecordKind::kSynced));
    points.push_back(co_await site.ship("g"));
    EXPECT_LT(bytes_under(store, "packs/"), before + kVolumeSize / 2);
    co_await site.create("new");
    points.push_back(co_await site.fill("new", 4));
    EXPECT_EQ(co_await failure_of(site.expect_exact(unknown)), ErrorCode::kInGap);

    Site third(world, store);
    EXPECT_EQ((co_await adopt(third)).groups.size(), 2U);
    co_await third.create("newest");
    points.push_back(co_await third.fill("newest", 5));
    co_await third.collect();
    for (const KnownPoint& point : points) co_await third.expect_exact(point);
    EXPECT_TRUE((co_await third.check()).damage.empty());
  });
}

TEST(Adoption, OutlivesALostRosterAndRefusesADamagedCatalogueBeforeItFencesAnyone) {
  for (const bool of_roster : {true, false}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("first");
      co_await old.fill("first", 1);
      co_await old.create("last");
      co_await old.fill("last", 2);
      const KnownPoint point = co_await old.fill("last", 3);
      power_off(old);
      co_await sleep_for(1s);
      const auto direct = store.attach();
      const Bucket bucket{*direct, old.key};
      const Series series = of_roster ? roster_series(bucket) : catalogue_series(bucket, "last");
      const auto newest = co_await series.newest();
      const std::string key = series.key_of(newest.value().sequence);
      const auto sound = store.objects();
      store.damage(key, sound.at(key).size() - 1);
      store.objects().erase(series.copy_key_of(newest->sequence));
      const auto before = store.objects();

      Site site(world, store);
      if (!of_roster) {
        EXPECT_EQ(co_await failure_of(adopt(site)), ErrorCode::kDamaged);
        EXPECT_TRUE(store.objects() == before);
        store.objects() = sound;
      }
      EXPECT_EQ((co_await adopt(site)).groups.size(), 2U);
      co_await site.collect();
      co_await site.expect_exact(point);
    });
  }
}

TEST(Adoption, LeavesOutNoHistoryThatIsAwayUnlessThatIsAccepted) {
  for (const bool all_are_away : {true, false}) {
    for (const bool come_back : {true, false}) {
      simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
        co_await old.create("sound");
        const KnownPoint sound = co_await old.fill("sound", 1);
        co_await old.create("g");
        const KnownPoint earlier = co_await old.fill("g", 2);
        const KnownPoint last = co_await old.fill("g", 3);
        co_await sleep_for(10s);
        power_off(old);
        co_await sleep_for(1s);
        const auto direct = store.attach();
        const Series series = catalogue_series({*direct, old.key}, "g");
        const std::string away =
            all_are_away ? series.folder() : series.key_of((co_await series.survey()).highest);
        const auto whole = store.objects();
        std::erase_if(store.objects(), [&](const auto& object) { return object.first.starts_with(away); });
        const auto before = store.objects();
        Site site(world, store);
        const AdoptRequest for_another{.accepted_losses = {"sound"}};
        EXPECT_EQ(co_await failure_of(await_job(site.admin, for_another, kPatience)), ErrorCode::kDamaged);
        EXPECT_TRUE(store.objects() == before);
        AdoptRequest request;
        if (come_back) store.objects() = whole;
        if (!come_back) request.accepted_losses = {"g"};
        EXPECT_EQ((co_await await_job(site.admin, request, kPatience)).losses.contains("g"), !come_back);
        co_await site.collect();
        co_await site.expect_exact(sound);
        if (come_back) co_await site.expect_exact(last);
        if (!all_are_away) co_await site.expect_exact(earlier);
        Site third(world, store);
        EXPECT_EQ((co_await adopt(third)).groups.size(), all_are_away && !come_back ? 1U : 2U);
      });
    }
  }
}

TEST(Adoption, DoesNotWaitForAGroupThatNeverHadACatalogue) {
  simulate([](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    old.hook = [](Request request) -> Task<> {
      if (request.what == "commit catalogues/unborn") co_await sleep_for(1h);
    };
    co_await old.create("unborn");
    co_await old.create("g");
    co_await old.fill("g", 1);
    power_off(old);
    Site site(world, store);
    EXPECT_EQ((co_await adopt(site)).groups.size(), 1U);
  });
}

TEST(Adoption, IsFinishedAfterACrashAtAnyStep) {
  int step = 0;
  for (bool reached = true; reached; ++step) {
    Gate gate;
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      const KnownPoint point = co_await old.fill("g", 1);
      power_off(old);
      Site site(world, store);
      co_await sleep_for(1s);
      int left = step;
      site.hook = gate.hook([&](const Request&) { return left-- == 0; });
      Scope adopter;
      adopter.spawn([&]() -> Task<> { co_await failure_of(adopt(site)); });
      co_await sleep_for(3s);
      site.hook = {};
      reached = gate.held.has_value() && adopter.size() > 0;
      adopter.cancel();
      if (!gate.held) co_return;
      site.kill(gate.held->node);
      co_await failure_of(site.collect());
      co_await site.expect_exact(point);
      co_await adopt(site);
      co_await site.collect();
      co_await site.expect_exact(point);
      reached = step < 24;
    });
  }
  EXPECT_GE(step, 12);
}

TEST(Adoption, NeverLeansOnWhatTheOldCollectorStillDeletesOrHollows) {
  for (const uint64_t garbage_from : {uint64_t{0}, 64 * kKiB}) {
    Gate gate;
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g", kShort);
      const KnownPoint first = co_await old.fill("g", 1);
      co_await old.write("g", garbage_from, noise(kVolumeSize - garbage_from, 2));
      co_await old.ship("g");
      co_await sleep_for(3s);
      old.hook = gate.before(garbage_from == 0 ? "remove packs/" : "put packs/");
      Scope collector;
      collector.spawn([&]() -> Task<> { co_await failure_of(old.collect()); });
      co_await gate.reached();

      Site site(world, store);
      co_await adopt(site);
      co_await sleep_for(1min);
      co_await site.attach("g");
      co_await site.write("g", 0, first.image);
      co_await site.save("g", make_record(RecordKind::kSynced));
      const KnownPoint again = co_await site.ship("g");
      gate.open();
      co_await collector.join();
      co_await site.expect_exact(again);
    });
  }
}

}  // namespace
}  // namespace varve::rig
