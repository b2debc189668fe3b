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

TEST(WindowQueue, AWindowTakesInTheRestOfAGzipFileUpToTwiceItsSize) {
  static constexpr size_t kPart = 64 * kKiB;
  const auto parts_taken = [](std::string_view start, int parts) {
    uint64_t taken = 0;
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(2);
      TestHost host(cluster);
      co_await host.attach();
      host.attachment->append(make_write(0, Bytes(std::string(start) + std::string(kPart - 3, 'a'))));
      for (int part = 1; part < parts; ++part) host.send(kPart);
      for (int part = 0; part < 8; ++part)
        host.attachment->append(make_write(0, Bytes(std::string(kPart, 'a'))));
      co_await host.write();
      const auto log = co_await cluster.log();
      WindowQueue queue(*log);
      queue.continue_from(log->released());
      taken = (co_await queue.take(4 * kPart, log->committed().position))->write_bytes / kPart;
    });
    return taken;
  };
  EXPECT_EQ(parts_taken("abc", 6), 4);
  EXPECT_EQ(parts_taken("\x1f\x8b\x08", 6), 7);
  EXPECT_EQ(parts_taken("\x1f\x8b\x08", 12), 8);
}

}  // namespace
}  // namespace varve
