// Disks give read errors, which prove nothing about what they hold.
#include <gmock/gmock.h>

#include "log_cluster.h"

namespace varve {
namespace {

void fail_reads(LogCluster& cluster, bool failing) {
  for (const NodeName node : {"n1", "n2"}) cluster.machine(node).disk.fail_reads(failing);
}

// Leaves ten unshipped writes on n1 and n2, and the log on `then`.
Task<> write_and_move(LogCluster& cluster, TestHost& host, std::vector<NodeName> then) {
  co_await cluster.begin(4);
  co_await host.attach();
  co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
  co_await cluster.drain();
  for (int i = 0; i < 10; ++i) co_await host.write();
  co_await sleep_for(1s);
  co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = std::move(then)}, 5s);
}

TEST(Unreadable, WritesAreKeptUntilTheDisksAnswerAgain) {
  for (const std::vector<NodeName>& copies : {std::vector<NodeName>{"n1", "n2"}, {"n3", "n4"}}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      TestHost host(cluster);
      co_await write_and_move(cluster, host, copies);
      fail_reads(cluster, true);
      EXPECT_EQ(co_await failure_of(cluster.read_all()), ErrorCode::kUnavailable);
      EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
      fail_reads(cluster, false);
      co_await host.write();
      host.expect_all_in(co_await cluster.read_all());
      co_await sleep_for(5s);
      const LogStatus status = co_await cluster.status();
      EXPECT_TRUE(status.state.gaps.empty());
      EXPECT_FALSE(status.degraded);
    });
  }
}

TEST(Unreadable, ARecoveryWaitsForTheDisks) {
  simulate([](LogCluster& cluster) -> Task<> {
    TestHost host(cluster);
    co_await write_and_move(cluster, host, {"n1", "n2"});
    cluster.etcd.faults().down = true;
    for (const NodeName node : {"n1", "n2"}) cluster.kill(node);
    for (const NodeName node : {"n1", "n2"}) co_await cluster.start(node);
    fail_reads(cluster, true);
    cluster.etcd.faults().down = false;
    EXPECT_EQ(co_await failure_of(cluster.status()), ErrorCode::kUnavailable);
    fail_reads(cluster, false);
    host.expect_all_in(co_await cluster.read_all());
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

TEST(Unreadable, OneSuchCopyIsMadeGoodFromTheOther) {
  simulate([](LogCluster& cluster) -> Task<> {
    TestHost host(cluster);
    co_await write_and_move(cluster, host, {"n1", "n3"});
    cluster.machine("n1").disk.fail_reads(true);
    host.expect_all_in(co_await cluster.read_all());
    EXPECT_TRUE((co_await cluster.status()).state.gaps.empty());
  });
}

TEST(Unreadable, OnlyAnOperatorGivesThemUp) {
  simulate([](LogCluster& cluster) -> Task<> {
    TestHost host(cluster);
    co_await write_and_move(cluster, host, {"n3", "n4"});
    const auto log = co_await cluster.log();
    const AcceptLossRequest accept{log->group().id, log->released().position + 1};
    const Timestamp lost = log->released().time + 1ms;
    EXPECT_EQ(co_await failure_of(cluster.admin.call_any(accept, 5s)), ErrorCode::kFailed);
    fail_reads(cluster, true);
    try {
      co_await log->read(accept.record, kMiB);
      ADD_FAILURE();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(),
                  testing::HasSubstr(fmt::format("varve group accept-loss g {}", accept.record)));
    }
    EXPECT_EQ(co_await failure_of(host.client.call_any(accept, 5s)), ErrorCode::kDenied);
    co_await cluster.admin.call_any(accept, 5s);
    co_await cluster.read_all();
    EXPECT_TRUE((co_await cluster.status()).state.gaps.at(0).contains(lost));
    EXPECT_EQ(co_await failure_of(host.write()), ErrorCode::kInGap);
    EXPECT_TRUE((co_await load<Placement>(*cluster.kv, placement_key(accept.group))).value.abandoned.empty());
  });
}

}  // namespace
}  // namespace varve
