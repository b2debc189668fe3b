// One node is far slower than the others, and still answers.
#include <list>

#include "base/util/defer.h"
#include "log_cluster.h"
#include "node/log/outlier_check.h"

namespace varve {
namespace {

// Groups that each take a small write every 50 ms or so.
class Estate {
 public:
  explicit Estate(LogCluster& in) : cluster(in) {}

  Task<> begin(size_t node_count, size_t group_count, GroupPolicy policy = {}) {
    co_await cluster.begin(node_count, policy);
    for (size_t index = 1; index <= node_count; ++index) nodes.push_back(fmt::format("n{}", index));
    for (size_t index = 0; index < group_count; ++index) {
      const std::string group = index == 0 ? "g" : fmt::format("g{}", index);
      if (index > 0) co_await cluster.add_group(group, policy);
      co_await hosts_.emplace_back(cluster, "host", group).attach();
      tasks_.spawn(keep_writing(hosts_.back()));
      tasks_.spawn(repeat("draining", 10s, [this, group]() -> Task<> { co_await cluster.drain(group); }));
    }
    co_await sleep_for(2s);
  }

  // Of the writes that end within `span` from now.
  Task<Duration> longest_wait_in(Duration span) {
    for (TestHost& host : hosts_) host.longest_wait = {};
    co_await sleep_for(span);
    co_return std::ranges::max_element(hosts_, {}, &TestHost::longest_wait)->longest_wait;
  }

  std::vector<Placement> placements() const {
    std::vector<Placement> all;
    for (const auto& [key, entry] : std::map(cluster.etcd.snapshot().entries)) {
      if (key.starts_with(kPlacementPrefix)) all.push_back(decode<Placement>(entry.value));
    }
    return all;
  }

  size_t groups_on(const NodeName& node) const {
    return std::ranges::count_if(placements(),
                                 [&](const Placement& one) { return one.open.is_held_by(node); });
  }

  uint64_t epochs() const {
    uint64_t sum = 0;
    for (const Placement& one : placements()) sum += epoch_count(one.open.epoch);
    return sum;
  }

  // Such as "n1 disk".
  Task<std::vector<std::string>> slow_parts() {
    std::vector<std::string> parts;
    for (const NodeName& node : nodes) {
      const NodeHealth health = co_await cluster.admin_rpc.call(node + ":1", HealthRequest{}, 5s);
      if (health.slow_part) parts.push_back(fmt::format("{} {}", node, health.slow_part->name()));
    }
    co_return parts;
  }

  // For 100 ms in each `period`.
  Task<> keep_stalling(NodeName node, Duration period) {
    sim::SimDisk& disk = cluster.machine(node).disk;
    const Defer mend([&] { disk.set_sync_time(100us, 1ms); });
    while (true) {
      for (Duration left = 100ms; left > 0s; left -= 10ms, co_await sleep_for(10ms))
        disk.set_sync_time(left, left);
      disk.set_sync_time(100us, 1ms);
      co_await sleep_for(period - 100ms);
    }
  }

  // As a quota does.
  Task<> keep_starving(NodeName node) {
    sim::Process& process = cluster.machine(node).process;
    const Defer mend([&] { process.resume(); });
    while (true) {
      process.pause();
      co_await sleep_for(80ms);
      process.resume();
      co_await sleep_for(20ms);
    }
  }

  LogCluster& cluster;
  std::vector<NodeName> nodes;
  size_t write_size = 512;

 private:
  Task<> keep_writing(TestHost& host) {
    for (;; co_await sleep_for(cluster.world.between(0ms, 100ms))) co_await host.write(write_size);
  }

  std::list<TestHost> hosts_;
  Scope tasks_;
};

struct Fault {
  const char* name;
  const char* part;
  std::function<Task<>(Estate&, NodeName)> inflict;  // Until it is cancelled.
};

Task<> thin_link(Estate& estate, NodeName node) {
  estate.write_size = 8 * kKiB;
  estate.cluster.network.limit_rate(node, 500e3);
  const Defer mend([&] { estate.cluster.network.limit_rate(node, 0); });
  co_await sleep_for(1h);
}

const Fault kFaults[] = {
    {"DiskStallsOften", "disk",
     [](Estate& estate, NodeName node) { return estate.keep_stalling(node, 150ms); }},
    {"DiskStallsEachSecond", "disk",
     [](Estate& estate, NodeName node) { return estate.keep_stalling(node, 1s); }},
    {"ProcessorIsStarved", "processor", &Estate::keep_starving},
    {"LinkIsThin", "link", thin_link},
};

class Grey : public testing::TestWithParam<Fault> {};

TEST_P(Grey, LogsLeaveOneSuchNodeAndItReturnsOnlyWhenMended) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        Estate estate(cluster);
        const size_t nodes = cluster.world.chance(0.5) ? 3 : 7;
        co_await estate.begin(nodes, 4 * nodes);
        // Each log leaves, and may then move into a copyset.
        const uint64_t epochs_after = estate.epochs() + (2 * estate.groups_on("n2"));
        Scope fault;
        fault.spawn(GetParam().inflict(estate, "n2"));
        EXPECT_GT(co_await estate.longest_wait_in(5s), 50ms);
        EXPECT_EQ(estate.groups_on("n2"), 0);
        for (int look = 0; look < 8; ++look) {
          EXPECT_LT(co_await estate.longest_wait_in(5s), 10ms);
          EXPECT_EQ(co_await estate.slow_parts(), std::vector{fmt::format("n2 {}", GetParam().part)});
        }
        EXPECT_LE(estate.epochs(), epochs_after);
        co_await cluster.add_group("new");
        EXPECT_EQ(estate.groups_on("n2"), 0);

        fault.cancel();
        co_await sleep_for(36s);
        EXPECT_TRUE((co_await estate.slow_parts()).empty());
        co_await cluster.add_group("newer");
        EXPECT_GT(estate.groups_on("n2"), 0);
      },
      3);
}

TEST_P(Grey, NothingMovesIfAllNodesOrMostAreSo) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        Estate estate(cluster);
        co_await estate.begin(4, 16);
        const uint64_t epochs = estate.epochs();
        Scope faults;
        for (size_t index = cluster.world.below(2); index < estate.nodes.size(); ++index) {
          faults.spawn(GetParam().inflict(estate, estate.nodes[index]));
          co_await sleep_for(cluster.world.between(0ms, 300ms));
        }
        co_await sleep_for(20s);
        faults.cancel();
        co_await sleep_for(6s);
        EXPECT_TRUE((co_await estate.slow_parts()).empty());
        EXPECT_EQ(estate.epochs(), epochs);
      },
      4);
}

INSTANTIATE_TEST_SUITE_P(Faults, Grey, testing::ValuesIn(kFaults),
                         [](const auto& test) { return test.param.name; });

TEST(Outliers, IdleNodesShowThatTheirDisksStallToo) {
  simulate([](LogCluster& cluster) -> Task<> {
    Estate estate(cluster);
    co_await estate.begin(9, 1);
    for (int index = 0; index < 9; ++index) co_await cluster.add_group(fmt::format("idle{}", index));
    Scope faults;
    for (const NodeName& node : estate.nodes) faults.spawn(estate.keep_stalling(node, 700ms));
    co_await sleep_for(20s);
    EXPECT_TRUE((co_await estate.slow_parts()).empty());
    for (const NodeName& node : estate.nodes)
      EXPECT_GT((co_await cluster.admin_rpc.call(node + ":1", HealthRequest{}, 1s)).delays.disk, 25ms);
  });
}

TEST(Outliers, AStallNowAndThenMovesNothing) {
  simulate([](LogCluster& cluster) -> Task<> {
    Estate estate(cluster);
    co_await estate.begin(3, 3);
    const uint64_t epochs = estate.epochs();
    for (int stall = 0; stall < 8; ++stall, co_await sleep_for(3s)) {
      cluster.machine("n2").process.pause();
      co_await sleep_for(300ms);
      cluster.machine("n2").process.resume();
    }
    EXPECT_EQ(estate.epochs(), epochs);
  });
}

TEST(Outliers, AtMostAThirdOfTheNodesStepAside) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        Estate estate(cluster);
        co_await estate.begin(6, 12);
        Scope faults;
        for (size_t index = 0; index < 4; ++index, co_await sleep_for(6s))
          faults.spawn(estate.keep_stalling(estate.nodes[index], 150ms));
        EXPECT_EQ(co_await estate.slow_parts(), (std::vector<std::string>{"n1 disk", "n2 disk"}));
      },
      2);
}

TEST(Outliers, ANodeThatRelapsesStaysAsideLonger) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        Estate estate(cluster);
        co_await estate.begin(3, 1);
        for (const Duration probation : {30s, 120s}) {
          co_await race(estate.keep_starving("n2"), sleep_for(6s));
          co_await sleep_for(probation);
          EXPECT_EQ((co_await estate.slow_parts()).size(), 1);
          co_await sleep_for(6s);
          EXPECT_TRUE((co_await estate.slow_parts()).empty());
        }
      },
      1);
}

TEST(Outliers, ASlowNodeKeepsACopyThatNoOtherCanTake) {
  simulate([](LogCluster& cluster) -> Task<> {
    Estate estate(cluster);
    co_await estate.begin(4, 3, {.copies = 3});
    cluster.kill("n4");
    estate.nodes.pop_back();
    co_await sleep_for(1s);
    const uint64_t epochs = estate.epochs();
    co_await race(estate.keep_stalling("n2", 150ms), sleep_for(15s));
    EXPECT_EQ((co_await estate.slow_parts()).size(), 1);
    EXPECT_EQ(estate.groups_on("n2"), 3);
    EXPECT_EQ(estate.epochs(), epochs);
  });
}

TEST(Outliers, ANodeIsNotBlamedForItsOwnLoad) {
  const std::vector others(4, NodeHealth{.write_rate = 50e6, .delays = {1ms, 2ms, 1ms}});
  const Delays own{.processor = 1ms, .disk = 100ms};
  EXPECT_EQ(find_slow_part(own, 70e6, others).value().part, NodePart::kDisk);
  EXPECT_FALSE(find_slow_part(own, 200e6, others));
}

TEST(Outliers, ADiskIsNotBlamedForItsProcessor) {
  const std::vector others(4, NodeHealth{.delays = {80ms, 2ms, 1ms}});
  EXPECT_FALSE(find_slow_part({.processor = 80ms, .disk = 100ms}, 0, others));
}

}  // namespace
}  // namespace varve
