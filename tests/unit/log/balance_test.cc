#include <numeric>

#include "log_cluster.h"
#include "node/log/balancer.h"

namespace varve {
namespace {

Task<> keep_draining(LogCluster& cluster, const std::vector<std::string>& groups) {
  co_await repeat("draining", 1s, [&]() -> Task<> {
    for (const std::string& group : groups) co_await cluster.drain(group);
  });
}

Task<uint64_t> epochs(LogCluster& cluster, const std::vector<std::string>& groups) {
  uint64_t sum = 0;
  for (const std::string& group : groups) sum += (co_await cluster.status(group)).epoch.value;
  co_return sum;
}

Task<double> busiest_over_mean(LogCluster& cluster, size_t nodes) {
  std::vector<double> rates;
  for (size_t i = 1; i <= nodes; ++i) {
    rates.push_back(
        (co_await cluster.admin_rpc.call(fmt::format("n{}:1", i), HealthRequest{}, 1s)).write_rate);
  }
  co_return std::ranges::max(rates) / std::reduce(rates.begin(), rates.end()) * static_cast<double>(nodes);
}

TEST(Balance, OneBusyGroupIsNotMovedAround) {
  EXPECT_FALSE(best_move({{{1}, 100e6, {"a", "b"}}},
                         {{"a", {100e6, 100e6, "1"}}, {"b", {100e6, 0, "2"}}, {"c", {0, 0, "3"}}}));
}

TEST(Balance, CopiesStayInDifferentZones) {
  const std::vector<GroupLoad> groups = {{{1}, 10e6, {"a", "b"}}};
  const auto move = best_move(
      groups,
      {{"a", {40e6, 10e6, "1"}}, {"b", {90e6, 10e6, "2"}}, {"c", {0, 0, "1"}}, {"d", {30e6, 10e6, "2"}}});
  EXPECT_EQ(move.value().copies, (std::vector<NodeName>{"a", "d"}));
}

TEST(Balance, AFewBurstyGroupsSettleAndStayWhenTheyStop) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3);
        std::list<TestHost> hosts;
        Scope writing;
        Scope draining;
        std::vector<std::string> groups;
        for (const int share : {62, 38, 29, 26, 24, 21}) {
          groups.push_back(fmt::format("g{}", share));
          co_await cluster.add_group(groups.back());
          TestHost& host = hosts.emplace_back(cluster, "host", groups.back());
          co_await host.attach();
          writing.spawn([&cluster, &host, share]() -> Task<> {
            for (;; co_await sleep_for(cluster.world.between(0ms, 400ms))) host.send(share * 4 * kKiB);
          });
        }
        draining.spawn(keep_draining(cluster, groups));
        co_await sleep_for(60s);
        const uint64_t settled = co_await epochs(cluster, groups);
        co_await sleep_for(150s);
        writing.cancel();
        co_await sleep_for(40s);
        EXPECT_LE(co_await epochs(cluster, groups), settled + 1);
      },
      1);
}

TEST(Balance, UnevenGroupsSpreadOutAndThenStayPut) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        constexpr size_t kNodes = 6;
        constexpr size_t kGroups = 24;
        co_await cluster.begin(kNodes);
        std::list<TestHost> hosts;
        std::vector<std::string> groups;
        for (size_t i = 0; i < kGroups; ++i) {
          groups.push_back(fmt::format("g{}", i));
          co_await cluster.add_group(groups.back());
          co_await cluster.admin.call_leader(groups.back(), MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
          co_await hosts.emplace_back(cluster, "host", groups.back()).attach();
          hosts.back().keep_writing(200ms, (i < 4 ? 200 : 40) * kKiB);
        }
        Scope draining;
        draining.spawn(keep_draining(cluster, groups));
        co_await sleep_for(150s);
        const uint64_t settled = co_await epochs(cluster, groups);
        co_await sleep_for(40s);
        EXPECT_EQ(co_await epochs(cluster, groups), settled);

        EXPECT_LT(co_await busiest_over_mean(cluster, kNodes), 1.25);
        for (const TestHost& host : hosts) EXPECT_LT(host.longest_wait, 100ms);
      },
      1);
}

// Each of three nodes leads 1.2 MB/s. The first ships only 0.7, and the others could ship more.
TEST(Balance, ANodeThatShipsTooSlowlyGivesGroupsAwayAndGetsNoneBack) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    std::list<TestHost> hosts;
    std::vector<std::string> groups;
    for (size_t i = 0; i < 12; ++i) {
      groups.push_back(fmt::format("g{}", i));
      co_await cluster.add_group(groups.back());
      const MoveLogRequest place{
          .copies = {fmt::format("n{}", 1 + (i % 3)), fmt::format("n{}", 1 + ((i + 1 + i / 6) % 3))}};
      co_await cluster.admin.call_leader(groups.back(), place, 5s);
      co_await hosts.emplace_back(cluster, "host", groups.back()).attach();
      hosts.back().keep_writing(200ms, 60'000);
    }
    Scope draining;
    draining.spawn(repeat("draining", 1s, [&]() -> Task<> {
      std::optional<LogStatus> longest;
      for (const std::string& group : groups) {
        const LogStatus log = co_await cluster.status(group);
        if (log.leader != "n1") {
          co_await cluster.drain(group);
        } else if (!longest || log.backlog_bytes > longest->backlog_bytes) {
          longest = log;
        }
      }
      if (longest) co_await cluster.drain(longest->group.name, 700'000);
    }));
    co_await sleep_for(250s);
    const uint64_t settled = co_await epochs(cluster, groups);
    co_await sleep_for(250s);
    EXPECT_EQ(co_await epochs(cluster, groups), settled);
    const NodeHealth slow = co_await cluster.admin_rpc.call("n1:1", HealthRequest{}, 1s);
    EXPECT_LT(slow.fullness(), 0.5);
    EXPECT_GT(slow.led_rate, 200e3);
    for (const TestHost& host : hosts) EXPECT_LT(host.longest_wait, 100ms);
  };
  simulate(body, 1, 128 * kMiB);
}

TEST(Balance, InAnOutageOfTheStoreAllJournalsFillBeforeAnyHostStops) {
  struct StoreIsDown : StoreAccess {
    Contact contact() const override { return Contact::kFails; }
    void keep_trying() override {}
  } store;
  const auto body = [&](LogCluster& cluster) -> Task<> {
    constexpr size_t kNodes = 8;
    co_await cluster.begin(kNodes);
    std::vector<const Journal*> journals;
    for (size_t i = 1; i <= kNodes; ++i) {
      LogCluster::Running& node = *cluster.machine(fmt::format("n{}", i)).running;
      node.logs->watch_store(store);
      journals.push_back(node.journal.get());
    }
    std::list<TestHost> hosts;
    for (size_t i = 1; i <= 24; ++i) {
      co_await cluster.add_group(fmt::format("g{}", i));
      co_await hosts.emplace_back(cluster, "host", fmt::format("g{}", i)).attach();
      hosts.back().keep_writing(500ms, 120 * kKiB / i);
    }
    const auto fullness = [](const Journal* journal) {
      return static_cast<double>(journal->used()) / static_cast<double>(journal->capacity());
    };
    while (fullness(std::ranges::max(journals, {}, fullness)) < 0.92) co_await sleep_for(1s);
    EXPECT_GT(fullness(std::ranges::min(journals, {}, fullness)), 0.75);
  };
  simulate(body, 1, 32 * kMiB);
}

TEST(Balance, AMoveThatMeetsAReleaseIsStillQuick) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    Scope draining;
    for (int move = 0; move < 40; ++move) {
      co_await sleep_for(300ms);
      const auto log = co_await cluster.log();
      draining.spawn([&cluster, log]() -> Task<> {
        co_await sleep_for(cluster.world.between(0ms, 10ms));
        co_await failure_of(log->release(log->committed()));
      });
      const NodeName leader = log->status().leader;
      const MoveLogRequest request{log->group().id, {leader == "n1" ? "n2" : "n1", "n3"}};
      EXPECT_FALSE(co_await failure_of(cluster.admin_rpc.call(leader + ":1", request, 5s)));
    }
    co_await host.stop();
    EXPECT_LT(host.longest_wait, 100ms);
  });
}

TEST(Balance, ALostNodesCopiesSpreadOverTheOthers) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        constexpr size_t kNodes = 8;
        co_await cluster.begin(kNodes);
        std::list<TestHost> hosts;
        for (size_t i = 0; i < 16 * kNodes; ++i) {
          const std::string group = fmt::format("g{}", i);
          co_await cluster.add_group(group);
          co_await hosts.emplace_back(cluster, "host", group).attach();
          hosts.back().keep_writing(200ms, kKiB);
        }
        co_await sleep_for(3s);
        cluster.kill("n8");
        co_await sleep_for(3s);
        EXPECT_LT(co_await busiest_over_mean(cluster, kNodes - 1), 1.25);
      },
      5);
}

}  // namespace
}  // namespace varve
