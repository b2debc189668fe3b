// Writes that each take much of a journal.
#include "log_cluster.h"

namespace varve {
namespace {

// Each node leads `each` groups, and all of them get a write of `size` at once.
Task<> write_on_every_node(LogCluster& cluster, size_t nodes, uint32_t copies, size_t size, size_t each = 1) {
  co_await cluster.begin(nodes, {.copies = copies});
  std::vector<std::string> groups;
  std::list<TestHost> hosts;
  for (size_t first = 0; first < nodes * each; ++first) {
    const std::string group = groups.emplace_back(fmt::format("g{}", first));
    co_await cluster.add_group(group, {.copies = copies});
    MoveLogRequest move;
    for (size_t copy = 0; copy < copies; ++copy)
      move.copies.push_back(fmt::format("n{}", ((first + copy) % nodes) + 1));
    co_await cluster.admin.call_leader(group, move, 5s);
    co_await hosts.emplace_back(cluster, "host-" + group, group).attach();
  }
  groups.emplace_back("g");
  Scope draining;
  draining.spawn(repeat("draining", 500ms, [&]() -> Task<> {
    for (const std::string& group : groups) co_await cluster.drain(group);
  }));
  Scope writing;
  size_t answered = 0;
  for (TestHost& host : hosts) {
    writing.spawn([&]() -> Task<> {
      co_await host.write(size);
      ++answered;
    });
  }
  for (const Instant deadline = now() + 60s; answered < hosts.size() && now() < deadline;)
    co_await sleep_for(100ms);
  EXPECT_EQ(answered, hosts.size());
}

TEST(LargeWrites, TwoLogsDoNotTakeEachOthersRoom) {
  simulate([](LogCluster& cluster) { return write_on_every_node(cluster, 2, 2, kMaxWriteSize); }, 1);
}

TEST(LargeWrites, NorDoThreeInARing) {
  simulate([](LogCluster& cluster) { return write_on_every_node(cluster, 3, 2, kMaxWriteSize); }, 1);
}

TEST(LargeWrites, NorThreeWithThreeCopies) {
  simulate([](LogCluster& cluster) { return write_on_every_node(cluster, 3, 3, 24 * kMiB); }, 1);
}

// Writes of this size reserve no room.
TEST(LargeWrites, NorDoDozensOfLogsWithSmallerOnes) {
  for (const uint32_t copies : {2, 3}) {
    const auto body = [&](LogCluster& cluster) {
      return write_on_every_node(cluster, copies, copies, 2 * kMiB - 4 * kKiB, 24);
    };
    simulate(body, 3, Journal::kMinCapacity);
  }
}

}  // namespace
}  // namespace varve
