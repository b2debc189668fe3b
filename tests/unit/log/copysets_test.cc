#include "node/log/copysets.h"

#include <spdlog/spdlog.h>

#include <list>
#include <numeric>

#include "log_cluster.h"

namespace varve {
namespace {

using Zones = std::map<NodeName, std::string>;
using Pairs = std::set<std::set<NodeName>>;

Zones in_racks(size_t nodes, size_t racks, const std::string& prefix = "n") {
  Zones zones;
  for (size_t index = 1; index <= nodes; ++index)
    zones[fmt::format("{}{}", prefix, index)] = fmt::format("rack{}", index % racks);
  return zones;
}

Pairs pairs_of(const Zones& zones) {
  const Copysets sets(zones);
  Pairs pairs;
  for (const auto& [node, zone] : zones) {
    for (const NodeName& partner : sets.partners_of(node)) pairs.insert({node, partner});
  }
  return pairs;
}

TEST(Copysets, EachNodeHasThreePartnersInOtherRacks) {
  for (const auto& [nodes, racks] :
       {std::pair(6, 2), {6, 3}, {12, 1}, {12, 2}, {12, 3}, {12, 12}, {120, 10}}) {
    for (int naming = 0; naming < 30; ++naming) {
      const Zones zones = in_racks(nodes, racks, fmt::format("site{}-", naming));
      const Copysets sets(zones);
      for (const auto& [node, zone] : zones) {
        ASSERT_EQ(sets.partners_of(node).size(), 3) << node << " of " << nodes << " in " << racks;
        for (const NodeName& partner : sets.partners_of(node))
          EXPECT_TRUE(racks == 1 || zones.at(partner) != zone);
      }
      EXPECT_EQ(pairs_of(zones).size(), nodes * 3 / 2);
    }
  }
}

TEST(Copysets, NoNodeIsLeftOutHoweverUnevenTheRacksAre) {
  EXPECT_TRUE(pairs_of({}).empty());
  for (size_t large = 1; large < 12; ++large) {
    for (size_t small = 1; small <= large; ++small) {
      Zones zones = in_racks(large, 1);
      for (const auto& [node, zone] : in_racks(small, 1, "other")) zones[node] = "small";
      const Copysets sets(zones);
      for (const auto& [node, zone] : zones)
        EXPECT_GE(sets.partners_of(node).size(), std::min<size_t>(small, 2));
    }
  }
}

TEST(Copysets, ANewNodeChangesFewPairs) {
  for (size_t nodes = 100; nodes < 120; ++nodes) {
    Pairs ended = pairs_of(in_racks(nodes, 10));
    for (const auto& pair : pairs_of(in_racks(nodes + 1, 10))) ended.erase(pair);
    EXPECT_LE(ended.size(), 15);
  }
}

Task<> begin_in_racks(LogCluster& cluster, const Zones& zones) {
  for (const auto& [node, zone] : zones) {
    co_await cluster.start(node);
    co_await cluster.kv->commit({.changes = {{node_key(node), encode(NodeInfo{node, node + ":1", zone})}}});
  }
  co_await sleep_for(200ms);
}

struct Layout {
  Pairs pairs;
  uint64_t epochs = 0;
  double busiest_over_mean = 0;
};

Task<Layout> look_at(LogCluster& cluster, const Zones& up) {
  Layout layout;
  for (const KvEntry& entry : (co_await cluster.kv->list(std::string(kPlacementPrefix))).entries) {
    const LogSpan open = decode<Placement>(entry.value).open;
    layout.pairs.insert({open.holders.at(0).node, open.holders.at(1).node});
    layout.epochs += epoch_count(open.epoch);
  }
  std::vector<double> rates;
  for (const auto& entry : up)
    rates.push_back((co_await cluster.admin_rpc.call(entry.first + ":1", HealthRequest{}, 1s)).write_rate);
  layout.busiest_over_mean =
      std::ranges::max(rates) / std::reduce(rates.begin(), rates.end()) * static_cast<double>(up.size());
  spdlog::info("{} pairs, {} epochs, and a load of {:.2f}", layout.pairs.size(), layout.epochs,
               layout.busiest_over_mean);
  co_return layout;
}

TEST(Copysets, SkewedGroupsKeepToEighteenPairsAndReturnToThemAfterARackWasDown) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    const Zones zones = in_racks(12, 3);
    co_await begin_in_racks(cluster, zones);
    std::list<TestHost> hosts;
    Scope draining;
    for (size_t index = 0; index < 72; ++index) {
      const std::string group = fmt::format("g{}", index);
      co_await cluster.add_group(group);
      co_await hosts.emplace_back(cluster, "host", group).attach();
      draining.spawn(repeat("draining", 2s, [&cluster, group]() -> Task<> {
        const auto log = co_await cluster.log(group);
        co_await log->release(log->committed());
      }));
    }
    for (size_t index = 0; TestHost & host : hosts)
      host.keep_writing(500ms, static_cast<size_t>(600e3 / std::pow(4 + (index++ * 37 % hosts.size()), 0.9)));
    co_await sleep_for(70s);
    const Layout calm = co_await look_at(cluster, zones);
    EXPECT_TRUE(std::ranges::includes(pairs_of(zones), calm.pairs));
    EXPECT_LT(calm.busiest_over_mean, 1.25);

    Zones survivors = zones;
    const auto lost = {"n3", "n6", "n9", "n12"};
    for (const NodeName node : lost) {
      cluster.kill(node);
      survivors.erase(node);
    }
    co_await sleep_for(40s);
    EXPECT_LT((co_await look_at(cluster, survivors)).busiest_over_mean, 1.25);

    for (const NodeName node : lost) co_await cluster.start(node);
    co_await sleep_for(100s);
    const Layout back = co_await look_at(cluster, zones);
    EXPECT_TRUE(std::ranges::includes(pairs_of(zones), back.pairs));
    EXPECT_LT(back.busiest_over_mean, 1.25);
    co_await sleep_for(25s);
    EXPECT_EQ((co_await look_at(cluster, zones)).epochs, back.epochs);
  };
  simulate(body, 1);
}

TEST(Copysets, ALogStaysWhereAnOperatorHasPutItUntilItsNextEpoch) {
  const auto body = [](LogCluster& cluster) -> Task<> {
    const Zones zones = in_racks(8, 2);
    co_await begin_in_racks(cluster, zones);
    co_await cluster.add_group("g");
    for (int index = 0; index < 12; ++index) co_await cluster.add_group(fmt::format("g{}", index));
    std::vector<NodeName> chosen;
    for (const NodeName other : {"n2", "n4", "n6", "n8"}) {
      if (!pairs_of(zones).contains({"n1", other})) chosen = {"n1", other};
    }
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = chosen}, 5s);
    co_await sleep_for(40s);
    EXPECT_EQ((co_await cluster.status()).copies, chosen);
    cluster.kill("n1");
    co_await cluster.start("n1");
    co_await sleep_for(40s);
    const std::vector<NodeName> copies = (co_await cluster.status()).copies;
    EXPECT_TRUE(pairs_of(zones).contains({copies.begin(), copies.end()}));
  };
  simulate(body, 3);
}

}  // namespace
}  // namespace varve
