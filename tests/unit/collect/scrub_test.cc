// The scrub reaches every object, and forgets nothing that it has found.
#include "node/collect/pace.h"
#include "node/collect/scrub_pass.h"
#include "stored/pack/pack_file.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

Task<CollectorStatus> status_of(Site& site) {
  return site.admin.call_any(CollectorStatusRequest{}, kPatience);
}

// Returns their keys.
Task<std::vector<std::string>> make_packs(Site& site, sim::SimStore& store, uint64_t count) {
  std::vector<std::string> keys;
  for (uint64_t seed = 0; seed < count; ++seed) {
    co_await site.write("g", seed * 64 * kKiB, noise(64 * kKiB, seed));
    keys.push_back((co_await added_by(site.ship("g"), store, "packs/")).begin()->first);
  }
  co_return keys;
}

TEST(Scrub, APassEndsHoweverFastPacksCome) {
  CollectorStatus status;
  ObjectSet lasting;
  lasting.add_run({1, 1, 500});
  lasting.add_run({3, 1, 500});
  ObjectSet scrubbed;
  bool has_ended = false;
  for (uint32_t step = 0; step < 110 && !has_ended; ++step) {
    ObjectSet packs = lasting;
    packs.add_run({2, (step * 100) + 1, (step * 100) + 1000});
    ScrubPass pass(status, packs);
    pass.take(20);
    scrubbed += pass.awaited();
    has_ended = pass.hear(pass.awaited());
  }
  EXPECT_TRUE(has_ended);
  EXPECT_EQ((lasting -= scrubbed).size(), 0U);
}

TEST(Scrub, APackWithoutAResultKeepsThePassOpenAndStarvesNoOther) {
  CollectorStatus status;
  ObjectSet packs;
  packs.add_run({1, 1, 100});
  ScrubPass pass(status, packs);
  uint64_t results = 0;
  for (int step = 0; step < 30; ++step) {
    pass.take(10);
    ObjectSet answered = pass.awaited();
    answered.remove({1, 7});
    results += answered.size();
    EXPECT_FALSE(pass.hear(answered));
  }
  EXPECT_EQ(results, 3U * 99);
  EXPECT_TRUE(pass.hear(pass.awaited()));
}

// Packs share their writers' serials with ten times as many objects of timelines.
TEST(Scrub, AnHoursShareOfTheLargestEstateIsTakenAtOnceAndFitsInEtcd) {
  constexpr uint64_t kShare = 120'000'000 / (30 * 24);
  ObjectSet packs;
  for (uint64_t writer = 1; writer <= 1200; ++writer) {
    for (uint32_t index = 0; index < 150; ++index) packs.add({writer, index * 7200});
  }
  CollectorStatus status;
  ScrubPass pass(status, packs);
  pass.take(kShare);
  EXPECT_EQ(pass.awaited().size(), kShare);
  EXPECT_LT(encode(status).size(), 600 * kKiB);
}

TEST(Scrub, EachTimelineHasOneTurnInACycle) {
  for (uint64_t group = 1; group <= 50; ++group) {
    int turns = 0;
    for (Timestamp time(1000h); time < Timestamp(1000h) + kScrubCycle; time += 1h)
      turns += is_timelines_turn({group}, time, time + 1h) ? 1 : 0;
    EXPECT_EQ(turns, 1);
  }
}

TEST(Scrub, ReturnsToOldPacksWhileANodeIsBusy) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.collect_by_itself();
    co_await site.create("g");
    co_await site.create("busy", kShort);
    const std::string key = (co_await make_packs(site, store, 1)).front();
    for (uint64_t seed = 0; seed < 400 && !store.objects().contains(key + ".1"); ++seed) {
      if (seed == 60) store.damage(key, 100);
      co_await site.write("busy", 0, noise(8 * kKiB, 100 + seed));
      co_await site.ship("busy");
      co_await sleep_for(500ms);
    }
    EXPECT_TRUE(store.objects().contains(key + ".1"));
  });
}

// The nodes restart after each collection: before they have read their packs, or just after.
TEST(Scrub, CountsNoPassThatRestartsHaveKeptFromNamingRot) {
  for (const bool has_read : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g", {.keep_all = 5min});
      const std::string key = (co_await make_packs(site, store, 4)).at(1);
      co_await site.collect();
      co_await site.forget_released_records();
      store.damage(key, 100);
      if (!has_read) store.faults().throttled = {key};
      co_await site.collect_by_itself();
      for (int collection = 0; collection < 7; ++collection) {
        const auto last = (co_await status_of(site)).last_collection;
        while ((co_await status_of(site)).last_collection == last) co_await sleep_for(1s);
        co_await sleep_for(2s);
        co_await site.restart_each();
      }
      const CollectorStatus status = co_await status_of(site);
      EXPECT_TRUE(has_read ? status.damage.size() == 1 : !status.last_whole_scrub);
      store.faults().throttled.clear();
      co_await sleep_for(1min);
      EXPECT_EQ((co_await status_of(site)).damage.size(), 1U);
    });
  }
}

TEST(Scrub, NamesAMissingPackBeforeTheNextCollection) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 1h});
    const std::string key = (co_await make_packs(site, store, 1)).front();
    co_await site.forget_released_records();
    site.hook = [&](Request request) -> Task<> {
      if (request.what == "verify " + key) store.objects().erase(key);
      co_return;
    };
    co_await site.collect_by_itself();
    while (store.objects().contains(key)) co_await sleep_for(1s);
    co_await sleep_for(5s);
    const auto last = (co_await status_of(site)).last_collection;
    while ((co_await status_of(site)).damage.empty()) co_await sleep_for(1s);
    EXPECT_EQ((co_await status_of(site)).last_collection, last);
  });
}

TEST(Scrub, HarmlessRotHidesNoLaterDamage) {
  for (const bool is_lost : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g", {.keep_all = 5min});
      const std::string key = (co_await make_packs(site, store, 2)).front();
      co_await site.collect();
      co_await site.forget_released_records();
      const PackTail whole = open_whole(site.key, parse_pack_key(key).value(), store.objects().at(key));
      store.damage(key, whole.directory.hooks.offset);
      EXPECT_TRUE((co_await site.check()).damage.at(0).spoils.empty());
      is_lost ? void(store.objects().erase(key)) : store.damage(key, 100);
      co_await site.collect_by_itself();
      co_await sleep_for(4min);
      EXPECT_FALSE((co_await status_of(site)).damage.at(0).spoils.empty());
    });
  }
}

}  // namespace
}  // namespace varve::rig
