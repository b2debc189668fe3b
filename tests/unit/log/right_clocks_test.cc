// While the clocks agree, no fault and no slowness costs a time.
#include "log_cluster.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

using Fault = std::function<Task<>(LogCluster&, LogStatus, std::vector<NodeName> others)>;

// Each node's clock is slewed to and fro, up to 8 ms from the true time.
Task<> skew_clocks(LogCluster& cluster, size_t count) {
  co_await parallel_for(count, count, [&](size_t index) -> Task<> {
    const NodeName node = fmt::format("n{}", index + 1);
    sim::Process& process = cluster.machine(node).process;
    for (Duration lead{}; true;) {
      const Duration aim = cluster.world.between(0s, 16ms) - 8ms;
      do {
        const Duration slew = std::clamp<Duration>(aim - lead, -50us, 50us);
        process.shift_wall_clock(slew);
        process.hold_steady_clock_back(-slew);
        lead += slew;
        co_await sleep_for(100ms);
      } while (lead != aim);
    }
  });
}

// `fault` strikes a log again and again, under writes, on a quick network and on a slow one.
void expect_no_refused_time(const Fault& fault) {
  for (const size_t count : {3, 4, 5}) {
    for (const auto& setting : {std::pair{1ms, false}, {20ms, false}, {1ms, true}, {20ms, true}}) {
      const Duration latency = setting.first;
      const bool has_skew = setting.second;
      SCOPED_TRACE(fmt::format("{} nodes, {} ms, skew: {}", count, latency / 1ms, has_skew));
      simulate(
          [&](LogCluster& cluster) -> Task<> {
            co_await cluster.begin(count);
            cluster.network.set_latency(100us, latency);
            Scope clocks;
            if (has_skew) clocks.spawn(skew_clocks(cluster, count));
            co_await sleep_for(15s);
            TestHost host(cluster);
            co_await host.attach();
            host.keep_writing(1ms);
            for (int round = 0; round < 5; ++round) {
              co_await sleep_for(cluster.world.between(1s, 2s));
              const LogStatus status = co_await cluster.status();
              std::vector<NodeName> others;
              for (size_t number = 1; number <= count; ++number) others.push_back(fmt::format("n{}", number));
              std::erase_if(others, [&](auto& node) { return std::ranges::count(status.copies, node) > 0; });
              co_await sleep_for(cluster.world.between(0s, 20ms));
              co_await fault(cluster, status, others);
            }
            co_await host.stop();
            const GroupState state = (co_await cluster.status()).state;
            EXPECT_TRUE(unplaced_times(state).empty());
            EXPECT_TRUE(unconfirmed_times(state).empty());
          },
          2);
    }
  }
}

Task<> restart(LogCluster& cluster, std::vector<NodeName> nodes) {
  for (const NodeName& node : nodes) cluster.kill(node);
  co_await sleep_for(cluster.world.between(10ms, 2s));
  for (const NodeName& node : nodes) co_await cluster.start(node);
}

TEST(RightClocks, ALeadersDeathCostsNoTime) {
  expect_no_refused_time([](LogCluster& cluster, LogStatus status, std::vector<NodeName>) {
    return restart(cluster, {status.leader});
  });
}

TEST(RightClocks, APlannedMoveCostsNoTime) {
  expect_no_refused_time([](LogCluster& cluster, LogStatus status, std::vector<NodeName> others) -> Task<> {
    const MoveLogRequest move{.copies = {others.front(), status.copies.back()}};
    co_await cluster.admin.call_leader("g", move, 10s);
  });
}

TEST(RightClocks, TheDeathOfEveryCopyCostsNoTime) {
  expect_no_refused_time([](LogCluster& cluster, LogStatus status, std::vector<NodeName>) {
    return restart(cluster, status.copies);
  });
}

// Of five nodes, too few are left to bear a clock out.
TEST(RightClocks, AFailoverBesideStalledNodesCostsNoTime) {
  expect_no_refused_time([](LogCluster& cluster, LogStatus status, std::vector<NodeName> others) -> Task<> {
    others.pop_back();
    for (const NodeName& node : others) cluster.machine(node).process.pause();
    co_await sleep_for(3s);
    cluster.kill(status.leader);
    co_await sleep_for(3s);
    for (const NodeName& node : others) cluster.machine(node).process.resume();
    co_await cluster.start(status.leader);
  });
}

}  // namespace
}  // namespace varve
