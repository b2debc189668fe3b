#include <gmock/gmock.h>

#include "log_cluster.h"

namespace varve {
namespace {

// Sends a volume's frames by hand, in place of its attachment.
struct HandFed {
  explicit HandFed(LogCluster& in) : cluster(in), host(in) {}

  Task<> begin() {
    co_await cluster.begin(3);
    co_await host.attach();
    host.attachment.reset();
    const LogStatus status = co_await cluster.status();
    const auto& [id, volume] = *status.state.volumes.begin();
    head = {status.group.id,       id, volume.session, volume.session_began, volume.last_write,
            runtime().wall_time(), 1s};
    leader = status.leader + ":1";
    co_await open_channel();
  }

  Task<> open_channel() {
    test = std::make_unique<TestChannel>(host.client.paths(), leader);
    return test->wait_until_open();
  }

  // Write `n` goes to the offset `n`.
  std::vector<Record> writes(uint64_t first, uint64_t last, size_t size = 1) const {
    std::vector<Record> records;
    for (uint64_t n = first; n <= last; ++n)
      records.emplace_back(make_write(n, Bytes(std::string(size, 'x')))).write = head.acknowledged + n;
    return records;
  }

  Task<> wait_until_saved(uint64_t count) const {
    while (std::get<WriteReply>(co_await test->next_answer()).saved < head.acknowledged + count) {
    }
  }

  Task<std::vector<uint64_t>> logged_offsets() const {
    std::vector<uint64_t> offsets;
    for (const Record& record : co_await cluster.read_all()) {
      if (record.kind == RecordKind::kWrite) offsets.push_back(record.offset);
    }
    co_return offsets;
  }

  LogCluster& cluster;
  TestHost host;
  WritesFrame head;
  Address leader;
  std::unique_ptr<TestChannel> test;
};

TEST(DataPlane, FramesThatOvertakeOrOverlapAreAppliedOnceAndInOrder) {
  simulate([](LogCluster& cluster) -> Task<> {
    HandFed fed(cluster);
    co_await fed.begin();
    fed.test->channel.send(fed.head, fed.writes(6, 7));
    fed.test->channel.send(fed.head, fed.writes(3, 6));
    EXPECT_EQ(co_await failure_of(fed.test->next_answer(200ms)), ErrorCode::kUnavailable);
    EXPECT_TRUE((co_await fed.logged_offsets()).empty());
    fed.test->channel.send(fed.head, fed.writes(1, 3));
    fed.test->channel.send(fed.head, fed.writes(2, 8));
    co_await fed.wait_until_saved(8);
    EXPECT_EQ(co_await fed.logged_offsets(), (std::vector<uint64_t>{1, 2, 3, 4, 5, 6, 7, 8}));
  });
}

TEST(DataPlane, ALateFrameOfAnEarlierChannelTakesNoAnswerAway) {
  simulate([](LogCluster& cluster) -> Task<> {
    HandFed fed(cluster);
    co_await fed.begin();
    const auto earlier = std::move(fed.test);
    co_await fed.open_channel();
    fed.test->channel.send(fed.head, fed.writes(1, 2));
    earlier->channel.send(fed.head, fed.writes(1, 1));
    co_await fed.wait_until_saved(2);
    EXPECT_TRUE(earlier->answers.empty());
  });
}

TEST(DataPlane, APathThatWasLeftWhileCutIsNotUsedAgain) {
  simulate([](LogCluster& cluster) -> Task<> {
    co_await cluster.begin(3);
    TestHost host(cluster);
    Paths& paths = host.client.paths();
    co_await TestChannel(paths, "n1:1").wait_until_open();
    {
      const TestChannel before(paths, "n1:1");
      EXPECT_TRUE(before.channel.is_open());
      cluster.isolate("n1");
    }
    cluster.heal();
    TestChannel after(paths, "n1:1");
    EXPECT_FALSE(after.channel.is_open());
    co_await after.wait_until_open();
  });
}

TEST(DataPlane, AMoveBackWaitsForNoPathWhoseFarEndHasBackedOff) {
  for (const bool was_leader : {false, true}) {
    simulate([&](LogCluster& cluster) -> Task<> {
      co_await cluster.begin(3);
      const MoveLogRequest move{.copies = {was_leader ? "n2" : "n1", was_leader ? "n1" : "n2"}};
      co_await cluster.admin.call_leader("g", move, 5s);
      TestHost host(cluster);
      co_await host.attach();
      host.keep_writing(20ms);
      co_await sleep_for(1s);
      for (const char* other : {"n1", "n3", "host"}) cluster.network.back_off("n2", other, 2s, 25s);
      co_await sleep_for(18s);
      EXPECT_THAT((co_await cluster.status()).copies, testing::UnorderedElementsAre("n1", "n3"));
      host.longest_wait = {};
      co_await cluster.admin.call_leader("g", move, 5s);
      co_await sleep_for(2s);
      co_await host.stop();
      EXPECT_LT(host.longest_wait, 1s);
      EXPECT_EQ((co_await cluster.status()).copies, move.copies);
    });
  }
}

TEST(DataPlane, ALeaderHoldsOnlySoMuchBehindAHole) {
  simulate(
      [](LogCluster& cluster) -> Task<> {
        HandFed fed(cluster);
        co_await fed.begin();
        for (uint64_t n = 2; n < 8; ++n) fed.test->channel.send(fed.head, fed.writes(n, n, 8 * kMiB));
        EXPECT_EQ(co_await failure_of(fed.test->next_answer()), ErrorCode::kUsage);
      },
      1);
}

TEST(DataPlane, EachRoleMaySendOnlyItsOwnFrames) {
  simulate([](LogCluster& cluster) -> Task<> {
    HandFed fed(cluster);
    co_await fed.begin();
    EXPECT_EQ(co_await failure_of(
                  exchange_frame(cluster.admin.paths(), fed.leader, fed.head, fed.writes(1, 1), 1s)),
              ErrorCode::kDenied);
    EXPECT_EQ(co_await failure_of(exchange_frame(fed.host.client.paths(), fed.leader, AppendFrame{}, {}, 1s)),
              ErrorCode::kDenied);
    TestHost other(cluster, "other");
    EXPECT_EQ(
        co_await failure_of(exchange_frame(other.client.paths(), fed.leader, fed.head, fed.writes(1, 1), 1s)),
        ErrorCode::kFenced);
    EXPECT_TRUE((co_await fed.logged_offsets()).empty());
  });
}

TEST(DataPlane, AMalformedFrameBreaksItsLinkAndNothingElse) {
  simulate([](LogCluster& cluster) -> Task<> {
    HandFed fed(cluster);
    co_await fed.begin();
    std::vector<Record> records = fed.writes(1, 2);
    ++records[1].write;
    fed.test->channel.send(fed.head, records);
    EXPECT_EQ(co_await failure_of(fed.test->next_answer()), ErrorCode::kUnavailable);
    EXPECT_TRUE(fed.test->failure);
    co_await fed.open_channel();
    fed.test->channel.send(fed.head, fed.writes(1, 1));
    co_await fed.wait_until_saved(1);
  });
}

TEST(DataPlane, LargeFramesGetLinksOfTheirOwnAndMoreAsTheirRateRises) {
  simulate([](LogCluster& cluster) -> Task<> {
    HandFed fed(cluster);
    co_await fed.begin();
    Channel& channel = fed.test->channel;
    const auto small = channel.route_for(4 * kKiB).link;
    for (const auto& [size, count] : {std::pair(100 * kKiB, 1), std::pair(4 * kMiB, 4)}) {
      std::set<std::shared_ptr<WireLink>> used;
      for (int step = 0; step < 300; ++step) {
        const auto link = channel.route_for(size).link;
        if (step > 200) used.insert(link);
        co_await sleep_for(10ms);
      }
      EXPECT_EQ(used.size(), count);
      EXPECT_FALSE(used.contains(small));
    }
    EXPECT_EQ(channel.route_for(4 * kKiB).link, small);
  });
}

TEST(DataPlane, MixedSizesKeepTheirOrderAcrossLinksAndBrokenConnections) {
  simulate([](LogCluster& cluster) -> Task<> {
    cluster.network.set_latency(50us, 5ms);
    co_await cluster.begin(3, {.copies = 3});
    TestHost host(cluster);
    co_await host.attach();
    WriteId last;
    for (int i = 0; i < 150; ++i) {
      last = host.send(cluster.world.chance(0.3) ? 150 * kKiB : 512);
      if (i % 40 == 39) cluster.network.reset_connections(fmt::format("n{}", 1 + cluster.world.below(3)));
      co_await sleep_for(cluster.world.between({}, 8ms));
    }
    co_await host.attachment->wait_until_saved(last);
    host.expect_all_in(co_await cluster.read_all());
  });
}

}  // namespace
}  // namespace varve
