// What readers are given while a host has not vouched, and after an operator has given it up.
#include "estate.h"
#include "history/point.h"
#include "history/read_ahead.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Range kRange{256 * kKiB, 128 * kKiB};

struct Reader {
  Reader(Estate& estate, bool from_store)
      : archive({*estate.admin_store, {}}, 8 * kMiB),
        source(archive, "g", from_store ? nullptr : &estate.admin) {}

  Task<> open(Point point) {
    const Timestamp time = co_await resolve_point(source, point);
    caveats = caveats_of(source, point, time);
    moment = co_await Moment::open(source, {time});
    served.emplace(*moment, 4 * kMiB);
  }

  // It must be refused until it is asked for.
  Task<> open_unproven(Timestamp time) {
    EXPECT_EQ(co_await failure_of(open(time)), ErrorCode::kInGap);
    source.accept_unproven();
    co_await open(time);
  }

  Task<Bytes> read() { return served->read(moment->volumes().begin()->first, kRange.offset, kRange.length); }

  Archive archive;
  Source source;
  Caveats caveats;
  std::unique_ptr<Moment> moment;
  std::optional<ReadAhead> served;
};

Task<Bytes> write(Estate& estate, TestHost& host) {
  const Bytes content = estate.noise(kRange.length);
  co_await host.volume().write(kRange.offset, content);
  co_await host.volume().flush();
  co_return content;
}

Task<> give_up(Estate& estate) {
  const GiveUpRequest request{.host = "host"};
  const std::vector<std::string> volumes = co_await estate.admin.call_leader("g", request, 5s);
  EXPECT_THAT(volumes, ElementsAre("v"));
}

Task<> restart_all_nodes(Estate& estate, std::map<NodeName, sim::SimDisk::Image> disks = {}) {
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  estate.etcd.faults().down = false;
  for (auto& [name, machine] : estate.machines) {
    disks.empty() ? machine.journal.power_cut() : machine.journal.put_back(disks[name]);
    co_await estate.start_node(name);
  }
}

struct Loss {
  Bytes kept;
  Timestamp at;
};

// Every copy forgets one flushed write, etcd never hears of it, and the host dies.
Task<Loss> lose_a_write(Estate& estate, TestHost& host) {
  co_await host.protect();
  Loss loss{co_await write(estate, host)};
  co_await estate.ship();
  co_await sleep_for(1s);
  estate.etcd.faults().down = true;
  std::map<NodeName, sim::SimDisk::Image> disks;
  for (auto& [name, machine] : estate.machines) disks[name] = machine.journal.take_copy();
  co_await write(estate, host);
  loss.at = co_await Estate::moment();
  host.power_cut();
  co_await restart_all_nodes(estate, std::move(disks));
  co_return loss;
}

TEST(Doubt, NoTimerEndsItAndLatestIsTheLastProvenMoment) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Loss loss = co_await lose_a_write(estate, host);
    co_await sleep_for(3min);
    for (const bool from_store : {false, true}) {
      Reader reader(estate, from_store);
      EXPECT_EQ(co_await failure_of(reader.open(loss.at)), ErrorCode::kInGap);
      co_await reader.open(Latest{});
      EXPECT_LT(reader.moment->mark().time, loss.at);
      EXPECT_TRUE(co_await reader.read() == loss.kept);
      EXPECT_FALSE(reader.caveats.is_unproven);
      EXPECT_THAT(reader.caveats.warnings, ElementsAre(HasSubstr("varve give-up host")));
    }
  });
}

TEST(Doubt, GivingUpMakesMomentsUnprovenThroughRestartsAndRetirement) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Loss loss = co_await lose_a_write(estate, host);
    co_await give_up(estate);
    co_await restart_all_nodes(estate);
    EXPECT_FALSE((co_await estate.state()).is_protected());
    for (const bool is_retired : {false, true}) {
      if (is_retired) co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "v"}, 5s);
      co_await estate.ship();
      for (const bool from_store : {false, true}) {
        Reader reader(estate, from_store);
        co_await reader.open_unproven(loss.at);
        EXPECT_TRUE(co_await reader.read() == loss.kept);
        EXPECT_TRUE(reader.caveats.is_unproven);
      }
    }
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Doubt, WithoutAClusterAHostCanBeGivenUpForOneReading) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Loss loss = co_await lose_a_write(estate, host);
    co_await sleep_for(30s);
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    Reader reader(estate, true);
    reader.source.give_up({"host"});
    co_await reader.open_unproven(loss.at);
    EXPECT_TRUE(co_await reader.read() == loss.kept);
    EXPECT_TRUE(reader.caveats.is_unproven);
  });
}

TEST(Doubt, AGapThatOnlyTheLeaderKnowsOfStopsOldAndNewReaders) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Loss loss = co_await lose_a_write(estate, host);
    co_await give_up(estate);
    co_await estate.ship();
    Reader early(estate, false);
    Reader from_store(estate, true);
    for (Reader* reader : {&early, &from_store}) {
      co_await reader->open_unproven(loss.at);
      co_await reader->read();
    }

    const sim::StoreFaults usual = std::exchange(estate.store.faults(), {.least = 3s, .most = 3s});
    // A gap without writes needs no upload to enter etcd's catalogue, so an earlier commit must be in its
    // way.
    Scope shipping;
    shipping.spawn(deliver(estate.ship(), Promise<>()));
    co_await sleep_for(100ms);
    co_await host.start();
    co_await sleep_for(200ms);
    EXPECT_THAT((co_await Reader(estate, false).source.reload())->state.gaps, IsEmpty());
    EXPECT_EQ(co_await failure_of(early.read()), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(Reader(estate, false).open_unproven(loss.at)), ErrorCode::kInGap);

    estate.store.faults() = usual;
    co_await sleep_for(1min);
    EXPECT_EQ(co_await failure_of(from_store.read()), ErrorCode::kInGap);
  });
}

TEST(Doubt, ASilentHostOfAGapGroupCanBeGivenUpAndReplaced) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        const Bytes last = co_await write(estate, host);
        host.kill();
        co_await sleep_for(10s);
        const Timestamp later = co_await Estate::moment();
        EXPECT_EQ(co_await failure_of(estate.restore(later)), ErrorCode::kInGap);
        co_await give_up(estate);
        TestHost replacement(estate);
        replacement.options.supersedes_until = Timestamp::max();
        co_await replacement.protect();
        Reader reader(estate, false);
        co_await reader.open_unproven(later);
        EXPECT_TRUE(co_await reader.read() == last);
        EXPECT_TRUE(reader.caveats.is_unproven);
        EXPECT_THAT((co_await ask_for(estate, Latest{})).caveats.warnings, IsEmpty());
      },
      kGapPolicy);
}

TEST(Doubt, LosingTheSiteKeepsTheMomentsOfAHostThatWasGivenUp) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        host.power_cut();
        co_await sleep_for(10s);
        const Timestamp accepted = co_await Estate::moment();
        co_await give_up(estate);
        GroupState adopted = co_await estate.state();
        adopted.lose_history(adopted.settled_until());
        EXPECT_EQ(find_outage(adopted.gaps, accepted), nullptr);
        EXPECT_NE(find_outage(adopted.unproven_stretches(), accepted), nullptr);
      },
      kGapPolicy);
}

TEST(Doubt, WhatAStoppedHostMayHaveWrittenAloneStaysUnprovenIfItNeverTells) {
  for (const std::string_view ending : {"moved", "retired", "replaced"}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          TestHost host(estate);
          co_await host.protect();
          co_await host.stop();
          host.cut_off();
          co_await host.start();
          co_await write(estate, host);
          const Timestamp alone = co_await Estate::moment();
          host.kill();
          estate.network.heal();
          TestHost replacement(estate);
          ReassignVolumeRequest request{.volume = "v"};
          if (ending == "moved") request.host = "other";
          if (ending == "replaced") co_await replacement.protect();
          if (ending != "replaced") co_await estate.admin.call_leader("g", request, 5s);
          Reader reader(estate, false);
          EXPECT_EQ(co_await failure_of(reader.open(alone)), ErrorCode::kInGap) << ending;
          const GiveUpRequest consent{.host = "host"};
          co_await estate.admin.call_leader("g", consent, 5s);
          co_await reader.open_unproven(alone);
          EXPECT_TRUE(reader.caveats.is_unproven) << ending;
        },
        kGapPolicy, 1);
  }
}

TEST(Doubt, WhatAHostWroteAloneIsUnprovenThoughItWentBackToJustBeforeThat) {
  for (const std::string_view how : {"running", "stopped", "given up"}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          TestHost host(estate);
          co_await host.protect();
          co_await write(estate, host);
          const Timestamp heard = co_await Estate::moment();
          co_await sleep_for(2s);
          if (how == "stopped") co_await host.stop();
          host.cut_off();
          // A report that is made after the snapshot, and arrives when the network heals, would give it away.
          // So one is under way by then, and holds up the next.
          co_await sleep_for(1500ms);
          const auto state = host.state.take_copy();
          const auto primary = host.primary->take_copy();
          if (how == "stopped") co_await host.start();
          co_await write(estate, host);
          const Timestamp alone = co_await Estate::moment();
          if (how == "given up") co_await give_up(estate);
          host.power_cut();
          host.state.put_back(state);
          host.primary->put_back(primary);
          estate.network.heal();
          co_await host.protect();
          co_await sleep_for(10s);
          co_await estate.ship();
          for (const bool from_store : {false, true}) {
            Reader reader(estate, from_store);
            co_await reader.open_unproven(alone);
            EXPECT_TRUE(reader.caveats.is_unproven) << how;
            for (const Point& proven : {Point(heard), Point(Latest{})}) {
              EXPECT_FALSE((co_await ask_for(estate, proven, {from_store})).caveats.is_held_back) << how;
            }
          }
        },
        kGapPolicy, 1);
  }
}

// A snapshot of a machine's memory shows only in its clock.
TEST(Doubt, AHostOfAGapGroupProvesItsSilenceUnlessItsClockStoodStill) {
  for (const Duration lost : {0s, 9s}) {
    simulate(
        [&](Estate& estate) -> Task<> {
          sim::Process& process = estate.world.add_process("host");
          TestHost host(estate);
          Scope running;
          process.enter([&] { running.spawn(host.start()); });
          co_await sleep_for(10s);
          process.pause();
          co_await sleep_for(5s);
          const Timestamp silent = co_await Estate::moment();
          co_await sleep_for(5s);
          process.hold_steady_clock_back(lost);
          process.resume();
          co_await sleep_for(20s);
          Reader reader(estate, false);
          co_await (lost > 0s ? reader.open_unproven(silent) : reader.open(silent));
          EXPECT_EQ(reader.caveats.is_unproven, lost > 0s);
          EXPECT_THAT((co_await ask_for(estate, Latest{})).caveats.warnings, IsEmpty());
          process.enter([&] { host.kill(); });
        },
        kGapPolicy, 1);
  }
}

TEST(Doubt, AQuickRestartOfAHostOfAGapGroupLeavesNone) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await host.stop();
        co_await host.protect();
        co_await sleep_for(5s);
        EXPECT_THAT((co_await estate.state()).unproven_stretches(), IsEmpty());
      },
      kGapPolicy, 1);
}

TEST(Doubt, AHostThatWasGivenUpTooSoonTakesBackNoPoint) {
  simulate(
      [](Estate& estate) -> Task<> {
        TestHost host(estate);
        co_await host.protect();
        co_await sleep_for(estate.world.between(0s, 1s));
        co_await give_up(estate);
        Timestamp newest;
        for (int looks = 0; looks < 200; ++looks, co_await sleep_for(10ms)) {
          const Timestamp settled = (co_await estate.state()).settled_until();
          EXPECT_GE(settled, newest);
          newest = settled;
        }
        EXPECT_TRUE((co_await estate.state()).is_protected());
        EXPECT_THAT((co_await estate.state()).unproven_stretches(), IsEmpty());
      },
      kGapPolicy);
}

TEST(Doubt, AVouchThatWasHeldUpDoesNotHideWhatAGivenUpHostWroteAlone) {
  const Timestamp stalled = Timestamp(100s);
  GroupState state{.time = stalled + 10s};
  VolumeState& volume =
      state.volumes[VolumeId{1}] = {.phase = VolumePhase::kProtected, .vouched_until = stalled};
  volume.give_up(state.time);
  for (Record record : {make_record(RecordKind::kVouch, encode(Vouch{stalled})),
                        make_record(RecordKind::kLapse, encode(Lapse{.found_loss = true}))}) {
    record.volume = VolumeId{1};
    record.position = state.position + 1;
    record.time = state.time + 1s;
    state.apply(record);
  }
  EXPECT_THAT(state.gaps, ElementsAre(Outage{stalled}));
}

TEST(Doubt, AnOnlyHostThatLostPowerWithItsNodesProvesAllButTheTimeInWhichItCouldBeBypassed) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Bytes saved = co_await write(estate, host);
    host.power_cut();
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    const Timestamp promised = co_await Estate::moment();
    co_await sleep_for(3s);
    const Timestamp down = co_await Estate::moment();
    co_await restart_all_nodes(estate);
    co_await host.start();
    co_await sleep_for(1min);
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
    EXPECT_TRUE((co_await ask_for(estate, promised)).content == host.primary->content());
    Reader reader(estate, false);
    co_await reader.open_unproven(down);
    EXPECT_TRUE(co_await reader.read() == saved);
    EXPECT_TRUE(reader.caveats.is_unproven);
    EXPECT_THAT((co_await ask_for(estate, Latest{})).caveats.warnings, IsEmpty());
  });
}

TEST(Doubt, ARollingRestartOrACleanStopCausesNone) {
  for (const bool is_rolling : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await write(estate, host);
      if (is_rolling) {
        host.power_cut();
        for (auto& [name, machine] : estate.machines) {
          machine.node.reset();
          co_await estate.start_node(name);
          co_await sleep_for(1s);
        }
      } else {
        co_await host.stop();
        co_await restart_all_nodes(estate);
      }
      const GroupState state = co_await estate.state();
      EXPECT_EQ(state.settled_until(), state.time);
      EXPECT_THAT(state.unproven_stretches(), IsEmpty());
    });
  }
}

TEST(Doubt, OneThatTheFirstReleaseLetExpireLeavesItsMomentsRestorableAsUnproven) {
  const Timestamp end(1000h);
  GroupState state{.time = end + 1h, .first_point = end - 1h};
  state.volumes[{1}] = {
      .doubt = Doubt::kSlight, .doubted_since = end, .doubt_expires = end + 10s, .held_since = end};
  EXPECT_EQ(state.settled_until(), state.time);
  EXPECT_THAT(state.unproven_stretches(), ElementsAre(Outage{end}));
}

}  // namespace
}  // namespace varve::splitter
