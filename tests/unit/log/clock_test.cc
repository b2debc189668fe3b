// A log keeps the time that most nodes agree on.
#include "log_cluster.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"
#include "world/known_issue.h"

namespace varve {
namespace {

TEST(Log, ALeaderThatIsALittleAheadKeepsTheOthersTime) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    const NodeName leader = (co_await cluster.status()).leader;
    cluster.machine(leader).process.shift_wall_clock(80ms);
    co_await sleep_for(3s);
    EXPECT_LT(std::chrono::abs((co_await cluster.status()).state.time - cluster.world.true_time()), 5ms);
    EXPECT_GT((co_await cluster.admin_rpc.call(leader + ":1", HealthRequest{}, 1s)).clock_error, 75ms);
  });
}

TEST(Log, OneWildClockDoesNotMoveTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    co_await host.attach();
    host.keep_writing();
    const NodeName leader = (co_await cluster.status()).leader;
    for (const Duration jump : {24h * 365, -48h * 365}) {
      cluster.machine(leader).process.shift_wall_clock(jump);
      co_await sleep_for(3s);
      cluster.kill(leader);
      co_await cluster.start(leader);
      co_await sleep_for(3s);
      EXPECT_LT(std::chrono::abs((co_await cluster.status()).state.time - cluster.world.true_time()), 10ms);
      EXPECT_GT(
          std::chrono::abs((co_await cluster.admin_rpc.call(leader + ":1", HealthRequest{}, 1s)).clock_error),
          24h);
    }
    co_await host.stop();
    host.expect_all_in(co_await cluster.read_all());
  });
}

TEST(Log, AMinorityOfWrongClocksMovesNoLog) {
  for (const size_t nodes : {12, 41}) {
    simulate(
        [nodes](LogCluster& cluster) -> Task<> {
          co_await cluster.begin(nodes);
          TestHost host(cluster);
          co_await host.attach();
          const NodeName leader = (co_await cluster.status()).leader;
          std::set<NodeName> wrong = {leader};
          while ((wrong.size() + 1) * 2 < nodes)
            wrong.insert(fmt::format("n{}", 1 + cluster.world.below(nodes)));
          for (const NodeName& node : wrong) cluster.machine(node).process.shift_wall_clock(10min);
          for (int second = 0; second < 20; ++second) {
            co_await sleep_for(1s);
            if (second == 10) {
              cluster.kill(leader);
              co_await cluster.start(leader);
            }
            co_await host.write();
          }
          for (size_t number = 1; number <= nodes; ++number) {
            const auto& logs = cluster.machine(fmt::format("n{}", number)).running->logs;
            EXPECT_LT(std::chrono::abs(logs->cluster_time() - cluster.world.true_time()), 10ms);
          }
          const GroupState state = (co_await cluster.status()).state;
          EXPECT_LT(std::chrono::abs(state.time - cluster.world.true_time()), 10ms);
          EXPECT_TRUE(unplaced_times(state).empty());
        },
        2);
  }
}

TEST(Log, OneSlowAnswerBesideManyWrongClocksDoesNotSetTheTime) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(7);
        for (const NodeName node : {"n1", "n2", "n3"}) cluster.machine(node).process.shift_wall_clock(10min);
        cluster.machine("n7").process.set_step_time(3ms);
        for (int round = 0; round < 3; ++round) {
          cluster.kill("n1");
          co_await cluster.start("n1");
          co_await sleep_for(1s);
          const Timestamp time = cluster.machine("n1").running->logs->cluster_time();
          EXPECT_LT(std::chrono::abs(time - cluster.world.true_time()) / 1us, 2000);
        }
      },
      3);
}

// Half a minute that ends with a write.
Task<> pass(TestHost& host, bool is_idle) {
  for (int second = 1; second <= 30; ++second) {
    co_await sleep_for(1s);
    if (!is_idle || second == 30) co_await host.write();
  }
}

TEST(Log, TimesThatMostClocksSteppedOverAreRecorded) {
  for (const bool is_idle : {true, false}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      const Timestamp began = cluster.world.true_time();
      for (const Duration step : {10min, -10min}) {
        for (const NodeName node : {"n1", "n2", "n3"}) cluster.machine(node).process.shift_wall_clock(step);
        co_await pass(host, is_idle);
      }
      const auto mistimed = unplaced_times((co_await cluster.status()).state);
      EXPECT_EQ(mistimed.size(), 1);
      EXPECT_FALSE(mistimed.at(0).contains(began));
      for (const Duration later : {3s, 45s, 620s}) EXPECT_TRUE(mistimed.at(0).contains(began + later));
      EXPECT_FALSE(mistimed.at(0).contains(began + 11min));
    });
  }
}

TEST(Log, ClocksThatGoBackAndReturnLeaveEarlierTimesUsable) {
  for (const bool is_idle : {true, false}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      TestHost host(cluster);
      co_await host.attach();
      const Timestamp began = cluster.world.true_time();
      co_await sleep_for(5s);
      co_await host.write();
      for (const Duration step : {-24h, 24h}) {
        for (const NodeName node : {"n1", "n2", "n3"}) cluster.machine(node).process.shift_wall_clock(step);
        co_await pass(host, is_idle);
      }
      const auto mistimed = unplaced_times((co_await cluster.status()).state);
      EXPECT_EQ(find_outage(mistimed, began), nullptr);
      EXPECT_NE(find_outage(mistimed, began + 20s), nullptr);
    });
  }
}

// A host writes every second to a log on n1 and n2, while clocks step and nodes restart.
struct Spells {
  explicit Spells(LogCluster& in) : cluster(in), host(in) {}

  Task<> begin(size_t count = 3) {
    co_await cluster.begin(count);
    co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
    co_await host.attach();
    before = co_await pass();
  }

  // Returns the true time in the middle of half a minute of writes.
  Task<Timestamp> pass() {
    Timestamp middle;
    for (int second = 0; second < 30; ++second) {
      co_await write();
      if (second == 15) middle = cluster.world.true_time() + 500ms;
      co_await sleep_for(1s);
    }
    co_return middle;
  }

  Task<> write() {
    const Timestamp sent = cluster.world.true_time();
    co_await host.write();
    writes[host.sent] = {sent, cluster.world.true_time()};
  }

  // No time that is served gives a write before it was sent, or lacks one that had been acknowledged.
  Task<> expect_true_labels(bool may_warn = false) {
    const GroupState state = (co_await cluster.status()).state;
    std::vector<Outage> unplaced = unplaced_times(state);
    for (const Outage& stretch : unconfirmed_times(state)) {
      if (may_warn) insert_stretch(unplaced, stretch);
    }
    uint64_t number = 0;
    for (const Record& record : co_await cluster.read_all()) {
      if (record.kind != RecordKind::kWrite || !writes.contains(++number)) continue;
      const auto [sent, acknowledged] = writes.at(number);
      const Timestamp from = std::min(record.time, acknowledged + kTimeTolerance);
      const Timestamp to = std::max(record.time, sent - kTimeTolerance);
      const Outage* refused = find_outage(unplaced, from);
      EXPECT_TRUE(from == to || (refused != nullptr && refused->contains(to - 1ns)))
          << "write " << number << " is labelled " << to_seconds(record.time - sent)
          << " s after it was sent";
    }
  }

  Task<Timestamp> step(Duration by) {
    for (const NodeName& node : nodes) cluster.machine(node).process.shift_wall_clock(by);
    return pass();
  }

  Task<Timestamp> restart(Duration by, Duration down = 1s) {
    for (const NodeName& node : nodes) cluster.kill(node);
    co_await sleep_for(down);
    for (const NodeName& node : nodes) cluster.machine(node).process.shift_wall_clock(by);
    for (const NodeName& node : nodes) co_await cluster.start(node);
    co_return co_await pass();
  }

  Task<bool> refuses(Timestamp time) {
    co_return find_outage(unplaced_times((co_await cluster.status()).state), time) != nullptr;
  }

  LogCluster& cluster;
  TestHost host;
  std::vector<NodeName> nodes = {"n1", "n2", "n3"};
  Timestamp before;
  std::map<uint64_t, std::pair<Timestamp, Timestamp>> writes;
};

void with_spells(const std::function<Task<>(Spells&)>& body, uint64_t seeds = 2) {
  simulate(
      [&](LogCluster& cluster) -> Task<> {
        Spells test(cluster);
        co_await test.begin();
        co_await body(test);
      },
      seeds);
}

TEST(Log, ClocksThatWereWrongSinceARestartAreRefusedOnceTheyAreMended) {
  for (const Duration error : {Duration(10min), Duration(5s), Duration(-20s), Duration(-10min)}) {
    SCOPED_TRACE(to_seconds(error));
    with_spells([&](Spells& test) -> Task<> {
      const Timestamp wrong = co_await test.restart(error, 1min);
      co_await test.step(-error);
      EXPECT_TRUE(co_await test.refuses(wrong));
      EXPECT_FALSE(co_await test.refuses(test.before));
    });
  }
}

TEST(Log, ClocksThatARestartMendsAreRefusedUntilThen) {
  for (const Duration error : {Duration(-10min), Duration(-1000 * 24h), Duration(10min)}) {
    SCOPED_TRACE(to_seconds(error));
    with_spells([&](Spells& test) -> Task<> {
      const Timestamp wrong = co_await test.step(error);
      const Timestamp right = co_await test.restart(-error);
      EXPECT_TRUE(co_await test.refuses(wrong));
      EXPECT_EQ(co_await test.refuses(right), error > 0s);
      EXPECT_FALSE(co_await test.refuses(test.before));
    });
  }
}

TEST(Log, EverySpellOfWrongClocksStaysRefused) {
  for (const auto& [first, second] :
       {std::pair<Duration, Duration>{10min, 10min}, {10min, 1h}, {-1h, -1h}, {5s, -5s}, {-5s, 10min}}) {
    SCOPED_TRACE(fmt::format("{} s, {} s", to_seconds(first), to_seconds(second)));
    const std::vector<Duration> errors = {first, second};
    with_spells([&](Spells& test) -> Task<> {
      std::vector<Timestamp> wrong;
      for (const Duration error : errors) {
        wrong.push_back(co_await test.step(error));
        co_await test.step(-error);
      }
      for (const Timestamp time : wrong) EXPECT_TRUE(co_await test.refuses(time));
      EXPECT_FALSE(co_await test.refuses(test.before));
    });
  }
}

// No outside clock tells the two sides of these steps apart.
TEST(Log, TimesAreRefusedFromAStepAndNotFromWhenItIsNoticed) {
  for (const auto& [step, is_lost] :
       {std::pair<Duration, bool>{100ms, false}, {-400ms, false}, {-20s, false}, {-20s, true}}) {
    SCOPED_TRACE(fmt::format("{} s, {}", to_seconds(step), is_lost));
    with_spells(
        [&](Spells& test) -> Task<> {
          co_await sleep_for(test.cluster.world.below(1000) * 1ms);
          co_await test.write();
          for (const NodeName& node : test.nodes) test.cluster.machine(node).process.shift_wall_clock(step);
          dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(step);  // The host's.
          const Timestamp stepped = test.cluster.world.true_time() + step;
          if (is_lost) test.cluster.kill("n1");
          co_await sleep_for(40s);
          EXPECT_TRUE(co_await test.refuses(stepped + 1ms));
          EXPECT_FALSE(co_await test.refuses(stepped - 3s));
          EXPECT_FALSE(co_await test.refuses(stepped - step + 3s));
        },
        5);
  }
}

TEST(Log, ATimeHasNoVerdictWhileAStepIsUnnoticed) {
  with_spells([](Spells& test) -> Task<> {
    for (const NodeName& node : test.nodes) test.cluster.machine(node).process.shift_wall_clock(-20s);
    const Timestamp stepped = test.cluster.world.true_time() - 20s;
    for (int look = 0; look < 100; ++look, co_await sleep_for(20ms)) {
      const LogStatus status = co_await test.cluster.status();
      EXPECT_TRUE(status.unjudged_after.value_or(Timestamp::max()) <= stepped ||
                  find_outage(unplaced_times(status.state), stepped + 1ms) != nullptr);
    }
    EXPECT_FALSE((co_await test.cluster.status()).unjudged_after);
  });
}

// The host's last frames still show the old time, and it may be mended later than the nodes.
TEST(Log, AHostThatStepsTooLiftsNoRefusalOfTimesThatAreShownTwice) {
  for (const Duration host_is_later_by : {0s, 3s}) {
    with_spells(
        [&](Spells& test) -> Task<> {
          for (const NodeName& node : test.nodes) test.cluster.machine(node).process.shift_wall_clock(-20s);
          const Timestamp stepped = test.cluster.world.true_time() - 20s;
          for (Duration since{}; since < 15s; since += 500ms) {
            if (since == host_is_later_by) dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(-20s);
            co_await test.write();
            if (since >= 2s) EXPECT_TRUE(co_await test.refuses(stepped + 500ms)) << to_seconds(since);
            co_await sleep_for(500ms);
          }
        },
        3);
  }
}

TEST(Log, ABadStepLiftsNoRefusalOfTheCorrectionThatItUndoes) {
  with_spells([](Spells& test) -> Task<> {
    const Timestamp wrong = co_await test.restart(-10s, 1min);
    co_await test.step(10s);
    co_await test.step(-10s);
    EXPECT_TRUE(co_await test.refuses(wrong));
    EXPECT_FALSE(co_await test.refuses(test.before));
  });
}

TEST(Log, AGroupThatIsMadeUnderWrongClocksIsToldOfTheirStep) {
  for (const Duration error : {-10s, 10s}) {
    with_spells([&](Spells& test) -> Task<> {
      co_await test.step(error);
      co_await test.cluster.add_group("new");
      TestHost host(test.cluster, "other", "new");
      co_await host.attach();
      const Timestamp wrong = co_await test.pass();
      co_await test.step(-error);
      co_await host.write();
      EXPECT_NE(find_outage(unplaced_times((co_await test.cluster.status("new")).state), wrong), nullptr);
    });
  }
}

TEST(Log, SlowClocksThatRebootsMendAreRefusedWhoeverLeadsNext) {
  for (const NodeName rebooted : {"n1", "n2"}) {
    with_spells([&](Spells& test) -> Task<> {
      const Timestamp wrong = co_await test.step(-10s);
      const NodeName survivor = rebooted == "n1" ? "n2" : "n1";
      test.cluster.machine(survivor).process.pause();
      test.nodes = {rebooted, "n3"};
      for (const NodeName& node : test.nodes) test.cluster.kill(node);
      co_await sleep_for(1s);
      for (const NodeName& node : test.nodes) test.cluster.machine(node).process.shift_wall_clock(10s);
      for (const NodeName& node : test.nodes) co_await test.cluster.start(node);
      co_await sleep_for(200ms);
      test.cluster.machine(survivor).process.resume();
      co_await test.pass();
      EXPECT_TRUE(co_await test.refuses(wrong));
      EXPECT_FALSE(co_await test.refuses(test.before));
    });
  }
}

TEST(Log, TimesAreRefusedWhileTheOnlyTwoClocksDisagree) {
  for (const Duration error : {Duration(-20s), Duration(-1000 * 24h), Duration(1000 * 24h), Duration(0s)}) {
    SCOPED_TRACE(to_seconds(error));
    with_spells([&](Spells& test) -> Task<> {
      test.cluster.kill("n3");
      test.nodes.pop_back();
      test.cluster.machine("n2").process.shift_wall_clock(error);
      co_await test.restart(0s, 20s);
      const Timestamp disputed = co_await test.pass();
      for (const NodeName& node : test.nodes) {
        const NodeHealth health = co_await test.cluster.admin_rpc.call(node + ":1", HealthRequest{}, 1s);
        EXPECT_EQ(abs(health.clock_error) > 1s, error != 0s);
      }
      const Timestamp labelled = (co_await test.cluster.status()).state.time;
      EXPECT_EQ(co_await test.refuses(labelled), error != 0s);
      co_await test.cluster.start("n3");
      co_await test.pass();
      co_await test.pass();
      EXPECT_FALSE(co_await test.refuses(co_await test.pass()));
      EXPECT_EQ(co_await test.refuses(disputed), error < 0s);  // A tie goes to the earlier clock.
      EXPECT_FALSE(co_await test.refuses(test.before));
      co_await test.expect_true_labels();
    });
  }
}

TEST(Log, OneWallClockThatStepsBesideOneOtherCostsNoTime) {
  for (const NodeName node : {"n1", "n2"}) {
    with_spells([&](Spells& test) -> Task<> {
      test.cluster.kill("n3");
      test.nodes = {node};
      EXPECT_FALSE(co_await test.refuses(co_await test.step(100ms)));
      co_await test.expect_true_labels();
    });
  }
}

Task<> stand_still(sim::Process& process, Duration span) {
  process.pause();
  co_await sleep_for(span);
  process.hold_steady_clock_back(span);
  process.shift_wall_clock(-span);
  process.resume();
}

// The two are too close for the host to tell.
TEST(Log, ADisputeRefusesTimesUntilAThirdNodeShowsThatTheyWereRight) {
  for (const bool is_leaders : {false, true}) {
    with_spells([&](Spells& test) -> Task<> {
      test.cluster.kill("n3");
      const NodeName paused = ((co_await test.cluster.status()).leader == "n1") == is_leaders ? "n1" : "n2";
      co_await stand_still(test.cluster.machine(paused).process, 100ms);
      const Timestamp disputed = co_await test.pass();
      EXPECT_TRUE(co_await test.refuses(disputed));
      co_await test.cluster.start("n3");
      co_await test.pass();
      EXPECT_EQ(co_await test.refuses(disputed), is_leaders);
      co_await test.expect_true_labels();
    });
  }
}

// The third node's first answers take longer than the two clocks differ by, so they fit both.
TEST(Log, AnAnswerThatFitsBothSidesEndsNoDispute) {
  for (const bool is_rival_up : {true, false}) {
    with_spells([&](Spells& test) -> Task<> {
      test.cluster.kill("n3");
      const NodeName leader = (co_await test.cluster.status()).leader;
      sim::Process& rival = test.cluster.machine(leader == "n1" ? "n2" : "n1").process;
      co_await stand_still(test.cluster.machine(leader).process, 50ms);
      const Timestamp disputed = co_await test.pass();
      if (!is_rival_up) rival.pause();
      co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
        if (part == 1) co_return co_await test.cluster.start("n3");
        for (const Instant end = now() + 4s; now() < end; co_await sleep_for(10ms))
          test.cluster.network.back_off("n3", leader, 20ms, 80ms);
      });
      rival.resume();
      co_await test.pass();
      EXPECT_TRUE(co_await test.refuses(disputed));
      EXPECT_FALSE(co_await test.refuses(co_await test.pass()));
      co_await test.expect_true_labels();
    });
  }
}

// No answer is fast enough to place the other clock within the tolerance.
TEST(Log, ADisputeEndsWhenTheLeadersClockIsMendedThoughAnswersAreSlow) {
  with_spells(
      [](Spells& test) -> Task<> {
        test.cluster.kill("n3");
        co_await test.pass();
        test.cluster.network.set_latency(4ms, 12ms);
        sim::Process& leader = test.cluster.machine((co_await test.cluster.status()).leader).process;
        co_await stand_still(leader, 100ms);
        const Timestamp disputed = co_await test.pass();
        leader.shift_wall_clock(100ms);
        EXPECT_FALSE(co_await test.refuses(co_await test.pass()));
        EXPECT_TRUE(co_await test.refuses(disputed));
      },
      5);
}

// A write is sent just before the leader's machine wakes.
Task<> write_as_leader_wakes(Spells& test, Duration span) {
  const NodeName leader = (co_await test.cluster.status()).leader;
  sim::Process& follower = test.cluster.machine(leader == "n1" ? "n2" : "n1").process;
  co_await parallel_for(3, 3, [&](size_t part) -> Task<> {
    if (part == 0) co_return co_await stand_still(test.cluster.machine(leader).process, span);
    co_await sleep_for(span - 10ms);
    if (part == 1) co_return co_await test.write();
    follower.pause();  // So the write arrives before its clock is read.
    co_await sleep_for(200ms);
    follower.resume();
  });
}

TEST(Log, APausedLeaderOfThreeNodesMislabelsNothingAndCostsNoTime) {
  for (const Duration span : {20ms, 300ms, 3000ms}) {
    SCOPED_TRACE(to_seconds(span));
    with_spells([&](Spells& test) -> Task<> {
      co_await write_as_leader_wakes(test, span);
      co_await test.pass();
      EXPECT_TRUE(unplaced_times((co_await test.cluster.status()).state).empty());
      co_await test.expect_true_labels();
    });
  }
}

// They share a machine, so the host's clock is as wrong as that node's.
TEST(Log, AHostThatIsPausedWithANodeGivesNoWrongTime) {
  for (const bool is_leaders : {false, true}) {
    for (const bool is_third_up : {false, true}) {
      with_spells([&](Spells& test) -> Task<> {
        if (!is_third_up) test.cluster.kill("n3");
        const Duration span = is_third_up ? 300ms : 1500ms;
        const NodeName paused = ((co_await test.cluster.status()).leader == "n1") == is_leaders ? "n1" : "n2";
        co_await stand_still(test.cluster.machine(paused).process, span);
        dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(-span);
        co_await test.pass();
        co_await test.expect_true_labels();
      });
    }
  }
}

TEST(Log, APausedLeaderBesideOneNodeMislabelsNothingEvenIfItDiesAtOnce) {
  for (const bool loses_log : {false, true}) {
    with_spells(
        [&](Spells& test) -> Task<> {
          test.cluster.kill("n3");
          const Timestamp earlier = co_await test.pass();
          const NodeName leader = (co_await test.cluster.status()).leader;
          co_await write_as_leader_wakes(test, 15s);
          if (loses_log) {
            test.cluster.kill(leader);
            test.cluster.machine(leader).process.shift_wall_clock(15s);
            co_await test.cluster.start(leader);
          }
          co_await test.pass();
          co_await test.cluster.start("n3");
          co_await test.pass();
          const Timestamp later = co_await test.pass();
          for (const Timestamp time : {earlier, later}) EXPECT_FALSE(co_await test.refuses(time));
          co_await test.expect_true_labels();
        },
        8);
  }
}

// Ends with the write, so the leader has had no round of its own.
Task<> kill_leader_after(Spells& test, std::function<Task<>(sim::Process&)> fault) {
  const NodeName leader = (co_await test.cluster.status()).leader;
  co_await fault(test.cluster.machine(leader).process);
  co_await test.write();
  test.cluster.kill(leader);
  co_await test.pass();
  co_await test.expect_true_labels();
}

TEST(Log, AHostThatIsALittleSlowShowsAShorterPause) {
  with_spells([](Spells& test) -> Task<> {
    auto& host = dynamic_cast<sim::Process&>(runtime());
    host.shift_wall_clock(-40ms);
    co_await test.restart(0s);
    co_await kill_leader_after(test, [](sim::Process& leader) { return stand_still(leader, 30ms); });
  });
}

Task<> stand_still_with_host(sim::Process& leader, Duration span) {
  co_await stand_still(leader, span);
  dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(-span);
}

TEST(Log, ALeaderThatIsPausedWithItsHostAndDiesMislabelsNothing) {
  for (const Duration span : {10ms, 40ms, 300ms}) {
    with_spells(
        [&](Spells& test) -> Task<> {
          co_await kill_leader_after(
              test, [&](sim::Process& leader) { return stand_still_with_host(leader, span); });
        },
        8);
  }
}

TEST(Log, ALeaderThatLeapsAndDiesMislabelsNothing) {
  for (const Duration leap : {20ms, 400ms, 4000ms}) {
    with_spells(
        [&](Spells& test) -> Task<> {
          co_await kill_leader_after(test, [&](sim::Process& leader) -> Task<> {
            leader.hold_steady_clock_back(-leap);
            leader.shift_wall_clock(leap);
            co_return;
          });
        },
        8);
  }
}

// The leader, or every node, is killed before the next write has been answered.
Task<> kill_under_a_write(Spells& test, Duration paused_for, bool kills_all) {
  const NodeName leader = (co_await test.cluster.status()).leader;
  co_await sleep_for(300ms);
  co_await stand_still_with_host(test.cluster.machine(leader).process, paused_for);
  co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
    if (part == 0) co_return co_await test.write();
    co_await sleep_for(test.cluster.world.between(100us, 3ms));
    const std::vector<NodeName> killed = kills_all ? test.nodes : std::vector{leader};
    for (const NodeName& node : killed) test.cluster.kill(node);
    co_await sleep_for(2s);
    for (const NodeName& node : killed) co_await test.cluster.start(node);
  });
  co_await test.pass();
  co_await test.expect_true_labels(kills_all && paused_for > 0s);
}

TEST(Log, AFailoverOrABlackoutUnderAWriteCostsNoTime) {
  for (const bool kills_all : {false, true}) {
    with_spells(
        [&](Spells& test) -> Task<> {
          co_await kill_under_a_write(test, 0s, kills_all);
          const GroupState state = (co_await test.cluster.status()).state;
          EXPECT_TRUE(unplaced_times(state).empty() && unconfirmed_times(state).empty());
        },
        20);
  }
}

TEST(Log, ALeaderThatIsLostAsItWakesWithItsHostMislabelsNothing) {
  for (const Duration span : {40ms, 300ms})
    with_spells([&](Spells& test) { return kill_under_a_write(test, span, false); }, 20);
}

TEST(Log, ABlackoutAsALeaderWakesWithItsHostLeavesNoWrongTimeExact) {
  for (const Duration span : {40ms, 300ms})
    with_spells([&](Spells& test) { return kill_under_a_write(test, span, true); }, 20);
}

TEST(Log, ABlackoutAfterAnAcknowledgedWriteLeavesEveryTimeExact) {
  with_spells(
      [](Spells& test) -> Task<> {
        co_await test.write();
        co_await test.restart(0s);
        EXPECT_TRUE(unconfirmed_times((co_await test.cluster.status()).state).empty());
      },
      20);
}

TEST(Log, ASlowWriteHidesNoPauseFromTheCopy) {
  with_spells(
      [](Spells& test) -> Task<> {
        test.cluster.network.set_latency(60ms, 61ms);
        for (int i = 0; i < 2; ++i) co_await test.write();
        const NodeName leader = (co_await test.cluster.status()).leader;
        co_await sleep_for(test.cluster.world.between(0s, 1s));
        co_await stand_still_with_host(test.cluster.machine(leader).process, 110ms);
        co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
          if (part == 0) co_return co_await test.write();
          co_await sleep_for(150ms);  // The copy's answer is on its way.
          test.cluster.kill(leader);
          test.cluster.network.set_latency(100us, 1ms);
        });
        co_await test.pass();
        co_await test.expect_true_labels();
      },
      8);
}

// The slow writes before let the copy store a label that is early by more than a failover takes.
TEST(Log, AQuickFailoverLeavesNoLabelFurtherOffThanItsWriteTook) {
  with_spells(
      [](Spells& test) -> Task<> {
        const NodeName leader = (co_await test.cluster.status()).leader;
        test.cluster.network.set_latency(40ms, 41ms);
        for (int i = 0; i < 2; ++i) co_await test.write();
        test.cluster.network.set_latency(100us, 200us);
        co_await stand_still_with_host(test.cluster.machine(leader).process, 55ms);
        co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
          if (part == 0) co_return co_await test.write();
          for (const NodeName& node : test.nodes) test.cluster.network.cut(node, leader);
          co_await sleep_for(3ms);
          test.cluster.kill(leader);
          test.cluster.heal();
        });
        const auto [sent, acknowledged] = test.writes.rbegin()->second;
        const Timestamp label = (co_await test.cluster.status()).state.volumes.begin()->second.written_at;
        EXPECT_LE(sent - label, acknowledged - sent + kTimeTolerance);
      },
      8);
}

TEST(Log, ATickAsALeaderWakesHasTheTrueTime) {
  with_spells(
      [](Spells& test) -> Task<> {
        const LogStatus status = co_await test.cluster.status();
        auto& leader = test.cluster.machine(status.leader);
        co_await stand_still_with_host(leader.process, 100ms);
        const Timestamp asked = test.cluster.world.true_time();
        Timestamp time;
        Scope ticking;
        leader.process.enter([&] {
          ticking.spawn(
              [&]() -> Task<> { time = co_await leader.running->logs->find(status.group.id)->tick(); });
        });
        co_await sleep_for(1s);
        EXPECT_GE(time, asked - kTimeTolerance);
      },
      8);
}

// The host and the first `paused` of seven nodes, the copies first, stand still. Just after the next write,
// the first `killed` of them are lost.
void lose_copies_after_a_write(size_t paused, size_t killed, const std::function<Task<>(Spells&)>& check) {
  simulate(
      [&](LogCluster& cluster) -> Task<> {
        Spells test(cluster);
        co_await test.begin(7);
        co_await sleep_for(cluster.world.between(0s, 1s));
        std::vector<NodeName> nodes = (co_await cluster.status()).copies;
        nodes.emplace_back("n3");
        co_await parallel_for(paused, nodes.size(), [&](size_t part) {
          sim::Process& process = cluster.machine(nodes[part]).process;
          return part == 0 ? stand_still_with_host(process, 40ms) : stand_still(process, 40ms);
        });
        co_await test.write();
        nodes.resize(killed);
        for (const NodeName& node : nodes) cluster.kill(node);
        co_await sleep_for(2s);
        for (const NodeName& node : nodes) co_await cluster.start(node);
        co_await test.pass();
        co_await check(test);
      },
      8);
}

TEST(Log, APauseOfAHostAndEveryCopyLeavesNoWrongTimeExact) {
  for (const auto& [paused, killed] : {std::pair<size_t, size_t>{2, 1}, {3, 1}, {2, 2}}) {
    SCOPED_TRACE(fmt::format("{} paused, {} killed", paused, killed));
    lose_copies_after_a_write(paused, killed, [](Spells& test) -> Task<> {
      co_await test.expect_true_labels(true);
      const GroupState state = (co_await test.cluster.status()).state;
      for (const Timestamp time : {test.before, state.time - 20s})
        EXPECT_EQ(find_outage(unconfirmed_times(state), time), nullptr);
    });
  }
}

TEST(Log, ACopyThatOutlivesItsLeaderConfirmsTheLastLabels) {
  for (const bool is_moved : {false, true}) {
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          Spells test(cluster);
          co_await test.begin(5);
          co_await sleep_for(cluster.world.between(0s, 1s));
          co_await test.write();
          const NodeName leader = (co_await cluster.status()).leader;
          const MoveLogRequest move{.copies = {"n4", "n5"}};
          if (is_moved) co_await cluster.admin.call_leader("g", move, 5s);
          if (!is_moved) cluster.kill(leader);
          co_await test.pass();
          EXPECT_TRUE(unconfirmed_times((co_await cluster.status()).state).empty());
        },
        8);
  }
}

TEST(Log, PausedCopiesThatAreCutOffAndThenLostLeaveNoWrongTimeExact) {
  for (const bool are_cut_off : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      Spells test(cluster);
      co_await test.begin(5);
      test.nodes = (co_await cluster.status()).copies;
      for (const NodeName other : {"n1", "n2", "n3", "n4", "n5"}) {
        if (!are_cut_off || std::ranges::count(test.nodes, other) > 0) continue;
        cluster.etcd.cut(other);
        for (const NodeName& copy : test.nodes) cluster.network.cut(copy, other);
      }
      co_await parallel_for(2, 2, [&](size_t part) {
        sim::Process& process = cluster.machine(test.nodes[part]).process;
        return part == 0 ? stand_still_with_host(process, 40ms) : stand_still(process, 40ms);
      });
      for (int second = 0; second < 5; ++second) {
        co_await test.write();
        co_await sleep_for(1s);
      }
      cluster.heal();
      co_await test.restart(0s);
      co_await test.expect_true_labels(true);
      EXPECT_EQ(find_outage(unconfirmed_times((co_await cluster.status()).state), test.before), nullptr);
    });
  }
}

TEST(KnownIssue, PausedMachineMislabelsHistoryIfThePauseIsShorterThanTheWrite) {
  expect_known_issue("is labelled -", [](bool is_short) {
    with_spells(
        [&](Spells& test) -> Task<> {
          test.cluster.network.set_latency(30ms, 31ms);
          for (int i = 0; i < 2; ++i) co_await test.write();
          const NodeName leader = (co_await test.cluster.status()).leader;
          test.cluster.network.set_latency(100us, 1ms);
          co_await stand_still_with_host(test.cluster.machine(leader).process, is_short ? 20ms : 110ms);
          for (const NodeName& node : test.nodes) test.cluster.network.cut(node, leader);
          co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
            if (part == 0) co_return co_await test.write();
            co_await sleep_for(250ms);
            test.cluster.kill(leader);
          });
          co_await test.pass();
          co_await test.expect_true_labels(true);
        },
        8);
  });
}

TEST(KnownIssue, PausedCopiesThatLosePowerAndBootWithRightClocksMislabelHistory) {
  expect_known_issue("is labelled -", [](bool are_mended) {
    simulate([&](LogCluster& cluster) -> Task<> {
      Spells test(cluster);
      co_await test.begin(5);
      co_await sleep_for(cluster.world.between(0s, 1s));
      test.nodes = (co_await cluster.status()).copies;
      co_await parallel_for(2, 2, [&](size_t part) {
        sim::Process& process = cluster.machine(test.nodes[part]).process;
        return part == 0 ? stand_still_with_host(process, 40ms) : stand_still(process, 40ms);
      });
      co_await test.write();
      const Duration mending = are_mended ? 40ms : 0ms;
      dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(mending);
      co_await test.restart(mending);
      co_await test.expect_true_labels(true);
    });
  });
}

TEST(KnownIssue, PausedNodeBesideOneOtherCostsRightTimes) {
  expect_known_issue("a right time is refused", [](bool is_third_down) {
    with_spells([&](Spells& test) -> Task<> {
      if (is_third_down) test.cluster.kill("n3");
      const NodeName follower = (co_await test.cluster.status()).leader == "n1" ? "n2" : "n1";
      co_await stand_still(test.cluster.machine(follower).process, 100ms);
      EXPECT_FALSE(co_await test.refuses(co_await test.pass())) << "a right time is refused";
    });
  });
}

TEST(Log, ALostLeaderWithASlowClockCostsNoEarlierTime) {
  for (const bool is_lost : {false, true}) {
    with_spells([&](Spells& test) -> Task<> {
      LogCluster& cluster = test.cluster;
      for (const NodeName& node : test.nodes) cluster.kill(node);
      cluster.machine("n1").process.shift_wall_clock(-10min);
      for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
      co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 1min);
      co_await test.write();
      if (is_lost) cluster.kill("n1");
      cluster.machine("n1").process.shift_wall_clock(10min);
      co_await cluster.start("n3");
      co_await test.pass();
      EXPECT_FALSE(co_await test.refuses(test.before));
      co_await test.expect_true_labels(true);
    });
  }
}

// The paused node's answer is so slow that its error is less than the round trip.
TEST(Log, ALeaderThatStartsBesideOnePausedNodeMislabelsNothing) {
  with_spells(
      [](Spells& test) -> Task<> {
        LogCluster& cluster = test.cluster;
        for (const NodeName node : {"n1", "n3"}) cluster.kill(node);
        sim::Process& paused = cluster.machine("n2").process;
        paused.pause();
        co_await sleep_for(100ms);
        co_await cluster.start("n1");
        co_await sleep_for(300ms);
        paused.hold_steady_clock_back(380ms);
        paused.shift_wall_clock(-380ms);
        paused.resume();
        co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
        co_await test.write();
        paused.shift_wall_clock(380ms);
        co_await cluster.start("n3");
        const Timestamp later = co_await test.pass();
        for (const Timestamp time : {test.before, later}) EXPECT_FALSE(co_await test.refuses(time));
        co_await test.expect_true_labels();
      },
      4);
}

TEST(Log, APausedLeaderBesideARestartedNodeMislabelsNothing) {
  with_spells(
      [&](Spells& test) -> Task<> {
        test.cluster.kill("n3");
        const Timestamp earlier = co_await test.pass();
        const NodeName leader = (co_await test.cluster.status()).leader;
        const NodeName follower = leader == "n1" ? "n2" : "n1";
        test.cluster.kill(follower);
        co_await stand_still(test.cluster.machine(leader).process, 3s);
        co_await test.cluster.start(follower);
        co_await test.pass();
        co_await test.cluster.start("n3");
        co_await test.pass();
        const Timestamp later = co_await test.pass();
        for (const Timestamp time : {earlier, later}) EXPECT_FALSE(co_await test.refuses(time));
        co_await test.expect_true_labels();
      },
      4);
}

// No node has run through the pause, and the clocks never differ in a round. So it looks like a step of both.
TEST(Log, NorDoesItIfItsHostWasPausedTooAndItsClockIsMendedAtOnce) {
  with_spells(
      [](Spells& test) -> Task<> {
        test.cluster.kill("n3");
        const Timestamp earlier = co_await test.pass();
        const NodeName leader = (co_await test.cluster.status()).leader;
        const NodeName follower = leader == "n1" ? "n2" : "n1";
        sim::Process& paused = test.cluster.machine(leader).process;
        Scope meanwhile;
        meanwhile.spawn([&]() -> Task<> {
          co_await sleep_for(100ms);
          test.cluster.network.cut(follower, leader);
          test.cluster.network.cut(leader, follower);
          test.cluster.kill(follower);
          co_await test.cluster.start(follower);
        });
        co_await stand_still_with_host(paused, 300ms);
        meanwhile.spawn([&]() -> Task<> {
          co_await sleep_for(50ms);
          paused.shift_wall_clock(300ms);
          dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(300ms);
          test.cluster.network.heal();
        });
        co_await test.write();
        co_await meanwhile.join();
        const Timestamp later = co_await test.pass();
        for (const Timestamp time : {earlier, later}) EXPECT_FALSE(co_await test.refuses(time));
        co_await test.expect_true_labels(true);
      },
      8);
}

TEST(Log, APausedFollowerAndAStalledLeaderCostNoTimeForGood) {
  with_spells([&](Spells& test) -> Task<> {
    test.cluster.kill("n3");
    co_await test.pass();
    const NodeName leader = (co_await test.cluster.status()).leader;
    sim::Process& process = test.cluster.machine(leader).process;
    process.pause();
    co_await stand_still(test.cluster.machine(leader == "n1" ? "n2" : "n1").process, 10s);
    process.resume();
    co_await test.pass();
    co_await test.cluster.start("n3");
    co_await test.pass();
    EXPECT_TRUE(unplaced_times((co_await test.cluster.status()).state).empty());
    co_await test.expect_true_labels();
  });
}

TEST(Log, MachinesThatArePausedInTurnCostNoTime) {
  with_spells([](Spells& test) -> Task<> {
    for (const NodeName& node : test.nodes) {
      co_await stand_still(test.cluster.machine(node).process, 4s);
      co_await sleep_for(3s);
      test.cluster.machine(node).process.shift_wall_clock(4s);
      co_await sleep_for(3s);
    }
    co_await test.pass();
    EXPECT_TRUE(unplaced_times((co_await test.cluster.status()).state).empty());
    co_await test.expect_true_labels();
  });
}

Task<> expect_true_time(Spells& test) {
  EXPECT_LT(abs((co_await test.cluster.status()).state.time - test.cluster.world.true_time()), 20ms)
      << "the log has leapt";
}

TEST(Log, ALeapOfOneOfTheOnlyTwoClocksDoesNotTakeTheLogWithIt) {
  for (const Duration leap : {Duration(10s), Duration(1h)}) {
    for (const bool is_leaders : {false, true}) {
      with_spells([&](Spells& test) -> Task<> {
        test.cluster.kill("n3");
        const Timestamp earlier = co_await test.pass();
        const bool does_n1_lead = (co_await test.cluster.status()).leader == "n1";
        sim::Process& process = test.cluster.machine(does_n1_lead == is_leaders ? "n1" : "n2").process;
        process.hold_steady_clock_back(-leap);
        process.shift_wall_clock(leap);
        co_await test.pass();
        if (!is_leaders || leap > 1min) co_await expect_true_time(test);  // The next test has the rest.
        co_await test.cluster.start("n3");
        co_await test.pass();
        const Timestamp later = co_await test.pass();
        EXPECT_LT(abs((co_await test.cluster.status()).state.time - test.cluster.world.true_time()), 20ms);
        for (const Timestamp time : {earlier, later}) EXPECT_FALSE(co_await test.refuses(time));
        co_await test.expect_true_labels();
      });
    }
  }
}

TEST(KnownIssue, LeaderThatLeapsBesideOneNodeAndNoStoreTakesItsLogAlong) {
  expect_known_issue("the log has leapt", [](bool is_short) {
    with_spells([&](Spells& test) -> Task<> {
      test.cluster.kill("n3");
      co_await test.pass();
      const Duration leap = is_short ? 10s : 1h;
      sim::Process& leader = test.cluster.machine((co_await test.cluster.status()).leader).process;
      leader.hold_steady_clock_back(-leap);
      leader.shift_wall_clock(leap);
      co_await test.pass();
      co_await expect_true_time(test);
    });
  });
}

// As on a loaded machine, where a message waits far longer than times are exact to.
TEST(Log, SlowMessagesCostNoTimeAndNoReadings) {
  with_spells([](Spells& test) -> Task<> {
    test.host.keep_writing(20ms);
    for (int stall = 0; stall < 300; ++stall) {
      sim::Process& process = test.cluster.machine(test.nodes[test.cluster.world.below(3)]).process;
      process.pause();
      co_await sleep_for(test.cluster.world.between(5ms, stall % 30 == 0 ? 2s : 300ms));
      process.resume();
      co_await sleep_for(10ms);
    }
    co_await test.host.stop();
    co_await test.pass();
    const GroupState state = (co_await test.cluster.status()).state;
    EXPECT_TRUE(unplaced_times(state).empty());
    EXPECT_LE(state.clock_readings.size(), 4);
  });
}

// After a pause its time is known only to within a slow round trip, and is sharpened later.
TEST(Log, ATimeThatIsSharpenedIsInNoDispute) {
  with_spells(
      [](Spells& test) -> Task<> {
        const NodeName leader = (co_await test.cluster.status()).leader;
        sim::Process& process = test.cluster.machine(leader).process;
        test.cluster.network.set_latency(1ms, 20ms);
        co_await stand_still(process, 260ms);
        co_await test.write();
        co_await sleep_for(1s);
        process.shift_wall_clock(260ms);
        co_await sleep_for(1s);
        const Timestamp later = test.cluster.world.true_time();
        for (int look = 0; look < 60; ++look) {
          co_await sleep_for(300ms);
          EXPECT_FALSE(co_await test.refuses(later));
        }
      },
      20);
}

TEST(Log, AHostWhoseClockRacesOrIsAbsurdCostsNoTime) {
  with_spells([](Spells& test) -> Task<> {
    auto& host = dynamic_cast<sim::Process&>(runtime());
    for (const Duration step : {Duration(10ms), Duration(-200 * 24h), Duration(300 * 24h)}) {
      for (int write = 0; write < 200; ++write) {
        host.shift_wall_clock(step);
        co_await test.write();
        co_await sleep_for(100ms);
      }
    }
    EXPECT_TRUE(unplaced_times((co_await test.cluster.status()).state).empty());
    co_await test.expect_true_labels();
  });
}

class ClusterOf : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Log, ClusterOf, testing::Values(3, 4, 5));

TEST_P(ClusterOf, OneSlowClockReadingDoesNotMoveTheLog) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(GetParam());
    TestHost host(cluster);
    co_await host.attach();
    const LogStatus start = co_await cluster.status();
    cluster.machine(start.leader).process.shift_wall_clock(110ms);
    co_await sleep_for(3s);
    for (size_t number = 1; number <= GetParam(); ++number) {
      const NodeName node = fmt::format("n{}", number);
      if (std::ranges::count(start.copies, node) != 0) continue;
      for (int i = 0; i < 30; ++i) {
        cluster.machine(node).process.pause();
        co_await sleep_for(400ms);
        cluster.machine(node).process.resume();
        co_await sleep_for(30ms);
        co_await host.write();
        EXPECT_LT(std::chrono::abs((co_await cluster.status()).state.time - cluster.world.true_time()), 10ms);
      }
    }
  });
}

}  // namespace
}  // namespace varve
