#include "node/catalogue/records.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

bool is_shipping(const Request& request) {
  return request.what.starts_with("put ") || request.what.starts_with("commit catalogues/") ||
         request.what.find("released") != std::string::npos;
}

// Stops the leader at the given step of one round of shipping, and hands it to `mishap`. Returns false if
// the round has fewer steps.
bool at_step(int step, const std::function<Task<>(Site&, sim::SimStore&, std::string, Gate&)>& mishap) {
  bool reached = false;
  Gate gate;
  simulate(
      [&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
        store.faults().duplicates = 0.3;
        co_await site.create("g");
        std::vector<KnownPoint> points = {co_await site.fill("g", 1)};
        co_await site.write("g", 100, noise(200 * kKiB, 2));
        points.push_back(co_await site.point("g"));
        const std::string leader = co_await site.leader("g");
        int left = step;
        site.hook =
            gate.hook([&](const Request& at) { return at.node == leader && is_shipping(at) && left-- == 0; });
        Scope waiter;
        waiter.spawn([&]() -> Task<> { co_await failure_of(site.ship("g")); });
        co_await sleep_for(2s);
        reached = gate.held.has_value();
        site.hook = {};
        if (!reached) co_return;
        SCOPED_TRACE(gate.held->what + (gate.held->is_done ? ", after" : ", before"));

        // Whatever the store has now is whole.
        co_await site.expect_exact(points[0]);
        const auto refusal = co_await failure_of(site.expect_exact(points[1]));
        EXPECT_TRUE(!refusal || refusal == ErrorCode::kNotRetained);

        co_await mishap(site, store, leader, gate);
        points.push_back(co_await site.fill("g", 3));
        co_await sleep_for(70s);  // Late requests land.
        co_await site.collect();
        for (const KnownPoint& point : points) co_await site.expect_exact(point);
        EXPECT_TRUE((co_await site.check()).damage.empty());
        EXPECT_LT(bytes_under(store, "packs/"), 2 * kVolumeSize + 260 * kKiB) << "an orphan is left";
      },
      step + 1);
  return reached;
}

TEST(Shipping, TheSuccessorGoesOnAfterACrashAtAnyStep) {
  int step = 0;
  while (at_step(step, [](Site& site, sim::SimStore&, std::string leader, Gate&) -> Task<> {
    site.kill(leader);
    co_return;
  }))
    ++step;
  EXPECT_GE(step, 10) << "a pack, a timeline, a commit, a catalogue and a release, each before and after";
}

TEST(Shipping, ANodeThatWakesAtAnyStepChangesNothing) {
  const auto pause = [](Site& site, sim::SimStore& store, std::string leader, Gate& gate) -> Task<> {
    site.machines.at(leader).process.pause();
    co_await site.write("g", 0, noise(4 * kKiB, 4));
    co_await site.ship("g");
    const auto etcd = site.kv.attach();
    const auto direct = store.attach();
    const auto before = (co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value;
    gate.open();
    site.machines.at(leader).process.resume();
    for (int i = 0; i < 100; ++i) {
      co_await sleep_for(20ms);
      const auto record = (co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value;
      EXPECT_GE(record.term, before.term);
      EXPECT_GE(record.catalogue.state.position, before.catalogue.state.position);
    }
    EXPECT_GE((co_await find_catalogue({*direct, site.key}, "g")).sequence, before.catalogue.sequence);
  };
  int step = 0;
  while (at_step(step, pause)) ++step;
  EXPECT_GE(step, 10);
}

// The store is made slow, so that only its round trips count.
TEST(Shipping, ANewLeaderCommitsWithinFourRoundTrips) {
  constexpr Duration kRoundTrip = 2s;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    store.faults().least = store.faults().most = kRoundTrip;
    for (uint64_t round = 0; round < 4; ++round) {
      co_await site.write("g", 0, noise(200 * kKiB, 2 + round));
      const KnownPoint written = co_await site.point("g");
      const std::string leader = co_await site.leader("g");
      site.kill(leader);
      site.start(leader);
      const Instant crashed = now();
      const auto etcd = site.kv.attach();
      while ((co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value.catalogue.state.time <
             written.time)
        co_await sleep_for(50ms);
      EXPECT_LT(to_seconds(now() - crashed), 4.5 * to_seconds(kRoundTrip));
      co_await site.expect_exact(co_await site.ship("g"));
    }
  });
}

// Each leader stores its packs, and dies before it commits them.
TEST(Shipping, ALeaderFetchesWhatTheLastOneStoredUnlessThatOneWasShortLivedToo) {
  for (const int crashes : {1, 2}) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      co_await site.create("g");
      co_await site.fill("g", 1);
      co_await site.write("g", 0, noise(kVolumeSize, 2));
      const KnownPoint written = co_await site.point("g");
      site.hook = [](Request request) -> Task<> {
        if (request.what.starts_with("put timelines/")) co_await sleep_for(1h);
      };
      for (int crash = 1; crash <= crashes; ++crash) {
        co_await failure_of(site.admin.call_leader("g", WaitShippedRequest{.patience = 5s}, 10s));
        const std::string leader = co_await site.leader("g");
        site.kill(leader);
        if (crash == crashes) site.hook = {};
        store.counters().downloaded_bytes = 0;
        site.start(leader);
      }
      co_await site.ship("g");
      EXPECT_EQ(store.counters().downloaded_bytes > kVolumeSize / 2, crashes == 1) << crashes;
      co_await site.expect_exact(written);
    });
  }
}

// So a leader that lasts a few seconds commits more than once.
TEST(Shipping, ABacklogIsCommittedEveryTwoRoundTrips) {
  constexpr Duration kRoundTrip = 2s;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    store.faults().least = store.faults().most = kRoundTrip;
    std::vector<Instant> commits;
    site.hook = [&](Request request) -> Task<> {
      if (request.is_done && request.what == "commit catalogues/g") commits.push_back(now());
      co_return;
    };
    Scope waiters;
    std::vector<KnownPoint> points;
    for (uint64_t round = 0; commits.size() < 10; ++round) {
      co_await site.write("g", round % 32 * 8 * kKiB, noise(8 * kKiB, 2 + round));
      points.push_back(co_await site.point("g"));
      waiters.spawn([&]() -> Task<> { co_await site.ship("g"); });
      co_await sleep_for(kRoundTrip / 4);
    }
    EXPECT_LT(to_seconds(commits[9] - commits[1]) / 8, 2.5 * to_seconds(kRoundTrip));
    co_await waiters.join();
    site.hook = {};
    for (const KnownPoint& point : points) co_await site.expect_exact(point);
  });
}

TEST(Shipping, AHeadStartIsDroppedIfTheOldLeaderCommitsAfterIt) {
  Gate gate;
  simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    co_await site.create("g");
    co_await site.fill("g", 1);
    co_await site.write("g", 0, noise(100 * kKiB, 2));
    const KnownPoint first = co_await site.point("g");
    const std::string leader = co_await site.leader("g");
    site.hook = gate.before("commit catalogues/g");
    co_await gate.reached();
    co_await site.write("g", 50 * kKiB, noise(100 * kKiB, 3));
    const KnownPoint second = co_await site.point("g");

    // Its successor has read etcd and waits for the store, when the old leader's commit arrives.
    store.faults().least = store.faults().most = 5s;
    const auto etcd = site.kv.attach();
    const Epoch term = (co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value.term;
    site.machines.at(leader).process.pause();
    while (co_await site.leader("g") == leader) co_await sleep_for(100ms);
    co_await sleep_for(1s);
    gate.open();
    site.machines.at(leader).process.resume();
    co_await sleep_for(1s);
    const auto record = (co_await load<CatalogueRecord>(*etcd, catalogue_key("g"))).value;
    EXPECT_EQ(record.term, term);
    EXPECT_GE(record.catalogue.state.time, first.time);

    store.faults().least = store.faults().most = 10ms;
    co_await site.ship("g");
    co_await site.expect_exact(first);
    co_await site.expect_exact(second);
  });
}

TEST(Shipping, RidesOutAnEtcdAndAStoreThatFailOftenAndLate) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    simulate(
        [](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
          co_await site.create("g");
          site.kv.faults().errors = 0.05;
          store.faults().errors = 0.03;
          std::vector<KnownPoint> points;
          for (uint64_t round = 0; round < 8; ++round) {
            co_await site.write("g", round * 5000, noise(50 * kKiB, round));
            points.push_back(co_await site.ship("g"));
          }
          store.faults().errors = 0;
          co_await sleep_for(70s);
          for (const KnownPoint& point : points) co_await site.expect_exact(point);
        },
        seed);
  }
}

}  // namespace
}  // namespace varve::rig
