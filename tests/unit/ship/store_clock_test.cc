// The store's clock and a host's, as witnesses of a spell in which all nodes' clocks were wrong.
#include "stored/format/clock_readings.h"
#include "unit/ship/rig.h"

namespace varve::rig {
namespace {

struct Errors {
  Duration nodes{};
  Duration store{};
  Duration host{};
};

class Witnesses {
 public:
  Witnesses(Site& site, sim::SimStore& store, sim::World& world) : site_(site), store_(store), world_(world) {
    site.store_clock = [this] {
      return store_.faults().down ? Timestamp{} : world_.true_time() + errors_.store;
    };
  }

  void set_store_down(bool is_down) { store_.faults().down = is_down; }

  void slow_down(Duration least, Duration most) { site_.network.set_latency(least, most); }

  void lose_host() {
    for (const auto& [name, machine] : site_.machines) site_.network.cut("host", name);
  }

  void step_to(Errors errors) {
    for (auto& [name, machine] : site_.machines)
      machine.process.shift_wall_clock(errors.nodes - errors_.nodes);
    dynamic_cast<sim::Process&>(runtime()).shift_wall_clock(errors.host - errors_.host);
    errors_ = errors;
  }

  Task<> restart_with(Errors errors, Duration idle = 5s) {
    for (const auto& [name, machine] : site_.machines) site_.kill(name);
    co_await sleep_for(30s);
    step_to(errors);
    for (const auto& [name, machine] : site_.machines) site_.start(name);
    co_await sleep_for(idle);
  }

  Task<> move_log() {
    const NodeName leader = (co_await site_.admin.call_leader("g", LogStatusRequest{}, kPatience)).leader;
    MoveLogRequest move;
    for (const auto& [name, machine] : site_.machines) {
      if (name != leader) move.copies.push_back(name);
    }
    co_await site_.admin.call_leader("g", move, kPatience);
  }

  // Both clocks of every node stand still.
  Task<> pause_machines(Duration span) {
    for (auto& [name, machine] : site_.machines) machine.process.pause();
    co_await sleep_for(span);
    for (auto& [name, machine] : site_.machines) machine.process.hold_steady_clock_back(span);
    step_to({.nodes = errors_.nodes - span});
    for (auto& [name, machine] : site_.machines) machine.process.resume();
  }

  Task<> check_while_nodes_stall(Duration span) {
    for (auto& [name, machine] : site_.machines) machine.process.pause();
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) co_return co_await site_.save("g", make_record(RecordKind::kChecked, encode(Checked{})));
      co_await sleep_for(span);
      for (auto& [name, machine] : site_.machines) machine.process.resume();
    });
  }

  // The node that has no copy is killed. Later, both clocks of the leader jump ahead.
  Task<> leap_beside_one_node(Duration leap) {
    const LogStatus status = co_await site_.admin.call_leader("g", LogStatusRequest{}, kPatience);
    for (const auto& [name, machine] : site_.machines) {
      if (std::ranges::count(status.copies, name) == 0) site_.kill(name);
    }
    co_await work();
    sim::Process& leader = site_.machines.at(status.leader).process;
    leader.hold_steady_clock_back(-leap);
    leader.shift_wall_clock(leap);
  }

  // Returns the true time in the middle of it.
  Task<Timestamp> work(Duration span = 40s) {
    const Timestamp began = world_.true_time();
    while (world_.true_time() < began + span) {
      co_await site_.write("g", 0, noise(100, runtime().random()));
      co_await sleep_for(1s);
    }
    co_return began + span / 2;
  }

  Task<GroupState> state() {
    co_return (co_await site_.admin.call_leader("g", LogStatusRequest{}, kPatience)).state;
  }
  Task<bool> holds_readers() {
    co_return (co_await site_.admin.call_leader("g", LogStatusRequest{}, kPatience))
        .unjudged_after.has_value();
  }
  Task<bool> refuses(Timestamp time) {
    co_return find_outage(unplaced_times(co_await state()), time) != nullptr;
  }

  struct Answer {
    bool is_served = true;
    bool has_waited = false;
    bool is_exact = false;
  };

  // What a reader gets through the cluster.
  Task<Answer> ask_for(Point point) {
    const auto direct = store_.attach("reader");
    Archive archive({*direct, site_.key}, 8 * kMiB);
    Source source(archive, "g", &site_.admin);
    const Instant began = now();
    Answer answer;
    try {
      const Timestamp time = co_await resolve_point(source, point);
      answer.is_exact = caveats_of(source, point, time).warnings.empty();
    } catch (const Error& error) {
      const std::string_view why = error.what();
      EXPECT_TRUE(why.starts_with("the nodes' clocks") || why.starts_with("that time is unconfirmed")) << why;
      answer.is_served = false;
    }
    answer.has_waited = now() - began > 300ms;
    co_return answer;
  }

  // The nodes restart, and two writes show the host's clock from both sides. Returns the log's time then.
  Task<Timestamp> restart_and_write(Errors errors, int writes = 2) {
    co_await restart_with(errors, 0s);
    for (int i = 0; i < writes; ++i) co_await site_.write("g", 0, noise(100, runtime().random()));
    co_return (co_await state()).time;
  }

  // Another host, with the same clock as the first, writes to the group for so long.
  Task<> work_beside(Duration span, std::string group = "g") {
    const auto network = site_.network.attach({Role::kHost, "second"});
    RpcClient rpc(*network);
    ClusterClient client(rpc, {"n1:1", "n2:1", "n3:1"});
    const AttachRequest request{.volume = "w", .size = kVolumeSize, .session = {1}};
    Attachment attachment(client, co_await client.call_leader(group, request, kPatience));
    co_await attachment.wait_until_saved(attachment.append(make_record(RecordKind::kSynced)));
    for (const Instant end = now() + span; now() < end; co_await work(1s))
      co_await attachment.wait_until_saved(attachment.append(make_write(0, Bytes(noise(100, 1)))));
  }

  // It has no host, and another leader than "g".
  Task<> add_group_elsewhere(std::string group) {
    co_await site_.admin.call_any(CreateGroupRequest{{GroupId{runtime().random() | 1}, group}}, kPatience);
    while (true) {
      const NodeName leader = co_await site_.leader(group);
      if (leader != co_await site_.leader("g")) co_return;
      co_await move_log();
    }
  }

  Task<> leave_copies_alone_among_five() {
    for (const char* name : {"n4", "n5"}) {
      site_.machines.try_emplace(name, world_, name);
      site_.start(name);
    }
    co_await work(5s);
    const LogStatus status = co_await site_.admin.call_leader("g", LogStatusRequest{}, kPatience);
    for (const auto& [name, machine] : site_.machines) {
      if (std::ranges::count(status.copies, name) == 0) site_.kill(name);
    }
  }

  // Returns the state that the store alone has then.
  Task<GroupState> ship() {
    co_await site_.ship("g");
    const auto direct = store_.attach("reader");
    Archive archive({*direct, site_.key}, 8 * kMiB);
    Source source(archive, "g");
    co_return (co_await source.catalogue())->state;
  }

  // The nodes start with these clocks, and the group is made under them.
  Task<> begin(Errors errors = {}) {
    co_await restart_with(errors);
    co_await site_.create("g");
  }

 private:
  Site& site_;
  sim::SimStore& store_;
  sim::World& world_;
  Errors errors_;
};

void with_witnesses(const std::function<Task<>(Witnesses&)>& body) {
  simulate([&](Site& site, sim::SimStore& store, sim::World& world) -> Task<> {
    Witnesses test(site, store, world);
    co_await body(test);
    for (const auto& [name, machine] : site.machines) site.kill(name);
  });
}

TEST(StoreClock, ShowsASpellThatOneRestartBeganAndAnotherEnded) {
  for (const Duration error : {15s, -15s}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp before = co_await test.work(90s);
      co_await test.restart_with({.nodes = error});
      const Timestamp wrong = co_await test.work();
      co_await test.restart_with({});
      const Timestamp after = co_await test.work();
      EXPECT_TRUE(co_await test.refuses(wrong));
      for (const Timestamp right : {before, after}) EXPECT_FALSE(co_await test.refuses(right));
    });
  }
}

TEST(StoreClock, ShowsThatAGroupWasMadeUnderWrongClocks) {
  for (const bool is_step_seen : {true, false}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      // A step shows which clock has moved, even if the host's was as wrong.
      co_await test.begin({.nodes = -10s, .host = is_step_seen ? -10s : 0s});
      const Timestamp wrong = co_await test.work();
      if (is_step_seen) test.step_to({});
      if (!is_step_seen) co_await test.restart_with({});
      const Timestamp after = co_await test.work();
      EXPECT_TRUE(co_await test.refuses(wrong));
      EXPECT_FALSE(co_await test.refuses(after));
    });
  }
}

TEST(StoreClock, ThatIsALittleOffStillShowsASpell) {
  for (const bool is_step_seen : {true, false}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin({.nodes = -20s, .store = 3s});
      const Timestamp wrong = co_await test.work();
      if (is_step_seen) test.step_to({.store = 3s});
      if (!is_step_seen) co_await test.restart_with({.store = 3s});
      const Timestamp after = co_await test.work();
      EXPECT_TRUE(co_await test.refuses(wrong));
      EXPECT_FALSE(co_await test.refuses(after));
    });
  }
}

TEST(StoreClock, ThatIsMendedJustBeforeAMoveRefusesNothing) {
  for (const Duration error : {10s, -6s}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      co_await test.work(90s);
      test.step_to({.store = error, .host = error});
      co_await test.work(60s);
      test.step_to({.host = error});
      co_await test.work(8s);
      co_await test.move_log();
      co_await test.work();
      EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
    });
  }
}

TEST(StoreClock, ThatIsMendedBeforeTheNodesShowsTheirWholeSpell) {
  for (const Duration error : {10s, -10s}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp before = co_await test.work(90s);
      co_await test.restart_with({.nodes = error, .store = error});
      const Timestamp wrong = co_await test.work(60s);
      test.step_to({.nodes = error});
      co_await test.work(60s);
      co_await test.restart_with({});
      const Timestamp after = co_await test.work();
      EXPECT_TRUE(co_await test.refuses(wrong));
      for (const Timestamp right : {before, after}) EXPECT_FALSE(co_await test.refuses(right));
    });
  }
}

TEST(StoreClock, AndAHostsRefuseASpellOfEveryNodeWhileItLasts) {
  for (const Duration error : {3s, -3s}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp before = co_await test.work();
      co_await test.restart_with({.nodes = error});
      EXPECT_TRUE(co_await test.refuses(co_await test.work()));
      EXPECT_FALSE(co_await test.refuses(before));
    });
  }
}

TEST(StoreClock, AndAHostsShowASmallErrorBetweenTwoRestarts) {
  for (const Duration error : {1900ms, 1000ms, -1000ms, 300ms, -300ms, 50ms, -50ms}) {
    SCOPED_TRACE(to_seconds(error));
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp before = co_await test.work();
      co_await test.restart_with({.nodes = error});
      const Timestamp wrong = co_await test.work();
      co_await test.restart_with({});
      const Timestamp after = co_await test.work();
      for (const Duration by : {-20s, 0s, 18s}) EXPECT_TRUE(co_await test.refuses(wrong + by));
      for (const Timestamp right : {before, after}) EXPECT_FALSE(co_await test.refuses(right));
    });
  }
}

TEST(StoreClock, IsHeardBeforeATimeThatTheHostsDisputeIsServed) {
  for (const Duration error : {-300ms, 300ms, -1900ms, 15000ms, -15000ms}) {
    for (const bool counts_back : {false, true}) {
      SCOPED_TRACE(to_seconds(error));
      with_witnesses([&](Witnesses& test) -> Task<> {
        co_await test.begin();
        co_await test.work();
        const Timestamp time = co_await test.restart_and_write({.nodes = error});
        EXPECT_FALSE((co_await test.ask_for(counts_back ? Point(Duration(1us)) : Point(time))).is_served);
      });
    }
  }
}

TEST(StoreClock, ClearsATimeThatOnlyAWrongHostDisputes) {
  for (const Duration error : {-300ms, 300ms, 15000ms}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp time = co_await test.restart_and_write({.host = error});
      EXPECT_FALSE((co_await test.ask_for(Latest{})).has_waited);
      EXPECT_TRUE((co_await test.ask_for(time)).is_served);
      EXPECT_TRUE((co_await test.ask_for(time - 1s)).is_exact);  // In the outage.
      for (int i = 0; i < 20; ++i) {
        const auto answer = co_await test.ask_for(co_await test.work(1s));
        EXPECT_TRUE(answer.is_exact && !answer.has_waited);
      }
    });
  }
}

TEST(StoreClock, DoesNotOutvoteSeveralHosts) {
  for (const Duration error : {-5000ms, -900ms, 900ms, 5000ms}) {
    SCOPED_TRACE(to_seconds(error));
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin({.nodes = error, .store = error});
      const Timestamp before = co_await test.work();
      co_await test.work_beside(20s);
      const Timestamp during = (co_await test.state()).time - 10s;
      co_await test.work(2min);  // The second host's word still counts.
      for (const Timestamp time : {before, during}) {
        EXPECT_TRUE(co_await test.refuses(time));
        EXPECT_FALSE((co_await test.ask_for(time)).is_served);
      }
      EXPECT_TRUE((co_await test.ask_for(Latest{})).is_exact);
    });
  }
}

TEST(StoreClock, DoesNotOutvoteHostsThatWriteToDifferentLeaders) {
  for (const Duration error : {-5000ms, 900ms}) {
    SCOPED_TRACE(to_seconds(error));
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin({.nodes = error, .store = error});
      co_await test.add_group_elsewhere("other");
      co_await test.work_beside(30s, "other");
      EXPECT_FALSE((co_await test.ask_for((co_await test.state()).time - 20s)).is_served);
    });
  }
}

TEST(StoreClock, ShowsThatEveryNodeHasStoodStillThoughNoHostIsHeard) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    co_await test.work(5s);
    test.lose_host();
    co_await test.pause_machines(5s);
    co_await sleep_for(1s);
    EXPECT_NE((co_await test.state()).volumes.begin()->second.doubt, Doubt::kNone);
  });
}

// If those two are then destroyed, the catalogue is all that is left.
TEST(StoreClock, TellsTheCatalogueOfAPauseOfCopiesThatAreCutOff) {
  for (const bool is_paused : {false, true}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      const Timestamp before = co_await test.work(10s);
      co_await test.leave_copies_alone_among_five();
      test.lose_host();
      co_await sleep_for(5s);
      if (is_paused) co_await test.pause_machines(10s);
      const GroupState shipped = co_await test.ship();
      EXPECT_EQ(find_outage(unconfirmed_times(shipped), shipped.time) != nullptr, is_paused);
      EXPECT_EQ(find_outage(unconfirmed_times(shipped), before), nullptr);
    });
  }
}

TEST(StoreClock, ClearsTheTimesThatSeveralHostsDisputedOnceTheyAreMended) {
  with_witnesses([](Witnesses& test) -> Task<> {
    co_await test.begin({.host = 5s});
    co_await test.work_beside(20s);
    const Timestamp during = (co_await test.state()).time - 10s;
    EXPECT_TRUE(co_await test.refuses(during));
    test.step_to({});
    co_await test.work();
    EXPECT_TRUE((co_await test.ask_for(during)).is_exact);
  });
}

TEST(StoreClock, ClearsEachTimeBesideAHostWhoseClockKeepsStepping) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    Duration error = 300ms;
    Scope host;
    host.spawn(repeat("stepping", 1ms, [&]() -> Task<> {
      test.step_to({.host = error += error / 3});
      co_await test.work(1s);
    }));
    co_await sleep_for(5s);
    EXPECT_TRUE((co_await test.ask_for(Duration(1ms))).is_served);
  });
}

TEST(StoreClock, IsNotAwaitedWithRightClocks) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    const Timestamp time = co_await test.restart_and_write({});
    EXPECT_FALSE(co_await test.holds_readers());
    const auto answer = co_await test.ask_for(time);
    EXPECT_TRUE(answer.is_exact && !answer.has_waited);
  });
}

// Each new leader's first frames are late, and it gives way before the store could have spoken.
TEST(StoreClock, IsNotNeededForFramesThatAreOnlyLate) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    test.slow_down(10ms, 40ms);
    for (int i = 0; i < 3; ++i) {
      co_await test.restart_and_write({});
      EXPECT_TRUE(unconfirmed_times(co_await test.state()).empty());
      co_await test.move_log();
    }
    const GroupState state = co_await test.state();
    EXPECT_TRUE(unplaced_times(state).empty() && unconfirmed_times(state).empty());
  });
}

TEST(StoreClock, IsNotAwaitedInAnOutageButIsAfterIt) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    co_await test.restart_and_write({.nodes = -300ms});
    test.set_store_down(true);
    co_await test.work(5s);
    for (int i = 0; i < 30; ++i) {
      EXPECT_FALSE(co_await test.holds_readers());
      co_await test.work(1s);
    }
    test.set_store_down(false);
    EXPECT_FALSE((co_await test.ask_for(Duration(1ms))).is_served);
  });
}

TEST(StoreClock, RefusesTheTermOfALeaderThatWasLostBeforeItsVerdict) {
  for (const Duration error : {-50ms, -300ms, 300ms, 1900ms, 15000ms, -15000ms}) {
    for (const Duration term : {0s, 3s, 40s}) {
      SCOPED_TRACE(fmt::format("{} s for {} s", to_seconds(error), to_seconds(term)));
      with_witnesses([&](Witnesses& test) -> Task<> {
        co_await test.begin();
        const Timestamp before = co_await test.work();
        const Timestamp wrong = co_await test.restart_and_write({.nodes = error});
        test.set_store_down(true);
        co_await test.work(term);
        test.set_store_down(false);
        co_await test.restart_with({.nodes = error});
        co_await test.work();
        EXPECT_TRUE(co_await test.refuses(wrong));
        co_await test.restart_with({});
        const Timestamp after = co_await test.work();
        EXPECT_TRUE(co_await test.refuses(wrong));
        for (const Timestamp right : {before, before + 18s, after})
          EXPECT_FALSE(co_await test.refuses(right));
      });
    }
  }
}

TEST(StoreClock, SpeaksForAnEarlierLeaderThatHeardOnlyTheHosts) {
  for (const Duration store : {0s, 15s}) {
    GroupState log;
    uint64_t life = 0;
    for (const OutsideLeads outside : {OutsideLeads{0s, 0s}, {.hosts = 15s}, {store, 15s}}) {
      const Timestamp time{std::chrono::hours(++life)};
      add_reading(log, {.after = time - 1s, .time = time, .clock = time, .life = life, .outside = outside});
    }
    EXPECT_EQ(find_outage(unplaced_times(log), Timestamp(150min)) != nullptr, store != 0s);
    EXPECT_EQ(find_outage(unplaced_times(log), Timestamp(90min)), nullptr);
  }
}

TEST(StoreClock, ThatHadNoSayOnASpellLeavesItsTimesRefused) {
  for (const Duration error : {-15000ms, -300ms, -40ms, 40ms, 300ms, 15000ms}) {
    for (const int writes : {1, 2}) {
      SCOPED_TRACE(fmt::format("{} s, {} writes", to_seconds(error), writes));
      with_witnesses([&](Witnesses& test) -> Task<> {
        co_await test.begin();
        const Timestamp before = co_await test.work();
        co_await test.restart_and_write({.nodes = error}, writes);
        const Timestamp wrong = co_await test.work(0s) + error / 2;  // Between the last write and its label.
        co_await test.restart_with({});
        const Timestamp after = co_await test.work();
        EXPECT_FALSE((co_await test.ask_for(wrong)).is_served);
        for (const Timestamp right : {before, after}) EXPECT_TRUE((co_await test.ask_for(right)).is_exact);
      });
    }
  }
}

TEST(StoreClock, ThatIsDownLeavesAWarningOnlyUntilItClearsTheNodes) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    const Timestamp before = co_await test.work();
    test.set_store_down(true);
    test.step_to({.host = 300ms});
    const Timestamp disputed = co_await test.work();
    const std::vector<Outage> unconfirmed = unconfirmed_times(co_await test.state());
    EXPECT_NE(find_outage(unconfirmed, disputed), nullptr);
    EXPECT_EQ(find_outage(unconfirmed, before), nullptr);
    test.set_store_down(false);
    co_await test.work();
    EXPECT_TRUE((co_await test.ask_for(disputed)).is_exact);
  });
}

TEST(StoreClock, OrAHostsThatIsALittleWrongRefusesNothing) {
  with_witnesses([](Witnesses& test) -> Task<> {
    co_await test.begin();
    for (const Duration error : {1000ms, -1000ms, 20ms, -20ms}) {
      for (const Errors errors :
           {Errors{.store = error}, {.host = error}, {.store = -error, .host = error}}) {
        co_await test.restart_with(errors);
        co_await test.work();
      }
    }
    EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
  });
}

TEST(StoreClock, AndAHostsThatShareAnOrdinarySkewRefuseNothing) {
  for (const Duration skew : {-15ms, 15ms}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin({.store = skew, .host = skew});
      co_await test.work(1s);
      co_await test.move_log();
      co_await test.work();
      const GroupState state = co_await test.state();
      EXPECT_TRUE(unplaced_times(state).empty() && unconfirmed_times(state).empty());
    });
  }
}

TEST(StoreClock, AndAHostsThatAreALittleWrongAlikeRefuseOnlyUntilOneIsMended) {
  for (const Errors mended : {Errors{.store = 1s}, {.host = 1s}}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin({.store = 1s, .host = 1s});
      EXPECT_TRUE(co_await test.refuses(co_await test.work()));
      test.step_to(mended);
      co_await test.work(70s);
      EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
    });
  }
}

TEST(StoreClock, TwoPausesOfEveryMachineLeaveTheTimesBetween) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    co_await test.work(90s);
    co_await test.pause_machines(6s);
    test.step_to({});
    const Timestamp between = co_await test.work(90s);
    co_await test.pause_machines(6s);
    const Timestamp wrong = co_await test.work(20s);
    co_await test.work(25s);
    test.step_to({});
    co_await test.work();
    EXPECT_TRUE(co_await test.refuses(wrong));
    EXPECT_FALSE(co_await test.refuses(between));
  });
}

TEST(StoreClock, ThatIsMendedInAnOutageRefusesNothingBesideAWrongHost) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    co_await test.work(90s);
    test.step_to({.store = 10s, .host = 10s});
    co_await test.work(90s);
    co_await test.restart_with({.host = 10s});
    co_await test.work();
    EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
  });
}

// The host's last record waits as long as the store is slow, and the host is not heard for a while.
TEST(StoreClock, ThatIsMendedInAnOutageRefusesNothingAfterALateRecord) {
  with_witnesses([&](Witnesses& test) -> Task<> {
    co_await test.begin();
    co_await test.work(90s);
    test.step_to({.store = -6s});
    co_await test.work(90s);
    co_await test.check_while_nodes_stall(6s);
    co_await test.restart_with({});
    co_await sleep_for(40s);
    co_await test.work();
    EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
  });
}

TEST(StoreClock, KeepsALeaderThatLeapsBesideOneNodeFromCostingAnyTime) {
  for (const Duration leap : {Duration(10s), Duration(1h)}) {
    with_witnesses([&](Witnesses& test) -> Task<> {
      co_await test.begin();
      co_await test.leap_beside_one_node(leap);
      co_await test.work();
      EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
    });
  }
}

TEST(StoreClock, ThatIsWrongRefusesNothingAndNorDoesAHosts) {
  with_witnesses([](Witnesses& test) -> Task<> {
    co_await test.begin({.store = 15s});
    for (const Errors errors : {Errors{},
                                {.store = -1min},
                                {},
                                {.host = 15s},
                                {},
                                {.store = 15s, .host = 15s},
                                {.store = 15s, .host = 15s}}) {
      co_await test.work();
      co_await test.restart_with(errors);
    }
    co_await test.work();
    test.step_to({});  // The nodes run on, so it is not their clocks that have moved.
    co_await test.work();
    EXPECT_TRUE(unplaced_times(co_await test.state()).empty());
  });
}

}  // namespace
}  // namespace varve::rig
