// Hosts write faster than their logs are drained.
#include "log_cluster.h"

namespace varve {
namespace {

constexpr uint64_t kJournalSize = 128 * kMiB;
constexpr double kDrainRate = 4e6;
constexpr size_t kBlock = 64 * kKiB;

// Frees the log in steps, as a shipper does.
Task<> drain_slowly(LogCluster& cluster, std::vector<std::string> groups) {
  while (true) {
    size_t bytes = 0;
    for (const std::string& group : groups) bytes += co_await cluster.drain(group, 4 * kMiB);
    co_await sleep_for(std::max<Duration>(100ms, from_seconds(static_cast<double>(bytes) / kDrainRate)));
  }
}

TEST(Overload, SlowHoldsALoudGroupAtTheDrainRateAndSparesAQuietOne) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        co_await cluster.add_group("quiet");
        TestHost loud(cluster);
        TestHost quiet(cluster, "other", "quiet");
        co_await loud.attach();
        co_await quiet.attach();
        Scope draining;
        draining.spawn(drain_slowly(cluster, {"g", "quiet"}));
        loud.keep_writing(0ms, kBlock);
        quiet.keep_writing(50ms, 4 * kKiB);
        co_await sleep_for(25s);
        loud.longest_wait = {};
        const uint64_t sent_before = loud.sent;
        for (int second = 0; second < 20; ++second) {
          const uint64_t before = loud.sent;
          co_await sleep_for(1s);
          EXPECT_NEAR(static_cast<double>((loud.sent - before) * kBlock), kDrainRate, kDrainRate / 3);
        }
        EXPECT_GT(static_cast<double>((loud.sent - sent_before) * kBlock) / 20, 0.9 * kDrainRate);
        EXPECT_LT(loud.longest_wait, 100ms);
        EXPECT_LT(quiet.longest_wait, 20ms);
        EXPECT_TRUE((co_await cluster.status()).write_limit.has_value());
        EXPECT_FALSE((co_await cluster.status("quiet")).write_limit.has_value());
      },
      1, kJournalSize);
}

TEST(Overload, AModestGapGroupIsNotStalledByALoudSlowOne) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(2);
        co_await cluster.add_group("modest", {.on_overload = OverloadPolicy::kGap});
        TestHost loud(cluster);
        TestHost modest(cluster, "other", "modest");
        co_await loud.attach();
        co_await modest.attach();
        Scope draining;
        draining.spawn(drain_slowly(cluster, {"g", "modest"}));
        loud.keep_writing(0ms, kBlock);
        modest.keep_writing(50ms, kBlock);
        co_await sleep_for(45s);
        EXPECT_TRUE((co_await cluster.status()).write_limit.has_value());
        EXPECT_LT(modest.longest_wait, 20ms);
      },
      1, kJournalSize);
}

TEST(Overload, ALogIsLedAgainWhenNoJournalHasAByteLeft) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3);
        TestHost host(cluster);
        co_await host.attach();
        co_await host.write();
        const LogStatus before = co_await cluster.status();
        for (const char* node : {"n1", "n2", "n3"}) {
          Journal& journal = *cluster.machine(node).running->journal;
          for (Position position{1}; journal.used() + 128 < journal.capacity(); ++position) {
            const uint64_t size = std::min(kMiB, (journal.capacity() - journal.used()) / 3);
            Record filler = make_write(0, Bytes(std::string(size, 'f')));
            filler.position = position;
            co_await journal.append({before.group.id, Epoch{UINT64_MAX}}, {filler});
          }
        }
        cluster.kill(before.leader);
        EXPECT_GT(co_await cluster.drain(), 0);
      },
      1, Journal::kMinCapacity);
}

TEST(Overload, AFullJournalStopsHostsAndStillFailsOver) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        co_await cluster.begin(3);
        TestHost host(cluster);
        co_await host.attach();
        host.keep_writing(0ms, kBlock);
        co_await sleep_for(1min);
        const uint64_t stalled_at = host.sent;
        co_await sleep_for(20s);
        EXPECT_EQ(host.sent, stalled_at);
        cluster.kill((co_await cluster.status()).leader);
        host.expect_all_in((co_await cluster.read_all()), 1);
        co_await cluster.drain();
        co_await sleep_for(10s);
        EXPECT_GT(host.sent, stalled_at);
      },
      1);
}

// The last write that a starting splitter is told of, at once and after a while.
Task<std::pair<WriteId, WriteId>> look_twice(LogCluster& cluster) {
  TestHost successor(cluster);
  const auto look = [&]() -> Task<WriteId> {
    const DescribeVolumeRequest request{.volume = "v"};
    co_return (co_await successor.client.call_leader("g", request, 10s)).state.last_write;
  };
  const WriteId first = co_await look();
  co_await sleep_for(2s);
  co_return std::pair(first, co_await look());
}

TEST(Overload, OnlyALiveSplitterSeemsToWriteOnWhileItsGroupIsSlowed) {
  for (const std::string_view fate : {"lives", "dies", "loses power"}) {
    SCOPED_TRACE(fate);
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          co_await cluster.begin(2);
          auto host = std::make_unique<TestHost>(cluster);
          co_await host->attach();
          while ((co_await cluster.status()).write_limit.value_or(kNoGroupLimit) > 1.5e6) {
            for (int i = 0; i < 8; ++i) co_await host->write(kBlock);
            co_await sleep_for(20ms);
          }
          for (int i = 0; i < 60; ++i) host->send(kBlock);
          co_await sleep_for(100ms);
          if (fate == "loses power") {
            for (const char* node : {"n1", "n2"}) cluster.network.cut("host", node);
            host->attachment.reset();  // Its links stay open.
            cluster.heal();
          }
          if (fate == "dies") host.reset();
          const auto [first, second] = co_await look_twice(cluster);
          EXPECT_EQ(second > first, fate == "lives");
          if (fate != "lives") co_return;
          co_await cluster.drain();
          co_await host->write();
        },
        2);
  }
}

}  // namespace
}  // namespace varve
