// A cluster that has lost etcd, and not its journals, adopts its own bucket.
#include "node/log/placement.h"
#include "unit/ship/rig.h"
#include "world/rescued.h"

namespace varve::rig {
namespace {

// Each write is in another epoch, and none is shipped. The last of `wiped` journals are lost with etcd.
void lose_etcd(uint64_t seed, size_t wiped) {
  const auto test = [&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    std::vector<KnownPoint> points;
    points.push_back(co_await old.fill("g", 1));
    store.faults().down = true;
    for (uint64_t turn = 0; turn < 1 + (seed % 3); ++turn) {
      for (int failovers = turn == 0 ? 0 : 2; failovers > 0; --failovers) {
        const std::string leader = co_await old.leader("g");
        old.kill(leader);
        co_await sleep_for(world.between(100ms, 5s));
        old.start(leader);
        co_await sleep_for(5s);
      }
      co_await old.write("g", 0, noise(20 * kKiB, 2 + turn));
      points.push_back(co_await old.point("g"));
    }
    Site site(world, store);
    for (size_t left = site.machines.size(); auto& [name, machine] : site.machines) {
      old.kill(name);
      site.kill(name);
      if (left-- > wiped) machine.journal.put_back(old.machines.at(name).journal.take_copy());
      site.start(name);
    }
    store.faults().down = false;
    co_await sleep_for(5s);
    const Timestamp unprotected = runtime().wall_time();
    co_await await_job(site.admin, AdoptRequest{}, kPatience);
    const WaitShippedRequest wait{.patience = kPatience, .until = points.back().time};
    co_await site.admin.call_leader("g", wait, 2 * kPatience);
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
    const KnownPoint later{"g", unprotected};
    EXPECT_EQ(co_await failure_of(site.expect_exact(later)), ErrorCode::kInGap);
    co_await site.collect();
    EXPECT_TRUE((co_await site.check()).damage.empty());
  };
  simulate(test, seed);
}

TEST(InheritedTail, HasEverySavedWriteOfEveryEpoch) {
  for (uint64_t seed = 1; seed <= 6; ++seed) lose_etcd(seed, 0);
}

TEST(InheritedTail, OutlastsTheLossOfOneJournalToo) {
  for (uint64_t seed = 1; seed <= 6; ++seed) lose_etcd(seed, 1);
}

TEST(InheritedTail, OfAGroupThatNeverReachedTheBucketIsKeptUnderANewName) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("shipped");
    co_await old.fill("shipped", 1);
    store.faults().down = true;
    co_await old.create("g");
    co_await old.write("g", 0, noise(20 * kKiB, 2));
    KnownPoint point = co_await old.point("g");
    Site site(world, store);
    for (auto& [name, machine] : site.machines) {
      old.kill(name);
      site.kill(name);
      machine.journal.put_back(old.machines.at(name).journal.take_copy());
      site.start(name);
    }
    store.faults().down = false;
    co_await sleep_for(5s);
    const AdoptReport report = co_await await_job(site.admin, AdoptRequest{}, kPatience);
    EXPECT_EQ(report.losses.size(), 1U);
    if (report.losses.empty()) co_return;
    point.group = report.losses.begin()->first;
    const WaitShippedRequest wait{.patience = kPatience, .until = point.time};
    co_await site.admin.call_leader(point.group, wait, 2 * kPatience);
    co_await site.expect_exact(point);
    co_await site.collect();
    EXPECT_TRUE((co_await site.check()).damage.empty());
  });
}

// Only one of the three nodes has started since etcd was lost.
TEST(InheritedTail, IsNotDroppedWhileItsNodesAreDown) {
  for (const bool returns : {false, true}) {
    simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
      co_await old.create("g");
      co_await old.fill("g", 1);
      store.faults().down = true;
      co_await old.write("g", 0, noise(20 * kKiB, 2));
      const KnownPoint point = co_await old.point("g");
      Site site(world, store);
      AdoptRequest request;
      for (auto& [name, machine] : site.machines) {
        site.kill(name);
        request.nodes.push_back(name + ":1");
      }
      for (auto& [name, machine] : site.machines) {
        old.kill(name);
        machine.journal.put_back(old.machines.at(name).journal.take_copy());
      }
      site.start("n3");
      store.faults().down = false;
      co_await sleep_for(5s);
      EXPECT_EQ(co_await failure_of(await_job(site.admin, request, kPatience)), ErrorCode::kFailed);

      if (!returns) {
        request.accepted_losses = {"g"};
        EXPECT_TRUE((co_await await_job(site.admin, request, kPatience)).losses.contains("g"));
        co_return;
      }
      for (const char* name : {"n1", "n2"}) site.start(name);
      co_await sleep_for(5s);
      EXPECT_TRUE((co_await await_job(site.admin, request, kPatience)).losses.empty());
      const WaitShippedRequest wait{.patience = kPatience, .until = point.time};
      co_await site.admin.call_leader("g", wait, 2 * kPatience);
      co_await site.expect_exact(point);
    });
  }
}

// Gives `site` the journals of `old`, and starts only the nodes that are not `absent`.
Task<> take_journals(Site& old, Site& site, std::set<std::string> absent = {}) {
  for (auto& [name, machine] : site.machines) {
    old.kill(name);
    site.kill(name);
    machine.journal.put_back(old.machines.at(name).journal.take_copy());
    if (!absent.contains(name)) site.start(name);
  }
  co_await sleep_for(5s);
}

Task<KnownPoint> write_unshipped(Site& old, sim::SimStore& store) {
  co_await old.create("g");
  co_await old.fill("g", 1);
  store.faults().down = true;
  co_await old.write("g", 0, noise(20 * kKiB, 2));
  co_return co_await old.point("g");
}

Task<std::set<std::string>> holders_of_g(Site& site) {
  const auto kv = site.kv.attach();
  const GroupId id = (co_await load<GroupInfo>(*kv, group_key("g"))).value.id;
  const auto nodes = (co_await load<Placement>(*kv, placement_key(id))).value.open.nodes();
  co_return std::set(nodes.begin(), nodes.end());
}

Task<> expect_adopted_with(Site& site, KnownPoint point) {
  co_await sleep_for(5s);
  EXPECT_TRUE((co_await await_job(site.admin, AdoptRequest{}, kPatience)).losses.empty());
  const WaitShippedRequest wait{.patience = kPatience, .until = point.time};
  co_await site.admin.call_leader("g", wait, 2 * kPatience);
  co_await site.expect_exact(point);
}

TEST(InheritedTail, IsNotDroppedIfItsNodesFallSilentDuringTheAdoption) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    const KnownPoint point = co_await write_unshipped(old, store);
    const std::set<std::string> holders = co_await holders_of_g(old);
    Site site(world, store);
    co_await take_journals(old, site);
    store.faults().down = false;
    // So the node without a copy adopts.
    for (const std::string& name : holders) site.network.cut("admin", name);
    site.hook = [&](Request request) -> Task<> {
      if (request.what != "put owners/1") co_return;
      for (const std::string& name : holders) site.kill(name);
    };
    EXPECT_EQ(co_await failure_of(await_job(site.admin, AdoptRequest{}, kPatience)), ErrorCode::kFailed);
    site.hook = {};
    site.network.heal();
    for (const std::string& name : holders) site.start(name);
    co_await expect_adopted_with(site, point);
  });
}

TEST(InheritedTail, ThatNoGroupCanTakeKeepsNoNodeFromBeingDrained) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    co_await old.create("g");
    for (uint64_t round = 1; round <= 40; ++round) co_await old.fill("g", round);
    store.faults().down = true;
    co_await old.write("g", 0, noise(20 * kKiB, 2));
    const auto direct = store.attach();
    const std::string folder = catalogue_series({*direct, old.key}, "g").folder();
    std::erase_if(store.objects(), [&](const auto& object) { return object.first.starts_with(folder); });
    Site site(world, store);
    co_await take_journals(old, site);
    store.faults().down = false;
    const auto links = site.network.attach({Role::kAdmin, "asker"});
    RpcClient rpc(*links);
    const auto count_held = [&]() -> Task<size_t> {
      co_await sleep_for(20s);
      size_t held = 0;
      for (const auto& [name, machine] : site.machines)
        held += (co_await rpc.call(name + ":1", HealthRequest{}, kPatience)).streams_held;
      co_return held;
    };
    EXPECT_GT(co_await count_held(), 0U);
    co_await await_job(site.admin, AdoptRequest{.accepted_losses = {"g"}}, kPatience);
    EXPECT_EQ(co_await count_held(), 0U);
  });
}

// No node that holds the write has started since etcd was lost, and nothing names them.
TEST(InheritedTail, OfNodesThatReturnAfterTheAdoptionIsRescued) {
  simulate([&](Site& old, sim::SimStore& store, sim::World& world) -> Task<> {
    const KnownPoint point = co_await write_unshipped(old, store);
    const std::set<std::string> holders = co_await holders_of_g(old);
    Site site(world, store);
    co_await take_journals(old, site, holders);
    site.machines.try_emplace("n4", world, "n4");
    site.start("n4");
    store.faults().down = false;
    co_await sleep_for(5s);
    co_await await_job(site.admin, AdoptRequest{}, kPatience);
    co_await sleep_for(1min);
    for (const std::string& name : holders) site.start(name);
    co_await sleep_for(1min);
    const auto direct = store.attach("reader");
    Archive archive({*direct, site.key}, 8 * kMiB);
    Source source(archive, "g");
    EXPECT_TRUE((co_await sim::lay_rescued_over(noise(kVolumeSize, 1), source)).image == point.image);
  });
}

}  // namespace
}  // namespace varve::rig
