// Packs that are stored again from the journals.
#include <zstd.h>

#include "node/collect/versions.h"
#include "stored/timeline/objects.h"
#include "unit/collect/flapping_disk.h"
#include "unit/collect/packs.h"
#include "unit/lock/locked_bucket.h"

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

Task<> rot_in_journals(Site& site, std::string content) {
  for (auto& [name, machine] : site.machines) {
    for (const std::string& file_name : co_await machine.journal.list()) {
      const auto file = co_await machine.journal.open(file_name);
      const size_t at = (co_await file->read(0, file->size())).text().find(content);
      if (at != std::string_view::npos)
        co_await file->write_synced(at, {Bytes(std::string(content.size(), 'x'))});
    }
  }
}

TEST(Rebuild, APackThatCopiesTextAndCannotBeRebuiltBarsNothingAndIsNamed) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.write("g", 128 * kKiB, compressed_log(0));
    const KnownPoint early = co_await site.point("g");
    const Objects first = co_await added_by(site.ship("g"), store, "packs/");
    co_await site.write("g", 256 * kKiB, compressed_log(100));
    const KnownPoint late = co_await site.point("g");
    const Objects second = co_await added_by(site.ship("g"), store, "packs/");
    co_await rot_in_journals(site, compressed_log(100).substr(1000, 64));
    take_away(store, first);
    co_await site.check();
    co_await site.expect_exact(early);
    EXPECT_EQ(co_await failure_of(site.expect_exact(late)), ErrorCode::kDamaged);
    const Damage damage = (co_await site.check()).damage.at(0);
    EXPECT_EQ(damage.key, second.begin()->first);
    const CheckReport quick = co_await await_job(site.admin, CheckRequest{}, kPatience);
    EXPECT_LE(quick.damage.at(0).spoils.at(0).from, late.time);

    store.objects().insert(*first.begin());
    co_await site.collect();
    co_await site.expect_exact(late);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

// Readers take the first version before all others, but of the later ones they take the highest.
TEST(Rebuild, AHollowedPackThatComesBackServesTheTextThatItsRebuiltVersionLacks) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    for (const uint64_t seed : {1, 3, 4, 5}) co_await site.write("g", 0, noise(128 * kKiB, seed));
    co_await site.write("g", 128 * kKiB, compressed_log(0));
    const std::string key = (co_await added_by(site.ship("g"), store, "packs/")).begin()->first;
    co_await site.write("g", 0, noise(128 * kKiB, 2));
    co_await site.write("g", 256 * kKiB, compressed_log(100));
    co_await site.ship("g");
    co_await sleep_for(3s);
    co_await site.ship("g");
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    co_await rot_in_journals(site, compressed_log(100).substr(1000, 64));
    const Objects hollowed = {{key + ".1", store.objects().at(key + ".1")}};
    take_away(store, hollowed);
    co_await site.check();
    EXPECT_TRUE(store.objects().contains(key + ".2"));

    store.objects().insert(*hollowed.begin());
    co_await site.expect_exact(co_await site.ship("g"));
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

// The third pack copies text from the second, which has it from the first. No point names the first.
TEST(Rebuild, TheBasesOfAVersionThatMayComeBackAreKept) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.write("g", 0, compressed_log(0, 2000));
    const Objects first = co_await added_by(site.ship("g"), store, "packs/");
    co_await site.write("g", 0, compressed_log(0));
    const Objects second = co_await added_by(site.ship("g"), store, "packs/");
    co_await site.write("g", 256 * kKiB, compressed_log(100));
    co_await site.ship("g");
    co_await sleep_for(3s);
    co_await site.ship("g");
    co_await rot_in_journals(site, compressed_log(100).substr(1000, 64));
    co_await site.restart_each();  // So no node has it among its recent uploads.
    take_away(store, second);
    co_await site.check();
    EXPECT_TRUE(store.objects().contains(second.begin()->first + ".1"));
    for (int round = 0; round < 3; ++round) co_await site.collect();

    store.objects().insert(*second.begin());
    co_await site.expect_exact(co_await site.ship("g"));
    EXPECT_TRUE((co_await site.check()).damage.empty());
    for (int round = 0; round < 3; ++round) EXPECT_TRUE((co_await site.collect()).problems.empty());
    co_await site.expect_exact(co_await site.ship("g"));

    for (const uint64_t at : {uint64_t{0}, 256 * kKiB}) co_await site.write("g", at, noise(128 * kKiB, at));
    co_await site.ship("g");
    co_await sleep_for(3s);
    co_await site.ship("g");
    for (int round = 0; round < 3; ++round) co_await site.collect();
    EXPECT_EQ(bytes_under(store, first.begin()->first), 0U) << "nothing needs it any more";
  });
}

// Each copies text from the one before. The present needs the last, and a fourth that copies its text and
// cannot be rebuilt. The last is lost as version 1, so marking will go by its rebuilt version.
Task<std::vector<Objects>> lose_and_rebuild_last_of_three(Site& site, sim::SimStore& store) {
  co_await site.create("g", kShort);
  std::vector<Objects> packs;
  for (const size_t end : {2000, 3000, 4000}) {
    co_await site.write("g", 0, compressed_log(0, end));
    packs.push_back(co_await added_by(site.ship("g"), store, "packs/"));
  }
  co_await site.write("g", 256 * kKiB, compressed_log(3100));
  co_await site.ship("g");
  co_await sleep_for(3s);
  co_await site.ship("g");
  co_await rot_in_journals(site, compressed_log(3100).substr(1000, 64));
  co_await site.restart_each();
  take_away(store, packs[2]);
  const PackId last = parse_pack_key(packs[2].begin()->first).value();
  const auto etcd = site.kv.attach();
  co_await skip_version(*etcd, last, 1);
  packs[2] = {{pack_key(last, 1), packs[2].begin()->second}};
  co_await site.check();
  EXPECT_TRUE(store.objects().contains(pack_key(last, 2)));
  for (int round = 0; round < 3; ++round) co_await site.collect();
  co_return packs;
}

TEST(Rebuild, TheBasesOfAnAbsentBaseOfAVersionThatCameBackAreKept) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const std::vector<Objects> packs = co_await lose_and_rebuild_last_of_three(site, store);
    take_away(store, packs[1]);
    store.objects().insert(*packs[2].begin());
    for (int round = 0; round < 3; ++round) co_await site.collect();
    store.objects().insert(*packs[1].begin());
    EXPECT_TRUE(store.objects().contains(packs[0].begin()->first));
    co_await site.expect_exact(co_await site.ship("g"));
    EXPECT_TRUE((co_await site.collect()).problems.empty());
  });
}

TEST(Rebuild, AnAdopterKeepsTheBasesOfAVersionThatMayComeBackAndThenThatVersion) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const std::vector<Objects> packs = co_await lose_and_rebuild_last_of_three(site, store);
    KnownPoint point = co_await site.ship("g");
    const CreateBookmarkRequest pin{.name = "b", .pinned = true};
    point.time = (co_await site.admin.call_leader("g", pin, kPatience)).time;
    co_await site.ship("g");
    for (const auto& [name, machine] : site.machines) site.kill(name);
    Site adopter(world, store);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    for (int round = 0; round < 3; ++round) co_await adopter.collect();
    store.objects().insert(*packs[2].begin());
    for (int round = 0; round < 3; ++round) co_await adopter.collect();
    co_await adopter.expect_exact(point);
  });
}

TEST(Rebuild, AVersionThatCameBackStaysLockedAndSoDoItsBases) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const std::vector<Objects> packs = co_await lose_and_rebuild_last_of_three(site, store);
    store.objects().insert(*packs[2].begin());
    for (int round = 0; round < 3; ++round) co_await site.collect();

    constexpr Duration kPeriod = 4min;
    LockedBucket locks(kPeriod);
    for (const auto& [key, content] : store.objects()) locks.put(key, std::string(content.text()));
    for (const Objects& pack : packs) co_await locks.hide({pack.begin()->first});  // As a thief would.
    Site::Machine machine(world, "locker");
    const auto links = site.network.attach({Role::kNode, "locker"});
    const auto etcd = site.kv.attach("locker");
    const auto bucket = store.attach("locker");
    const auto node = co_await Node::start({.self = {"locker", "locker:1"},
                                            .network = *links,
                                            .kv = *etcd,
                                            .bucket = {*bucket, site.key},
                                            .journal_disk = machine.journal,
                                            .index_disk = machine.index,
                                            .journal_size = 16 * kMiB,
                                            .index_memory = kMiB,
                                            .ship = {.cache_size = 8 * kMiB},
                                            .collect = {.automatic = false, .versions = &locks}});
    co_await sleep_for(2 * kPeriod);
    for (const Objects& pack : packs)
      EXPECT_GT(locks.keys.at(pack.begin()->first).back().locked_until, locks.time());
  });
}

TEST(Rebuild, APartlyRottenPackIsRebuiltThoughOneThatCopiesItsTextCannotBe) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.write("g", 128 * kKiB, compressed_log(0));
    const KnownPoint early = co_await site.point("g");
    const Objects first = co_await added_by(site.ship("g"), store, "packs/");
    const std::string& key = first.begin()->first;
    co_await site.write("g", 256 * kKiB, compressed_log(100));
    const KnownPoint late = co_await site.point("g");
    co_await site.ship("g");
    co_await rot_in_journals(site, compressed_log(100).substr(1000, 64));
    store.damage(key, 100);
    for (int round = 0; round < 3; ++round) {
      EXPECT_FALSE((co_await site.check()).damage.empty());
      co_await site.collect();
      co_await site.expect_exact(early);
    }
    EXPECT_EQ(co_await failure_of(site.expect_exact(late)), ErrorCode::kDamaged);
    EXPECT_FALSE(store.objects().contains(key + ".2")) << "once is enough";

    store.objects().at(key) = first.begin()->second;  // It has stayed, for the text that it may still have.
    co_await site.expect_exact(late);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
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
