// The cluster loses its log during a rollback.
#include "node/catalogue/records.h"
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

TEST(Rollback, FailsAndLeavesNoPointIfTheLogLosesItBeforeOneHostHasHeard) {
  with_two_hosts([](Estate& estate, TwoHosts& hosts) -> Task<> {
    const Timestamp good = co_await Estate::moment();
    const Position position = (co_await estate.state()).position;
    const Images target = hosts.primaries();
    co_await hosts.scribble();
    co_await estate.ship();
    const auto cut = [&]() -> Task<> {
      estate.store.faults().down = true;
      // One more commit gets into etcd, and would keep the rollback if it came later.
      co_await failure_of(estate.admin.call_leader("g", WaitShippedRequest{.patience = 1s}, 5s));
      hosts.other.cut_off();
    };
    Scope fault;
    fault.spawn([&]() -> Task<> {
      while (hosts.one.primary->content() != target.at("v")) co_await sleep_for(10ms);
      co_await sleep_for(500ms);
      const auto etcd = estate.etcd.attach("admin");
      EXPECT_FALSE((co_await load<CatalogueRecord>(*etcd, catalogue_key("g")))
                       .value.catalogue.state.is_rolling_back());
      co_await lose_every_journal(estate);
      estate.network.heal();
    });
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v", "w"}, position, {good, cut})),
              ErrorCode::kFailed);
    co_await hosts.expect_torn_until_repeated(good, target);
  });
}

TEST(Rollback, LeavesNoMixInHistoryIfTheLogLosesItHalfWay) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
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
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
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

TEST(Rollback, ThatOnlyTheNoteKnowsOfIsDeclaredAndFinished) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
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
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    co_await host.volume().write(0, estate.noise(kSize));
    co_await estate.ship();
    const Position good = (co_await estate.state()).position;
    co_await host.volume().write(0, estate.noise(kSize));
    co_await estate.ship();
    const Bytes before = host.primary->content();
    co_await sleep_for(15s);
    co_await estate.ship();
    co_await restart_every_node(estate);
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

}  // namespace
}  // namespace varve::splitter
