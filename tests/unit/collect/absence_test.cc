// Objects that are away for a while: nothing that they need goes meanwhile.
#include "node/collect/ledger_store.h"
#include "node/collect/store_check.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

using Objects = std::map<std::string, Bytes>;

constexpr uint64_t kPages = kVolumeSize / 2;

Objects take_away(sim::SimStore& store, const std::string& prefix) {
  Objects away;
  std::erase_if(store.objects(), [&](const auto& object) {
    return object.first.starts_with(prefix) && away.insert(object).second;
  });
  return away;
}

// Changes a little of each of the first pages, and all of the others. Returns the pack's key.
Task<std::string> rewrite(Site& site, sim::SimStore& store, size_t at) {
  std::string image = (co_await site.point("g")).image.substr(0, kPages);
  for (size_t place = at; place < kPages; place += 1024) image.replace(place, 32, noise(32, place));
  co_await site.write("g", 0, image + noise(kVolumeSize - kPages, at + 7));
  co_return (co_await added_by(site.ship("g"), store, "packs/")).begin()->first;
}

// The present is then deltas of a hollowed pack that no point names, whose key it returns.
Task<std::string> make_chain(Site& site, sim::SimStore& store) {
  co_await site.create("g", kShort);
  co_await site.fill("g", 1);
  const std::string middle = co_await rewrite(site, store, 0);
  co_await rewrite(site, store, 500);
  co_await sleep_for(3s);
  co_await site.collect();
  EXPECT_TRUE(store.objects().contains(middle + ".1"));
  co_return middle;
}

TEST(Absence, ABaseThatIsAwayKeepsItselfAndItsOwnBases) {
  for (const std::string_view ledger : {"kept", "lost", "another cluster's"}) {
    simulate([&](Site& first, sim::SimStore& store, sim::World& world) -> Task<> {
      SCOPED_TRACE(ledger);
      const std::string middle = co_await make_chain(first, store);
      KnownPoint point = co_await first.point("g");
      const CreateBookmarkRequest bookmark{.name = "b", .pinned = true};
      point.time = (co_await first.admin.call_leader("g", bookmark, kPatience)).time;
      co_await first.ship("g");
      co_await first.forget_released_records();
      std::optional<Site> adopter;
      if (ledger == "another cluster's") {
        for (const auto& [name, machine] : first.machines) first.kill(name);
        co_await await_job(adopter.emplace(world, store).admin, AdoptRequest{}, kPatience);
      }
      Site& site = adopter ? *adopter : first;
      if (ledger == "lost") take_away(store, std::string(kLedgerPrefix));
      Objects away = take_away(store, middle);
      EXPECT_EQ(co_await failure_of(site.expect_exact(point)), ErrorCode::kDamaged);
      for (int round = 0; round < 2; ++round) {
        const CollectReport report = co_await site.collect();
        // With the ledger, a collection need not look at the pack at all.
        if (ledger != "kept") EXPECT_TRUE(ObjectSet(report.lost).contains(parse_pack_key(middle).value()));
      }
      store.objects().merge(away);
      for (int round = 0; round < 2; ++round) EXPECT_TRUE((co_await site.collect()).problems.empty());
      co_await site.expect_exact(point);
    });
  }
}

TEST(Absence, ABaseThatIsAwayWhileItsOwnBaseIsExaminedIsFoundLostUnasked) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    // The oldest pack is named too, by a group that goes once the middle one is away.
    co_await site.create("other", kShort);
    co_await site.fill("other", 1);
    const std::string middle = co_await rewrite(site, store, 0);
    co_await rewrite(site, store, 500);
    co_await sleep_for(3s);
    co_await site.collect();
    co_await site.fill("other", 2);
    co_await site.forget_released_records();
    Objects away = take_away(store, middle + ".1");
    EXPECT_EQ(away.size(), 1U);
    EXPECT_FALSE((co_await site.collect()).problems.empty());
    co_await site.collect_by_itself();
    co_await sleep_for(1min);
    EXPECT_EQ((co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).damage.size(), 1U);
    store.objects().merge(away);
    co_await site.expect_exact(co_await site.ship("g"));
  });
}

TEST(Absence, ABaseThatWasSweptIsNoLossThoughADirectoryNamesIt) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    const std::string base = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
    co_await rewrite(site, store, 0);
    co_await site.write("g", 0, noise(kPages, 2));
    co_await site.ship("g");
    co_await sleep_for(3s);
    co_await site.collect();
    EXPECT_TRUE(take_away(store, base).empty());
    take_away(store, std::string(kLedgerPrefix));
    for (int round = 0; round < 2; ++round) {
      const CollectReport report = co_await site.collect();
      EXPECT_TRUE(report.problems.empty() && report.lost.empty());
    }
    co_await site.expect_exact(co_await site.ship("g"));
  });
}

TEST(Absence, AnArchivedPackIsNamedAndStopsNeitherShippingNorCollection) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const std::string key = co_await rewrite(site, store, 0);
    const KnownPoint point = co_await site.ship("g");
    co_await site.forget_released_records();
    store.faults().archived = {key};
    EXPECT_EQ((co_await site.check()).damage.at(0).key, key);
    EXPECT_EQ((co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).damage.size(), 1U);
    co_await site.collect();
    co_await site.restart_each();
    co_await site.expect_exact(co_await site.fill("g", 2));
    store.faults().archived.clear();
    co_await site.expect_exact(point);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

TEST(StoreCheck, NamesAGroupThatHasLostItsCataloguesAndChecksTheOthers) {
  for (const bool keeps_the_first : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      for (const char* group : {"lost", "sound"}) {
        co_await site.create(group);
        co_await site.fill(group, 1);
      }
      for (const auto& [name, machine] : site.machines) site.kill(name);
      co_await sleep_for(1s);
      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      const Series series = catalogue_series(bucket, "lost");
      Objects away = take_away(store, series.folder());
      if (keeps_the_first) store.objects().insert(away.extract(series.key_of(1)));
      std::string doing;
      const CheckReport report = co_await check_store(bucket, "", true, 8 * kMiB, doing);
      EXPECT_EQ(report.damage.at(0).spoils.at(0).group, "lost");
      EXPECT_EQ(report.read_bytes, kVolumeSize);
      if (!keeps_the_first)
        EXPECT_EQ(co_await failure_of(find_catalogue(bucket, "lost")), ErrorCode::kDamaged);
      EXPECT_EQ(co_await failure_of(find_catalogue(bucket, "never")), ErrorCode::kNotFound);
    });
  }
}

TEST(StoreCheck, FindsNoDamageWhereACollectionHasPassedBetweenItsSteps) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g", {.keep_all = 2s, .keep = {{1s, 1h}}});
    const auto work = [&](uint64_t seed) -> Task<> {
      for (uint64_t each = seed; each < seed + 4; ++each) {
        co_await site.write("g", 0, noise(8 * kKiB, each));
        co_await site.ship("g");
        co_await sleep_for(1s);
      }
      co_await site.collect();
    };
    co_await work(0);
    const auto direct = store.attach();
    std::string doing;
    const Promise<CheckReport> report;
    sim::Process& process = world.add_process("check");
    Scope checking;
    process.enter([&] {
      checking.spawn(deliver(check_store({*direct, site.key}, "", true, 8 * kMiB, doing), report));
    });
    while (doing != "verifying packs") co_await sleep_for(1ms);
    process.pause();
    co_await work(10);
    process.resume();
    EXPECT_TRUE((co_await report.get()).damage.empty());
  });
}

}  // namespace
}  // namespace varve::rig
