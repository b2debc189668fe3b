// What upkeep downloads, what it rewrites at which prices, and the node beside the bucket.
#include <gmock/gmock.h>

#include "node/collect/economy.h"
#include "node/collect/hollow.h"
#include "node/collect/last_look.h"
#include "node/collect/upkeep_node.h"
#include "unit/collect/flapping_disk.h"
#include "unit/collect/packs.h"

namespace varve::rig {
namespace {

TEST(Prices, AreReadAsTheyAreWrittenAndBadOnesAreRefused) {
  const Prices some = parse_prices("download = 0, minimum=90d");
  EXPECT_EQ(some, (Prices{.download = 0, .minimum = 90 * 24h}));
  for (const Prices& prices : {some, Prices(), kFreeStore})
    EXPECT_EQ(parse_prices(format_prices(prices)), prices);
  for (const char* text : {"", "cheap", "storage", "storage=", "storage=-1", "storage=nan", "storage=1e999",
                           "storage=$1", "storage=0,02", "egress=1", "minimum=soon"})
    EXPECT_THROW(parse_prices(text), Error) << text;
}

TEST(Economy, WaitsLongerForDearDownloadsShortRetentionAndAMinimumStorageTime) {
  Economy usual{Prices()};
  EXPECT_EQ(usual.highest_share(), 0.2);
  EXPECT_EQ(Economy().highest_share(), 1);
  EXPECT_EQ((Economy{{.download = 0, .minimum = 90 * 24h}}).highest_share(), 0.24);
  EXPECT_FALSE(usual.pays(0.1, 20e3)) << "the requests cost more";
  usual.allow_for({.keep = {{24h, 360 * 24h}}});
  EXPECT_EQ(usual.highest_share(), 0.75);
}

TEST(Economy, HoldsRoutineCollectionsBackAndNotOrderedOnes) {
  for (const double download : {0.0, 100.0}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      site.prices = {.download = download, .writes = 0, .reads = 0};
      co_await site.collect_by_itself();
      const KnownPoint point = co_await make_sparse_packs(site);
      co_await sleep_for(1min);
      EXPECT_EQ(bytes_under(store, "packs/") < 2 * kVolumeSize, download == 0);
      co_await site.collect();
      EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize);
      co_await site.expect_exact(point);
    });
  }
}

TEST(Economy, AnOrderedCollectionHollowsABaseThatARoutineOneFoundTooDear) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    site.prices = {.download = 100};
    co_await site.collect_by_itself();
    co_await site.create("g", kShort);
    co_await site.fill("g", 1);
    const std::string image = (co_await site.point("g")).image;
    for (uint64_t at = 0; at < kVolumeSize; at += 64 * kKiB) {
      std::string page = image.substr(at, 8 * kKiB);
      for (size_t index = 0; index < page.size(); index += 512) ++page[index];
      co_await site.write("g", at, page + noise(56 * kKiB, at + 2));
    }
    co_await site.ship("g");
    co_await sleep_for(1min);
    EXPECT_GT(bytes_under(store, "packs/"), kVolumeSize * 18 / 10);
    co_await site.collect();
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 13 / 10);
    co_await site.expect_exact(co_await site.ship("g"));
  });
}

TEST(InPlace, ACollectionWaitsForNoListing) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const KnownPoint point = co_await make_sparse_packs(site);
    store.faults().list_delay = 1h;
    store.faults().verifies_in_place = true;
    const Instant began = now();
    co_await site.collect();
    EXPECT_LT(now() - began, 10s);
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
    co_await site.expect_exact(point);
  });
}

TEST(InPlace, LosesNothingHoweverOftenTheStoreLosesAndRegainsItsDisk) {
  for (uint32_t schedule = 0; schedule < 2 * FlappingDisk::kSchedules; ++schedule) {
    SCOPED_TRACE(schedule);
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      const KnownPoint point = co_await make_sparse_packs(site);
      store.faults().list_delay = 30s;
      store.faults().verifies_in_place = true;
      {
        const FlappingDisk disk(site, store, schedule);
        co_await failure_of(site.collect());
        EXPECT_TRUE(disk.has_flapped());
      }
      co_await site.expect_exact(point);
    });
  }
}

TEST(InPlace, ALastLookAtSoundPacksDownloadsNoFrame) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const GroupPolicy policy{.keep_all = 1s, .keep = {{2s, 24h}}};
    co_await site.create("g");
    for (uint64_t round = 0; round < 5; ++round, co_await sleep_for(2s)) co_await site.fill("g", round);
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    const Catalogue catalogue = co_await find_catalogue(bucket, "g");
    const Retention plan = plan_retention(policy, catalogue.state, {}, catalogue.state.time + 1min, {});
    for (const bool can : {false, true}) {
      store.faults().verifies_in_place = can;
      store.counters().downloaded_bytes = 0;
      EXPECT_TRUE((co_await take_last_look(bucket, {catalogue, policy, plan, 64 * kMiB})).damage.empty());
      EXPECT_EQ(store.counters().downloaded_bytes < kVolumeSize / 2, can);
    }
  });
}

TEST(LastLook, DownloadsDeltasAndTheirBasesOnceAndFindsRotInABase) {
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    const GroupPolicy policy{.keep_all = 1s, .keep = {{2s, 24h}}};
    co_await site.create("g");
    const auto bases = co_await added_by(site.fill("g", 1), store, "packs/");
    for (uint64_t round = 0; round < 12; ++round, co_await sleep_for(2s)) {
      const std::string image = (co_await site.point("g")).image;
      for (uint64_t at = 0; at < kVolumeSize; at += 16 * kKiB)
        co_await site.write("g", at, noise(64, at + round) + image.substr(at + 64, (8 * kKiB) - 64));
      co_await site.ship("g");
    }
    const auto direct = store.attach();
    const Bucket bucket{*direct, site.key};
    const Catalogue catalogue = co_await find_catalogue(bucket, "g");
    const Retention plan = plan_retention(policy, catalogue.state, {}, catalogue.state.time + 1min, {});
    const LastLookRequest request{catalogue, policy, plan, kVolumeSize};  // So that no cache holds the bases.
    store.counters().downloaded_bytes = 0;
    EXPECT_TRUE((co_await take_last_look(bucket, request)).damage.empty());
    EXPECT_LT(store.counters().downloaded_bytes, 2 * store.stored_bytes());
    store.damage(bases.begin()->first, 100);
    const LastLook look = co_await take_last_look(bucket, request);
    EXPECT_GT(look.damage.at(parse_pack_key(bases.begin()->first).value()).stand_ins.size(), 6U);
  });
}

TEST(InPlace, TheScrubSaysHowItCheckedAndFindsRot) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    store.faults().verifies_in_place = true;
    co_await site.collect_by_itself();
    co_await site.create("g", kShort);
    const auto packs = co_await added_by(site.fill("g", 1), store, "packs/");
    co_await site.forget_released_records();
    co_await sleep_for(20min);
    const Scrubbed scrubbed = (co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).scrubbed;
    EXPECT_GT(scrubbed.read_bytes, 0U);
    EXPECT_GT(scrubbed.in_place_bytes, 8 * scrubbed.read_bytes);
    store.damage(packs.begin()->first, 100);
    co_await sleep_for(1min);
    EXPECT_EQ((co_await site.admin.call_any(CollectorStatusRequest{}, kPatience)).damage.size(), 1U);
  });
}

// Its frames are in strips. The end of each copies from its start, and the second is dead.
TEST(Hollowing, DownloadsOnlyTheStripsThatItKeeps) {
  sim::World world;
  sim::SimStore store(world);
  world.run([&]() -> Task<> {
    const auto client = store.attach();
    const Bucket bucket{*client, {1}};
    const PackId pack{1, 1};
    constexpr uint32_t kLiterals = kMiB;
    constexpr uint32_t kLength = kLiterals + 5000;
    std::vector<SealedFrame> frames;
    std::string content;
    for (uint32_t index = 0; index < 3; ++index) {
      const Bytes literals(noise(kLiterals, index));
      Frame frame{.literals = literals};
      frame.add({.length = kLiterals});
      frame.add({.start = kLiterals, .length = 5000, .from = 65'000, .source = Step::kSelf});
      const PackRange range{pack, index * kLength, kLength};
      frames.push_back({range, {}, {flatten(seal_frame(bucket.key, range, frame, 1))}});
      content.append(literals.text()).append(literals.text().substr(65'000, 5000));
    }
    co_await client->put(pack_key(pack), assemble_pack(bucket.key, frames), Urgency::kData);
    Cells wanted;
    std::vector<Piece> pieces;
    for (const uint32_t offset : {0U, 500'001U, kLiterals + 100, (3 * kLength) - 4000}) {
      wanted.add(offset, 4000);
      pieces.push_back({pack, offset, 4000, piece_checksum(Bytes(content.substr(offset, 4000)))});
    }
    const auto fetched = co_await HollowPack::fetch(bucket, pack, 0, &wanted);
    EXPECT_LT(store.counters().downloaded_bytes, fetched.value().size() / 20);
    store.objects() = {{pack_key(pack, 1), flatten(co_await fetched.value().hollow(wanted))}};
    PackReader reader(*client, bucket.key);
    const std::vector<Bytes> read = co_await reader.read(pieces);
    for (size_t index = 0; index < pieces.size(); ++index)
      EXPECT_TRUE(read[index].text() == content.substr(pieces[index].offset, 4000));
  });
}

class UpkeepMachine {
 public:
  UpkeepMachine(Site& site, sim::SimStore& store, sim::World& world) : process(world.add_process("upkeep")) {
    site.upkeep_node = "upkeep:1";
    process.enter([&] { life_.spawn(live(site, store)); });
  }
  ~UpkeepMachine() { kill(); }

  void kill() {
    process.enter([&] { life_.cancel(); });
    process.resume();
  }

  void restart(Site& site, sim::SimStore& store) {
    kill();
    process.enter([&] { life_.spawn(live(site, store)); });
  }

  sim::Process& process;

 private:
  static Task<> live(Site& site, sim::SimStore& store) {
    const auto network = site.network.attach({Role::kNode, "upkeep"});
    HookedStore bucket(store.attach("upkeep"), "upkeep", site.hook);
    const UpkeepNode node({bucket, site.key}, 8 * kMiB, network->listen(site.upkeep_node));
    co_await sleep_for(1000h);
  }

  Scope life_;
};

TEST(UpkeepNode, RewritesForTheNodesOnlyWhileItAnswersFromTheirBucket) {
  for (const std::string_view state : {"well", "dead", "paused", "on a copy", "read-only"}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      SCOPED_TRACE(state);
      sim::SimStore copy(world);
      UpkeepMachine upkeep(site, state == "on a copy" ? copy : store, world);
      co_await site.restart_each();
      const KnownPoint point = co_await make_sparse_packs(site);
      copy.objects() = store.objects();
      if (state == "dead") upkeep.kill();
      if (state == "paused") upkeep.process.pause();
      site.hook = [&](Request request) -> Task<> {
        if (state == "read-only" && request.node == "upkeep" && request.what.starts_with("put doctor/"))
          throw Error(ErrorCode::kDenied, "AccessDenied");
        if (puts_a_version(request)) EXPECT_EQ(request.node == "upkeep", state == "well");
        if (request.what.starts_with("remove")) EXPECT_NE(request.node, "upkeep");
        co_return;
      };
      EXPECT_GT((co_await site.collect()).hollowed_packs, 0U);
      site.hook = {};
      const CollectorStatus status = co_await site.admin.call_any(CollectorStatusRequest{}, kPatience);
      EXPECT_EQ(status.upkeep_node_trouble.empty(), state == "well");
      EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
      co_await site.expect_exact(point);
    });
  }
}

TEST(UpkeepNode, ThatCannotStorePacksDoesNotUseUpTheirVersions) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    const UpkeepMachine upkeep(site, store, world);
    co_await site.restart_each();
    const KnownPoint point = co_await make_sparse_packs(site);
    std::set<char> versions;
    site.hook = [&](Request request) -> Task<> {
      if (request.node != "upkeep" || !puts_a_version(request)) co_return;
      versions.insert(request.what.back());
      throw Error(ErrorCode::kDenied, "AccessDenied");
    };
    for (uint32_t round = 0; round <= kMaxPackVersion; ++round) {
      co_await failure_of(site.collect());
      co_await sleep_for(1min);
    }
    site.hook = {};
    EXPECT_THAT(versions, testing::AllOf(testing::Contains('1'), testing::Each(testing::Le('2'))));
    EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
    co_await site.expect_exact(point);
  });
}

TEST(UpkeepNode, ThatRestartsOnAnotherBucketLosesItsProof) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    sim::SimStore other(world);
    UpkeepMachine upkeep(site, store, world);
    const auto network = site.network.attach({Role::kNode, "asker"});
    const auto ours = store.attach("asker");
    RpcClient rpc(*network);
    UpkeepClient client(rpc, {*ours, site.key}, site.upkeep_node);
    co_await sleep_for(1s);
    EXPECT_TRUE(co_await client.is_usable());
    upkeep.restart(site, other);
    co_await sleep_for(10s);
    EXPECT_FALSE(co_await client.ask(VerifyPacksRequest{ObjectSet().encode()}));
    EXPECT_THAT(client.trouble(), testing::HasSubstr("not yet shown"));
    co_await sleep_for(1min);
    EXPECT_FALSE(co_await client.is_usable());
    EXPECT_THAT(client.trouble(), testing::HasSubstr("another bucket"));
  });
}

// Its upload is held up while the nodes go on without it, or while another cluster adopts the bucket.
TEST(UpkeepNode, HarmsNothingWhenItWakesLongAfter) {
  for (const bool is_adopted : {false, true}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
      UpkeepMachine upkeep(site, store, world);
      co_await site.restart_each();
      const KnownPoint point = co_await make_sparse_packs(site);
      Gate gate;
      site.hook = gate.hook(puts_a_version);
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 0) co_return void(co_await site.collect());
        co_await gate.reached();
        upkeep.process.pause();
      });
      EXPECT_EQ(gate.held.value().node, "upkeep");
      std::optional<Site> adopter;
      Site& owner = is_adopted ? adopter.emplace(world, store) : site;
      if (is_adopted) co_await await_job(owner.admin, AdoptRequest{}, kPatience);
      co_await owner.collect();
      gate.open();
      upkeep.process.resume();
      co_await sleep_for(10min);
      EXPECT_EQ((co_await failure_of(site.collect())).has_value(), is_adopted);
      for (int twice = 0; twice < 2; ++twice) co_await owner.collect();
      EXPECT_TRUE((co_await owner.check()).damage.empty());
      EXPECT_LT(bytes_under(store, "packs/"), kVolumeSize * 12 / 10);
      co_await site.expect_exact(point);
      site.hook = {};
    });
  }
}

}  // namespace
}  // namespace varve::rig
