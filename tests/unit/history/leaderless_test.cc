#include "unit/history/reader.h"

namespace varve {
namespace {

// A gap opens around a shipped moment. Then `fail` gets the group's copies, the leader first.
void expect_gap_is_known_after(const std::function<void(Estate&, const std::vector<NodeName>&)>& fail) {
  simulate([&](Estate& estate) -> Task<> {
    TestHost host(estate);
    co_await host.protect();
    const Timestamp before = co_await Estate::moment();
    co_await host.stop();
    co_await sleep_for(5s);
    host.primary->tamper(make_write(0, estate.noise(100)));
    co_await sleep_for(5s);
    const Timestamp inside = co_await Estate::moment();
    co_await estate.ship();
    const std::vector<NodeName> copies =
        (co_await estate.admin.call_leader("g", LogStatusRequest{}, 5s)).copies;
    estate.store.faults().down = true;
    co_await host.protect();
    EXPECT_NE(find_outage((co_await estate.state()).gaps, inside), nullptr);
    co_await sleep_for(200ms);
    fail(estate, copies);
    estate.store.faults().down = false;
    TestReader reader(estate);
    EXPECT_EQ(co_await failure_of(reader.open(inside)), ErrorCode::kInGap);
    EXPECT_EQ(co_await failure_of(reader.open(before)), std::nullopt);
  });
}

TEST(Leaderless, AShippedMomentInAGapThatIsNotShippedIsRefused) {
  expect_gap_is_known_after([](Estate& estate, const std::vector<NodeName>& copies) {
    for (const NodeName& node : copies) estate.machines.at(node).node.reset();
  });
}

TEST(Leaderless, WithoutEtcdEitherCopyKnowsThatGap) {
  for (const size_t lost : {0, 1}) {
    expect_gap_is_known_after([&](Estate& estate, const std::vector<NodeName>& copies) {
      estate.etcd.faults().down = true;
      estate.machines.at(copies[lost]).node.reset();
    });
  }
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
