// A cluster that has lost etcd, and not its journals, adopts its own bucket.
#include "unit/ship/rig.h"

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

}  // namespace
}  // namespace varve::rig
