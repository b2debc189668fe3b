// Each kind of object in the bucket, damaged or lost under a running cluster.
#include "node/collect/hold.h"
#include "node/collect/last_look.h"
#include "node/collect/versions.h"
#include "stored/catalogue/layout.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Damage, ALostPackHoldsWhatIsOlderUntilItIsBackOrUnneededOrGivenUp) {
  for (const std::string_view ending : {"put back", "overwritten", "given up"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(ending);
      co_await site.create("g", kShort);
      const std::string base = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
      auto lost = co_await added_by(write_delta(site), store, "packs/");
      co_await site.forget_released_records();
      for (const auto& [key, content] : lost) store.objects().erase(key);
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kDamaged);
      EXPECT_FALSE((co_await site.check()).damage.empty());
      EXPECT_FALSE((co_await site.collect()).problems.empty());

      co_await site.create("later", kShort);
      for (uint64_t seed = 2; seed <= 4; ++seed) co_await site.fill("later", seed);
      co_await sleep_for(3s);
      EXPECT_GT((co_await site.collect()).deleted_bytes, 2 * kVolumeSize);
      EXPECT_TRUE(store.objects().contains(base));
      if (ending == "put back") {
        store.objects().merge(lost);
        co_await site.expect_exact(co_await site.ship("g"));
        EXPECT_TRUE((co_await site.collect()).problems.empty());
        co_return;
      }
      if (ending == "overwritten") co_await site.fill("g", 5);
      if (ending == "given up") {
        for (int step = 0; step < 100; ++step) {
          for (auto& [name, machine] : site.machines)
            machine.process.shift_wall_clock(step == 0 ? 400 * 24h : 2h);
          co_await site.collect();
        }
        EXPECT_TRUE(store.objects().contains(base));
        const CollectRequest request{.accepted_losses = (co_await site.collect()).lost};
        co_await await_job(site.admin, request, kPatience);
      }
      co_await sleep_for(3s);
      EXPECT_TRUE((co_await site.collect()).problems.empty());
      EXPECT_FALSE(store.objects().contains(base));
      co_await site.expect_labelled(co_await site.ship("later"));
    });
  }
}

// The ledger has the pack, so no collection reads it, and the scrub takes a month.
TEST(Damage, APackThatAListingLacksIsFoundBeforeThinningDropsThePeriodsWholePoints) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    constexpr Duration kPeriod = 2min;
    co_await site.create("g", {.keep_all = 5min, .keep = {{kPeriod, 24h}}});
    for (uint64_t seed = 10; seed < 40; ++seed) {  // For the scrub to begin with.
      co_await site.write("g", seed * 8 * kKiB, noise(8 * kKiB, seed));
      co_await site.ship("g");
    }
    co_await site.write("g", 0, noise(64 * kKiB, 1));
    const auto lost = co_await added_by(site.ship("g"), store, "packs/");
    co_await site.collect();
    co_await site.forget_released_records();
    co_await site.collect_by_itself();
    co_await sleep_for(2 * kPeriod - runtime().wall_time().time_since_epoch() % kPeriod + 1s);
    const Timestamp begun = runtime().wall_time() - 1s;
    for (const auto& [key, content] : lost) store.objects().erase(key);
    co_await site.write("g", 0, noise(64 * kKiB, 2));
    KnownPoint point = co_await site.ship("g");
    co_await sleep_for(kPeriod);
    co_await site.write("g", 0, noise(kKiB, 3));
    co_await sleep_for(6min);
    co_await site.ship("g");
    co_await site.collect();

    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    const Retention kept = co_await load_retention(bucket, (co_await find_catalogue(bucket, "g")).timeline);
    EXPECT_GT(kept.all_since, begun + kPeriod);
    const auto whole = std::ranges::upper_bound(kept.points, begun);
    EXPECT_TRUE(whole != kept.points.end() && *whole < begun + kPeriod);
    if (whole == kept.points.end()) co_return;
    point.time = *whole;
    co_await site.expect_exact(point);
  });
}

// Nothing looks at the bucket between the loss and the collection that would thin the period.
// Also without the last look, which would hide a thinning that waits for no listing or check.
TEST(Damage, APeriodKeepsAWholePointThoughAPackWasLostSinceTheLastListing) {
  for (int run = 0; run < 4; ++run) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(run);
      const bool is_in_ledger = run % 2 == 1;
      site.takes_last_look = run < 2;
      constexpr Duration kPeriod = 2min;
      co_await site.create("g", {.keep_all = 5min, .keep = {{kPeriod, 24h}}});
      const auto lost = co_await added_by(site.fill("g", 1), store, "packs/");
      if (is_in_ledger) co_await site.collect();
      co_await site.forget_released_records();
      co_await sleep_for(2 * kPeriod - runtime().wall_time().time_since_epoch() % kPeriod + 1s);
      const Timestamp begun = runtime().wall_time() - 1s;
      for (const auto& [key, content] : lost) store.objects().erase(key);
      KnownPoint point = co_await site.fill("g", 2);
      co_await sleep_for(kPeriod);
      co_await site.write("g", 0, noise(kKiB, 3));  // The moment of the last write is kept in any case.
      co_await sleep_for(6min);
      co_await site.ship("g");
      co_await failure_of(site.collect());
      co_await site.check();
      co_await site.collect();

      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      const Retention kept = co_await load_retention(bucket, (co_await find_catalogue(bucket, "g")).timeline);
      EXPECT_GT(kept.all_since, begun + kPeriod);
      const auto whole = std::ranges::upper_bound(kept.points, begun);
      EXPECT_TRUE(whole != kept.points.end() && *whole < begun + 10s);
      if (whole == kept.points.end()) co_return;
      point.time = *whole;
      co_await site.expect_exact(point);
    });
  }
}

// The first point needs the rotten pack itself, or as the base of a delta.
TEST(Damage, APeriodKeepsAWholePointThoughAPackHasRottedUnseen) {
  constexpr std::array kStories = {"named", "base", "second tier", "period not over", "twice"};
  for (size_t run = 0; run < 2 * kStories.size(); ++run) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      const std::string_view story = kStories.at(run / 2);
      store.faults().verifies_in_place = run % 2 == 1;
      SCOPED_TRACE(fmt::format("{} {}", story, run % 2));
      constexpr Duration kPeriod = 2min;
      GroupPolicy policy{.keep_all = 5min, .keep = {{kPeriod, 24h}}};
      if (story == "second tier") policy.keep.insert(policy.keep.begin(), {20s, 10min});
      co_await site.create("g", policy);
      auto rotten = co_await added_by(site.fill("g", 1), store, "packs/");
      if (story == "base") co_await write_delta(site);
      co_await site.collect();
      co_await site.forget_released_records();
      co_await sleep_for(2 * kPeriod - runtime().wall_time().time_since_epoch() % kPeriod + 1s);
      const Timestamp begun = runtime().wall_time() - 1s;
      co_await site.write("g", 0, noise(kVolumeSize, 2));
      KnownPoint point = co_await site.ship("g");
      if (story == "twice") {  // The whole moments last for an instant, and the period's last is spoiled too.
        rotten.merge(co_await added_by(site.fill("g", 4), store, "packs/"));
        co_await site.forget_released_records();
      }
      co_await sleep_for(kPeriod);
      co_await site.write("g", 0, noise(kKiB, 3));  // The moment of the last write is kept in any case.
      co_await sleep_for(story == "period not over" ? 4min : 6min);
      co_await site.ship("g");
      if (story == "second tier") {
        co_await site.collect();
        co_await sleep_for(6min);
        co_await site.ship("g");
      }
      for (const auto& [key, content] : rotten) store.damage(key, 100);
      co_await failure_of(site.collect());
      co_await site.check();
      co_await site.collect();

      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      const Retention kept = co_await load_retention(bucket, (co_await find_catalogue(bucket, "g")).timeline);
      EXPECT_GT(kept.all_since, begun + 30s);
      const auto whole = std::ranges::upper_bound(kept.points, begun);
      EXPECT_TRUE(whole != kept.points.end() && *whole < begun + 30s);
      if (whole == kept.points.end()) co_return;
      point.time = *whole;
      co_await site.expect_exact(point);
      for (const Outage& spoiled : (co_await find_catalogue(bucket, "g")).spoiled)
        EXPECT_FALSE(spoiled.contains(point.time)) << "nobody would be told of it";
    });
  }
}

TEST(Damage, APeriodKeepsAWholePointHoweverSlowTheLink) {
  for (const bool is_link_slow : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      constexpr Duration kPeriod = 2min;
      const GroupPolicy policy{.keep_all = 5min, .keep = {{kPeriod, 24h}}};
      co_await site.create("g", policy);
      const auto rotten = co_await added_by(site.fill("g", 1), store, "packs/");
      co_await site.collect();
      if (is_link_slow) site.uplink = 100;
      co_await site.forget_released_records();
      co_await sleep_for(2 * kPeriod - runtime().wall_time().time_since_epoch() % kPeriod + 1s);
      const Timestamp begun = runtime().wall_time() - 1s;
      KnownPoint point = co_await site.fill("g", 2);
      co_await sleep_for(kPeriod);
      co_await site.write("g", 0, noise(kKiB, 3));  // The moment of the last write is kept in any case.
      co_await sleep_for(6min);
      co_await site.ship("g");
      for (const auto& [key, content] : rotten) store.damage(key, 100);
      co_await failure_of(site.collect());

      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      const Retention kept = co_await load_retention(bucket, (co_await find_catalogue(bucket, "g")).timeline);
      const auto whole = std::ranges::upper_bound(kept.points, begun);
      if (whole != kept.points.end() && *whole < begun + kPeriod) point.time = *whole;
      EXPECT_TRUE(kept.keeps(point.time)) << "the period has no whole point";
      if (kept.keeps(point.time)) co_await site.expect_exact(point);
    });
  }
}

TEST(Damage, ALookThatRunsOutOfTimeSparesThePeriodsThatItHasNotRead) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const GroupPolicy policy{.keep_all = 1s, .keep = {{2s, 24h}}};
    co_await site.create("g");
    std::vector<Timestamp> moments;
    for (uint64_t round = 0; round < 25; ++round) {
      moments.push_back((co_await site.fill("g", round)).time);
      co_await sleep_for(2s);
    }
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    const Catalogue catalogue = co_await find_catalogue(bucket, "g");
    const Retention plan = plan_retention(policy, catalogue.state, {}, moments.back() + 1min, {});
    const LastLook hurried = co_await take_last_look(bucket, {catalogue, policy, plan, 64 * kMiB, 0s});
    EXPECT_FALSE(hurried.to_keep.keeps(moments[2]));
    EXPECT_TRUE(hurried.to_keep.keeps(moments[22]));
    EXPECT_FALSE(plan.keeps(moments[22]));
    EXPECT_EQ((co_await take_last_look(bucket, {catalogue, policy, plan, 64 * kMiB})).to_keep, plan);
  });
}

TEST(Damage, APackThatAListingShowsCutShortIsPutOnRecord) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    const auto packs = co_await added_by(site.fill("g", 1), store, "packs/");
    co_await site.collect();
    store.objects().at(packs.begin()->first) = Bytes(std::string("cut short"));
    co_await failure_of(site.collect());
    const auto etcd = site.kv.attach();
    EXPECT_EQ((co_await etcd->list("collection/damage/")).entries.size(), 1U);
  });
}

TEST(Damage, APackIsStoredAgainFromTheJournalsAndItsDeltasStillWork) {
  for (const bool is_missing : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.write("g", 0, noise(100 * kKiB, 1));
      const std::string key = (co_await added_by(site.ship("g"), store, "packs/")).begin()->first;
      const KnownPoint first = co_await site.point("g");
      co_await site.write("g", 200 * kKiB, first.image.substr(0, 90 * kKiB) + "and more");
      const KnownPoint second = co_await site.ship("g");
      EXPECT_LT(bytes_under(store, "packs/"), 130 * kKiB) << "it should be a delta";
      if (is_missing) store.objects().erase(key);
      if (!is_missing) store.damage(key, 100);
      EXPECT_FALSE((co_await site.check()).damage.at(0).cure.empty());
      co_await site.collect();
      for (const KnownPoint& point : {first, second}) co_await site.expect_exact(point);
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

TEST(Damage, AGroupThatBeginsToLeanOnADamagedPackDuringTheCheckIsNamedToo) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("late");
    co_await site.create("g");
    const LogStatus log = co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience);
    co_await site.admin.call_leader("late", MoveLogRequest{.copies = log.copies}, kPatience);
    const auto etcd = site.kv.attach();
    const auto packs = co_await added_by(site.fill("g", 1), store, "packs/");
    co_await write_delta(site);  // So the node has found it sound, and leans on it without asking again.
    for (const auto& [key, content] : packs) {
      store.objects()[key] = Bytes(std::string(content.size(), 'x'));  // Nothing leans on one that is gone.
      // So the journals cannot cure it.
      co_await skip_version(*etcd, parse_pack_key(key).value(), kMaxPackVersion);
    }
    site.hook = gate.before("commit collection/generation");
    CheckReport report;
    ClusterClient one_node(site.admin.rpc(), {"n2:1"});  // Another would begin a check of its own.
    Scope checking;
    checking.spawn([&]() -> Task<> { report = co_await await_job(one_node, CheckRequest{}, kPatience); });
    co_await gate.reached();
    co_await site.fill("late", 1);
    gate.open();
    co_await checking.join();
    EXPECT_EQ(report.damage.at(0).spoils.size(), 2U);
  });
}

TEST(Damage, ACheckThatMeetsItTakesNoRoundTripForEachPack) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    constexpr int kPacks = 150;
    constexpr Duration kRoundTrip = 200ms;
    co_await site.create("g");
    co_await site.write("g", 0, noise(4 * kKiB, 1));
    const auto first = co_await added_by(site.ship("g"), store, "packs/");
    for (int pack = 2; pack <= kPacks; ++pack) {
      co_await site.write("g", 0, noise(4 * kKiB, pack));
      co_await site.ship("g");
    }
    co_await site.restart_each();
    store.objects().erase(first.begin()->first);
    store.faults().least = store.faults().most = kRoundTrip;
    const Instant began = now();
    EXPECT_FALSE((co_await site.check()).damage.at(0).cure.empty());
    EXPECT_LT((now() - began) / kRoundTrip, kPacks * 3 / 2);  // Its other steps take about 140.
  });
}

TEST(Damage, HealingThatWaitsForHostsDoesNotHoldUpAnOrderedCollection) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const auto etcd = site.kv.attach();
    for (const std::string group : {"a", "b", "c"}) {
      co_await site.create(group, {.keep_all = 1min});
      for (const auto& [key, content] : co_await added_by(site.fill(group, group[0]), store, "packs/")) {
        store.objects().erase(key);
        co_await skip_version(*etcd, parse_pack_key(key).value(), kMaxPackVersion);
      }
    }
    EXPECT_TRUE((co_await site.check()).damage.at(0).spoils.at(0).is_unhealed);
    co_await site.collect_by_itself();
    for (int i = 0; i < 3; ++i) {
      co_await sleep_for(20s);
      const Instant began = now();
      co_await site.collect();
      EXPECT_LT(now() - began, 20s);
    }
  });
}

TEST(Damage, IsFoundByTheScrubHoweverOftenACollectionIsOrdered) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 100s});
    const std::string key = (co_await added_by(site.fill("g", 1), store, "packs/")).begin()->first;
    co_await site.collect();
    co_await site.forget_released_records();
    co_await site.collect_by_itself();
    co_await site.collect();
    store.damage(key, 100);
    const Instant deadline = now() + 3min;
    while ((co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).damage.empty() &&
           now() < deadline) {
      co_await site.collect();
      co_await sleep_for(1s);
    }
    EXPECT_LT(now(), deadline);
  });
}

TEST(Collection, ThatNobodyWaitsForAnyMoreDelaysNoOther) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    int collections = 0;
    site.hook = [&, hold = gate.before("commit collection/status")](Request request) {
      collections += request.is_done && request.what == "commit collection/status" ? 1 : 0;
      return hold(request);
    };
    for (const char* node : {"n1:1", "n1:1", "n2:1", "n2:1", "n3:1"}) {
      ClusterClient client(site.admin.rpc(), {node});
      co_await failure_of(with_timeout(3s, "", await_job(client, CollectRequest{}, kPatience)));
    }
    co_await gate.reached();
    co_await sleep_for(10s);
    gate.open();
    co_await site.collect();
    co_await sleep_for(1min);
    EXPECT_EQ(collections, 2);
    site.hook = {};
  });
}

TEST(Check, FindsTheSameWhicheverNodeFallsSilent) {
  for (const std::string silent : {"", "n1", "n2", "n3"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      SCOPED_TRACE(silent);
      std::vector<std::string> packs;
      for (uint64_t seed = 1; seed <= 6; ++seed) {
        const std::string group = fmt::format("g{}", seed);
        co_await site.create(group);
        packs.push_back((co_await added_by(site.fill(group, seed), store, "packs/")).rbegin()->first);
      }
      co_await site.forget_released_records();
      if (!silent.empty()) site.machines.at(silent).process.pause();
      EXPECT_EQ((co_await site.check()).read_bytes, 6 * kVolumeSize);
      for (const size_t index : {1, 4}) store.damage(packs[index], 100);
      std::set<std::string> spoiled;
      for (const Damage& damage : (co_await site.check()).damage) spoiled.insert(damage.spoils.at(0).group);
      EXPECT_EQ(spoiled, (std::set<std::string>{"g2", "g5"}));
    });
  }
}

TEST(Damage, ALostListOfPointsIsMadeAgain) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    KnownPoint pinned = co_await site.fill("g", 1);
    const CreateBookmarkRequest request{.name = "b", .pinned = true};
    pinned.time = (co_await site.admin.call_leader("g", request, kPatience)).time;
    for (uint64_t seed = 2; seed <= 6; ++seed) co_await site.fill("g", seed);
    co_await sleep_for(3s);
    co_await site.collect();
    const Catalogue catalogue = co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience);
    store.damage(timeline_key(catalogue.timeline.points.value()));
    EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kDamaged);
    EXPECT_EQ((co_await site.check()).damage.size(), 1U);
    EXPECT_TRUE((co_await site.collect()).problems.empty());
    co_await site.expect_exact(pinned);
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

// The rig's volume takes no orders, so it stands for one whose host is down, and its own writes heal it.
TEST(Damage, ALostSegmentIsHealedUnaskedAndSpoilsNothingOnceItIsBack) {
  for (const int commits_meanwhile : {0, 14}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.collect_by_itself();
      co_await site.create("g", {.keep_all = 10min});
      std::map<std::string, Bytes> lost;
      const KnownPoint early = co_await site.fill("g", 1);
      for (Catalogue now; now.timeline.pages.empty() || now.timeline.open.segments.size() != 1;) {
        co_await site.write("g", 0, "x");
        co_await site.ship("g");
        now = co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience);
        lost = {*store.objects().find(timeline_key(now.timeline.open.segments.back().id))};
      }
      const KnownPoint spoiled = co_await site.point("g");
      for (const auto& [key, content] : lost) store.objects().erase(key);
      for (int i = 0; i < commits_meanwhile; ++i) {
        co_await site.write("g", i, "x");
        co_await site.ship("g");
      }
      co_await sleep_for(3min);
      CollectorStatus status = co_await site.admin.call_any(CollectorStatusRequest{}, kPatience);
      EXPECT_EQ(status.trouble, "");
      const Catalogue catalogue = co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience);
      EXPECT_LT(catalogue.timeline.open.segments.size(), 4U);
      EXPECT_EQ(co_await failure_of(site.expect_exact(co_await site.ship("g"))), ErrorCode::kDamaged);

      co_await site.write("g", 0, noise(kVolumeSize, 2));
      co_await sleep_for(3min);
      co_await site.expect_exact(co_await site.ship("g"));
      co_await site.expect_exact(early);
      EXPECT_EQ(co_await failure_of(site.expect_exact(spoiled)), ErrorCode::kDamaged);
      const SpoiledPoints named = (co_await site.check()).damage.at(0).spoils.at(0);
      EXPECT_TRUE(named.from <= spoiled.time && spoiled.time < named.until);
      store.objects().merge(lost);
      co_await site.expect_exact(spoiled);
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

TEST(Damage, ALossThatOnlyAPinNeedsDoesNotStopCollection) {
  for (const std::string folder : {"packs/", "timelines/"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("gone");
      const auto lost = co_await added_by(site.fill("gone", 1), store, folder);
      const Catalogue pinned = co_await site.admin.call_any(CatalogueRequest{"gone", PinId{1}}, kPatience);
      co_await site.admin.call_any(DeleteGroupRequest{pinned.group}, kPatience);
      co_await site.forget_released_records();
      for (const auto& [key, content] : lost) store.objects().erase(key);
      EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kDamaged);
      EXPECT_TRUE((co_await site.check()).damage.empty());
      co_await site.collect();
      co_await site.create("g", kShort);
      for (uint64_t seed = 2; seed <= 3; ++seed) co_await site.fill("g", seed);
      co_await sleep_for(3s);
      EXPECT_GT((co_await site.collect()).deleted_bytes, kVolumeSize);
    });
  }
}

TEST(Damage, ACheckOrACollectionStoresLostCataloguesAndRostersAgain) {
  for (const bool by_check : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      const KnownPoint point = co_await site.fill("g", 2);
      std::erase_if(store.objects(),
                    [](const auto& object) { return object.first.starts_with("catalogues/"); });
      if (by_check) EXPECT_EQ((co_await site.check()).damage.size(), 1U);
      if (!by_check) co_await site.collect();
      const auto direct = store.attach();
      const Bucket bucket{*direct, site.key};
      for (const Series& series : {roster_series(bucket), catalogue_series(bucket, "g")})
        EXPECT_TRUE((co_await series.survey()).is_whole);
      co_await site.expect_exact(point);
      EXPECT_TRUE((co_await site.check()).damage.empty());
    });
  }
}

}  // namespace
}  // namespace varve::rig
