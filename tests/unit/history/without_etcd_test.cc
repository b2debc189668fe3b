#include "node/admin/messages.h"
#include "node/log/placement.h"
#include "stored/catalogue/envelope.h"
#include "unit/history/reader.h"
#include "world/known_issue.h"

namespace varve {
namespace {

struct Given {
  Timestamp before;
  Timestamp time;
  Bytes content;
};

// A write is saved and restored while etcd is down. Then all stop, and with `forgets` go back to before it.
// What `earlier_readers` made the nodes write to the store lands once more at the end.
Task<Given> serve_and_restart(Estate& estate, TestHost& host, bool forgets, bool is_store_down,
                              int earlier_readers = 0) {
  co_await host.protect();
  co_await estate.ship();
  co_await sleep_for(1s);
  estate.etcd.faults().down = true;
  Given served{.before = co_await Estate::moment()};
  co_await sleep_for(2s);
  for (int reader = 0; reader < earlier_readers; ++reader)
    co_await estate.admin.call_leader("g", LogStatusRequest{.to_read = true}, 15s);
  const std::map<std::string, Bytes> earlier = estate.store.objects();
  co_await estate.state();
  std::map<NodeName, sim::SimDisk::Image> journals;
  for (auto& [name, machine] : estate.machines) journals[name] = machine.journal.take_copy();
  const auto state = host.state.take_copy();
  const auto primary = host.primary->take_copy();
  co_await host.make(make_write(0, estate.noise(4096)));
  served.time = co_await Estate::moment();
  served.content = co_await estate.restore(served.time);
  EXPECT_TRUE(served.content == host.primary->content());
  for (const auto& [key, content] : earlier) {
    if (key.starts_with("served/")) estate.store.objects()[key] = content;
  }

  host.kill();
  for (auto& [name, machine] : estate.machines) machine.node.reset();
  if (forgets) {
    for (auto& [name, machine] : estate.machines) machine.journal.put_back(journals.at(name));
    host.state.put_back(state);
    host.primary->put_back(primary);
  }
  estate.etcd.faults().down = false;
  estate.store.faults().down = is_store_down;
  for (auto& [name, machine] : estate.machines) co_await estate.start_node(name);
  co_await host.start();
  co_await host.scribble(3);
  co_return served;
}

TEST(WithoutEtcd, AMomentThatWasServedIsAGapOnceEveryDiskHasForgottenIt) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, true, false);
    EXPECT_EQ(co_await failure_of(estate.restore(served.time)), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(estate.restore(served.before)), std::nullopt);
    co_await host.expect_mirrored();
    co_await estate.ship();
    TestReader from_store(estate, false);
    EXPECT_EQ(co_await failure_of(from_store.open(served.time)), ErrorCode::kInGap);
  });
}

TEST(WithoutEtcd, AnOlderNoteThatLandsLateHidesNothing) {
  for (const int earlier_readers : {1, 4}) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      const Given served = co_await serve_and_restart(estate, host, true, false, earlier_readers);
      EXPECT_EQ(co_await failure_of(estate.restore(served.time)), ErrorCode::kInGap);
    });
  }
}

// Each note is lost or damaged in turn. The writes go on before the store is back, and so before it is asked.
TEST(WithoutEtcd, OneHarmedNoteHidesNoLossAndMakesNoGap) {
  for (const bool forgets : {true, false}) {
    for (size_t harmed = 0, notes = 1; harmed < notes; ++harmed) {
      simulate([&](Estate& estate) -> Task<> {
        TestHost host(estate);
        const Given served = co_await serve_and_restart(estate, host, forgets, true, 1);
        std::vector<std::string> keys;
        for (const auto& [key, content] : estate.store.objects()) {
          if (key.starts_with("served/")) keys.push_back(key);
        }
        notes = keys.size();
        SCOPED_TRACE(keys.at(harmed));
        forgets ? void(estate.store.objects().erase(keys[harmed])) : estate.store.damage(keys[harmed]);
        estate.store.faults().down = false;
        EXPECT_EQ(co_await failure_of(estate.restore(served.time)),
                  forgets ? std::optional(ErrorCode::kInGap) : std::nullopt);
      });
    }
  }
}

TEST(KnownIssue, LostServedNoteHidesALoss) {
  expect_known_issue("the moment has changed", [](bool has_trigger) {
    simulate([&](Estate& estate) -> Task<> {
      TestHost host(estate);
      const Given served = co_await serve_and_restart(estate, host, true, true);
      std::erase_if(estate.store.objects(),
                    [&](const auto& object) { return has_trigger && object.first.starts_with("served/"); });
      estate.store.faults().down = false;
      EXPECT_EQ(co_await failure_of(estate.restore(served.time)), ErrorCode::kInGap)
          << "the moment has changed";
    });
  });
}

TEST(WithoutEtcd, NotesHaveNoHolesAndNoneIsWrittenWithTwoContents) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await estate.ship();
    estate.etcd.faults().down = true;
    estate.store.faults().errors = 0.4;
    std::map<std::string, Timestamp> notes;
    estate.store.observe([&](const std::string& key, const std::optional<Bytes>& content) {
      if (!key.starts_with("served/")) return;
      const Timestamp time = decode<Served>(unwrap({}, key, content.value())).time;
      EXPECT_EQ(notes.try_emplace(key.substr(0, key.find("-copy")), time).first->second, time);
      EXPECT_THAT(notes.rbegin()->first, testing::EndsWith(fmt::format("-{:08x}", notes.size() - 1)));
    });
    for (int reader = 0; reader < 12; ++reader) {
      const LogStatus given = co_await estate.admin.call_leader("g", LogStatusRequest{.to_read = true}, 5min);
      EXPECT_GE(notes.rbegin()->second, given.state.time);
    }
    estate.store.observe({});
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

TEST(WithoutEtcd, ThatMomentWaitsForTheStoreThroughAFailoverAndWritesDoNot) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    const Given served = co_await serve_and_restart(estate, host, true, true);
    const NodeName leader = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).leader;
    estate.machines.at(leader).node.reset();
    co_await host.scribble(3);
    const Timestamp later = co_await Estate::moment();
    TestReader reader(estate);
    EXPECT_EQ(co_await failure_of(resolve_point(reader.source, served.time)), ErrorCode::kUnavailable);
    estate.store.faults().down = false;
    EXPECT_EQ(co_await failure_of(estate.restore(served.time)), ErrorCode::kInGap);
    EXPECT_TRUE(co_await estate.restore(later) == host.primary->content());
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

TEST(WithoutEtcd, AMomentThatTheStoreCannotRecordEitherIsRefused) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    estate.etcd.faults().down = estate.store.faults().down = true;
    co_await host.scribble(1);
    EXPECT_EQ(co_await failure_of(estate.admin.call_leader("g", LogStatusRequest{.to_read = true}, 15s)),
              ErrorCode::kUnavailable);
  });
}

}  // namespace
}  // namespace varve
