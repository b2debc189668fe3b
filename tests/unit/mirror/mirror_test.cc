// A mirror of real nodes' bucket: killed at every step, beside collections, and after the first has lost
// data.
#include <gmock/gmock.h>

#include "history/listed_point.h"
#include "node/collect/store_check.h"
#include "node/mirror/heal.h"
#include "node/mirror/service.h"
#include "stored/catalogue/skipping.h"
#include "unit/collect/packs.h"
#include "unit/lock/locked_bucket.h"
#include "world/known_issue.h"

namespace varve::rig {
namespace {

using Objects = std::map<std::string, Bytes>;
using testing::HasSubstr;
using testing::IsEmpty;

const Key kKey{1};
const mirror::Options kHasty{.every = 1s, .delete_after = 3min};

// One run of `varve mirror`.
struct Keeper {
  Keeper(sim::SimStore& first, sim::SimStore& second, mirror::Options options = kHasty)
      : from(first.attach()),
        to(second.attach(), "mirror", hook),
        service({*from, kKey}, {to, kKey}, options) {
    if (options.remove_before) to.clock = [] { return runtime().wall_time(); };
  }

  Interceptor hook;
  std::unique_ptr<ObjectStore> from;
  HookedStore to;
  mirror::Service service;
};

// Returns what went wrong.
Task<std::string> mirror_once(sim::SimStore& first, sim::SimStore& second, mirror::Options options = kHasty) {
  Keeper keeper(first, second, std::move(options));
  std::string trouble;
  try {
    co_await finally(keeper.service.catch_up(), keeper.service.release());
  } catch (const Error& error) {
    trouble = error.what();
  }
  const mirror::Status status = keeper.service.status();
  for (const auto& [name, group] : status.groups) trouble += group.trouble ? group.trouble->what() : "";
  co_return trouble + (status.trouble ? status.trouble->what() : "");
}

// For long enough that all which is not needed is deleted.
Task<std::string> mirror_for_long(sim::SimStore& first, sim::SimStore& second) {
  std::string trouble;
  for (int round = 0; round < 3; ++round) {
    co_await sleep_for(4min);
    trouble = co_await mirror_once(first, second);
  }
  co_return trouble;
}

// Reads back every retained piece, and compares those points with what the host wrote.
Task<> expect_whole(sim::SimStore& store, std::vector<KnownPoint> points) {
  const auto direct = store.attach();
  std::string doing;
  for (const Damage& damage : (co_await check_store({*direct, kKey}, "g", true, 8 * kMiB, doing)).damage)
    ADD_FAILURE() << damage.what;
  for (const KnownPoint& point : points) {
    Archive archive({*direct, kKey}, 8 * kMiB);
    Source source(archive, point.group);
    const auto moment = co_await Moment::open(source, {co_await resolve_point(source, point.time)});
    EXPECT_TRUE((co_await moment->read(moment->volumes().begin()->first, 0, kVolumeSize)).text() ==
                point.image);
  }
}

Task<KnownPoint> pin(Site& site, std::string name) {
  KnownPoint point = co_await site.ship("g");
  const CreateBookmarkRequest request{.name = std::move(name), .pinned = true};
  point.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
  co_await site.ship("g");
  co_return point;
}

// The first bucket at three times. Between the last two it was thinned, hollowed and swept.
struct Story {
  Objects early, before, after;
  KnownPoint first, last;
};

Task<Story> tell_story(Site& site, sim::SimStore& store) {
  Story story;
  story.first = co_await make_sparse_packs(site);
  story.early = store.objects();
  co_await write_delta(site);
  for (const uint64_t at : {kVolumeSize / 8, kVolumeSize / 4, kVolumeSize / 4}) {
    co_await site.write("g", at, noise(kVolumeSize - at, runtime().random()));
    co_await site.ship("g");
  }
  story.last = co_await pin(site, "last");
  co_await sleep_for(3s);
  co_await site.ship("g");
  story.before = store.objects();
  co_await site.collect();
  story.after = store.objects();
  co_return story;
}

// Kills the mirror after that many changes, or calls `event` after that many probes. False if there were
// fewer.
Task<bool> run_until_step(sim::SimStore& first, sim::SimStore& second, int step,
                          std::function<void()> event) {
  Keeper keeper(first, second);
  const Promise<> killed;
  keeper.hook = [&](Request request) -> Task<> {
    if (!request.is_done || request.what.starts_with("list ")) co_return;
    if (request.what.starts_with("probe ") != static_cast<bool>(event) || step-- != 0) co_return;
    if (event) co_return event();
    killed.set();
    co_await sleep_for(1h);
  };
  co_await race(keeper.service.catch_up(), killed.get());
  co_return step < 0;
}

TEST(Mirror, IsWholeWhereverItIsKilledAndGoesOn) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const Story story = co_await tell_story(site, store);
    for (const auto& [name, machine] : site.machines) site.kill(name);
    sim::SimStore first(world);
    Objects mirrored;
    // A first copy, a step, the hollowed packs, and the deletions.
    for (const Objects* stage : {&story.early, &story.before, &story.after, &story.after}) {
      first.objects() = *stage;
      co_await sleep_for(4min);
      for (int step = 0;; ++step) {
        SCOPED_TRACE(step);
        sim::SimStore second(world);
        second.objects() = mirrored;
        second.faults().list_delay = step % 2 == 0 ? 0s : 1h;
        if (!co_await run_until_step(first, second, step, {})) {
          if (step % 2 == 1) continue;
          mirrored = second.objects();
          break;
        }
        const auto direct = second.attach();
        if (!mirrored.empty() || co_await find_any_catalogue({*direct, kKey}, "g"))
          co_await expect_whole(second, {story.first});
        EXPECT_EQ(co_await mirror_once(first, second), "");
        co_await sleep_for(1min);  // What the dead one had sent has landed.
        co_await expect_whole(second, {stage == &story.early ? story.first : story.last});
      }
    }
    sim::SimStore second(world);
    second.objects() = mirrored;
    EXPECT_EQ(bytes_under(second, "packs/"), bytes_under(first, "packs/"));
    EXPECT_EQ(first.counters().puts + first.counters().removes, 0);
  });
}

TEST(Mirror, IsWholeWheneverACollectionOvertakesIt) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const Story story = co_await tell_story(site, store);
    for (const auto& [name, machine] : site.machines) site.kill(name);
    // It has hollowed, and has yet to delete anything else.
    Objects hollowed = story.after;
    for (const auto& [key, content] : story.before) {
      if (!key.starts_with("catalogues/") && !story.after.contains(key + ".1"))
        hollowed.emplace(key, content);
    }
    HookedStore::sees_probes = true;
    for (const Objects& collected : {story.after, hollowed}) {
      for (int step = 0, is_reached = 1; is_reached != 0; ++step) {
        SCOPED_TRACE(step);
        sim::SimStore first(world);
        sim::SimStore second(world);
        first.objects() = story.before;
        is_reached =
            co_await run_until_step(first, second, step, [&] { first.objects() = collected; }) ? 1 : 0;
        co_await expect_whole(second, {story.last});
      }
    }
    HookedStore::sees_probes = false;
  });
}

TEST(Mirror, FollowsABusyClusterThroughKillsAndLateRequests) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    const auto test = [](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      const KnownPoint pinned = co_await make_sparse_packs(site);
      sim::SimStore second(world);
      EXPECT_EQ(co_await mirror_once(store, second), "");
      store.faults().list_delay = 5s;
      second.faults() = {
          .stragglers = 0.01, .errors = 0.002, .late = 5s, .duplicates = 0.05, .list_delay = 5s};
      bool is_busy = true;
      Scope load;
      load.spawn([&]() -> Task<> {
        for (uint64_t round = 0; round < 30; ++round, co_await sleep_for(2s)) {
          const uint64_t at = runtime().random() % 8 * (kVolumeSize / 8);
          co_await site.write("g", at, noise(kVolumeSize - at, round % 7));
          co_await (round % 3 == 0 ? write_delta(site) : site.ship("g"));
          if (round % 2 == 0) co_await site.collect();
        }
        is_busy = false;
      });
      while (is_busy) {
        Keeper keeper(store, second, {.every = 1s, .delete_after = 10s});
        Scope running;
        running.spawn([&]() -> Task<> { co_await failure_of(keeper.service.run()); });
        for (int look = 0; look < 5; ++look) {
          co_await sleep_for(runtime().random() % 6000 * 1ms);
          sim::SimStore alone(world);
          alone.objects() = second.objects();
          co_await expect_whole(alone, {pinned});
        }
      }
      EXPECT_GT(second.counters().removes, 50);
      second.faults() = {};
      const KnownPoint last = co_await pin(site, "last");
      EXPECT_EQ(co_await mirror_once(store, second), "");
      co_await expect_whole(second, {pinned, last});
    };
    simulate(test, seed);
  }
}

TEST(Mirror, NeverFollowsTheFirstBucketsLosses) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const Story story = co_await tell_story(site, store);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    const auto expect_kept = [&](sim::SimStore& first, std::string why) -> Task<> {
      EXPECT_THAT(co_await mirror_for_long(first, second), HasSubstr(why));
      co_await expect_whole(second, {story.first, story.last});
    };
    sim::SimStore older(world);
    co_await expect_kept(older, "holds no Varve history");
    store.objects().clear();
    co_await expect_kept(store, "");  // The cluster may yet commit to it.
    co_await await_job(site.admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
    co_await expect_kept(store, "started over or gone back");
    for (const auto& [name, machine] : site.machines) site.kill(name);

    older.objects() = story.early;
    co_await expect_kept(older, "is behind the mirror");
    Site adopter(world, older);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    co_await expect_kept(older, "another cluster's mirror");
    store.objects() = story.after;
    second.objects().clear();
    EXPECT_EQ(co_await mirror_once(store, second), "");
    co_await expect_kept(older, "started over or gone back");
    EXPECT_THAT(co_await mirror_once(older, second, {.accepted_losses = {"g"}}), HasSubstr("cannot hold"));
    co_await expect_whole(second, {story.last});
    store.objects() = story.before;
    second.objects().clear();
    EXPECT_EQ(co_await mirror_once(store, second), "");
    EXPECT_EQ(co_await mirror_once(older, second, {.accepted_losses = {"g"}}), "");
    EXPECT_EQ(co_await mirror_for_long(older, second), "");
    co_await expect_whole(second, {story.first});
  });
}

Task<> delete_group(Site& site) {
  const auto kv = site.kv.attach("admin");
  co_await site.admin.call_any(DeleteGroupRequest{(co_await load<GroupInfo>(*kv, group_key("g"))).value},
                               kPatience);
}

TEST(Mirror, FollowsAnAdoptionAndKeepsADeletedGroupForTheDelay) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const KnownPoint point = co_await make_sparse_packs(site);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    Site adopter(world, store);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    co_await delete_group(adopter);
    co_await adopter.collect();
    for (int run = 0; run < 2; ++run, co_await sleep_for(2min)) {
      EXPECT_EQ(co_await mirror_once(store, second), "");
      co_await expect_whole(second, {point});
    }
    EXPECT_EQ(co_await mirror_for_long(store, second), "");
    EXPECT_EQ(bytes_under(second, "packs/") + bytes_under(second, "timelines/"), 0);
    co_await adopter.create("g");
    const KnownPoint remade = co_await adopter.fill("g", 1);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    co_await delete_group(adopter);
    co_await adopter.create("g");
    co_await adopter.fill("g", 2);
    EXPECT_THAT(co_await mirror_for_long(store, second), HasSubstr("another group has taken the name"));
    co_await expect_whole(second, {remade});
  });
}

TEST(Mirror, PublishesNoRotAndHealsEachLossOfEitherBucket) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const Story story = co_await tell_story(site, store);
    for (const auto& [name, machine] : site.machines) site.kill(name);
    sim::SimStore sound(world);
    EXPECT_EQ(co_await mirror_once(store, sound), "");
    sim::SimStore unhollowed(world);
    for (const Objects& stage : {story.before, story.after}) {
      store.objects() = stage;
      EXPECT_EQ(co_await mirror_once(store, unhollowed, {}), "");
    }
    for (const auto& [key, content] : Objects(sound.objects())) {
      if (writer_in(key).empty()) continue;
      for (const bool is_rotten : {true, false}) {
        SCOPED_TRACE(key + (is_rotten ? " is rotten" : " is lost"));
        store.objects() = story.after;
        store.damage(key);
        if (!is_rotten) store.objects().erase(key);
        sim::SimStore second(world);
        if ((co_await mirror_once(store, second)).empty()) {
          co_await expect_whole(second, {story.first});  // No point needs those bytes.
          continue;
        }
        EXPECT_EQ(bytes_under(second, "catalogues/"), 0);
        co_await sleep_for(4min);
        EXPECT_EQ(co_await mirror_once(store, sound), "");
        EXPECT_EQ(sound.objects().at(key), content);

        const auto from = unhollowed.attach();
        const auto to = store.attach();
        std::string doing;
        const auto healed = co_await mirror::heal_from({*from, kKey}, {*to, kKey}, "", true, 8 * kMiB, doing);
        EXPECT_EQ(healed.keys.size(), 1);
        EXPECT_THAT(healed.report.damage, IsEmpty());
        EXPECT_EQ(co_await mirror_once(store, second), "");
        second.objects().erase(key);
        co_await sleep_for(4min);
        EXPECT_EQ(co_await mirror_once(store, second), "");
        co_await expect_whole(second, {story.first, story.last});
      }
    }
  });
}

TEST(Mirror, MendsRotInItsOwnPacksOrFailsUntilItCan) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    std::vector<KnownPoint> points;
    for (uint64_t round = 0; round < 70; ++round) points.push_back(co_await site.fill("g", round));
    for (const auto& [name, machine] : site.machines) site.kill(name);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    const Objects sound = store.objects();
    for (auto& [key, content] : second.objects()) {
      if (!key.starts_with("packs/")) continue;
      std::string rotten(content.text());
      rotten[rotten.size() / 3] ^= 1;
      content = Bytes(std::move(rotten));
      store.objects().erase(key);
    }
    EXPECT_NE(co_await mirror_for_long(store, second), "");
    store.objects() = sound;
    EXPECT_EQ(co_await mirror_for_long(store, second), "");
    co_await expect_whole(second, points);
  });
}

TEST(Mirror, AnAuditWalksGroupsSideBySideAndMendsEach) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    std::vector<KnownPoint> points;
    for (std::string group = "g"; points.size() < 12; group += "g") {
      co_await site.create(group, {});
      co_await site.write(group, 0, noise(4 * kKiB, points.size()));
      points.push_back(co_await site.ship(group));
    }
    for (const auto& [name, machine] : site.machines) site.kill(name);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    for (const auto& [key, content] : Objects(second.objects())) {
      if (key.starts_with("timelines/")) second.damage(key);
    }
    co_await sleep_for(4min);
    size_t probing = 0;
    size_t most = 0;
    Keeper keeper(store, second);
    keeper.hook = [&](Request request) -> Task<> {
      if (request.is_done || !request.what.starts_with("probe timelines/")) co_return;
      most = std::max(most, ++probing);
      co_await sleep_for(1s);
      --probing;
    };
    HookedStore::sees_probes = true;
    co_await keeper.service.catch_up();
    HookedStore::sees_probes = false;
    EXPECT_GE(most, points.size());
    co_await expect_whole(second, points);
  });
}

TEST(Mirror, GoesPastALossOnlyWhenToldAndCopiesAllTheRest) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await make_sparse_packs(site);
    for (uint64_t round = 0; round < 4; ++round) co_await site.fill("g", 100 + round);
    const KnownPoint last = co_await pin(site, "last");
    for (const auto& [name, machine] : site.machines) site.kill(name);
    const auto direct = store.attach();
    store.objects().erase(
        timeline_key((co_await find_catalogue({*direct, kKey}, "g")).timeline.pages.at(0).id));
    sim::SimStore second(world);
    EXPECT_THAT(co_await mirror_once(store, second, {.delete_after = 720h}), HasSubstr("--accept-loss g"));
    second.objects().erase(second.objects().lower_bound("packs/"), second.objects().end());
    EXPECT_EQ(co_await mirror_once(store, second, {.accepted_losses = {"g"}}), "");
    EXPECT_THAT(co_await mirror_once(store, second, {}), "");
    const auto mirrored = second.attach();
    EXPECT_EQ((co_await read_mirror_note({*mirrored, kKey})).value().delete_after, 720h);
    EXPECT_THAT(co_await mirror_for_long(store, second), HasSubstr("is missing"));
    store.objects() = second.objects();
    co_await site.expect_exact(last);
  });
}

TEST(Mirror, AcceptsNoLossThatWouldSpoilAPointWhichItHas) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    const KnownPoint mirrored = co_await pin(site, "mirrored");
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    for (uint64_t round = 0; round < 8; ++round) co_await site.fill("g", 100 + round);
    for (const auto& [name, machine] : site.machines) site.kill(name);
    const auto direct = store.attach();
    const Catalogue later = co_await find_catalogue({*direct, kKey}, "g");
    for (const PageRef& page : later.timeline.pages) store.objects().erase(timeline_key(page.id));
    EXPECT_THAT(co_await mirror_once(store, second, {.accepted_losses = {"g"}}), HasSubstr("new prefix"));
    co_await expect_whole(second, {mirrored});
  });
}

TEST(Mirror, RefusesEveryTargetButItsOwn) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const KnownPoint point = co_await make_sparse_packs(site);
    sim::SimStore second(world);
    sim::SimStore strangers(world);
    Site stranger(world, strangers);
    co_await make_sparse_packs(stranger);
    EXPECT_THAT(co_await mirror_once(store, strangers), HasSubstr("is no mirror"));
    EXPECT_THAT(co_await mirror_once(store, store), HasSubstr("is no mirror"));
    EXPECT_EQ(co_await mirror_once(store, second), "");
    const Objects mirrored = second.objects();
    EXPECT_THAT(co_await mirror_once(second, store), HasSubstr("swapped"));
    EXPECT_THAT(co_await mirror_once(second, second), HasSubstr("the same bucket"));
    EXPECT_THAT(co_await mirror_once(strangers, second), HasSubstr("another cluster's mirror"));
    EXPECT_TRUE(second.objects() == mirrored);

    Keeper keeper(store, second);
    const Promise<> ended;
    Scope running;
    running.spawn(deliver(keeper.service.run(), ended));
    co_await sleep_for(5s);
    EXPECT_THAT(co_await mirror_once(store, second), HasSubstr("another `varve mirror`"));
    Site adopter(world, second);
    co_await sleep_for(3s);
    EXPECT_TRUE(
        co_await failure_of(await_job(adopter.admin, AdoptRequest{.spares_live_owner = true}, kPatience)));
    EXPECT_FALSE(ended.settled());
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    EXPECT_EQ(co_await failure_of(ended.get()), ErrorCode::kFenced);
    EXPECT_THAT(co_await mirror_once(store, second), HasSubstr("a cluster has moved onto"));
    co_await adopter.collect();
    co_await expect_whole(second, {point});
  });
}

TEST(Mirror, RenewsItsLocksIfItStartsWhileTheFirstBucketIsDown) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    for (const auto& [name, machine] : site.machines) site.kill(name);
    LockedBucket versions(1h);
    for (const auto& [key, content] : second.objects()) versions.put(key, std::string(content.text()));
    co_await sleep_for(40min);
    store.faults().down = true;
    EXPECT_NE(co_await mirror_once(store, second, {.versions = &versions}), "");
    for (const auto& [key, stored] : versions.keys) {
      if (key.starts_with("packs/")) EXPECT_GT(stored.front().locked_until, versions.time() + 30min);
    }
  });
}

TEST(Mirror, CopiesButFailsWhileItsKeysMayNotLearnOfALock) {
  struct Secretive : LockedBucket {
    using LockedBucket::LockedBucket;
    Task<std::optional<LockRule>> lock_rule() override { throw Error(ErrorCode::kDenied, "may not ask"); }
  };
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const KnownPoint point = co_await site.fill("g", 1);
    sim::SimStore second(world);
    Secretive versions(1h);
    EXPECT_THAT(co_await mirror_once(store, second, {.versions = &versions}), HasSubstr("renews no locks"));
    co_await expect_whole(second, {point});
  });
}

Task<> point_at(Site& site, sim::SimStore& store) {
  for (auto& [name, machine] : site.machines) {
    site.kill(name);
    machine.other_store = &store;
  }
  co_await site.restart_each();
}

TEST(Mirror, ARunningClusterMovesOntoItOnlyOnceItHasCaughtUp) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const Story story = co_await tell_story(site, store);
    sim::SimStore early(world);
    sim::SimStore second(world);
    early.objects() = story.early;
    EXPECT_EQ(co_await mirror_once(early, second), "");
    co_await point_at(site, second);
    co_await site.write("g", 0, noise(64 * kKiB, 99));
    EXPECT_EQ(co_await failure_of(await_job(site.admin, AdoptRequest{}, kPatience)), ErrorCode::kFailed);
    EXPECT_TRUE(co_await failure_of(site.collect()));
    co_await expect_whole(second, {story.first});
    EXPECT_EQ(co_await mirror_once(store, second), "");
    EXPECT_THAT((co_await await_job(site.admin, AdoptRequest{}, kPatience)).losses, IsEmpty());
    EXPECT_TRUE((co_await await_job(site.admin, AdoptRequest{}, kPatience)).was_ours);
    const KnownPoint moved = co_await pin(site, "moved");
    co_await site.create("h");
    co_await site.fill("h", 1);
    co_await site.collect();
    EXPECT_THAT((co_await site.check()).damage, IsEmpty());
    EXPECT_THAT(co_await mirror_once(store, second), HasSubstr("a cluster has moved onto"));
    EXPECT_THAT(co_await mirror_once(second, store), HasSubstr("is no mirror"));

    store.objects().clear();
    co_await point_at(site, store);
    EXPECT_EQ(co_await mirror_once(second, store), "");
    EXPECT_THAT((co_await await_job(site.admin, AdoptRequest{}, kPatience)).losses, IsEmpty());
    co_await expect_whole(store, {story.first, story.last, moved, co_await site.fill("h", 2)});
  });
}

TEST(Mirror, AClusterThatHasLostItsBucketGivesUpOnlyWhatWasNotMirrored) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const KnownPoint mirrored = co_await site.fill("g", 1);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    const KnownPoint later = co_await site.fill("g", 2);
    co_await point_at(site, second);
    EXPECT_EQ(co_await failure_of(await_job(site.admin, AdoptRequest{}, kPatience)), ErrorCode::kFailed);
    const AdoptRequest accepting{.accepted_losses = {"g"}};
    EXPECT_EQ((co_await await_job(site.admin, accepting, kPatience)).losses.size(), 1);
    co_await site.collect();
    const auto from = store.attach();
    const auto to = second.attach();
    std::string doing;
    co_await mirror::heal_from({*from, kKey}, {*to, kKey}, "", false, 8 * kMiB, doing);
    co_await expect_whole(second, {mirrored, later, co_await site.fill("g", 3)});
  });
}

// Returns whether it is served, from the store alone. It must then be exact.
Task<bool> is_served(sim::SimStore& store, KnownPoint point) {
  const auto direct = store.attach();
  Archive archive({*direct, kKey}, 8 * kMiB);
  Source source(archive, point.group);
  try {
    const auto moment = co_await Moment::open(source, {co_await resolve_point(source, point.time)});
    EXPECT_TRUE((co_await moment->read(moment->volumes().begin()->first, 0, kVolumeSize)).text() ==
                point.image);
  } catch (const Error&) {
    co_return false;
  }
  co_return true;
}

// The lost commits hold checkpoints, merges and thinning, which list the mirror's points in other objects.
TEST(Mirror, AMoveKeepsEveryMirroredPointHoweverFarBehindThatIs) {
  for (const bool thins : {false, true}) {
    for (const uint64_t lost : {1, 2, 5, 12, 40}) {
      SCOPED_TRACE(fmt::format("{} lost, thinned: {}", lost, thins));
      simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
        std::vector<KnownPoint> kept;
        if (thins) kept.push_back(co_await make_sparse_packs(site));
        if (!thins) co_await site.create("g");
        const auto commit = [&]() -> Task<KnownPoint> {
          co_await site.write("g", runtime().random() % 16 * 4 * kKiB, noise(4 * kKiB, runtime().random()));
          co_return co_await site.ship("g");
        };
        for (uint64_t round = 0; round <= lost % 7; ++round) {
          co_await commit();
          kept.push_back(co_await pin(site, fmt::format("kept{}", round)));
        }
        sim::SimStore second(world);
        EXPECT_EQ(co_await mirror_once(store, second), "");
        std::vector<KnownPoint> unmirrored;
        while (unmirrored.size() < lost) unmirrored.push_back(co_await commit());
        if (thins) co_await site.collect();
        co_await site.admin.call_any(CatalogueRequest{"g", PinId{7}}, kPatience);
        co_await point_at(site, second);
        co_await site.write("g", 0, noise(4 * kKiB, 99));
        co_await await_job(site.admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
        co_await site.fill("g", 100);  // As a splitter would on the check's order.
        co_await site.check();
        kept.push_back(co_await pin(site, "moved"));
        for (int round = 0; round < 2; ++round) {
          for (const KnownPoint& point : kept) EXPECT_TRUE(co_await is_served(second, point));
          for (const KnownPoint& point : unmirrored) co_await is_served(second, point);
          for (int more = 0; more < 6; ++more) co_await commit();
          kept.push_back(co_await pin(site, fmt::format("later{}", round)));
          co_await site.collect();
        }
      });
    }
  }
}

TEST(KnownIssue, MoveRefusesAMirrorFromBeforeAnAdoption) {
  expect_known_issue("let `varve mirror` catch up", [](bool has_trigger) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      const KnownPoint mirrored = co_await old.fill("g", 1);
      for (const auto& [name, machine] : old.machines) old.kill(name);
      sim::SimStore second(world);
      EXPECT_EQ(co_await mirror_once(store, second), "");
      Site site(world, store);
      co_await await_job(site.admin, AdoptRequest{}, kPatience);
      co_await site.attach("g");
      co_await site.write("g", 0, mirrored.image);
      co_await site.save("g", make_record(RecordKind::kSynced));
      for (uint64_t round = 2; round < 12; ++round) co_await site.fill("g", round);
      if (!has_trigger) EXPECT_EQ(co_await mirror_once(store, second), "");
      co_await point_at(site, second);
      co_await await_job(site.admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
      EXPECT_TRUE(co_await is_served(second, mirrored));
    });
  });
}

TEST(Mirror, AMoveShipsAgainACommitThatNeverReachedTheFirstBucket) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const KnownPoint mirrored = co_await site.fill("g", 1);
    site.hook = [](Request request) -> Task<> {
      if (!request.is_done && request.what.starts_with("put catalogues/")) co_await sleep_for(1h);
    };
    co_await site.write("g", 0, noise(64 * kKiB, 2));
    co_await failure_of(with_timeout(10s, "", site.ship("g")));
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    for (const auto& [name, machine] : site.machines) site.kill(name);
    site.hook = {};
    co_await point_at(site, second);
    // Every copy has restarted, so a splitter would vouch.
    co_await site.save("g", make_record(RecordKind::kVouch, encode(Vouch{})));
    EXPECT_THAT((co_await await_job(site.admin, AdoptRequest{}, kPatience)).losses, IsEmpty());
    co_await expect_whole(second, {mirrored, co_await site.ship("g")});
  });
}

Task<> shorten_retention(Site& site) {
  const GroupInfo group = (co_await load<GroupInfo>(*site.kv.attach("admin"), group_key("g"))).value;
  GroupPolicy brief = group.policy;
  brief.keep_all = 1s;
  brief.keep.clear();
  co_await site.admin.call_any(SetPolicyRequest{group, brief}, kPatience);
  co_await sleep_for(5s);
}

TEST(Mirror, ProvesThePointsThatAnAdoptionOfThePastBringsBack) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const KnownPoint early = co_await site.fill("g", 1);
    co_await site.write("g", kVolumeSize / 8, noise(kVolumeSize / 8 * 7, 2));
    co_await site.ship("g");
    sim::SimStore past(world);
    past.objects() = store.objects();
    co_await shorten_retention(site);
    co_await site.ship("g");
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), bytes_under(past, "packs/"));
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    for (const auto& [name, machine] : site.machines) site.kill(name);

    Site adopter(world, past);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    EXPECT_EQ(co_await mirror_for_long(past, second), "");
    co_await expect_whole(second, {early});
  });
}

// The store gets each of the mirror's deletions a second time, as late as its signature allows.
void need_again_what_is_deleted(Duration delete_after, bool takes_deadlines) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    mirror::Options options{.delete_after = delete_after};
    co_await site.create("g");
    const KnownPoint early = co_await site.fill("g", 1);
    co_await site.fill("g", 2);
    sim::SimStore past(world);
    past.objects() = store.objects();
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second, options), "");
    Duration lateness = 30min;
    const auto remover = second.attach();
    options.remove_before = [&](std::vector<std::string> keys, Timestamp deadline) -> Task<bool> {
      if (!takes_deadlines) co_return false;
      lateness = deadline - runtime().wall_time();
      co_await remover->remove(std::move(keys));
      co_return true;
    };
    Scope repeats;
    size_t packs = 0;
    second.observe([&](const std::string& key, const std::optional<Bytes>& content) {
      if (content || !(key.starts_with("packs/") || key.starts_with("timelines/"))) return;
      if (key.starts_with("packs/")) ++packs;
      repeats.spawn([&second, key, lateness]() -> Task<> {
        co_await sleep_for(lateness);
        second.objects().erase(key);
      });
    });
    co_await shorten_retention(site);
    co_await site.ship("g");
    co_await site.collect();
    for (const auto& [name, machine] : site.machines) site.kill(name);
    while (packs == 0) {
      co_await sleep_for(21min);
      EXPECT_EQ(co_await mirror_once(store, second, options), "");
    }
    second.observe({});

    Site adopter(world, past);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    for (const auto& [name, machine] : adopter.machines) adopter.kill(name);
    const Instant began = now();
    EXPECT_EQ(co_await mirror_once(past, second, options), "");
    EXPECT_LT(now() - began, (takes_deadlines ? delete_after : 40min) + 1min);
    co_await repeats.join();
    co_await expect_whole(second, {early});
  });
}

TEST(Mirror, ALateDeletionMissesAnObjectThatIsNeededAgain) { need_again_what_is_deleted(1h, false); }

TEST(Mirror, ALateDeletionMissesItHoweverShortTheDelay) {
  for (const bool takes_deadlines : {false, true}) need_again_what_is_deleted(3min, takes_deadlines);
}

TEST(Mirror, KeepsThePointsThatRetentionDropsForTheDelay) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g", {});
    sim::SimStore second(world);
    std::vector<KnownPoint> points;
    for (uint64_t round = 0; round < 8; ++round) {
      if (round == 3) co_await shorten_retention(site);
      points.push_back(co_await site.fill("g", round));
      co_await site.collect();
      EXPECT_EQ(co_await mirror_once(store, second, {.delete_after = 1h}), "");
    }
    for (const auto& [name, machine] : site.machines) site.kill(name);
    for (int audit = 0; audit < 2; ++audit) {
      co_await sleep_for(21min);
      EXPECT_EQ(co_await mirror_once(store, second, {}), "");
    }
    EXPECT_FALSE(co_await is_served(store, points[0]));
    for (size_t round = 0; round < points.size(); ++round)
      EXPECT_TRUE(co_await is_served(second, points[round]) || round >= 3) << round;
    const auto direct = second.attach();
    Archive archive({*direct, kKey}, 8 * kMiB);
    Source source(archive, "g");
    co_await resolve_listed_point(source, Latest{});
    EXPECT_EQ(co_await failure_of(resolve_listed_point(source, points[0].time)), ErrorCode::kNotRetained);
    co_await sleep_for(2h);
    for (int audit = 0; audit < 2; ++audit, co_await sleep_for(2h))
      EXPECT_EQ(co_await mirror_once(store, second, {}), "");
    EXPECT_FALSE(co_await is_served(second, points[0]));
    EXPECT_EQ(bytes_under(second, "mirror/kept/"), 0);
  });
}

TEST(Mirror, NoClusterTakesItUnaskedWhileItKeepsWhatAShorterRetentionDropped) {
  for (const bool is_shortened : {false, true}) {
    for (const bool moves : {false, true}) {
      SCOPED_TRACE(fmt::format("shortened: {}, moves: {}", is_shortened, moves));
      simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
        co_await site.create("g", {});
        if (!is_shortened) co_await shorten_retention(site);
        sim::SimStore second(world);
        for (uint64_t round = 0; round < 6; ++round) {
          if (is_shortened && round == 3) co_await shorten_retention(site);
          co_await site.fill("g", round);
          co_await sleep_for(5s);
          co_await site.collect();
          EXPECT_EQ(co_await mirror_once(store, second, {.delete_after = 1h}), "");
        }
        EXPECT_GT(bytes_under(second, "mirror/kept/"), 0);
        std::optional<Site> adopter;
        if (moves) co_await point_at(site, second);
        if (!moves) adopter.emplace(world, second);
        co_await sleep_for(3s);
        ClusterClient& admin = moves ? site.admin : adopter->admin;
        EXPECT_EQ((co_await failure_of(await_job(admin, AdoptRequest{}, kPatience))).has_value(),
                  is_shortened);
        co_await await_job(admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
      });
    }
  }
}

TEST(Mirror, ALongerDelayKeepsThePointsThatWereDroppedBefore) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g", {});
    sim::SimStore second(world);
    const KnownPoint first = co_await site.fill("g", 0);
    for (uint64_t round = 1; round < 8; ++round) {
      if (round == 3) co_await shorten_retention(site);
      co_await site.fill("g", round);
      co_await site.collect();
      EXPECT_EQ(co_await mirror_once(store, second, {.delete_after = 1h}), "");
    }
    for (const auto& [name, machine] : site.machines) site.kill(name);
    for (int audit = 0; audit < 2; ++audit, co_await sleep_for(2h))
      EXPECT_EQ(co_await mirror_once(store, second, {.delete_after = 10h}), "");
    EXPECT_FALSE(co_await is_served(store, first));
    EXPECT_TRUE(co_await is_served(second, first));
  });
}

const AdoptRequest kAccepting{.accepted_losses = {"g"}};

Task<> cut_a_move_short(Site& site, sim::SimStore& store, sim::SimStore& second) {
  co_await site.create("g");
  co_await site.fill("g", 1);
  EXPECT_EQ(co_await mirror_once(store, second), "");
  co_await site.fill("g", 2);
  co_await point_at(site, second);
  const auto count_stamps = [&] {
    return std::ranges::count_if(second.objects(), [](const auto& object) {
      return object.first.find("stamps") != std::string::npos;
    });
  };
  {
    const auto before = count_stamps();
    Scope first;
    first.spawn(deliver(await_job(site.admin, kAccepting, kPatience), Promise<AdoptReport>()));
    while (count_stamps() == before) co_await sleep_for(1ms);
  }
  co_await point_at(site, second);
}

TEST(Mirror, TheNextAdoptionEndsAMoveThatWasCutShort) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    sim::SimStore second(world);
    co_await cut_a_move_short(site, store, second);
    EXPECT_FALSE((co_await await_job(site.admin, kAccepting, kPatience)).was_ours);
    EXPECT_TRUE((co_await await_job(site.admin, kAccepting, kPatience)).was_ours);
  });
}

TEST(Mirror, TheNodesEndAMoveThatWasCutShortByThemselves) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    sim::SimStore second(world);
    co_await cut_a_move_short(site, store, second);
    co_await sleep_for(5min);
    EXPECT_TRUE((co_await await_job(site.admin, kAccepting, kPatience)).was_ours);
  });
}

TEST(Mirror, KeepsAGroupThatCameBackForTheWholeDelayAndCanGiveUpOneThatDidNot) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await site.create("g");
    const KnownPoint point = co_await site.fill("g", 1);
    sim::SimStore past(world);
    past.objects() = store.objects();
    co_await site.create("late");
    co_await site.fill("late", 2);
    sim::SimStore second(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    co_await delete_group(site);
    co_await site.collect();
    EXPECT_EQ(co_await mirror_for_long(store, second), "");
    for (const auto& [name, machine] : site.machines) site.kill(name);

    Site adopter(world, past);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    EXPECT_THAT(co_await mirror_once(past, second), HasSubstr("--accept-loss late"));
    EXPECT_EQ(co_await mirror_once(past, second, {.accepted_losses = {"late"}}), "");
    co_await delete_group(adopter);
    co_await adopter.collect();
    EXPECT_EQ(co_await mirror_once(past, second), "");
    co_await expect_whole(second, {point});
  });
}

TEST(Mirror, OneThatWasAdoptedMayBeAheadOfTheBucketThatItHeals) {
  simulate([](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await make_sparse_packs(site);
    sim::SimStore second(world);
    sim::SimStore third(world);
    EXPECT_EQ(co_await mirror_once(store, second), "");
    Site adopter(world, second);
    co_await sleep_for(3s);
    co_await await_job(adopter.admin, AdoptRequest{}, kPatience);
    EXPECT_EQ(co_await mirror_once(second, third), "");
    co_await adopter.create("h");
    co_await adopter.fill("h", 1);
    const auto from = second.attach();
    const auto to = third.attach();
    std::string doing;
    const auto healed = co_await mirror::heal_from({*from, kKey}, {*to, kKey}, "", false, 8 * kMiB, doing);
    EXPECT_THAT(healed.report.damage, IsEmpty());
  });
}

TEST(Skipping, AReaderWithoutListingsFindsOneOfTheTwoAfterEachPut) {
  sim::World world(1);
  sim::SimStore store(world);
  store.faults().list_delay = 1000h;
  world.run([&]() -> Task<> {
    Interceptor hook;
    HookedStore hooked(store.attach(), "mirror", hook);
    const auto direct = store.attach();
    const Series read({*direct, kKey}, "s/");
    uint64_t last = 0;
    for (const uint64_t next : {1UL, 2UL, 9UL, 64UL, 1025UL, 70'000UL, kEraLength, (4 * kEraLength) + 1100}) {
      hook = [&](Request) -> Task<> {
        const auto found = (co_await read.newest()).value_or(Series::Version{0, encode(uint64_t{0})});
        EXPECT_THAT(decode<uint64_t>(found.content), testing::AnyOf(last, next));
        EXPECT_EQ(found.later, Series::Later::kNone);
      };
      co_await publish_skipping({hooked, kKey}, {{hooked, kKey}, "s/"}, last, next, encode(next));
      EXPECT_EQ((co_await read.survey()).highest, last = next);
    }
  });
}

}  // namespace
}  // namespace varve::rig
