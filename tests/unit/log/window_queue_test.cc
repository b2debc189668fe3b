#include "node/ship/window_queue.h"

#include "log_cluster.h"

namespace varve {
namespace {

TEST(WindowQueue, WhatIsTakenDoesNotWaitForLaterRecords) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(2);
    TestHost host(cluster);
    co_await host.attach();
    co_await host.write();
    const auto log = co_await cluster.log();
    WindowQueue queue(*log);
    queue.continue_from(log->released());
    const auto window = co_await queue.take(kMiB, log->committed().position);
    co_await host.write();
    for (const NodeName node : {"n1", "n2"}) cluster.machine(node).disk.fail_reads(true);
    EXPECT_EQ(co_await failure_of(queue.date_untaken()), std::nullopt);
    EXPECT_EQ(queue.oldest_change(), window->first_change);
  });
}

}  // namespace
}  // namespace varve
