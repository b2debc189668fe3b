#include "simulator/grey_failure.h"

#include <spdlog/spdlog.h>

#include "node/log/placement.h"
#include "protocol/health.h"

namespace varve::sim {
namespace {

constexpr Duration kLogsLeaveWithin = 7s;  // A change of epoch takes up to a second at these latencies.
constexpr Duration kFaultLasts = 9s;

// Nothing can be known of a disk that is not written.
Task<> stall_disk(Estate& estate, Machine& node, bool& is_evident) {
  node.disk.set_sync_time(150ms, 190ms);
  for (Duration left = kFaultLasts; left > 0s; left -= 1s) {
    const uint64_t syncs = node.disk.syncs();
    co_await sleep_for(1s);
    is_evident = is_evident && node.disk.syncs() > syncs;
  }
  node.disk.set_sync_time(50us, estate.plan.latency);
}

Task<> starve(Machine& node) {
  for (const Instant end = now() + kFaultLasts; now() < end; co_await sleep_for(40ms)) {
    node.process.pause();
    co_await sleep_for(100ms);
    node.process.resume();
  }
}

void require_logs_gone(Estate& estate, const Machine& node) {
  const auto& snapshot = estate.kv.snapshot();
  for (const auto& [key, entry] : snapshot.entries) {
    if (!key.starts_with(kPlacementPrefix)) continue;
    const auto placement = decode<Placement>(entry.value);
    require(!placement.open.is_held_by(node.name()) || placement.open.holders.size() == estate.nodes.size(),
            "the log of {} is still on the slow {}", placement.group, node.name());
  }
}

}  // namespace

Task<> judge_a_grey_failure(Estate& estate) {
  const Machine* only = estate.world.chance(0.7) ? &pick(estate.world, estate.nodes) : nullptr;
  const bool is_of_disks = estate.world.chance(0.5);
  spdlog::info("FAULT: the {} of {} keeps stalling", is_of_disks ? "disk" : "processor",
               only == nullptr ? "every node" : only->name());
  ++estate.tally.faults;
  bool is_evident = true;
  Scope faults;
  for (Machine& node : estate.nodes) {
    if (only == nullptr || only == &node)
      faults.spawn(is_of_disks ? stall_disk(estate, node, is_evident) : starve(node));
  }
  co_await sleep_for(kLogsLeaveWithin);
  if (only != nullptr && is_evident) require_logs_gone(estate, *only);
  co_await faults.join();
  spdlog::info("FAULT ENDS: nothing stalls");
  for (const Machine& node : estate.nodes) {
    const NodeHealth health = co_await estate.admin_rpc.call(node.name() + ":1", HealthRequest{}, 5s);
    require(only == &node || !health.slow_part, "{} steps aside, and is no slower than others", node.name());
    require(only != &node || !is_evident || health.slow_part, "{} does not say that it is slow", node.name());
  }
}

}  // namespace varve::sim
