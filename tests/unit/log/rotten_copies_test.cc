// Both copies of a closed span are damaged.
#include "log_cluster.h"

namespace varve {
namespace {

void rot_write(sim::SimDisk& disk, uint64_t number) {
  const std::array<uint64_t, 2> words = {number, checksum({}, sizeof number)};
  const ByteView start(reinterpret_cast<const uint8_t*>(words.data()), sizeof words);
  for (const auto& [name, file] : disk.take_copy()) {
    if (const auto found = std::ranges::search(file.bytes, start); !found.empty())
      return disk.flip_bit(name, found.begin() - file.bytes.begin() + 100);
  }
  ADD_FAILURE() << "the journal lacks write " << number;
}

// The span ends with the twentieth write, and only n1 and n2 have it.
Task<> close_a_span(LogCluster& cluster, TestHost& host) {
  co_await cluster.begin(4);
  co_await host.attach();
  co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n1", "n2"}}, 5s);
  co_await cluster.drain();
  for (int i = 0; i < 20; ++i) co_await host.write();
  co_await cluster.admin.call_leader("g", MoveLogRequest{.copies = {"n3", "n4"}}, 5s);
  co_await sleep_for(90s);  // Until its holders no longer know its end by heart.
}

TEST(RottenCopies, EachRecordComesFromWhicheverHasIt) {
  using Numbers = std::vector<uint64_t>;
  for (const auto& [on_first, on_second] :
       std::vector<std::pair<Numbers, Numbers>>{{{20}, {5}}, {{5}, {20}}, {{4, 6, 20}, {5, 7, 19}}}) {
    simulate(
        [&](LogCluster& cluster) -> Task<> {
          TestHost host(cluster);
          co_await close_a_span(cluster, host);
          for (const uint64_t number : on_first) rot_write(cluster.machine("n1").disk, number);
          for (const uint64_t number : on_second) rot_write(cluster.machine("n2").disk, number);
          host.expect_all_in(co_await cluster.read_all());
          co_await sleep_for(1min);
          const LogStatus status = co_await cluster.status();
          EXPECT_TRUE(status.state.gaps.empty());
          EXPECT_FALSE(status.degraded);
        },
        2);
  }
}

TEST(RottenCopies, ALastRecordThatBothHaveLostTakesNoEarlierOneWithIt) {
  simulate(
      [&](LogCluster& cluster) -> Task<> {
        TestHost host(cluster);
        co_await close_a_span(cluster, host);
        for (const NodeName node : {"n1", "n2"}) rot_write(cluster.machine(node).disk, 20);
        const auto log = co_await cluster.log();
        const std::vector<Record> records = co_await log->read(log->released().position + 1, kMiB);
        EXPECT_EQ(std::ranges::count(records, RecordKind::kWrite, &Record::kind), 19);
      },
      2);
}

}  // namespace
}  // namespace varve
