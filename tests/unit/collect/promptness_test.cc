#include "node/collect/turn.h"
#include "unit/ship/rig.h"
#include "world/known_issue.h"

namespace varve::rig {
namespace {

// Collections take several seconds, and routine ones are nearly always due.
Task<> keep_busy(Site& site, sim::SimStore& store, Scope& tasks) {
  co_await site.collect_by_itself();
  co_await site.create("g", {.keep_all = 10s, .keep = {}});
  store.faults().least = 200ms;
  store.faults().most = 300ms;
  tasks.spawn(repeat("writing", 1s, [&] { return site.write("g", 0, noise(8 * kKiB, runtime().random())); }));
}

TEST(Promptness, AnOrderedCollectionGoesOnElsewhereSoonAfterItsNodeFails) {
  simulate([](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
    Scope tasks;
    co_await keep_busy(site, store, tasks);
    const auto kv = site.kv.attach();
    for (const bool is_killed : {true, false, true, false}) {
      co_await sleep_for(10s);
      std::string doing;
      const Promise<CollectReport> report;
      Scope command;
      command.spawn(deliver(
          await_job(site.admin, CollectRequest{}, kPatience, [&](const std::string& step) { doing = step; }),
          report));
      const auto until_at_work = [&]() -> Task<> {
        for (doing.clear(); doing.empty() || doing == "waiting for its turn";) co_await sleep_for(50ms);
      };
      co_await until_at_work();
      const NodeName node = (co_await load<NodeName>(*kv, "collection/turn")).value;
      is_killed ? site.kill(node) : site.machines.at(node).process.pause();
      const Instant failed = now();
      co_await sleep_for(100ms);
      co_await until_at_work();
      EXPECT_LT(now() - failed, 7500ms);
      is_killed ? site.start(node) : site.machines.at(node).process.resume();
      co_await report.get();
    }
  });
}

TEST(Promptness, ANodeThatHasLostItsTurnStopsItsWork) {
  sim::World world;
  sim::SimKv etcd(world);
  world.run([&]() -> Task<> {
    const auto kv = etcd.attach();
    Turn first(*kv, "turn", "n1");
    Turn second(*kv, "turn", "n2");
    co_await first.take();
    const Promise<bool> kept;
    Scope working;
    working.spawn(deliver(first.use_until_lost([]() -> Task<> { co_await sleep_for(1h); }), kept));
    for (int look = 0; look < 60; ++look, co_await sleep_for(500ms))
      EXPECT_FALSE(co_await second.try_to_take(Turn::kLapsesForPeople));
    co_await second.take(0s);
    EXPECT_FALSE(co_await with_timeout(3s, "stopping", kept.get()));
    EXPECT_EQ((co_await load<NodeName>(*kv, "turn")).value, "n2");
  });
}

// Whichever node has the turn is killed after 3 s of work, and started again.
TEST(KnownIssue, GcTakesMinutesUnderFaults) {
  expect_known_issue("gc has not ended", [](bool do_nodes_fail) {
    simulate([&](Site& site, sim::SimStore& store, sim::World&) -> Task<> {
      Scope tasks;
      co_await keep_busy(site, store, tasks);
      co_await sleep_for(10s);
      const auto kv = site.kv.attach();
      bool has_ended = false;
      std::string doing;
      Scope command;
      command.spawn([&]() -> Task<> {
        co_await await_job(site.admin, CollectRequest{}, kPatience,
                           [&](const std::string& step) { doing = step; });
        has_ended = true;
      });
      for (const Instant deadline = now() + 3min; !has_ended && now() < deadline;) {
        co_await sleep_for(100ms);
        if (!do_nodes_fail || doing.empty() || doing == "waiting for its turn") continue;
        co_await sleep_for(3s);
        const NodeName node = (co_await load<NodeName>(*kv, "collection/turn")).value;
        site.kill(node);
        doing.clear();
        site.start(node);
      }
      EXPECT_TRUE(has_ended) << "gc has not ended";
    });
  });
}

}  // namespace
}  // namespace varve::rig
