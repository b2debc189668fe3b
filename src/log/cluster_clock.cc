#include "log/cluster_clock.h"

#include <algorithm>

namespace varve {
namespace {

constexpr size_t kClocksToRead = 5;
constexpr Duration kLongestUsefulReading = 500ms;

// This close to the others, or as close as their median can tell, a node's own clock is the best that it can
// know.
constexpr Duration kAgreement = 5ms;

Duration own_offset() { return runtime().wall_time().time_since_epoch() - now().time_since_epoch(); }

}  // namespace

ClusterClock::ClusterClock(NodeName self, Directory& directory, RpcClient& rpc)
    : self_(std::move(self)), directory_(directory), rpc_(rpc), offset_(own_offset()) {
  tasks_.spawn(run());
}

Task<> ClusterClock::wait_until_checked() {
  while (!checked_) co_await adjusted_.wait();
}

Task<> ClusterClock::run() {
  while (true) {
    std::vector<Reading> readings = co_await read_other_clocks();
    if (!readings.empty()) adjust(std::move(readings));
    co_await sleep_for(checked_ ? 1s : 50ms);
  }
}

Task<std::vector<ClusterClock::Reading>> ClusterClock::read_other_clocks() {
  std::vector<NodeName> nodes = directory_.sample(kClocksToRead);
  std::erase(nodes, self_);
  std::vector<Reading> readings;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      const Instant asked = now();
      const NodeHealth health =
          co_await rpc_.call(directory_.address_of(nodes[index]), HealthRequest{}, kLongestUsefulReading);
      const Duration took = now() - asked;
      if (took > kLongestUsefulReading) co_return;
      readings.push_back(
          {health.wall_time.time_since_epoch() - (asked + (took / 2)).time_since_epoch(), took / 2});
    } catch (const Error&) {  // The other clocks decide.
    }
  });
  co_return readings;
}

void ClusterClock::adjust(std::vector<Reading> readings) {
  const Duration own = own_offset();
  readings.push_back({own});
  // A tie goes to the time kept so far, or at first to the earlier clock: a log never comes back from the
  // future.
  if (checked_ && readings.size() % 2 == 0) readings.push_back({offset_});
  std::ranges::sort(readings, {}, &Reading::offset);
  const Reading median = readings[(readings.size() - 1) / 2];
  offset_ = std::chrono::abs(own - median.offset) <= kAgreement + median.uncertainty ? own : median.offset;
  checked_ = true;
  adjusted_.notify();
}

}  // namespace varve
