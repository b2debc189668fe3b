#include "history/rollback.h"

#include "estate.h"
#include "history/point.h"
#include "protocol/rollback.h"
#include "protocol/ship_messages.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

using Images = std::map<std::string, Bytes>;

bool admits_clients(nbd::Export& volume) {
  try {
    volume.on_connect();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), ErrorCode::kDenied);
    return false;
  }
  volume.on_disconnect();
  return true;
}

// What has not been shipped is gone.
Task<> lose_every_journal(Estate& estate) {
  estate.machines.clear();
  estate.store.faults().down = false;
  for (const char* name : {"n1", "n2", "n3"}) co_await estate.start_node(name);
}

// The volumes g/v and g/w, each on a host of its own.
struct TwoHosts {
  explicit TwoHosts(Estate& in) : estate(in) { other.volume_name = "w"; }

  Task<> protect() {
    co_await one.start();
    co_await other.protect();
  }

  Task<> scribble() {
    co_await one.scribble(30);
    co_await other.scribble(30);
  }

  Images primaries() const { return {{"v", one.primary->content()}, {"w", other.primary->content()}}; }

  Task<> until_served() {
    while (!admits_clients(one.volume()) || !admits_clients(other.volume())) co_await sleep_for(100ms);
  }

  // What `varve rollback` does once it has checked that it can be undone.
  Task<RolledBack> roll_back(Timestamp time, std::function<Task<>()> once_opened = {}) {
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &estate.admin);
    const auto moment = co_await Moment::open(source, {co_await resolve_point(source, time)});
    const RollbackScope scope = co_await scope_of_rollback(*moment);
    if (once_opened) co_await once_opened();
    co_return co_await roll_group_back(estate.admin, *moment, scope, nullptr,
                                       {.on_marked = [this](const Bookmark&) { marked.notify(); }});
  }

  // Returns once the log has decided it, and the command then dies. The other host's primary is slow.
  Task<> begin_rollback(Timestamp time) {
    other.primary->slowest = 1s;
    Scope command;
    command.spawn(deliver(roll_back(time), Promise<RolledBack>()));
    while (!(co_await estate.state()).is_rolling_back()) co_await sleep_for(1ms);
  }

  // Nothing is served or restored until the operator rolls back again.
  Task<> expect_torn_until_repeated(Timestamp time, Images target) {
    co_await sleep_for(3min);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    EXPECT_FALSE(admits_clients(one.volume()));
    EXPECT_FALSE(admits_clients(other.volume()));
    EXPECT_FALSE(co_await history_at(co_await Estate::moment()));
    co_await roll_back(time);
    co_await until_served();
    EXPECT_TRUE(primaries() == target);
    EXPECT_TRUE(co_await history_at(co_await Estate::moment()) == target);
  }

  // Nothing if that moment is refused.
  Task<std::optional<Images>> history_at(Timestamp time) {
    Archive archive({*estate.admin_store, {}}, 8 * kMiB);
    Source source(archive, "g", &estate.admin);
    const auto refusal = co_await failure_of(resolve_point(source, time));
    if (refusal == ErrorCode::kNotRetained || refusal == ErrorCode::kInGap) co_return std::nullopt;
    const auto moment = co_await Moment::open(source, {time});
    Images images;
    for (const auto& [id, shape] : moment->volumes())
      images[shape.name] = co_await moment->read(id, 0, shape.size);
    co_return images;
  }

  Estate& estate;
  TestHost one{estate, kMiB / 4};
  TestHost other{estate, kMiB / 4, "other"};
  Signal marked;  // Just before a rollback is decided.
};

TEST(Rollback, GoesBackAcrossAResizeAndCanBeUndone) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    std::vector<std::pair<Position, Bytes>> points;
    for (const uint64_t size : {kSize, kMiB, 3 * kMiB}) {
      co_await estate.order({.kind = OrderKind::kResize, .size = size});
      co_await host.scribble(40);
      points.emplace_back((co_await estate.state()).position, host.primary->content());
    }
    host.volume().on_connect();
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, points[0].first)),
              ErrorCode::kFailed);
    host.volume().on_disconnect();
    for (const size_t index : {0, 2, 1}) {
      co_await roll_volumes_back(estate.admin, "g", {"v"}, points[index].first);
      EXPECT_TRUE(host.primary->content() == points[index].second) << index;
      EXPECT_TRUE(admits_clients(host.volume()));
      co_await host.expect_mirrored();
      co_await estate.ship();
    }
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Rollback, IsWholeOrNotBegunOnEveryHostWhoeverDiesAtAnyStep) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    co_await hosts.scribble();
    const Timestamp good = co_await Estate::moment();
    const Images target = hosts.primaries();
    std::set<bool> outcomes;
    // The command waits for about a second before it decides, so its life counts from either side of that.
    std::vector<std::pair<Duration, bool>> lives;
    for (Duration life = 10ms; life < 1s; life += life / 2)
      lives.insert(lives.end(), {{life, false}, {life, true}});
    for (const auto& [life, is_late] : lives) {
      const auto live = [&]() -> Task<> {
        if (is_late) co_await hosts.marked.wait();
        co_await sleep_for(life);
      };
      co_await hosts.scribble();
      const Images before = hosts.primaries();
      const Timestamp began = co_await Estate::moment();
      co_await race(deliver(hosts.roll_back(good), Promise<RolledBack>()), live());
      std::vector<TestHost*> dead;
      for (TestHost* host : {&hosts.one, &hosts.other}) {
        if (estate.world.chance(0.5)) dead.emplace_back(host)->power_cut();
      }
      const Timestamp died = co_await Estate::moment();
      for (TestHost* host : dead) co_await host->start();
      co_await hosts.until_served();
      const Images after = hosts.primaries();
      EXPECT_TRUE(after == target || after == before);
      outcomes.insert(after == target);
      for (Timestamp time = died; time > began;
           time -= (died - time <= life ? life : died - began) / 8 + 5ms) {
        const std::optional<Images> images = co_await hosts.history_at(time);
        EXPECT_TRUE(!images || images == before || images == after);
      }
      EXPECT_TRUE(co_await hosts.history_at(co_await Estate::moment()) == after);
    }
    EXPECT_THAT(outcomes, ElementsAre(false, true));
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Rollback, NeverRunsUnderAClientWheneverItConnects) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    // A client comes in the first instant after the splitter has taken the order.
    OrderStatus status;
    const Order reserve{.kind = OrderKind::kReserve,
                        .position = good,
                        .token = 1,
                        .deadline = (co_await estate.state()).time + kTimeToBeginRollback};
    const Promise<> promised;
    Scope order;
    order.spawn(deliver(dynamic_cast<Volume&>(host.volume()).carry_out(reserve, status), promised));
    for (co_await yield(); !promised.settled(); co_await sleep_for(100us))
      EXPECT_FALSE(admits_clients(host.volume()));
    co_await promised.get();
  });
}

TEST(Rollback, PinsItsTargetAndKeepsEveryClientAwayUntilTheLastHostReturns) {
  const GroupPolicy brief{.keep_all = 5s, .keep = {}};
  simulate(
      [](Estate& estate) -> Task<> {
        const auto network = estate.network.attach({Role::kNode, "collector"});
        RpcClient rpc(*network);
        ClusterClient collector(rpc, Estate::seeds());
        TwoHosts hosts(estate);
        co_await hosts.protect();
        co_await hosts.scribble();
        const Timestamp good = co_await Estate::moment();
        const Images target = hosts.primaries();
        co_await hosts.scribble();
        co_await hosts.begin_rollback(good);
        hosts.other.power_cut();
        co_await sleep_for(3min);
        co_await collector.call_leader("g", ThinRequest{}, 1min);
        EXPECT_FALSE((co_await estate.state()).is_protected());
        EXPECT_FALSE(admits_clients(hosts.one.volume()));
        EXPECT_FALSE(co_await hosts.history_at(co_await Estate::moment()));
        EXPECT_TRUE(co_await hosts.history_at(good) == target);

        co_await hosts.other.start();
        co_await hosts.until_served();
        EXPECT_TRUE(hosts.primaries() == target);
        co_await sleep_for(3min);
        co_await estate.ship();
        co_await collector.call_leader("g", ThinRequest{}, 1min);
        EXPECT_FALSE(co_await hosts.history_at(good));
      },
      brief);
}

TEST(Rollback, ThatIsUnfinishedCanBeUndone) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    const Images before = hosts.primaries();
    const Timestamp undo = co_await Estate::moment();
    co_await hosts.begin_rollback(good);
    const RolledBack result = co_await hosts.roll_back(undo);
    EXPECT_TRUE(hosts.primaries() == before);
    EXPECT_TRUE(co_await hosts.history_at(result.undo.time) == before);
    co_await hosts.until_served();
  });
}

TEST(Rollback, ThatCannotEndIsReplacedAfterAnyNumberOfOthers) {
  const auto body = [](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    co_await hosts.scribble();
    co_await estate.ship();
    const Position good = (co_await estate.state()).position;
    const auto old = estate.store.objects();
    for (TestHost* host : {&hosts.one, &hosts.other}) co_await host->volume().zero(0, kMiB / 4, false);
    co_await estate.ship();
    const Position present = (co_await estate.state()).position;
    const Images before = hosts.primaries();
    for (const auto& [key, object] : old) {
      if (key.starts_with("packs/")) estate.store.objects().erase(key);
    }
    for (auto& [name, machine] : estate.machines) machine.node.reset();  // And what they have uploaded.
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await estate.wait_until_protected();
    for (int attempt = 0; attempt < 18; ++attempt) {
      co_await rehearse_rollback(estate.admin, "g", {"v", "w"}, good, {});
      EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v", "w"}, good)),
                ErrorCode::kDamaged);
    }
    EXPECT_FALSE(admits_clients(hosts.one.volume()));
    co_await roll_volumes_back(estate.admin, "g", {"v", "w"}, present);
    co_await hosts.until_served();
    EXPECT_TRUE(hosts.primaries() == before);
  };
  simulate(body, {}, 1);
}

TEST(Rollback, NeverOverwritesAPrimaryThatDidNotPromiseItNorCallsItDone) {
  for (const bool loses_state : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TwoHosts hosts(estate);
      co_await hosts.protect();
      const Timestamp good = co_await Estate::moment();
      const Images target = hosts.primaries();
      co_await hosts.scribble();
      co_await hosts.begin_rollback(good);
      hosts.other.power_cut();
      if (loses_state) {
        hosts.other.state.wipe();
      } else {
        hosts.other.primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB / 4);
        hosts.other.primary->tamper(make_write(0, estate.noise(kMiB / 4)));
      }
      const Bytes left = hosts.other.primary->content();
      hosts.other.primary->slowest = 1ms;
      hosts.other.options.supersedes_until = Timestamp::max();
      co_await hosts.other.start();
      EXPECT_FALSE(admits_clients(hosts.other.volume()));
      co_await sleep_for(1min);
      EXPECT_TRUE((hosts.primaries() == Images{{"v", target.at("v")}, {"w", left}}));
      co_await hosts.expect_torn_until_repeated(good, target);
    });
  }
}

TEST(Rollback, FailsAndLeavesNoPointIfTheLogLosesItBeforeOneHostHasHeard) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    const Position position = (co_await estate.state()).position;
    const Images target = hosts.primaries();
    co_await hosts.scribble();
    co_await estate.ship();
    const auto cut = [&]() -> Task<> {
      estate.store.faults().down = true;
      hosts.other.cut_off();
      co_return;
    };
    Scope fault;
    fault.spawn([&]() -> Task<> {
      while (hosts.one.primary->content() != target.at("v")) co_await sleep_for(10ms);
      co_await sleep_for(500ms);
      co_await lose_every_journal(estate);
      estate.network.heal();
    });
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v", "w"}, position, {good, cut})),
              ErrorCode::kFailed);
    co_await hosts.expect_torn_until_repeated(good, target);
  });
}

TEST(Rollback, LeavesNoMixInHistoryIfTheLogLosesItHalfWay) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(200);
    co_await estate.ship();
    const Bytes before = host.primary->content();
    host.primary->slowest = 200ms;
    const auto cut = [&]() -> Task<> {
      estate.store.faults().down = true;
      co_return;
    };
    Scope command;
    command.spawn(deliver(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = cut}),
                          Promise<uint64_t>()));
    while (host.primary->content() == before) co_await sleep_for(1ms);
    command.cancel();
    const Timestamp lost = co_await Estate::moment();
    co_await lose_every_journal(estate);
    while (!admits_clients(host.volume())) co_await sleep_for(100ms);
    EXPECT_TRUE(host.primary->content() == target);
    co_await host.expect_mirrored();
    const GroupState state = co_await estate.state();
    for (Timestamp time = lost; time < state.time; time += 20ms) {
      if (state.outage_at(time) == nullptr) EXPECT_TRUE(co_await estate.restore(time) == target);
    }
    EXPECT_EQ(state.first_copies.size(), 1);
    EXPECT_TRUE(state.first_copies.back().from < state.gaps.back().to);
  });
}

TEST(Rollback, ThatLosesItsTargetWithTheJournalsTakesNoOtherRecordForIt) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position shipped = (co_await estate.state()).position;
    co_await estate.ship();
    estate.store.faults().bytes_per_second = 5e3;
    co_await host.volume().write(0, estate.noise(kSize));
    const GroupState good = co_await estate.state();
    co_await host.scribble(200);
    const Bytes before = host.primary->content();
    host.primary->slowest = 200ms;
    const Promise<uint64_t> outcome;
    Scope command;
    command.spawn(deliver(roll_volumes_back(estate.admin, "g", {"v"}, good.position, {good.time}), outcome));
    while (host.primary->content() == before && !outcome.settled()) co_await sleep_for(10ms);
    if (outcome.settled()) co_await outcome.get();
    command.cancel();
    host.kill();
    host.primary->slowest = 1ms;
    const Bytes left = host.primary->content();
    // Where etcd is lost too, the next log may have a record at the target's position. This stands in for
    // that.
    Note note = open_note((co_await host.state.load("g@v.note")).value());
    note.rolling_back_to = note.rollback_promises.at(0).target = shipped;
    co_await host.state.save("g@v.note", seal_note(note));
    estate.machines.clear();
    estate.store.faults() = {};
    co_await lose_every_journal(estate);
    co_await host.start();
    co_await sleep_for(3min);
    EXPECT_FALSE(admits_clients(host.volume()));
    EXPECT_TRUE(host.primary->content() == left);
    EXPECT_TRUE(find_outage((co_await estate.state()).gaps, good.time) != nullptr);
  });
}

TEST(Rollback, ThatALaterOneHasReplacedIsNotDeclaredAgainByAVolumeLeftOut) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.other.protect();
    const Timestamp early = co_await Estate::moment();
    const Bytes target = hosts.other.primary->content();
    co_await hosts.one.protect();
    const Timestamp late = co_await Estate::moment();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(late);
    hosts.other.kill();
    hosts.other.state.wipe();
    hosts.other.primary->slowest = 1ms;
    hosts.other.options.supersedes_until = Timestamp::max();
    co_await hosts.other.start();
    co_await sleep_for(1min);
    co_await hosts.roll_back(early);
    co_await sleep_for(1min);
    EXPECT_TRUE((co_await estate.state()).is_protected());
    EXPECT_TRUE(admits_clients(hosts.one.volume()));
    EXPECT_TRUE(hosts.other.primary->content() == target);
  });
}

TEST(Rollback, APrimaryThatCannotFinishItIsRefused) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    co_await hosts.scribble();
    const Bytes before = hosts.other.primary->content();
    co_await hosts.begin_rollback(good);
    while (hosts.other.primary->content() == before) co_await sleep_for(1ms);
    hosts.other.kill();
    hosts.other.primary->slowest = 1ms;
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    for (int start = 0; start < 2; ++start) {
      EXPECT_EQ(co_await failure_of(hosts.other.start()), ErrorCode::kUsage);
      hosts.other.kill();
    }
    EXPECT_FALSE((co_await estate.state()).find_volume("w"));
    hosts.other.options.supersedes_until = co_await Estate::moment();
    co_await hosts.other.protect();
    co_await hosts.until_served();
  });
}

TEST(Rollback, IsRefusedIfAVolumeOfThePointHasBeenAddedAgain) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    co_await hosts.other.stop();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    co_await hosts.other.protect();
    co_await hosts.scribble();
    const Images before = hosts.primaries();
    EXPECT_EQ(co_await failure_of(hosts.roll_back(good)), ErrorCode::kFailed);
    EXPECT_TRUE(hosts.primaries() == before);
    co_await hosts.until_served();
  });
}

TEST(Rollback, IsRefusedWhileAVolumeThatStaysCouldOpenAGapOverItsUndo) {
  for (const bool is_killed : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TwoHosts hosts(estate);
      co_await hosts.one.protect();
      const Timestamp good = co_await Estate::moment();
      const Bytes target = hosts.one.primary->content();
      co_await hosts.other.protect();
      if (!is_killed) co_await hosts.other.stop();
      hosts.other.kill();
      hosts.other.primary->tamper(make_write(0, estate.noise(10)));
      co_await hosts.one.scribble(20);
      const Bytes before = hosts.one.primary->content();
      EXPECT_TRUE(co_await failure_of(hosts.roll_back(good)));
      EXPECT_TRUE(hosts.one.primary->content() == before);
      EXPECT_TRUE(admits_clients(hosts.one.volume()));

      co_await hosts.other.protect();
      const RolledBack result = co_await hosts.roll_back(good);
      EXPECT_TRUE(hosts.one.primary->content() == target);
      EXPECT_TRUE((co_await hosts.history_at(result.undo.time)).value().at("v") == before);
    });
  }
}

TEST(Rollback, IsRefusedUntilAPrimaryThatDiffersHasBeenRepaired) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    host.primary->tamper(make_write(300 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    co_await estate.order({.kind = OrderKind::kVerify});
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good)), ErrorCode::kFailed);
    co_await estate.order({.kind = OrderKind::kRepair});
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

TEST(Rollback, FirstFinishesAComparisonThatHasACause) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(20);
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(20);
    co_await sleep_for(30s);
    host.primary->slowest = 1s;
    host.primary->tamper(make_write(kSize - 100 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    host.primary->change_metadata();
    const Bytes before = host.primary->content();
    Timestamp undo;
    const auto mark = [&]() -> Task<> { undo = co_await Estate::moment(); };
    co_await rehearse_rollback(estate.admin, "g", {"v"}, good, {});
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = mark});
    EXPECT_TRUE(host.primary->content() == target);
    EXPECT_TRUE(co_await estate.restore(undo) == before);
  });
}

TEST(Rollback, WritesWhatItCannotRead) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(50);
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(50);
    host.primary->failing_reads = true;
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

TEST(Rollback, EndsOnceTheVolumeOfADeadHostIsRetired) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    const Bytes target = hosts.one.primary->content();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    hosts.other.power_cut();
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w"}, 10s);
    while (!admits_clients(hosts.one.volume())) co_await sleep_for(100ms);
    EXPECT_TRUE(hosts.one.primary->content() == target);
    co_await hosts.one.expect_mirrored();
  });
}

TEST(Rollback, LetsClientsBackToAWholeVolumeWhoseProtectionIsEnded) {
  simulate([](Estate& estate) -> Task<> {
    TwoHosts hosts(estate);
    co_await hosts.protect();
    const Timestamp good = co_await Estate::moment();
    const Bytes target = hosts.one.primary->content();
    co_await hosts.scribble();
    co_await hosts.begin_rollback(good);
    hosts.other.power_cut();
    co_await sleep_for(30s);
    EXPECT_FALSE(admits_clients(hosts.one.volume()));
    const GroupState state = co_await estate.state();
    const Session session = state.volumes.at(state.find_volume("v").value()).session;
    co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v", .keeps_serving = session},
                                      10s);
    co_await sleep_for(30s);
    EXPECT_TRUE(admits_clients(hosts.one.volume()));
    EXPECT_TRUE(hosts.one.primary->content() == target);
  });
}

TEST(Rollback, ThatLosesToAnotherKeepsNoClientOut) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    const auto overtake = [&]() -> Task<> { co_await roll_volumes_back(estate.admin, "g", {"v"}, good); };
    EXPECT_EQ(
        co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = overtake})),
        ErrorCode::kFailed);
    EXPECT_TRUE(admits_clients(host.volume()));
  });
}

TEST(Rollback, DoesNotBeginIfItsTargetHasBeenThinnedAwayMeanwhile) {
  const GroupPolicy brief{.keep_all = 5s, .keep = {}};
  simulate(
      [](Estate& estate) -> Task<> {
        const auto network = estate.network.attach({Role::kNode, "collector"});
        RpcClient rpc(*network);
        ClusterClient collector(rpc, Estate::seeds());
        TwoHosts hosts(estate);
        co_await hosts.protect();
        const Timestamp good = co_await Estate::moment();
        const auto thin = [&]() -> Task<> {
          co_await sleep_for(3min);
          co_await estate.ship();
          co_await collector.call_leader("g", ThinRequest{}, 1min);
        };
        EXPECT_EQ(co_await failure_of(hosts.roll_back(good, thin)), ErrorCode::kNotRetained);
        EXPECT_EQ((co_await estate.state()).last_rollback, 0);
        EXPECT_TRUE(admits_clients(hosts.one.volume()));
        for (const Bookmark& bookmark : co_await estate.admin.call_leader("g", ListBookmarksRequest{}, 10s))
          EXPECT_FALSE(bookmark.pinned);
      },
      brief);
}

TEST(Rollback, DoesNotBeginAfterItsPromisesHaveRunOut) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    const Bytes before = host.primary->content();
    const auto stall = [&]() -> Task<> {
      host.power_cut();
      co_await host.start();
      EXPECT_FALSE(admits_clients(host.volume()));
      while (!admits_clients(host.volume())) co_await sleep_for(10ms);
    };
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = stall})),
              ErrorCode::kFailed);
    co_await sleep_for(2min);
    EXPECT_TRUE(host.primary->content() == before);
    EXPECT_THAT((co_await estate.state()).first_copies, IsEmpty());
  });
}

TEST(Rollback, ItsPromisesRunOutWhileTheLogsTimeStandsStill) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Bytes good = host.primary->content();
    const Position target = (co_await estate.state()).position;
    co_await host.scribble(20);
    const Bytes before = host.primary->content();
    const auto stall = [&]() -> Task<> {
      static_cast<sim::Process&>(runtime()).shift_wall_clock(-10min);
      co_await sleep_for(55s);
      EXPECT_FALSE(admits_clients(host.volume()));
      co_await sleep_for(15s);
      EXPECT_TRUE(admits_clients(host.volume()));
      estate.machines.at((co_await estate.admin.call_leader("g", LogStatusRequest{}, 10s)).leader)
          .node.reset();
    };
    EXPECT_EQ(
        co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, target, {.on_promised = stall})),
        ErrorCode::kFailed);
    EXPECT_THAT((co_await estate.state()).first_copies, IsEmpty());
    EXPECT_TRUE(host.primary->content() == before);
    co_await roll_volumes_back(estate.admin, "g", {"v"}, target, {});
    EXPECT_TRUE(host.primary->content() == good);
  });
}

TEST(Rollback, ThatOnlyTheNoteKnowsOfIsDeclaredAndFinished) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(20);
    co_await host.stop();
    Note note = open_note((co_await host.state.load("g@v.note")).value());
    note.rolling_back_to = good;
    co_await host.state.save("g@v.note", seal_note(note));
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == target);
    EXPECT_TRUE(admits_clients(host.volume()));
    EXPECT_EQ((co_await estate.state()).first_copies.size(), 1);
    co_await host.expect_mirrored();
  });
}

TEST(Rollback, ThatTheLogLosesBeforeItHasChangedAnythingIsForgotten) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.volume().write(0, estate.noise(kSize));
    co_await estate.ship();
    const Position good = (co_await estate.state()).position;
    co_await host.volume().write(0, estate.noise(kSize));
    co_await estate.ship();
    const Bytes before = host.primary->content();
    co_await sleep_for(15s);
    co_await estate.ship();
    for (auto& [name, machine] : estate.machines) machine.node.reset();  // And what they have uploaded.
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await estate.wait_until_protected();
    const auto cut = [&]() -> Task<> {
      estate.store.faults().down = true;
      co_return;
    };
    EXPECT_TRUE(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = cut})));
    EXPECT_FALSE(admits_clients(host.volume()));
    host.kill();
    co_await lose_every_journal(estate);
    co_await host.start();
    co_await sleep_for(3min);
    EXPECT_TRUE(admits_clients(host.volume()));
    EXPECT_TRUE(host.primary->content() == before);
  });
}

TEST(Rollback, ClearsWhatTheRoomThatItAddsHolds) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.options.copy_rate = 100 * kKiB;
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await estate.order({.kind = OrderKind::kResize, .size = kMiB});
    host.primary->grown_to = kSize;
    host.primary->tamper(make_write(kMiB, estate.noise(kMiB)), sim::SimPrimary::Trace::kNone);
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

}  // namespace
}  // namespace varve::splitter
