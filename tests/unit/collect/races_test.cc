// Collection against everything else that touches the bucket.
#include "node/catalogue/condemned.h"
#include "node/collect/checker.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

const GroupPolicy kShort{.keep_all = 2s, .keep = {}};

// Leaves the data of seed 1 in the store, with nothing that needs it.
Task<> make_garbage(Site& site) {
  co_await site.create("g", kShort);
  co_await site.fill("g", 1);
  co_await site.fill("g", 2);
  co_await sleep_for(3s);
}

Task<> expect_whole(Site& site) {
  co_await site.expect_exact(co_await site.ship("g"));
  const CheckReport report = co_await site.check();
  EXPECT_TRUE(report.damage.empty()) << report.damage[0].what;
}

bool is_collecting(const Request& request) {
  return request.what.starts_with("commit collection/generation") || request.what.starts_with("list ") ||
         request.what.starts_with("remove ") || request.what.starts_with("put hollowed/");
}

// `garbage_from` is where the dead data begins: from zero a pack is deleted, and otherwise it is hollowed.
void dedup_hit_at_every_step(uint64_t garbage_from, bool collector_dies) {
  int step = 0;
  for (bool reached = true; reached; ++step) {
    Gate gate;
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      store.faults().duplicates = 0.5;
      co_await site.create("g", kShort);
      co_await site.fill("g", 1);
      co_await site.write("g", garbage_from, noise(kVolumeSize - garbage_from, 2));
      co_await site.ship("g");
      co_await sleep_for(3s);
      int left = step;
      site.hook = gate.hook([&](const Request& request) { return is_collecting(request) && left-- == 0; });
      Scope collector;
      collector.spawn([&]() -> Task<> { co_await failure_of(site.collect()); });
      co_await sleep_for(3s);
      site.hook = {};
      reached = gate.held.has_value();
      if (!reached) co_return;
      SCOPED_TRACE(gate.held->what + (gate.held->is_done ? ", after" : ", before"));
      co_await site.fill("g", 1);
      if (collector_dies) site.kill(gate.held->node);
      gate.open();
      co_await collector.join();
      // As a splitter does after a failover.
      if (collector_dies) co_await site.save("g", make_record(RecordKind::kVouch, encode(Vouch{})));
      co_await sleep_for(70s);
      co_await expect_whole(site);
      co_await site.collect();
      co_await expect_whole(site);
      EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 14 / 10);
    });
  }
  EXPECT_GE(step, 8);
}

TEST(Collection, ADedupHitOnADoomedPackSurvivesAtEveryStep) { dedup_hit_at_every_step(0, false); }
TEST(Collection, ADedupHitOnTheDeadPartOfAPackSurvivesAtEveryStep) {
  dedup_hit_at_every_step(64 * kKiB, false);
}
TEST(Collection, ACollectorMayDieAtEveryStep) { dedup_hit_at_every_step(64 * kKiB, true); }

TEST(Collection, ACommitThatWasCheckedBeforeTheSweepFailsAndItsDataIsStoredAgain) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await make_garbage(site);
    co_await site.create("other");
    const LogStatus log = co_await site.admin.call_leader("g", LogStatusRequest{}, kPatience);
    co_await site.admin.call_leader("other", MoveLogRequest{.copies = log.copies}, kPatience);
    co_await site.ship("other");
    co_await site.write("other", 0, noise(kVolumeSize, 1));
    site.hook = gate.before("commit catalogues/other");
    Scope waiter;
    waiter.spawn([&]() -> Task<> { co_await site.ship("other"); });
    co_await gate.reached();
    EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize + 64 * kKiB) << "it should have been a dedup hit";
    const CollectReport report = co_await site.collect();
    EXPECT_GT(report.deleted_bytes + report.hollowed_bytes, kVolumeSize / 4);
    gate.open();
    co_await waiter.join();
    co_await site.expect_exact(co_await site.ship("other"));
  });
}

TEST(Collection, APausedWriterCannotCommitItsSweptPacks) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.ship("g");
    co_await site.write("g", 0, noise(kVolumeSize, 1));
    site.hook = gate.before("put timelines/");
    co_await gate.reached();
    site.machines.at(gate.held->node).process.pause();
    co_await site.ship("g");
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 11 / 10);
    gate.open();
    site.machines.at(gate.held->node).process.resume();
    co_await sleep_for(10s);
    co_await expect_whole(site);
  });
}

TEST(Collection, ACommitOfARetiredWriterFailsAndItsNodeShipsOnUnderAnother) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.ship("g");
    site.hook = gate.before("commit catalogues/g");
    co_await site.write("g", 0, noise(kVolumeSize, 1));
    Scope waiter;
    waiter.spawn([&]() -> Task<> { co_await site.ship("g"); });
    co_await gate.reached();
    co_await sleep_for(10s);  // The writes may be in two batches.
    const auto kv = site.kv.attach();
    Condemned condemned(*kv);
    const std::string pack = std::prev(store.objects().lower_bound("packs0"))->first;
    co_await condemned.retire({parse_pack_key(pack).value().writer});
    std::erase_if(store.objects(), [](const auto& object) { return object.first.starts_with("packs/"); });
    gate.open();
    co_await waiter.join();
    co_await expect_whole(site);
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 11 / 10) << "it should be stored again only once";
  });
}

TEST(Collection, TheCondemnedListKeepsOnlyWritersThatRunOrHaveObjects) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    const PackId swept = parse_pack_key(store.objects().lower_bound("packs/")->first).value();
    for (uint64_t seed = 2; seed <= 12; ++seed) {
      co_await site.restart_each();
      co_await site.fill("g", seed);
    }
    co_await sleep_for(3s);
    for (int twice = 0; twice < 2; ++twice) co_await site.collect();
    const auto kv = site.kv.attach();
    Condemned condemned(*kv);
    co_await condemned.refresh();
    std::set<uint64_t> without_objects = condemned.objects().enrolled;
    for (const auto& [key, content] : store.objects()) {
      if (const auto id = parse_pack_key("packs" + key.substr(key.find('/'))))
        without_objects.erase(id->writer);
    }
    EXPECT_LE(without_objects.size(), site.machines.size());
    EXPECT_FALSE(condemned.objects().enrolled.contains(swept.writer));

    ObjectSet again;
    again.add(swept);
    co_await condemned.add(again);
    for (const PackId id : {swept, PackId{swept.writer, 1000}}) EXPECT_TRUE(condemned.objects().contains(id));
    co_await expect_whole(site);
  });
}

TEST(Collection, ACollectorThatWakesAfterAnotherHasSweptRecordsNoDamage) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    const auto links = site.network.attach({Role::kAdmin, "admin"});
    RpcClient rpc(*links);
    const auto follow = [&] { return rpc.call("n1:1", CollectRequest{.token = 1}, kPatience); };
    store.faults().least = store.faults().most = 2s;
    co_await follow();
    // Or its next renewal would tell it that it has lost its turn.
    site.hook = gate.before("commit collection/turn");
    co_await gate.reached();
    while ((co_await follow()).doing != "marking") {
    }
    co_await sleep_for(200ms);
    site.machines.at("n1").process.pause();
    store.faults() = {};
    co_await site.fill("g", 2);
    co_await sleep_for(3s);
    EXPECT_GT((co_await site.collect()).deleted_bytes, kVolumeSize);
    site.machines.at("n1").process.resume();
    co_await sleep_for(10s);
    EXPECT_EQ(co_await failure_of(follow()), ErrorCode::kDamaged) << "it should have missed the old pack";
    EXPECT_TRUE((co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).damage.empty());
    co_await expect_whole(site);
  });
}

TEST(Collection, KeepsTheBasesOfDeltasAndLittleElse) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    std::string image = noise(kVolumeSize, 1);
    for (size_t version = 0; version < 12; ++version) {
      for (size_t at = version * 40; at < image.size(); at += 4 * kKiB)
        image.replace(at, 20, noise(20, at + version));
      co_await site.write("g", 0, image);
      co_await site.ship("g");
      EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 5 / 2);
      if (version == 1)
        EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 5 / 4) << "it should be a delta";
      co_await sleep_for(3s);
      co_await site.collect();
      co_await expect_whole(site);
    }
    co_await site.write("g", 16 * kKiB, std::string(kVolumeSize - 16 * kKiB, '\0'));
    co_await site.ship("g");
    co_await sleep_for(3s);
    co_await site.collect();
    co_await expect_whole(site);
    EXPECT_LT(bytes_under(store, "packs/"), 100 * kKiB);
  });
}

TEST(Collection, AnOldVersionOfAPackThatLandsAgainIsSweptAndNoKeyIsReused) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    const auto [key, original] = *store.objects().lower_bound("packs/");
    std::map<std::string, Bytes> written;
    store.observe([&](const std::string& put, const std::optional<Bytes>& content) {
      if (content && put.starts_with("packs/"))
        EXPECT_TRUE(written.try_emplace(put, *content).first->second == *content) << put;
    });
    for (uint64_t part = 1; part <= 3; ++part) {
      co_await site.write("g", kVolumeSize - part * 150 * kKiB, noise(150 * kKiB, 1 + part));
      co_await site.ship("g");
      co_await sleep_for(3s);
      for (int twice = 0; twice < 2; ++twice) co_await site.collect();
      EXPECT_FALSE(store.objects().contains(key));
      co_await expect_whole(site);
      co_await store.attach()->put(key, {original}, Urgency::kData);
      co_await expect_whole(site);
    }
    store.observe({});
  });
}

TEST(Collection, AnOldVersionOfAPackStaysIfTheNewOneIsLost) {
  for (const bool is_missing : {true, false}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g", kShort);
      co_await site.fill("g", 1);
      const auto [key, original] = *store.objects().lower_bound("packs/");
      co_await site.write("g", 64 * kKiB, noise(kVolumeSize - 64 * kKiB, 2));
      co_await site.ship("g");
      co_await sleep_for(3s);
      EXPECT_EQ((co_await site.collect()).hollowed_packs, 1U);
      store.objects()[key] = original;
      site.hook = [&](Request request) -> Task<> {
        if (request.what != "list packs/" || !request.is_done) co_return;
        if (is_missing) store.objects().erase(key + ".1");
        if (!is_missing) store.damage(key + ".1", 100);
      };
      co_await site.collect();
      site.hook = {};
      co_await expect_whole(site);
    });
  }
}

TEST(Check, ABaseThatIsRightlyCollectedMeanwhileIsNoDamage) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    const KnownPoint first = co_await site.fill("g", 1);
    const std::string base = store.objects().lower_bound("packs/")->first;
    // One frame copies from the first pack, but only in bytes that are then overwritten.
    co_await site.write("g", 0, first.image.substr(64 * kKiB, 64 * kKiB) + noise(kVolumeSize - 64 * kKiB, 2));
    co_await site.write("g", 0, noise(72 * kKiB, 3));
    co_await site.ship("g");
    co_await sleep_for(3s);
    Gate gate;
    site.hook = gate.before("remove packs/");
    Scope collector;
    collector.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    std::string doing;
    Scope sweeper;
    sweeper.spawn([&]() -> Task<> {
      while (doing != "verifying packs") co_await sleep_for(100us);
      EXPECT_EQ(store.objects().erase(base), 1U);
    });
    Checker checker(bucket, 8 * kMiB, doing);
    co_await checker.run({co_await find_catalogue(bucket, "g")}, true);
    EXPECT_EQ(checker.unreadable_packs().size(), 1U);
    EXPECT_TRUE(checker.report().damage.empty());
    gate.open();
    co_await collector.join();
    site.hook = {};
  });
}

TEST(Collection, TrustsNoListing) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().list_delay = 10min;
    co_await make_garbage(site);
    site.hook = [](Request request) -> Task<> {
      if (request.what.starts_with("list ")) throw Error(ErrorCode::kUnavailable, "no listing");
      co_return;
    };
    EXPECT_EQ(co_await failure_of(site.collect()), ErrorCode::kUnavailable);
    EXPECT_GT(bytes_under(store, "packs/"), 2 * kVolumeSize);
    site.hook = {};
    EXPECT_GT((co_await site.collect()).deleted_bytes, kVolumeSize);
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 11 / 10);
    co_await expect_whole(site);
  });
}

TEST(Collection, PublishesACommittedCatalogueBeforeItSweeps) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await make_garbage(site);
    co_await site.ship("g");
    site.hook = gate.before("put catalogues/");  // The leader commits its thinning, and never publishes it.
    EXPECT_GT((co_await site.collect()).deleted_bytes, kVolumeSize);
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    std::string doing;
    Checker checker(bucket, 8 * kMiB, doing);
    co_await checker.run({co_await find_catalogue(bucket, "g")}, true);
    EXPECT_TRUE(checker.report().damage.empty());
  });
}

TEST(Collection, APinHoldsHistoryUntilItIsReleasedOrNoLongerRenewed) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    const KnownPoint held = co_await site.fill("g", 1);
    co_await site.admin.call_any(CatalogueRequest{"g", PinId{1}, held.time}, kPatience);
    co_await site.fill("g", 2);
    co_await site.admin.call_any(CatalogueRequest{"g", PinId{2}}, kPatience);
    co_await site.fill("g", 3);
    for (int i = 0; i < 10; ++i) {
      co_await sleep_for(1min);
      for (const PinId pin : {PinId{1}, PinId{2}})
        co_await site.admin.call_any(RenewPinRequest{pin}, kPatience);
      co_await site.collect();
    }
    co_await site.expect_exact(held);
    EXPECT_GT(bytes_under(store, "packs/"), 3 * kVolumeSize);
    co_await site.admin.call_any(ReleasePinRequest{PinId{2}}, kPatience);
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), 3 * kVolumeSize);
    co_await site.expect_exact(held);
    co_await sleep_for(2 * kPinLifetime);
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize);
    EXPECT_EQ(co_await failure_of(site.expect_exact(held)), ErrorCode::kNotRetained);
  });
}

TEST(Collection, ABookmarkPinnedDuringThinningIsKeptOrRefused) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    KnownPoint point = co_await site.fill("g", 1);
    point.time = (co_await site.admin.call_leader("g", CreateBookmarkRequest{.name = "b"}, kPatience)).time;
    co_await site.fill("g", 2);
    co_await sleep_for(3s);
    site.hook = gate.before("commit catalogues/g");
    Scope collector;
    collector.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    co_await site.admin.call_leader("g", PinBookmarkRequest{.name = "b"}, kPatience);
    gate.open();
    co_await collector.join();
    co_await site.expect_exact(point);
  });
}

TEST(Collection, RetentionThatIsLengthenedDuringThinningKeepsWhatIsStillThere) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", kShort);
    const KnownPoint point = co_await site.fill("g", 1);
    co_await site.fill("g", 2);
    co_await sleep_for(3s);
    site.hook = gate.before("commit catalogues/g");
    Scope collector;
    collector.spawn([&]() -> Task<> { co_await site.collect(); });
    co_await gate.reached();
    const GroupInfo group = (co_await site.admin.call_any(CatalogueRequest{"g"}, kPatience)).group;
    co_await site.admin.call_any(SetPolicyRequest{group, {.keep_all = 1h}}, kPatience);
    gate.open();
    co_await collector.join();
    co_await site.expect_exact(point);
  });
}

TEST(Collection, AClockThatJumpsForwardExpiresNothing) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 5min, .keep = {}});
    const KnownPoint old = co_await site.fill("g", 1);
    co_await site.fill("g", 2);
    for (auto& [name, machine] : site.machines) {
      machine.process.shift_wall_clock(24h * 400);
      site.kill(name);
    }
    for (auto& [name, machine] : site.machines) site.start(name);
    const KnownPoint jumped = co_await site.fill("g", 3);
    EXPECT_GT(jumped.time - old.time, 24h);
    co_await site.fill("g", 4);
    co_await sleep_for(3min);
    co_await site.collect();
    co_await site.expect_labelled(old);
    co_await site.expect_labelled(jumped);
    co_await sleep_for(10min);
    co_await site.collect();
    EXPECT_EQ(co_await failure_of(site.expect_labelled(old)), ErrorCode::kNotRetained);
    EXPECT_EQ(co_await failure_of(site.expect_labelled(jumped)), ErrorCode::kNotRetained);
  });
}

TEST(Collection, FailoversDoNotHoldExpiryBack) {
  simulate([](Site& site, sim::SimStore&, sim::World&) -> Task<> {
    co_await site.create("g", {.keep_all = 100s});
    co_await site.fill("g", 1);
    const KnownPoint old = co_await site.fill("g", 2);
    for (int i = 0; i < 11; ++i) {
      co_await sleep_for(9500ms);
      const std::string leader = co_await site.leader("g");
      site.kill(leader);
      co_await site.leader("g");
      site.start(leader);
    }
    co_await site.collect();
    EXPECT_EQ(co_await failure_of(site.expect_exact(old)), ErrorCode::kNotRetained);
  });
}

TEST(Collection, TheScrubFindsDamageAndDedupStopsChoosingIt) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.collect_by_itself();
    co_await site.create("g", {.keep_all = 60s});
    co_await site.fill("g", 1);
    const std::string key = store.objects().lower_bound("packs/")->first;
    co_await site.forget_released_records();
    store.damage(key, 100);
    co_await sleep_for(2min);
    const CollectorStatus status = co_await site.admin.call_any(CollectorStatusRequest{}, kPatience);
    EXPECT_EQ(status.damage.at(0).key, key);
    EXPECT_EQ(status.damage.at(0).spoils.at(0).volumes, std::vector<std::string>{"v"});
    co_await site.expect_exact(co_await site.fill("g", 1));
  });
}

}  // namespace
}  // namespace varve::rig
