// What a host's crash, reboot or silence costs, if nothing else goes wrong.
#include "protocol/ship_messages.h"
#include "unit/splitter/rollback_rig.h"
#include "unit/splitter/unproven.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

// As `restore --volume`.
Task<Bytes> restore_only(Estate& estate, std::string volume, Timestamp time, bool from_store) {
  Archive archive({*estate.admin_store, {}}, 8 * kMiB);
  Source source(archive, "g", from_store ? nullptr : &estate.admin);
  source.judge_only({volume});
  const auto moment = co_await Moment::open(source, {co_await resolve_point(source, time)});
  const auto is_it = [&](const auto& entry) { return entry.second.name == volume; };
  const auto& [id, shape] = *std::ranges::find_if(moment->volumes(), is_it);
  const Bytes content = co_await moment->read(id, 0, shape.size);
  co_await moment->confirm_at_end();
  co_return content;
}

// The host of `v` was away at `time`, and the other held `content`.
Task<> expect_only_the_other(Estate& estate, Timestamp time, Bytes content) {
  co_await sleep_for(10s);
  co_await estate.ship();
  for (const bool from_store : {false, true}) {
    co_await restore_unproven(estate, time, from_store);
    EXPECT_EQ(co_await failure_of(restore_only(estate, "v", time, from_store)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await restore_only(estate, "w", time, from_store) == content);
  }
}

// Returns a moment of the downtime.
Task<Timestamp> kill_with_all_nodes(Estate& estate, std::vector<TestHost*> hosts, void (TestHost::*crash)()) {
  for (TestHost* host : hosts) (host->*crash)();
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  co_await sleep_for(10s);
  const Timestamp down = co_await Estate::moment();
  for (auto& [name, machine] : estate.machines) {
    machine.journal.power_cut();
    co_await estate.start_node(name);
  }
  for (TestHost* host : hosts) co_await host->start();
  co_await sleep_for(1min);
  co_await estate.ship();
  co_return down;
}

TEST(HostAway, AGroupAcrossHostsThatIsKilledWithItsNodesLosesNoMoment) {
  for (const auto crash : {&TestHost::power_cut, &TestHost::kill}) {
    with_two_hosts([&](Estate& estate, TwoHosts& hosts) -> Task<> {
      co_await hosts.scribble();
      const Bytes saved = hosts.one.primary->content();
      const Timestamp down = co_await kill_with_all_nodes(estate, {&hosts.one, &hosts.other}, crash);
      EXPECT_THAT((co_await estate.state()).unproven_stretches(), IsEmpty());
      for (const bool from_store : {false, true})
        EXPECT_TRUE((co_await ask_for(estate, down, {from_store})).content == saved);
    });
  }
}

TEST(HostAway, NorDoesAnOnlyHostWhoseMachineRanOn) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(5);
    const Timestamp down = co_await kill_with_all_nodes(estate, {&host}, &TestHost::kill);
    EXPECT_TRUE((co_await ask_for(estate, down)).content == host.primary->content());
  });
}

TEST(HostAway, ARebootInAGapGroupCostsTheOtherHostsVolumesNoMoment) {
  for (const bool is_clean : {true, false}) {
    const auto body = [&](Estate& estate, TwoHosts& hosts) -> Task<> {
      if (is_clean) co_await hosts.one.stop();
      hosts.one.power_cut();
      co_await sleep_for(5s);
      co_await hosts.other.scribble(5);
      const Timestamp away = co_await Estate::moment();
      co_await hosts.one.protect();
      co_await expect_only_the_other(estate, away, hosts.other.primary->content());
    };
    with_two_hosts(body, kGapPolicy);
  }
}

TEST(HostAway, ANewcomerKeepsItsMomentsFromBeforeTheFirstHostReturned) {
  for (const auto crash : {&TestHost::power_cut, &TestHost::kill}) {
    simulate([&](Estate& estate) -> Task<> {
      TwoHosts hosts(estate);
      co_await hosts.one.protect();
      (hosts.one.*crash)();
      co_await hosts.other.start();
      co_await sleep_for(10s);
      co_await hosts.other.scribble(5);
      const Timestamp away = co_await Estate::moment();
      co_await hosts.one.protect();
      co_await expect_only_the_other(estate, away, hosts.other.primary->content());
    });
  }
}

TEST(HostAway, ABookmarkIsRefusedOrRestores) {
  for (const bool is_given_up : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      const auto make = [&](std::string name) {
        return estate.admin.call_leader("g", CreateBookmarkRequest{.name = std::move(name)}, 1min);
      };
      host.kill();
      co_await sleep_for(10s);
      const GiveUpRequest consent{.host = "host"};
      if (is_given_up) co_await estate.admin.call_leader("g", consent, 5s);
      EXPECT_EQ(co_await failure_of(make("dead")), ErrorCode::kInGap);
      Scope starting;
      starting.spawn(host.start());
      co_await make("back");
      co_await starting.join();
      EXPECT_TRUE((co_await ask_for(estate, std::string("back"))).content == host.primary->content());
    });
  }
}

}  // namespace
}  // namespace varve::splitter
