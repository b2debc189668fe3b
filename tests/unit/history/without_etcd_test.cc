#include "unit/history/reader.h"

namespace varve {
namespace {

struct Given {
  Timestamp before;
  Timestamp time;
  Bytes content;
};

// A write is saved and restored while etcd is down. Then all stop, and with `forgets` go back to before it.
Task<Given> serve_and_restart(Estate& estate, TestHost& host, bool forgets, bool is_store_down) {
  co_await host.protect();
  co_await estate.ship();
  co_await sleep_for(1s);
  estate.etcd.faults().down = true;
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
