// Whatever befalls a stored object, shipping goes on, the damage is named, and new points restore.
#include "stored/catalogue/catalogue.h"
#include "stored/catalogue/layout.h"
#include "stored/pack/pack_file.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

enum class Fault : uint8_t { kAbsent, kCutShort, kRotten, kRottenAndRefused, kArchived };

void spoil(sim::SimStore& store, const std::string& key, Fault fault) {
  Bytes& content = store.objects().at(key);
  store.faults().guarded_block = fault == Fault::kRottenAndRefused ? kMiB : 0;
  if (fault == Fault::kCutShort) content = content.slice(0, content.size() / 2);
  if (fault == Fault::kRotten || fault == Fault::kRottenAndRefused) store.damage(key, content.size() - 20);
  if (fault == Fault::kArchived) store.faults().archived.insert(key);
  if (fault == Fault::kAbsent) store.objects().erase(key);
  store.observe(
      [&store](const std::string& put, const std::optional<Bytes>&) { store.faults().archived.erase(put); });
}

Task<KnownPoint> write_some(Site& site, uint64_t seed) {
  co_await site.write("g", seed % 32 * 8 * kKiB, noise(4 * kKiB, seed));
  co_return co_await site.ship("g");
}

struct History {
  KnownPoint pinned;
  std::map<std::string_view, std::string> keys;  // One of each kind.
};

Task<History> make_history(Site& site, sim::SimStore& store) {
  History history;
  co_await site.create("g", {.keep_all = 2min, .keep = {}});
  history.keys["pack"] = (co_await added_by(site.fill("g", 100), store, "packs/")).rbegin()->first;
  history.pinned = co_await site.point("g");
  const CreateBookmarkRequest pin{.name = "b", .pinned = true};
  history.pinned.time = (co_await site.admin.call_leader("g", pin, kPatience)).time;
  co_await write_some(site, 0);
  co_await sleep_for(121s);
  const auto direct = store.attach();
  const Bucket bucket{*direct, site.key};
  for (uint64_t seed = 1; seed <= 7; ++seed) co_await write_some(site, seed);
  co_await site.collect();
  co_await site.forget_released_records();
  Catalogue catalogue;
  for (uint64_t seed = 8; catalogue.timeline.open.segments.empty() || catalogue.timeline.pages.empty();
       ++seed) {
    co_await write_some(site, seed);
    catalogue = co_await find_catalogue(bucket, "g");
  }
  const Timeline& timeline = catalogue.timeline;
  history.keys["segment"] = timeline_key(timeline.open.segments.at(0).id);
  history.keys["layer"] = timeline_key(timeline.open.base.layers.at(0).root.object);
  history.keys["page"] = timeline_key(timeline.pages.at(0).id);
  history.keys["points"] = timeline_key(timeline.points.value());
  history.keys["catalogue"] = catalogue_series(bucket, "g").key_of(catalogue.sequence);
  for (const char* folder : {"ledger/", "owners/0", "stamps/", "catalogues/roster/0"})
    history.keys[folder] = store.objects().lower_bound(folder)->first;
  co_return history;
}

class EveryDamage : public testing::TestWithParam<std::tuple<const char*, Fault>> {};

TEST_P(EveryDamage, IsNamedAndSpoilsNoNewPoint) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const std::string_view kind = std::get<0>(GetParam());
    const History history = co_await make_history(site, store);
    const std::string key = history.keys.at(kind);
    spoil(store, key, std::get<1>(GetParam()));
    const Instant began = now();
    const CheckReport report = co_await site.check();
    EXPECT_LT(now() - began, 5min);
    const bool is_history = key.starts_with("packs/") || key.starts_with("timelines/");
    if (is_history) EXPECT_EQ(std::ranges::count(report.damage, key, &Damage::key), 1);
    if (!is_history || kind == "points") co_await site.expect_exact(history.pinned);

    // Enough for pages to be merged. This host takes no orders, so the test sends its volume again.
    for (uint64_t seed = 0; seed < (kind == "page" ? 40 : 2); ++seed) co_await write_some(site, 200 + seed);
    co_await site.fill("g", 101);
    co_await site.check();
    co_await site.expect_exact(co_await write_some(site, 300));
    co_await site.collect();
  });
}

INSTANTIATE_TEST_SUITE_P(Of, EveryDamage,
                         testing::Combine(testing::Values("pack", "segment", "layer", "page", "points",
                                                          "catalogue", "ledger/", "owners/0", "stamps/",
                                                          "catalogues/roster/0"),
                                          testing::Values(Fault::kAbsent, Fault::kCutShort, Fault::kRotten,
                                                          Fault::kRottenAndRefused, Fault::kArchived)));

TEST(Refused, APackIsDamageToAReaderAndIsRebuiltFromTheJournals) {
  for (const bool is_at_its_end : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.write("g", 0, noise(200 * kKiB, 1));
      const KnownPoint point = co_await site.point("g");
      const auto [key, content] = *(co_await added_by(site.ship("g"), store, "packs/")).begin();
      store.faults().guarded_block = 16 * kKiB;
      store.damage(key, is_at_its_end ? content.size() - 20 : 100);
      EXPECT_EQ(co_await failure_of(site.expect_exact(point)), ErrorCode::kDamaged);
      EXPECT_FALSE((co_await site.check()).damage.at(0).cure.empty());
      EXPECT_TRUE((co_await site.check()).damage.empty());
      co_await site.collect();
      co_await site.expect_exact(point);
    });
  }
}

TEST(UploadCache, ServesAPackWhoseHollowingMetRotOrHasRotted) {
  for (const bool rots_first : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      site.upload_cache = 64 * kMiB;
      co_await site.restart_each();
      const KnownPoint point = co_await make_sparse_packs(site);
      const std::string key = store.objects().lower_bound("packs/")->first;
      if (rots_first) store.damage(key, 100);
      co_await site.collect();
      if (!rots_first) store.damage(key + ".1", 100);
      for (auto& [name, machine] : site.machines) machine.journal.fail_reads(true);
      EXPECT_FALSE((co_await site.check()).damage.at(0).cure.empty());
      co_await site.expect_exact(point);
      for (auto& [name, machine] : site.machines) machine.journal.fail_reads(false);
      co_await site.collect();
      co_await site.expect_exact(point);
    });
  }
}

TEST(Bases, ThatAreRefusedOrNotKnownDoNotCountAsSeen) {
  for (const bool is_refused : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      for (const auto& [key, content] : co_await added_by(site.fill("g", 1), store, "packs/")) {
        spoil(store, key, is_refused ? Fault::kRottenAndRefused : Fault::kAbsent);
        if (!is_refused) store.faults().throttled.insert(key);
      }
      Scope later;
      later.spawn([&]() -> Task<> {
        co_await sleep_for(30s);
        store.faults().throttled.clear();
      });
      const KnownPoint point = co_await write_delta(site);
      store.faults().throttled.clear();
      co_await site.expect_exact(point);
    });
  }
}

}  // namespace
}  // namespace varve::rig
