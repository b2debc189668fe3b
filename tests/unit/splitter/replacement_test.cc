// A splitter hands its volume over to a successor, and etcd fails just then.
#include "estate.h"

namespace varve::splitter {
namespace {

Task<> stop_as_etcd_fails(Estate& estate, TestHost& host) {
  co_await host.protect();
  co_await host.scribble(10);
  co_await estate.ship();
  co_await sleep_for(10s);
  co_await host.stop_for_successor();
  host.kill();
  estate.etcd.faults().down = true;
}

TEST(Replacement, TheSuccessorServesWithoutEtcd) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await stop_as_etcd_fails(estate, host);
    co_await with_timeout(5s, "the successor", host.start());
    co_await host.scribble(10);
    estate.etcd.faults().down = false;
    co_await host.expect_mirrored();
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(Replacement, ALogThatLosesTheSuccessorGivesNoMomentWithoutItsWrites) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await stop_as_etcd_fails(estate, host);
    std::map<NodeName, sim::SimDisk::Image> disks;
    for (auto& [name, machine] : estate.machines) disks[name] = machine.journal.take_copy();
    estate.store.faults().down = true;
    co_await with_timeout(5s, "the successor", host.start());
    co_await host.volume().write(256 * kKiB, estate.noise(128 * kKiB));
    co_await host.volume().flush();
    const Timestamp lost = co_await Estate::moment();
    host.power_cut();

    for (auto& [name, machine] : estate.machines) machine.node.reset();
    estate.etcd.faults().down = estate.store.faults().down = false;
    for (auto& [name, machine] : estate.machines) {
      machine.journal.put_back(disks[name]);
      co_await estate.start_node(name);
    }
    co_await sleep_for(1min);
    EXPECT_EQ(co_await failure_of(estate.restore(lost)), ErrorCode::kInGap);
    co_await host.start();
    co_await sleep_for(30s);
    co_await host.expect_mirrored();
    EXPECT_EQ(co_await failure_of(estate.restore(lost)), ErrorCode::kInGap);
  });
}

}  // namespace
}  // namespace varve::splitter
