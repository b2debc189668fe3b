// Packs that are stored again from the journals.
#include <zstd.h>

#include "stored/timeline/objects.h"
#include "unit/collect/flapping_disk.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

using Objects = std::map<std::string, Bytes>;

void take_away(sim::SimStore& store, const Objects& objects) {
  for (const auto& [key, content] : objects) store.objects().erase(key);
}

std::string compressed_log(size_t first_line, size_t end = 4000) {
  std::mt19937_64 random(1);
  std::string text;
  for (size_t line = 0; line < end; ++line) {
    const std::string row = fmt::format("parcel {} scanned\n", random() % 1'000'000'000);
    if (line >= first_line) text += row;
  }
  std::string packed(ZSTD_compressBound(text.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), 3));
  return packed;
}

TEST(Rebuild, APackWithFoldsIsStoredAgainAndSoIsWhatCopiesFromTheirText) {
  for (const std::string_view second_is : {"not written", "sound", "lost too"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(second_is);
      co_await site.create("g");
      co_await site.write("g", 0, noise(64 * kKiB, 1));
      co_await site.write("g", 128 * kKiB, compressed_log(0));
      std::vector points = {co_await site.point("g")};
      const Objects first = co_await added_by(site.ship("g"), store, "packs/");
      const auto direct = store.attach();
      const PackId id = parse_pack_key(first.begin()->first).value();
      EXPECT_GT((co_await fetch_tail({*direct, site.key}, id, Urgency::kData)).directory.kept_bytes, 0U)
          << "it should have a fold";
      if (second_is != "not written") {
        co_await site.write("g", 256 * kKiB, compressed_log(100));
        points.push_back(co_await site.point("g"));
        const Objects second = co_await added_by(site.ship("g"), store, "packs/");
        EXPECT_LT(second.begin()->second.size(), compressed_log(100).size() / 2) << "it should be a delta";
        if (second_is == "lost too") take_away(store, second);
      }
      take_away(store, first);
      const CheckReport report = co_await site.check();
      EXPECT_FALSE(report.damage.empty());
      for (const Damage& damage : report.damage) EXPECT_FALSE(damage.cure.empty());
      for (const KnownPoint& point : points) co_await site.expect_exact(point);
      co_await site.collect();
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

TEST(Rebuild, IsTriedAgainOnceTheNodesWithThoseWritesAreBack) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    co_await site.write("g", 0, noise(64 * kKiB, 1));
    const KnownPoint point = co_await site.point("g");
    const Objects packs = co_await added_by(site.ship("g"), store, "packs/");
    co_await sleep_for(10s);
    site.machines.try_emplace("n4", world, "n4");
    site.start("n4");
    std::array<std::string, 2> holders;
    for (std::string& name : holders) {
      name = co_await site.leader("g");
      site.kill(name);
      co_await sleep_for(1min);
    }
    take_away(store, packs);
    const CheckReport without_them = co_await site.check();
    EXPECT_TRUE(without_them.damage.at(0).cure.empty());
    for (const std::string& name : holders) site.start(name);
    co_await sleep_for(10s);
    co_await site.check();
    co_await site.expect_exact(point);
  });
}

void rebuild_pack_whose_text_many_copy(bool fit_at_once, bool is_store_slow) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    if (!fit_at_once) site.rebuild_memory = 10 * compressed_log(0).size();
    co_await site.resize_journals(512 * kMiB);
    co_await site.create("g");
    co_await site.write("g", 0, compressed_log(0));
    std::vector points = {co_await site.point("g")};
    const Objects first = co_await added_by(site.ship("g"), store, "packs/");
    for (size_t line = 1; line <= 40; ++line) {
      co_await site.write("g", 0, compressed_log(line));
      points.push_back(co_await site.ship("g"));
    }
    take_away(store, first);
    if (is_store_slow) store.faults().least = store.faults().most = 5s;
    const CheckReport report = co_await site.check();
    EXPECT_FALSE(report.damage.at(0).cure.empty());
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
  });
}

TEST(Rebuild, ManyPacksMayCopyFromTheTextOfALostOne) { rebuild_pack_whose_text_many_copy(false, false); }

// The slow store makes those packs take over half an hour.
TEST(Rebuild, TakesAsLongAsThosePacksNeed) { rebuild_pack_whose_text_many_copy(true, true); }

TEST(Rebuild, AChainOfCopiesMayBeLongerThanMemory) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    site.rebuild_memory = 3 * compressed_log(0).size();
    co_await site.resize_journals(512 * kMiB);
    co_await site.create("g");
    std::vector<KnownPoint> points;
    Objects first;
    for (size_t line = 0; line < 20'000; line += 2000) {
      co_await site.write("g", 0, compressed_log(line, line + 4000));
      points.push_back(co_await site.point("g"));
      const Objects packs = co_await added_by(site.ship("g"), store, "packs/");
      if (line == 0) first = packs;
    }
    take_away(store, first);
    EXPECT_FALSE((co_await site.check()).damage.at(0).cure.empty());
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
  });
}

// They are many, and any of them might copy from the text of the new one.
TEST(Rebuild, HopelessPacksNeitherStarveNorBarAnother) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("old");
    co_await site.create("g");
    Objects hopeless;
    for (uint64_t seed = 0; seed < 34; ++seed) {
      co_await site.write("old", 0, noise(8 * kKiB, seed));
      hopeless.merge(co_await added_by(site.ship("old"), store, "packs/"));
    }
    co_await site.fill("old", 100);
    co_await site.forget_released_records();
    Objects fresh;
    std::vector<KnownPoint> points;
    for (uint64_t seed = 0; seed < 34; ++seed) {
      co_await site.write("g", 0, seed == 33 ? compressed_log(0) : noise(8 * kKiB, 200 + seed));
      points.push_back(co_await site.point("g"));
      fresh.merge(co_await added_by(site.ship("g"), store, "packs/"));
    }
    take_away(store, hopeless);
    take_away(store, fresh);
    co_await site.check();
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
    store.objects().insert(*fresh.rbegin());
    co_await site.collect();
    EXPECT_TRUE(store.objects().contains(fresh.rbegin()->first));
  });
}

// A rebuild that waited for the one before would give the journals time to write over what it needs.
TEST(Rebuild, PacksThatDoNotCopyFromEachOtherWaitForALateListingTogether) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    Objects packs;
    std::vector<KnownPoint> points;
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      co_await site.write("g", 0, noise(100 * kKiB, seed));
      points.push_back(co_await site.point("g"));
      packs.merge(co_await added_by(site.ship("g"), store, "packs/"));
    }
    for (const auto& [key, content] : packs) store.damage(key, 100);
    store.faults().list_delay = 90s;
    const Instant began = now();
    const CheckReport report = co_await site.check();
    EXPECT_LT(now() - began, 2 * store.faults().list_delay);
    EXPECT_EQ(report.damage.size(), packs.size());
    for (const auto& [key, content] : packs) EXPECT_FALSE(store.objects().contains(key));
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
  });
}

TEST(Rebuild, NeverDeletesAVersionThatTheStoreOnlyWithholds) {
  for (const bool was_rebuilt_before : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.write("g", 0, noise(100 * kKiB, 1));
      const KnownPoint point = co_await site.point("g");
      Objects packs = co_await added_by(site.ship("g"), store, "packs/");
      const std::string key = packs.begin()->first;
      if (was_rebuilt_before) {
        take_away(store, packs);
        co_await site.check();
        store.objects().merge(packs);
      }
      store.faults().archived = {key};
      co_await site.check();
      co_await site.collect();
      EXPECT_TRUE(store.objects().contains(key));
      store.faults().archived.clear();
      co_await site.expect_exact(point);
    });
  }
}

// The second pack is sound, and is only stored again because it copies from the text of the first.
TEST(Rebuild, AVersionThatWentToAnEmptyStoreReplacesNothing) {
  std::string lost;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.write("g", 0, compressed_log(0));
    Objects first = co_await added_by(site.ship("g"), store, "packs/");
    co_await site.write("g", 256 * kKiB, compressed_log(100));
    const KnownPoint point = co_await site.point("g");
    const Objects second = co_await added_by(site.ship("g"), store, "packs/");
    const std::string key = second.begin()->first + ".1";
    site.hook = [&](Request request) -> Task<> {
      if (request.is_done && request.what == "put " + key) store.objects().erase(lost = key);
      co_return;
    };
    take_away(store, first);
    co_await failure_of(site.check());
    site.hook = nullptr;
    EXPECT_EQ(lost, key);
    store.objects().merge(first);
    EXPECT_TRUE((co_await site.check()).damage.empty());
    co_await site.collect();
    co_await site.expect_exact(point);
  });
}

TEST(Rebuild, LosesNothingHoweverOftenTheStoreLosesAndRegainsItsDisk) {
  for (uint32_t schedule = 0; schedule < FlappingDisk::kSchedules; ++schedule) {
    SCOPED_TRACE(schedule);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.write("g", 0, compressed_log(0));
      Objects first = co_await added_by(site.ship("g"), store, "packs/");
      co_await site.write("g", 256 * kKiB, compressed_log(100));
      const KnownPoint point = co_await site.point("g");
      const Objects second = co_await added_by(site.ship("g"), store, "packs/");
      take_away(store, first);
      {
        const FlappingDisk disk(site, store, schedule, second.begin()->first);
        co_await failure_of(site.check());
        EXPECT_TRUE(disk.has_flapped());
      }
      store.objects().merge(first);
      co_await site.expect_exact(point);
    });
  }
}

// Both groups' writes are in one pack, and those of the second come last.
TEST(Rebuild, WaitsForATimelineObjectThatMayNameMoreOfThePack) {
  for (const bool pack_comes_back : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("a");
      co_await site.create("b");
      const LogStatus log = co_await site.admin.call_leader("a", LogStatusRequest{}, kPatience);
      co_await site.admin.call_leader("b", MoveLogRequest{.copies = log.copies}, kPatience);
      co_await sleep_for(1min);
      EXPECT_EQ(co_await site.leader("a"), co_await site.leader("b"));
      co_await site.write("a", 0, noise(64 * kKiB, 1));
      co_await site.write("b", 0, noise(64 * kKiB, 2));
      const std::vector points = {co_await site.point("a"), co_await site.point("b")};
      const auto ship_both = [&]() -> Task<KnownPoint> {
        co_await sleep_for(1min);
        co_return KnownPoint{};
      };
      Objects packs = co_await added_by(ship_both(), store, "packs/");
      EXPECT_EQ(packs.size(), 1U);
      const auto direct = store.attach();
      std::string last_segment;
      for (const char* group : {"a", "b"}) {
        const Catalogue catalogue = co_await find_catalogue({*direct, site.key}, group);
        const std::span segments(&catalogue.timeline.open.segments.back(), 1);
        co_await for_each_segment({*direct, site.key}, segments, [&](const Changes& changes) {
          if (changes.pieces.front().offset > 0) last_segment = timeline_key(segments[0].id);
        });
      }
      auto segment = store.objects().extract(last_segment);
      take_away(store, packs);
      co_await site.check();
      store.objects().insert(std::move(segment));
      if (pack_comes_back) store.objects().merge(packs);
      co_await site.check();
      co_await site.collect();
      for (const KnownPoint& point : points) co_await site.expect_exact(point);
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

}  // namespace
}  // namespace varve::rig
