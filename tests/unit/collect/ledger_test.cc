// What collections leave for each other, and the work that they leave to the nodes.
#include "node/collect/ledger.h"

#include "node/catalogue/condemned.h"
#include "node/collect/checker.h"
#include "node/collect/hollow.h"
#include "node/collect/ledger_store.h"
#include "node/collect/mark.h"
#include "unit/collect/flapping_disk.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

constexpr uint64_t kPage = 8 * kKiB;
const GroupPolicy kTwoTiers{.keep_all = 10s, .keep = {{10s, 40s}, {40s, 120s}}};

// New pages, edited ones, and copies of what the volume held long ago.
Task<KnownPoint> churn(Site& site, sim::World& world, const std::vector<KnownPoint>& past) {
  for (int write = 0; write < 12; ++write) {
    const uint64_t at = world.below(world.below(kVolumeSize / kPage) + 1) * kPage;
    const uint64_t kind = world.below(4);
    std::string page = noise(kPage, runtime().random());
    if (kind == 0) page = past[world.below(past.size())].image.substr(at, kPage);
    if (kind == 1) page.replace(64, kPage, past.back().image.substr(at + 64, kPage - 64));
    co_await site.write("g", at, page);
  }
  co_return co_await site.ship("g");
}

// Runs `meddle` before each collection, and reads all that is retained after it.
Task<> age(Site& site, sim::World& world, std::function<Task<>()> meddle) {
  co_await site.create("g", kTwoTiers);
  std::vector<KnownPoint> past = {co_await site.fill("g", 1)};
  std::vector<KnownPoint> pinned;
  for (int round = 0; round < 24; ++round) {
    for (int commit = 0; commit < 3; ++commit) past.push_back(co_await churn(site, world, past));
    if (round % 10 == 3) {
      const CreateBookmarkRequest request{.name = fmt::format("b{}", round), .pinned = true};
      pinned.push_back(past.back());
      pinned.back().time = (co_await site.admin.call_leader("g", request, kPatience)).time;
    }
    co_await sleep_for(5s);
    co_await meddle();
    co_await site.collect();
    for (const KnownPoint& point : pinned) co_await site.expect_exact(point);
    co_await site.expect_exact(past.back());
    const CheckReport report = co_await site.check();
    EXPECT_TRUE(report.damage.empty()) << report.damage[0].what;
  }
}

// With nothing retained but the present and two bookmarks.
Task<> expect_little_stored(Site& site, sim::SimStore& store) {
  co_await sleep_for(200s);
  for (int twice = 0; twice < 2; ++twice) co_await site.collect();
  EXPECT_LT(bytes_under(store, "packs/"), 4 * kVolumeSize);
}

// Rewrites every number of the ledger that only chooses work.
Task<> miscount(Site& site, sim::SimStore& store, std::function<uint32_t()> wrong) {
  const auto kv = site.kv.attach();
  const auto direct = store.attach();
  const Bucket bucket{*direct, site.key};
  Ledger ledger(*kv, bucket);
  co_await ledger.load(0);
  for (const auto& [group, sheets] : ledger.root.sheets) {
    for (const SheetRef& sheet : sheets) {
      SheetSummary summary = (co_await get_ledger_object<SheetSummary>(bucket, sheet.key)).value();
      std::ranges::generate(summary.counts, wrong);
      co_await put_ledger_object(bucket, sheet.key, summary);
    }
  }
  ledger.table.for_each([&](PackId, PackFacts& facts, uint32_t, bool) {
    facts.held = wrong();
    facts.examined = kNotExamined;
    facts.pays = true;
  });
  co_await ledger.save();
}

TEST(Ledger, CarriesAgeingHistoryAndFreesWhatExpires) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const auto test = [](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await age(site, world, []() -> Task<> { co_return; });
      co_await expect_little_stored(site, store);
      EXPECT_LT(bytes_under(store, "ledger/"), 16 * kKiB);
    };
    simulate(test, seed);
  }
}

TEST(Ledger, NoCollectionThatBeganBeforeASweepSavesItsSheets) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    co_await site.collect();
    const auto kv = site.kv.attach();
    const auto direct = store.attach();
    Ledger slow(*kv, {*direct, site.key});
    co_await slow.load(0);
    slow.root.sheets[GroupId{1}].emplace_back();

    co_await site.fill("g", 2);
    co_await sleep_for(3s);
    site.hook = gate.hook([](const Request& request) {
      return request.what.starts_with("remove ") && !request.what.ends_with("-copy");  // A commit does that.
    });
    Scope collecting;
    collecting.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    EXPECT_EQ(co_await failure_of(slow.save_new_sheets()), ErrorCode::kUnavailable);
    gate.open();
    co_await collecting.join();
  });
}

TEST(Ledger, AWrongCountCostsOnlySpace) {
  for (const uint32_t below : {1, 4096}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      const auto wrong = [&] { return static_cast<uint32_t>(world.below(below)); };
      co_await age(site, world, [&] { return miscount(site, store, wrong); });
    });
  }
}

TEST(Ledger, AnyOfItsObjectsMayBeLostOrDamaged) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await age(site, world, [&]() -> Task<> {
      for (const ListedObject& object : co_await store.attach()->list("ledger/")) {
        const uint64_t fate = world.below(16);
        if (fate == 0) store.objects().erase(object.key);
        if (fate == 1) store.damage(object.key);
      }
    });
    co_await expect_little_stored(site, store);
  });
}

TEST(Ledger, ACollectionWithNothingToFreeAsksNoMoreOfALargerStore) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    std::vector<uint64_t> gets;
    for (const int packs : {40, 360}) {
      for (int pack = 0; pack < packs; ++pack) {
        co_await site.write("g", 0, noise(512, runtime().random()));
        co_await site.ship("g");
      }
      co_await site.collect();
      const uint64_t before = store.counters().gets;
      co_await site.collect();
      gets.push_back(store.counters().gets - before);
    }
    EXPECT_LT(gets[1], gets[0] + 30);
  });
}

TEST(Ledger, AnOrderedCollectionThatIsOvertakenBeginsAgain) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    for (uint64_t seed = 1; seed <= 4; ++seed) co_await site.fill("g", seed);
    co_await sleep_for(3s);
    site.hook = gate.before("commit collection/ledger");
    Scope collector;
    collector.spawn([&]() -> Task<> { EXPECT_EQ(co_await failure_of(site.collect()), std::nullopt); });
    co_await gate.reached();
    const auto kv = site.kv.attach();
    const auto direct = store.attach();
    Ledger other(*kv, {*direct, site.key});
    co_await other.load(0);
    co_await other.fence();
    gate.open();
    co_await collector.join();
    EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize);
  });
}

TEST(Ledger, APinHoldsWhatASheetWouldForget) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    for (uint64_t seed = 1; seed <= 8; ++seed) co_await site.fill("g", seed);
    co_await site.admin.call_any(CatalogueRequest{"g", PinId{1}}, kPatience);
    for (uint64_t seed = 9; seed <= 24; ++seed) {
      co_await site.fill("g", seed);
      // A sheet can end only at a retained point.
      if (seed == 12)
        co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b", .pinned = true}, kPatience);
    }
    co_await sleep_for(3s);
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_GT(bytes_under(store, "packs/"), 10 * kVolumeSize);
    co_await site.admin.call_any(ReleasePinRequest{PinId{1}}, kPatience);
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), 3 * kVolumeSize);
  });
}

TEST(Ledger, APinKeepsItsOwnHistoryAndNothingThatIsWrittenLater) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 1h, .keep = {}});
    for (uint64_t seed = 1; seed <= 5; ++seed) co_await site.fill("g", seed);
    co_await site.collect();
    const Catalogue pinned = co_await site.admin.call_any(CatalogueRequest{"g", PinId{1}}, kPatience);
    for (uint64_t seed = 6; seed <= 24; ++seed) co_await site.fill("g", seed);
    co_await site.collect();
    co_await site.admin.call_any(SetPolicyRequest{pinned.group, kShort}, kPatience);
    co_await sleep_for(3s);
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), 8 * kVolumeSize);
    const auto direct = store.attach();
    std::string doing;
    Checker checker({*direct, site.key}, 8 * kMiB, doing);
    co_await checker.run({pinned}, true);
    EXPECT_TRUE(checker.report().damage.empty());
    EXPECT_EQ(checker.report().read_bytes, 5 * kVolumeSize);
  });
}

Task<> expect_no_sheet_to_name_an_absent_pack(Site& site, sim::SimStore& store) {
  const auto kv = site.kv.attach();
  const auto direct = store.attach();
  Ledger ledger(*kv, {*direct, site.key});
  co_await ledger.load(0);
  for (const auto& [group, sheets] : ledger.root.sheets) {
    for (const SheetRef& sheet : sheets) {
      const auto summary = co_await get_ledger_object<SheetSummary>({*direct, site.key}, sheet.key);
      co_await for_each_object(ObjectSet(summary.value().packs), 1, [&](PackId pack) -> Task<> {
        EXPECT_FALSE(co_await is_pack_absent({*direct, site.key}, pack));
      });
    }
  }
}

// A sheet that is not due is not made again, so it must not name what has been swept.
TEST(Ledger, ACollectorThatDiesAfterItsSweepLeavesNoSheetThatNamesWhatItSwept) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 60s, .keep = {}});
    std::string image = noise(kVolumeSize, 1);
    for (uint64_t version = 0; version < 12; ++version) {
      if (version == 6) image = noise(kVolumeSize, 2);
      image.replace(0, kVolumeSize / 2, noise(kVolumeSize / 2, 10 + version));
      co_await site.write("g", 0, image);
      co_await site.ship("g");
    }
    co_await site.collect();
    co_await sleep_for(70s);
    site.hook = gate.hook([](const Request& request) {
      return request.is_done &&
             (request.what.starts_with("remove packs/") || request.what.starts_with("remove timelines/"));
    });
    Scope collector;
    collector.spawn([&]() -> Task<> { co_await failure_of(site.collect()); });
    co_await gate.reached();
    site.kill(gate.held->node);
    collector.cancel();
    co_await expect_no_sheet_to_name_an_absent_pack(site, store);
    co_await site.admin.call_any(CatalogueRequest{"g", PinId{1}}, kPatience);
    co_await site.collect();
    co_await expect_no_sheet_to_name_an_absent_pack(site, store);
  });
}

// That happens when the sheet before has lost its last retained point.
TEST(Ledger, ASheetIsNotKeptAfterAHole) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    SheetsRequest request{.upkeep = Upkeep::kExact, .batch = "0"};
    for (uint64_t seed = 1; seed <= 16; ++seed) {
      co_await site.fill("g", seed);
      request.timeline = (co_await find_catalogue(bucket, "g")).timeline;
      request.sheets = (co_await answer_sheets(bucket, request)).sheets;
    }
    EXPECT_GE(request.sheets.size(), 2U);
    request.sheets.erase(request.sheets.begin());
    request.upkeep = Upkeep::kLazy;
    Position covered;
    for (const SheetRef& sheet : (co_await answer_sheets(bucket, request)).sheets)
      EXPECT_LE(sheet.after, std::exchange(covered, sheet.until));
    EXPECT_GE(covered, request.sheets.back().until);
  });
}

TEST(PackQueue, AVersionThatWentToAnEmptyStoreReplacesNothing) {
  std::string lost;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint point = co_await make_sparse_packs(site);
    site.hook = [&](Request request) -> Task<> {
      if (!puts_a_version(request)) co_return;
      const std::string key = request.what.substr(request.what.find(' ') + 1);
      EXPECT_NE(key, lost) << "a key is written twice";
      if (request.is_done && lost.empty()) store.objects().erase(lost = key);
    };
    co_await failure_of(site.collect());
    EXPECT_FALSE(lost.empty());
    co_await site.expect_exact(point);
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_TRUE((co_await site.check()).damage.empty());
    co_await site.expect_exact(point);
    site.hook = nullptr;
  });
}

TEST(PackQueue, LosesNothingHoweverOftenTheStoreLosesAndRegainsItsDisk) {
  for (uint32_t schedule = 0; schedule < FlappingDisk::kSchedules; ++schedule) {
    SCOPED_TRACE(schedule);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      const KnownPoint point = co_await make_sparse_packs(site);
      {
        const FlappingDisk disk(site, store, schedule);
        co_await failure_of(site.collect());
        EXPECT_TRUE(disk.has_flapped());
      }
      co_await site.expect_exact(point);
    });
  }
}

TEST(PackQueue, WaitsForAListingThatIsLateAndLeavesOneThatIsVeryLateToALaterCollection) {
  for (const Duration delay : {Duration(30s), Duration(10min)}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      const KnownPoint point = co_await make_sparse_packs(site);
      store.faults().list_delay = delay;
      co_await sleep_for(delay);
      EXPECT_EQ((co_await site.collect()).hollowed_packs > 0, delay == 30s);
      co_await sleep_for(delay);
      for (int twice = 0; twice < 2; ++twice) co_await site.collect();
      EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
      co_await site.expect_exact(point);
    });
  }
}

TEST(PackQueue, EveryNodeHollowsAndADeadOnesShareIsHandedOutAgain) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint point = co_await make_sparse_packs(site);
    std::set<std::string> hollowers;
    site.hook = gate.hook([&](const Request& request) {
      return puts_a_version(request) && hollowers.insert(request.node).second && hollowers.size() == 2;
    });
    Scope collector;
    collector.spawn([&]() -> Task<> { co_await failure_of(site.collect()); });
    co_await gate.reached();
    site.kill(gate.held->node);
    co_await collector.join();
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
    co_await site.expect_exact(point);
  });
}

TEST(Collection, FreesADeletedGroupInABucketThatIsOverItsQuota) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.create("big");
    const KnownPoint kept = co_await site.fill("g", 1);
    for (uint64_t seed = 2; seed <= 5; ++seed) co_await site.fill("big", seed);
    co_await site.collect();
    site.hook = [&](Request request) -> Task<> {
      if (request.what.starts_with("put ") && store.stored_bytes() > 4 * kVolumeSize)
        throw Error(ErrorCode::kFailed, "the quota is exceeded");
      co_return;
    };
    const GroupInfo big = (co_await site.admin.call_any(CatalogueRequest{"big"}, kPatience)).group;
    co_await site.write("g", 0, noise(kPage, 6));
    co_await site.admin.call_any(DeleteGroupRequest{big}, kPatience);
    EXPECT_GT((co_await site.collect()).deleted_bytes, 3 * kVolumeSize);
    EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize);
    co_await site.expect_exact(kept);
    co_await site.expect_exact(co_await site.ship("g"));
    site.hook = {};
  });
}

TEST(Condemned, ARefreshReadsOnlyTheChangesUnlessThereWereMany) {
  sim::World world(1);
  sim::SimKv etcd(world);
  world.run([&]() -> Task<> {
    const auto kv = etcd.attach();
    Condemned writer(*kv);
    Condemned reader(*kv);
    const uint64_t kept = co_await writer.enrol(Key{1});
    const uint64_t retired = co_await writer.enrol(Key{1});
    uint32_t serial = 0;
    for (const int changes : {1, 5, 100, 1}) {
      for (int change = 0; change < changes; ++change) {
        ObjectSet one;
        one.add({kept, ++serial});
        co_await writer.add(one);
      }
      if (changes == 5) co_await writer.retire({retired});
      co_await reader.refresh();
      EXPECT_EQ(reader.objects().of_enrolled.size(), serial);
      EXPECT_EQ(reader.objects().contains({retired, 1}), serial > 1);
    }
    EXPECT_LE((co_await kv->list("collection/changes/")).entries.size(), 32U);

    // With the whole list out of reach, only the change can tell it.
    ObjectSet last;
    last.add({kept, ++serial});
    co_await writer.add(last);
    co_await kv->commit({.changes = {{fmt::format("collection/condemned/{:016x}", kept), std::nullopt}}});
    co_await reader.refresh();
    EXPECT_EQ(reader.objects().of_enrolled.size(), serial);
    EXPECT_EQ(reader.expectation(), writer.expectation());
  });
}

}  // namespace
}  // namespace varve::rig
