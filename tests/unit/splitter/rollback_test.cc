// What a rollback puts back.
#include "rollback_rig.h"

namespace varve::splitter {
namespace {

TEST(Rollback, GoesBackAcrossAResizeAndCanBeUndone) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    std::vector<std::pair<Position, Bytes>> points;
    for (const uint64_t size : {kSize, kMiB, 3 * kMiB}) {
      co_await estate.order({.kind = OrderKind::kResize, .size = size});
      co_await host.scribble(40);
      points.emplace_back((co_await estate.state()).position, host.primary->content());
    }
    host.volume().on_connect();
    EXPECT_EQ(co_await failure_of(roll_volumes_back(estate.admin, "g", {"v"}, points[0].first)),
              ErrorCode::kFailed);
    host.volume().on_disconnect();
    for (const size_t index : {0, 2, 1}) {
      co_await roll_volumes_back(estate.admin, "g", {"v"}, points[index].first);
      EXPECT_TRUE(host.primary->content() == points[index].second) << index;
      EXPECT_TRUE(admits_clients(host.volume()));
      co_await host.expect_mirrored();
      co_await estate.ship();
    }
    EXPECT_THAT((co_await estate.state()).gaps, testing::IsEmpty());
  });
}

TEST(Rollback, NeverRunsUnderAClientWheneverItConnects) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    const Position good = (co_await estate.state()).position;
    co_await host.scribble(20);
    // A client comes in the first instant after the splitter has taken the order.
    OrderStatus status;
    const Order reserve{.kind = OrderKind::kReserve,
                        .position = good,
                        .token = 1,
                        .deadline = (co_await estate.state()).time + kTimeToBeginRollback};
    const Promise<> promised;
    Scope order;
    order.spawn(deliver(dynamic_cast<Volume&>(host.volume()).carry_out(reserve, status), promised));
    for (co_await yield(); !promised.settled(); co_await sleep_for(100us))
      EXPECT_FALSE(admits_clients(host.volume()));
    co_await promised.get();
  });
}

TEST(Rollback, FirstFinishesAComparisonThatHasACause) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    co_await host.scribble(20);
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(20);
    co_await sleep_for(30s);
    host.primary->slowest = 1s;
    host.primary->tamper(make_write(kSize - 100 * kKiB, estate.noise(10)), sim::SimPrimary::Trace::kNone);
    host.primary->change_metadata();
    const Bytes before = host.primary->content();
    Timestamp undo;
    const auto mark = [&]() -> Task<> { undo = co_await Estate::moment(); };
    co_await rehearse_rollback(estate.admin, "g", {"v"}, good, {});
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good, {.on_promised = mark});
    EXPECT_TRUE(host.primary->content() == target);
    EXPECT_TRUE(co_await estate.restore(undo) == before);
  });
}

TEST(Rollback, WritesWhatItCannotRead) {
  with_one_host([](Estate& estate, TestHost& host) -> Task<> {
    co_await host.scribble(50);
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await host.scribble(50);
    host.primary->failing_reads = true;
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

TEST(Rollback, ClearsWhatTheRoomThatItAddsHolds) {
  simulate([](Estate& estate) -> Task<> {
    TestHost host(estate);
    host.options.copy_rate = 100 * kKiB;
    co_await host.protect();
    const Position good = (co_await estate.state()).position;
    const Bytes target = host.primary->content();
    co_await estate.order({.kind = OrderKind::kResize, .size = kMiB});
    host.primary->grown_to = kSize;
    host.primary->tamper(make_write(kMiB, estate.noise(kMiB)), sim::SimPrimary::Trace::kNone);
    co_await roll_volumes_back(estate.admin, "g", {"v"}, good);
    EXPECT_TRUE(host.primary->content() == target);
  });
}

}  // namespace
}  // namespace varve::splitter
