#include "unit/history/reader.h"

namespace varve {
namespace {

// It gets the nodes: the leader, the other copy, and the third.
using Fault = std::function<Task<>(Estate&, std::vector<NodeName>)>;

Task<> no_fault(Estate& /*estate*/, std::vector<NodeName> /*nodes*/) { co_return; }

Task<> stop_etcd(Estate& estate, std::vector<NodeName> /*nodes*/) {
  estate.etcd.faults().down = true;
  co_return;
}

Task<> stop_copies(Estate& estate, std::vector<NodeName> nodes) {
  for (const size_t copy : {0, 1}) estate.machines.at(nodes[copy]).node.reset();
  co_return;
}

Task<> stop_etcd_and_copies(Estate& estate, std::vector<NodeName> nodes) {
  co_await stop_etcd(estate, nodes);
  co_await stop_copies(estate, nodes);
}

Task<> cut_third_off(Estate& estate, std::vector<NodeName> nodes) {
  for (const size_t copy : {0, 1}) estate.network.cut(nodes[copy], nodes[2]);
  co_return;
}

// A gap opens around a shipped moment, between two faults.
void expect_gap_is_known(const Fault& earlier, const Fault& later, bool is_known = true) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    TestHost other(estate, kMiB, "other");
    other.volume_name = "w";
    co_await other.protect();
    const Timestamp before = co_await Estate::moment();
    co_await host.stop();
    co_await sleep_for(5s);
    host.primary->tamper(make_write(0, estate.noise(100)));
    co_await sleep_for(5s);
    const Timestamp inside = co_await Estate::moment();
    co_await estate.ship();
    std::vector<NodeName> nodes = (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).copies;
    for (const auto& [node, machine] : estate.machines) {
      if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
    }
    estate.store.faults().down = true;
    co_await other.make(make_write(0, unique_bytes(estate.world, 64 * kKiB)));  // The gap ships behind it.
    co_await earlier(estate, nodes);
    co_await host.protect();
    EXPECT_NE(find_outage((co_await estate.state()).gaps, inside), nullptr);
    co_await sleep_for(200ms);
    co_await later(estate, nodes);
    estate.store.faults().down = false;
    TestReader reader(estate);
    EXPECT_EQ(co_await failure_of(reader.open(inside)),
              is_known ? std::optional(ErrorCode::kInGap) : std::nullopt);
    if (!is_known) {
      EXPECT_THAT(caveats_of(reader.source, inside, inside).warnings,
                  testing::Contains(testing::HasSubstr("such a finding would be unknown")));
    }
    EXPECT_EQ(co_await failure_of(reader.open(before)), std::nullopt);
  });
}

TEST(Leaderless, AShippedMomentInAGapThatIsNotShippedIsRefused) {
  expect_gap_is_known(cut_third_off, stop_copies);
}

TEST(Leaderless, WithoutEtcdEitherCopyKnowsThatGap) {
  for (const size_t lost : {0, 1}) {
    expect_gap_is_known(cut_third_off, [&](Estate& estate, std::vector<NodeName> nodes) {
      estate.machines.at(nodes[lost]).node.reset();
      return stop_etcd(estate, nodes);
    });
  }
}

TEST(Leaderless, WithoutEtcdAndTheCopiesAnyOtherNodeKnowsThatGap) {
  expect_gap_is_known(no_fault, stop_etcd_and_copies);
}

TEST(Leaderless, ANodeThatWasCutOffIsToldLater) {
  expect_gap_is_known(cut_third_off, [](Estate& estate, std::vector<NodeName> nodes) -> Task<> {
    co_await sleep_for(6s);
    estate.network.heal();
    co_await sleep_for(12s);
    co_await stop_etcd_and_copies(estate, nodes);
  });
}

TEST(Leaderless, ANodeThatRestartsHasItFromEtcd) {
  expect_gap_is_known(no_fault, [](Estate& estate, std::vector<NodeName> nodes) -> Task<> {
    for (auto& [name, machine] : estate.machines) machine.node.reset();
    co_await estate.start_node(nodes[2]);
    co_await sleep_for(100ms);
    co_await stop_etcd(estate, nodes);
  });
}

TEST(Leaderless, EtcdKeepsThatGapThroughAChangeOfLeader) {
  expect_gap_is_known(no_fault, [](Estate& estate, std::vector<NodeName> nodes) -> Task<> {
    co_await estate.admin.call_leader("g", MoveLogRequest{.copies = {nodes[1], nodes[0]}}, 5s);
    co_await stop_copies(estate, nodes);
  });
}

TEST(Leaderless, AReaderWarnsIfAllThatCouldKnowOfAGapAreDown) {
  expect_gap_is_known(cut_third_off, stop_etcd_and_copies, false);
}

TEST(Leaderless, AGapThatIsShippedIsRefusedAsOne) {
  expect_gap_is_known(no_fault, [](Estate& estate, std::vector<NodeName> nodes) -> Task<> {
    estate.store.faults().down = false;
    co_await estate.ship();
    co_await stop_copies(estate, nodes);
  });
}

TEST(Leaderless, AnOpenMomentLearnsOfAGapJustAfterAFailover) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    co_await host.stop();
    co_await sleep_for(5s);
    host.primary->tamper(make_write(0, estate.noise(100)));
    co_await sleep_for(5s);
    const Timestamp inside = co_await Estate::moment();
    co_await estate.ship();
    TestReader reader(estate);
    const auto moment = co_await reader.open(inside);
    co_await sleep_for(1s);
    for (const auto& [node, machine] : estate.machines) estate.network.cut(node, "admin");
    co_await moment->confirm();
    estate.network.heal();
    co_await sleep_for(500ms);
    co_await host.start();
    while (find_outage((co_await estate.state()).gaps, inside) == nullptr) co_await sleep_for(10ms);
    co_await sleep_for(100ms);
    EXPECT_EQ(co_await failure_of(moment->confirm()), ErrorCode::kInGap);
  });
}

}  // namespace
}  // namespace varve
