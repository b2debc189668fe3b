// An application keeps its disk: whatever keeps another volume from starting, and when protection ends.
#include "estate.h"
#include "node/admin/messages.h"

namespace varve::splitter {
namespace {

using testing::IsEmpty;

Task<> delete_group(Estate& estate, std::map<std::string, std::string> hosts = {}) {
  const GroupInfo group = (co_await estate.admin.locate("g", 10s)).group;
  co_await estate.admin.call_any(DeleteGroupRequest{group, std::move(hosts)}, 10s);
}

Task<> retire(Estate& estate, bool is_live) {
  const Session session = (co_await estate.state()).volumes.begin()->second.session;
  co_await estate.admin.call_leader(
      "g", ReassignVolumeRequest{.volume = "v", .keeps_serving = is_live ? session : Session{}}, 10s);
}

Task<> expect_a_working_disk(Estate& estate, TestHost& host) {
  const Bytes content = estate.noise(100 * kKiB);
  co_await with_timeout(20s, "writing", host.volume().write(kMiB, content));
  co_await host.volume().flush();
  EXPECT_TRUE(co_await host.volume().read(kMiB, content.size()) == content);
  host.volume().on_connect();
}

// The nodes remember nothing of the store.
Task<> restart_nodes_without_the_store(Estate& estate) {
  estate.store.faults().down = true;
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
}

TEST(Ending, ADeletedGroupLeavesTheDiskNowAndAtEachLaterStart) {
  for (const GroupPolicy& policy : {GroupPolicy{}, kGapPolicy}) {
    const auto body = [](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await parallel_for(
          2, 2, [&](size_t part) { return part == 0 ? host.scribble(2000) : delete_group(estate); });
      co_await expect_a_working_disk(estate, host);
      const Bytes flushed = host.primary->content();
      host.power_cut();
      host.cut_off();
      co_await host.start();
      EXPECT_TRUE(host.primary->content() == flushed);
      co_await expect_a_working_disk(estate, host);
      co_await host.stop();
      estate.network.heal();
      co_await estate.admin.call_any(CreateGroupRequest{{{estate.world.random()}, "g"}}, 10s);
      co_await host.protect();
      co_await host.expect_mirrored();
    };
    simulate(body, policy);
  }
}

TEST(Ending, AHostThatWasDownGetsItsDiskUnlessTheVolumeHadMoved) {
  for (const char* last_host : {"host", "another"}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      host.power_cut();
      const std::map<std::string, std::string> hosts{{"v", last_host}};
      co_await delete_group(estate, hosts);
      const auto failure = co_await failure_of(with_timeout(1min, "", host.start()));
      EXPECT_EQ(failure, hosts.at("v") == "host" ? std::nullopt : std::optional(ErrorCode::kUsage));
      if (!failure) co_await expect_a_working_disk(estate, host);
    });
  }
}

TEST(Ending, AGroupThatIsOnlyUnknownIsOutOfReach) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const auto kv = estate.etcd.attach("operator");
    const GroupInfo group = (co_await estate.admin.locate("g", 10s)).group;
    host.cut_off();
    co_await kv->commit({.changes = {{group_key("g")}}});
    co_await sleep_for(20s);
    estate.network.heal();
    const Bytes before = host.primary->content();
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) co_return co_await host.scribble(1);
      co_await sleep_for(1min);
      EXPECT_TRUE(host.primary->content() == before);
      co_await kv->commit({.changes = {{group_key("g"), encode(group)}}});
    });
    co_await host.expect_mirrored();
  });
}

TEST(Ending, ARetiredVolumeGoesOnOnlyIfItsSplitterWasLive) {
  for (const bool is_live : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      co_await host.protect();
      co_await host.scribble(20);
      const Bytes saved = host.primary->content();
      const Timestamp last = co_await Estate::moment();
      co_await retire(estate, is_live);
      if (is_live) co_await expect_a_working_disk(estate, host);
      if (!is_live) EXPECT_EQ(co_await failure_of(host.scribble(1)), ErrorCode::kFenced);
      EXPECT_THAT((co_await estate.state()).volumes, IsEmpty());
      EXPECT_TRUE(co_await estate.restore(last) == saved);
    });
  }
}

TEST(Ending, AVolumeThatWasRetiredWhileItWentAloneStopsAndIsNotAddedAgain) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    host.cut_off();
    co_await host.scribble(1);
    co_await retire(estate, false);
    estate.network.heal();
    EXPECT_EQ(co_await failure_of(host.wait_for_failure()), ErrorCode::kFailed);
    EXPECT_THAT((co_await estate.state()).volumes, IsEmpty());
  };
  simulate(body, kGapPolicy);
}

TEST(Starting, AVolumeThatIsRefusedOrFullStopsNoOther) {
  for (const bool is_full : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      host.second_primary = std::make_unique<sim::SimPrimary>(estate.world, kMiB);
      co_await host.protect();
      const Bytes saved = estate.noise(kKiB);
      co_await host.volume("g/w").write(0, saved);
      host.kill();
      host.second_primary->power_cut();
      host.second_primary->failing_edits = is_full;
      if (!is_full)
        co_await estate.admin.call_leader("g", ReassignVolumeRequest{.volume = "w", .host = "another"}, 10s);
      co_await host.start();
      co_await expect_a_working_disk(estate, host);
      host.second_primary->failing_edits = false;
      co_await host.volume("g/w").wait_until_started();
      if (is_full) EXPECT_TRUE(co_await host.volume("g/w").read(0, kKiB) == saved);
      if (!is_full) EXPECT_THROW(host.volume("g/w").on_connect(), Error);
    });
  }
}

TEST(Starting, AStoppedHostOfAGapGroupNeedsNoClusterAndItsGapBeginsThen) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(20);
    co_await host.stop();
    const Bytes stopped = host.primary->content();
    co_await sleep_for(1min);
    const Timestamp before = co_await Estate::moment();
    EXPECT_TRUE(find_outage((co_await estate.state()).unproven_stretches(), before) != nullptr);
    host.cut_off();
    co_await with_timeout(5s, "starting", host.start());
    co_await expect_a_working_disk(estate, host);
    const Timestamp alone = co_await Estate::moment();
    co_await sleep_for(10s);
    estate.network.heal();
    co_await sleep_for(10s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(alone)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(before) == stopped);
    const std::vector<Outage> unproven = (co_await estate.state()).unproven_stretches();
    EXPECT_TRUE(find_outage(unproven, before) != nullptr);
    EXPECT_EQ(find_outage(unproven, co_await Estate::moment()), nullptr);
  };
  simulate(body, kGapPolicy);
}

TEST(Starting, AfterASitesPowerCutNeedsNoStore) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(100);
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await sleep_for(11s);
    co_await host.scribble(300);
    const Bytes saved = host.primary->content();
    host.power_cut();
    co_await restart_nodes_without_the_store(estate);
    co_await with_timeout(15s, "starting", host.start());
    EXPECT_TRUE(host.primary->content() == saved);
    estate.store.faults().down = false;
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Starting, AKilledSplitterNeedsOnlyWhatFollowedItsLastLook) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.scribble(100);
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await sleep_for(300ms);
    co_await race(host.scribble(10'000), sleep_for(50ms));
    host.kill();
    co_await restart_nodes_without_the_store(estate);
    co_await with_timeout(15s, "starting", host.start());
    estate.store.faults().down = false;
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  });
}

TEST(Ending, AVolumeThatStartedInASilenceIsProtectedOnceItsGroupIsHeardOf) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await delete_group(estate);
    co_await expect_a_working_disk(estate, host);
    co_await host.stop();
    co_await estate.admin.call_any(CreateGroupRequest{{{estate.world.random()}, "g"}}, 10s);
    host.cut_off();
    co_await host.start();
    co_await expect_a_working_disk(estate, host);
    co_await sleep_for(1min);
    estate.network.heal();
    co_await host.scribble(2000);
    co_await host.expect_mirrored();
    EXPECT_EQ((co_await estate.order({})).bytes, 0);
    const Bytes saved = host.primary->content();
    host.power_cut();
    co_await host.start();
    EXPECT_TRUE(host.primary->content() == saved);
  });
}

TEST(Starting, OnePassingErrorMakesNoHostStartAlone) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.stop();
    const auto kv = estate.etcd.attach("operator");
    const GroupInfo group = (co_await estate.admin.locate("g", 10s)).group;
    co_await kv->commit({.changes = {{group_key("g")}}});
    co_await sleep_for(100ms);
    co_await parallel_for(2, 2, [&](size_t part) -> Task<> {
      if (part == 0) co_return co_await host.start();
      co_await sleep_for(1s);
      co_await kv->commit({.changes = {{group_key("g"), encode(group)}}});
    });
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, IsEmpty());
  };
  simulate(body, {.on_overload = OverloadPolicy::kGap, .max_stall = 15s});
}

TEST(Stalling, AChangeOfPolicyFreesAWriteThatWaits) {
  const auto body = [](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    estate.store.faults().down = true;
    Instant answered = now();
    Scope writing;
    writing.spawn([&]() -> Task<> {
      for (;; answered = now()) co_await host.volume().write(0, estate.noise(kMiB));
    });
    while (now() - answered < 30s) co_await sleep_for(1s);
    co_await estate.set_policy(kGapPolicy);
    co_await sleep_for(6s);
    EXPECT_LT(now() - answered, 1s);
    writing.cancel();
    estate.store.faults().down = false;
    co_await host.expect_mirrored();
  };
  simulate(body, {}, 1);
}

}  // namespace
}  // namespace varve::splitter
