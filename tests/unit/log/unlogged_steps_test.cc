// All clocks step back while a log has no leader. The store gives no date, so only a machine that ran through
// the step can tell the next leader of it.
#include "log_cluster.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr Duration kStep = 20s;

struct StepBack {
  explicit StepBack(LogCluster& in) : cluster(in), host(in) {}

  // The log is on n1 and n2, and has had a write every second for half a minute.
  Task<> begin() {
    co_await cluster.begin(3);
    for (const NodeName& node : nodes) {
      cluster.kill(node);
      cluster.machine(node).boot = "first";
      co_await cluster.start(node);
    }
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 20s);
    co_await host.attach();
    for (int second = 0; second < 30; ++second) {
      co_await sleep_for(1s);
      co_await host.write();
    }
    ended = cluster.world.true_time();
  }

  void kill(const std::vector<NodeName>& some, const std::vector<NodeName>& rebooted) {
    for (const NodeName& node : some) cluster.kill(node);
    for (const NodeName& node : rebooted) cluster.machine(node).boot = "second";
  }

  void step_nodes() {
    for (const NodeName& node : nodes) cluster.machine(node).process.shift_wall_clock(-kStep);
  }
  static void step_host() { dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(-kStep); }

  Task<> start(std::vector<NodeName> some) {
    for (const NodeName& node : some) co_await cluster.start(node);
    co_await sleep_for(30s);
  }

  Task<> move_about() {
    for (int moves = 0; moves < 3; ++moves) {
      std::vector<NodeName> copies = (co_await cluster.status()).copies;
      std::ranges::reverse(copies);
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = copies}, 5s);
    }
  }

  Task<std::vector<Outage>> refused() { co_return unplaced_times((co_await cluster.status()).state); }

  // Just the times that were labelled, and then shown again.
  Task<> expect_refusal() {
    const std::vector<Outage> times = co_await refused();
    for (const Timestamp time : {ended - kStep + 100ms, ended - 100ms})
      EXPECT_NE(find_outage(times, time), nullptr) << "a time that was shown twice is served";
    for (const Timestamp time : {ended - kStep - 3s, ended + 3s})
      EXPECT_EQ(find_outage(times, time), nullptr);
  }

  LogCluster& cluster;
  TestHost host;
  std::vector<NodeName> nodes = {"n1", "n2", "n3"};
  Timestamp ended;
};

// The outage ends while the clocks show those times again, or after.
void with_outages(const std::function<Task<>(StepBack&, Duration)>& body) {
  for (const Duration outage : {10s, 60s}) {
    SCOPED_TRACE(to_seconds(outage));
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          StepBack test(cluster);
          co_await test.begin();
          co_await body(test, outage);
        },
        2);
  }
}

TEST(UnloggedStep, IsToldByAHost) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    test.kill(test.nodes, test.nodes);
    test.step_nodes();
    StepBack::step_host();
    co_await sleep_for(outage);
    co_await test.start(test.nodes);
    co_await test.expect_refusal();
  });
}

TEST(UnloggedStep, IsToldByAHostThatIsHeardOnlyAfterTheLogHasMoved) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    for (const NodeName& node : test.nodes) test.cluster.network.cut("host", node);
    test.kill(test.nodes, test.nodes);
    test.step_nodes();
    StepBack::step_host();
    co_await sleep_for(outage);
    co_await test.start(test.nodes);
    co_await test.move_about();
    test.cluster.heal();
    co_await sleep_for(30s);
    co_await test.expect_refusal();
  });
}

TEST(UnloggedStep, IsToldByANodeWhoseMachineRanOn) {
  for (const bool is_late : {false, true}) {
    with_outages([&](StepBack& test, Duration outage) -> Task<> {
      test.host.attachment.reset();
      test.kill(test.nodes, {"n1", "n2"});
      test.step_nodes();
      co_await sleep_for(outage);
      co_await test.start(is_late ? std::vector<NodeName>{"n1", "n2"} : test.nodes);
      if (is_late) {
        co_await test.move_about();
        co_await test.start({"n3"});
      }
      co_await test.expect_refusal();
    });
  }
}

TEST(UnloggedStep, IsToldByANodeThatTakesOverLate) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    test.host.attachment.reset();
    for (const NodeName& node : test.nodes) test.cluster.etcd.cut(node);
    test.kill({"n1"}, {"n1"});
    test.step_nodes();
    co_await sleep_for(outage);
    test.cluster.heal();
    co_await sleep_for(30s);
    co_await test.expect_refusal();
  });
}

TEST(UnloggedStep, OfTheWitnessAloneCostsNoTime) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    test.kill(test.nodes, {});
    test.cluster.machine("n1").process.shift_wall_clock(-kStep);
    StepBack::step_host();
    co_await sleep_for(outage);
    co_await test.start(test.nodes);
    EXPECT_TRUE((co_await test.refused()).empty());
  });
}

TEST(UnloggedStep, ThatGoesBackOverNoLabelCostsNoTime) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    test.kill(test.nodes, {});
    co_await sleep_for(kStep + 15s);
    test.step_nodes();
    StepBack::step_host();
    co_await sleep_for(outage);
    co_await test.start(test.nodes);
    EXPECT_TRUE((co_await test.refused()).empty());
  });
}

// Its monotonic clock has begun anew, and may show anything.
TEST(UnloggedStep, IsNotInferredFromWhatAnotherMachineKept) {
  with_outages([](StepBack& test, Duration outage) -> Task<> {
    test.kill(test.nodes, test.nodes);
    for (const NodeName& node : test.nodes) test.cluster.machine(node).process.hold_steady_clock_back(-1h);
    co_await sleep_for(outage);
    co_await test.start(test.nodes);
    EXPECT_TRUE((co_await test.refused()).empty());
  });
}

}  // namespace
}  // namespace varve
