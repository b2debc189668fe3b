#include <gmock/gmock.h>

#include "node/admin/messages.h"
#include "node/collect/burial.h"
#include "unit/history/reader.h"

namespace varve {
namespace {

struct Given {
  Timestamp before;
  Timestamp time;
  Bytes content;
  Caveats caveats;
};

Task<Caveats> caveats_at(Estate& estate, Timestamp time) {
  TestReader reader(estate);
  co_return caveats_of(reader.source, time, co_await resolve_point(reader.source, time));
}

// A write is saved and restored. Then all stop, and with `forgets` go back to before it.
Task<Given> serve_and_restart(
    Estate& estate, TestHost& host, bool has_etcd, bool forgets, std::function<void()> meanwhile = [] {}) {
  co_await host.protect();
  co_await estate.ship();
  co_await sleep_for(1s);
  estate.etcd.faults().down = !has_etcd;
  Given served{.before = co_await Estate::moment()};
  co_await sleep_for(2s);
  co_await estate.state();
  std::map<NodeName, sim::SimDisk::Image> journals;
  for (auto& [name, machine] : estate.machines) journals[name] = machine.journal.take_copy();
  const auto state = host.state.take_copy();
  const auto primary = host.primary->take_copy();
  co_await host.make(make_write(0, estate.noise(4096)));
  served.time = co_await Estate::moment();
  served.content = co_await estate.restore(served.time);
  EXPECT_TRUE(served.content == host.primary->content());
  served.caveats = co_await caveats_at(estate, served.time);

  host.kill();
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  if (forgets) {
    for (auto& [name, machine] : estate.machines) machine.journal.put_back(journals.at(name));
    host.state.put_back(state);
    host.primary->put_back(primary);
  }
  meanwhile();
  estate.etcd.faults().down = false;
  for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
  co_await host.start();
  co_await host.scribble(3);
  co_return served;
}

TEST(WithEtcd, AMomentThatWasCalledExactIsAGapOnceEveryDiskHasForgottenIt) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, true, true);
    EXPECT_THAT(served.caveats.warnings, testing::IsEmpty());
    EXPECT_EQ(co_await failure_of(estate.restore(served.time)), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(estate.restore(served.before)), std::nullopt);
    co_await host.expect_mirrored();
    co_await estate.ship();
    TestReader from_store(estate, false);
    EXPECT_EQ(co_await failure_of(from_store.open(served.time)), ErrorCode::kInGap);
  });
}

TEST(WithoutEtcd, AMomentOutlastsAKillOfEverything) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, false, false);
    EXPECT_THAT(served.caveats.warnings, testing::IsEmpty());
    co_await sleep_for(1min);
    EXPECT_EQ(co_await failure_of(estate.restore(served.before)), std::nullopt);
    EXPECT_TRUE(co_await estate.restore(served.time) == served.content);
  });
}

TEST(WithoutEtcd, AMomentThatEveryDiskHasForgottenIsRefused) {
  for (const Duration wait : {Duration(0s), Duration(1min)}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      const Given served = co_await serve_and_restart(estate, host, false, true);
      EXPECT_THAT(served.caveats.warnings, testing::IsEmpty());
      co_await sleep_for(wait);
      EXPECT_EQ(co_await failure_of(caveats_at(estate, served.time)), ErrorCode::kInGap);
      EXPECT_EQ(co_await failure_of(estate.restore(served.before)), std::nullopt);
      co_await host.expect_mirrored();
    });
  }
}

// No reader asks before the moment is shipped, and the leader that could not ask the store is gone.
TEST(WithoutEtcd, AForgottenMomentIsRefusedThoughTheRecoveryHadNoStoreAndItLostANote) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, false, true, [&] {
      auto& objects = estate.store.objects();
      const auto first = objects.lower_bound("served/");
      ASSERT_TRUE(first != objects.end() && first->first.starts_with("served/"));
      objects.erase(first);
      estate.store.faults().down = true;
    });
    const NodeName leader = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
    estate.machines.at(leader).node.reset();
    co_await host.scribble(3);
    co_await estate.start_node(leader);
    estate.store.faults().down = false;
    co_await estate.ship();
    TestReader from_store(estate, false);
    EXPECT_EQ(co_await failure_of(from_store.open(served.time)), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(from_store.open(served.before)), std::nullopt);
  });
}

TEST(WithoutEtcd, AShippedMomentIsExactAndALaterOneIsOnceEtcdOrEveryHostHasSpoken) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Timestamp shipped = co_await Estate::moment();
    co_await estate.ship();
    estate.etcd.faults().down = true;
    co_await host.scribble(3);
    EXPECT_THAT((co_await caveats_at(estate, co_await Estate::moment())).warnings, testing::IsEmpty());
    host.cut_off();
    co_await sleep_for(10ms);
    const Timestamp later = co_await Estate::moment();
    EXPECT_THAT((co_await caveats_at(estate, shipped)).warnings, testing::IsEmpty());
    EXPECT_EQ(co_await failure_of(caveats_at(estate, later)), ErrorCode::kInGap);
    estate.etcd.faults().down = false;
    EXPECT_THAT((co_await caveats_at(estate, later)).warnings, testing::IsEmpty());
  });
}

TEST(WithoutEtcd, NoStepOfARestoreWaitsOutTheOutageAgain) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    estate.etcd.faults().down = true;
    co_await host.scribble(3);
    const Timestamp time = co_await Estate::moment();
    co_await sleep_for(10s);
    const Instant began = now();
    TestReader reader(estate);
    co_await use_pinned(reader.source, [&](Source& source) -> Task<> {
      co_await source.hold(co_await resolve_point(source, time));
      const auto moment = co_await Moment::open(source, {time});
      EXPECT_TRUE(co_await read_whole(*moment) == host.primary->content());
    });
    EXPECT_LT(to_seconds(now() - began), 4);
  });
}

TEST(WithoutEtcd, AMomentAfterARestartThatIsNotShippedIsRestored) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await host.scribble(3);
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
    co_await host.scribble(3);
    co_await estate.wait_until_protected();
    estate.etcd.faults().down = true;
    estate.store.faults().down = false;
    co_await host.scribble(3);
    EXPECT_TRUE(co_await estate.restore(co_await Estate::moment()) == host.primary->content());
  });
}

TEST(WithoutEtcd, ANodeThatMissedADeletionDoesNotHideTheGroupThatWasMadeAgain) {
  for (const bool is_down_for_all : {false, true}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost old(estate);
      co_await old.protect();
      co_await old.stop();
      co_await estate.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
      co_await estate.ship();
      const GroupInfo first = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).group;
      estate.etcd.cut("n3");
      co_await sleep_for(30s);
      estate.admin.prefer("n1:1");
      co_await estate.admin.call_any(DeleteGroupRequest{first}, 10s);
      const GroupInfo second{{estate.world.random()}, "g"};
      co_await estate.admin.call_any(CreateGroupRequest{second}, 10s);
      co_await sleep_for(5s);
      estate.etcd.faults().down = is_down_for_all;

      ClusterClient client(estate.admin_rpc, {"n3:1"});
      Archive archive({*estate.admin_store, {}}, kMiB);
      Source source(archive, "g", &client);
      EXPECT_EQ((co_await source.catalogue())->group.id, second.id);
      client.prefer("n3:1");
      EXPECT_EQ((co_await source.reload())->group.id, second.id);
    });
  }
}

// Deletes a group, and n3 does not hear of it.
Task<> delete_unheard(Estate& estate, std::string name = "g") {
  co_await estate.admin.call_leader(name, MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
  const GroupInfo group = (co_await estate.admin.call_leader(name, LogStatusRequest{}, 5s)).group;
  estate.etcd.cut("n3");
  co_await sleep_for(30s);
  estate.admin.prefer("n1:1");
  co_await estate.admin.call_any(DeleteGroupRequest{group}, 10s);
}

// Why a reader that reaches only n3 gets no catalogue. Empty if it gets one.
Task<std::string> refusal_by_n3_alone(Estate& estate, std::string name = "g") {
  for (const NodeName node : {"n1", "n2"}) estate.machines.at(node).node.reset();
  ClusterClient client(estate.admin_rpc, {"n3:1"});
  Archive archive({*estate.admin_store, {}}, kMiB);
  Source source(archive, name, &client);
  try {
    co_await source.catalogue();
  } catch (const Error& error) {
    co_return error.what();
  }
  co_return "";
}

TEST(WithoutEtcd, TheStoreShowsADeletionThatNoNodeThatAnswersHasHeardOf) {
  for (const bool is_made_again : {false, true}) {
    SCOPED_TRACE(is_made_again ? "made again" : "only deleted");
    simulate([&](Estate& estate) -> Task<> {
      TestHost old(estate);
      co_await old.protect();
      co_await old.stop();
      co_await estate.ship();
      co_await delete_unheard(estate);
      co_await estate.admin.call_any(BuryGroupRequest{"g"}, 10s);
      if (is_made_again) {
        co_await estate.admin.call_any(CreateGroupRequest{{{estate.world.random()}, "g"}}, 10s);
        TestHost next(estate, kMiB, "next");
        co_await next.protect();
        co_await estate.ship();
        co_await next.stop();
      }
      co_await sleep_for(5s);
      EXPECT_THAT(co_await refusal_by_n3_alone(estate), testing::HasSubstr("g has been deleted"));
    });
  }
}

TEST(WithoutEtcd, ANameIsNotUsedAgainWhileTheStoreGivesItToTheOldGroup) {
  simulate([](Estate& estate) -> Task<> {
    TestHost old(estate);
    co_await old.protect();
    co_await old.stop();
    co_await estate.ship();
    co_await delete_unheard(estate);
    const CreateGroupRequest again{{{estate.world.random()}, "g"}};
    estate.store.faults().down = true;
    EXPECT_EQ(co_await failure_of(estate.admin_rpc.call("n1:1", again, 60s)), ErrorCode::kUnavailable);
    estate.store.faults().down = false;
    co_await estate.admin_rpc.call("n1:1", again, 60s);
    EXPECT_THAT(co_await refusal_by_n3_alone(estate), testing::HasSubstr("g has been deleted"));
  });
}

TEST(WithoutEtcd, ANameThatTheStoreHasNeverHeardOfIsNotTakenForTheOldGroup) {
  simulate([](Estate& estate) -> Task<> {
    TestHost other(estate);
    co_await other.protect();
    co_await other.stop();
    co_await estate.ship();
    estate.store.faults().down = true;
    co_await estate.admin.call_any(CreateGroupRequest{{{estate.world.random()}, "h"}}, 10s);
    co_await delete_unheard(estate, "h");
    co_await estate.admin.call_any(CreateGroupRequest{{{estate.world.random()}, "h"}}, 10s);
    estate.store.faults().down = false;
    EXPECT_THAT(co_await refusal_by_n3_alone(estate, "h"), testing::HasSubstr("or has shipped nothing"));
  });
}

TEST(WithoutEtcd, ANodeThatRegainsEtcdWhileItAnswersDoesNotVouchForTheOldGroup) {
  simulate([](Estate& estate) -> Task<> {
    TestHost old(estate);
    co_await old.protect();
    co_await old.stop();
    co_await estate.ship();
    co_await delete_unheard(estate);
    const GroupInfo second{{estate.world.random()}, "g"};
    co_await estate.admin.call_any(CreateGroupRequest{second}, 10s);
    const auto healing = runtime().at(now() + 500ms, [&] { estate.etcd.heal(); });
    const Catalogue given = co_await estate.admin_rpc.call("n3:1", CatalogueRequest{"g"}, 10s);
    EXPECT_TRUE(given.group.id == second.id || given.may_lack_bookmarks);
  });
}

TEST(WithoutEtcd, ARestartThatLosesNothingIsNoGap) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, false, false);
    EXPECT_TRUE(co_await estate.restore(served.time) == served.content);
    co_await host.expect_mirrored();
    EXPECT_TRUE((co_await estate.state()).gaps.empty());
  });
}

}  // namespace
}  // namespace varve
