// The faults that lose what a node had synced.
#include <spdlog/spdlog.h>

#include "node/messages.h"
#include "simulator/nemesis.h"

namespace varve::sim {

NodeMachine& Nemesis::victim() {
  estate_.disk_harmed = true;
  return estate_.plan.harm == Harm::kBeyond ? any_node() : first_victim_;
}

Task<> Nemesis::keep_old_disks() {
  while (old_disks_.size() < 6) {
    old_disks_.push_back(first_victim_.disk.take_copy());
    co_await sleep_for(spread(world_, 100ms, 6s));
  }
}

// Only one node ever gets an old disk: when every copy and every splitter has forgotten a write, nothing
// can tell that it is lost.
Task<> Nemesis::swap_disk() {
  std::vector<Machine*> machines = {&victim(), &victim()};
  if (world_.chance(0.3)) machines.push_back(&any_node());
  const std::set<Machine*> victims = {machines[0], machines[1]};
  return take_down(machines, true, [this, victims](Machine& node) {
    if (!victims.contains(&node)) return;
    const bool is_old = &node == &first_victim_ && world_.chance(0.6);
    spdlog::info("FAULT: {} gets an {} disk", node.name(), is_old ? "old" : "empty");
    is_old ? node.disk.put_back(pick(world_, old_disks_)) : node.disk.wipe();
  });
}

Task<> Nemesis::damage_disk() {
  NodeMachine& node = victim();
  spdlog::info("FAULT: bits flip in the journal of {}", node.name());
  for (uint64_t flips = spread(world_, 1, 50); flips > 0; --flips) node.disk.flip_bit();
  if (world_.chance(0.5)) co_await take_down({&node}, false);
}

Task<> Nemesis::break_disk() {
  NodeMachine& node = victim();
  const bool reads_too = world_.chance(0.3);
  spdlog::info("FAULT: syncs {}fail on {}", reads_too ? "and reads " : "", node.name());
  node.disk.fail_syncs(true);
  node.disk.fail_reads(reads_too);
  co_await linger();
  node.disk.fail_syncs(false);
  node.disk.fail_reads(false);
  while (node.claimed) co_await sleep_for(100ms);
  co_await take_down({&node}, false);
}

Task<> Nemesis::remove_node() {
  NodeMachine& node = victim();
  if (std::exchange(node.claimed, true)) co_return;
  const bool is_dead = world_.chance(0.7);
  spdlog::info("FAULT: {} is removed{}", node.name(), is_dead ? ", and dies with its disk" : "");
  if (is_dead) {
    node.power_cut();
    node.disk.wipe();
  }
  co_await estate_.attempt(estate_.admin.call_any(ChangeNodeRequest{node.name(), NodeChange::kRemove}, 3s));
  co_await linger();
  node.claimed = false;
  node.start();
  co_await admit(node.name());
  spdlog::info("FAULT ENDS: {} is admitted", node.name());
}

Task<> Nemesis::wipe_host_state() {
  estate_.disk_harmed = true;
  return take_down({&pick(world_, hosts_)}, world_.chance(0.5), [](Machine& host) {
    spdlog::info("FAULT: {} loses its state directory", host.name());
    host.disk.wipe();
  });
}

// The first fault of its run: after others, an epoch may have had only two copies.
Task<> Nemesis::wipe_two_at_once() {
  estate_.trouble_ahead.notify();
  co_await sleep_for(world_.between({}, 6 * estate_.plan.latency));
  for (const GroupInfo& group : estate_.plan.groups) {
    const auto status =
        co_await estate_.attempt(estate_.admin.call_leader(group.name, LogStatusRequest{}, 3s));
    if (!status || status->degraded) co_return;
  }
  ++estate_.tally.faults;
  co_await take_down({&victim(), &any_node()}, true, [](Machine& node) {
    spdlog::info("FAULT: {} gets an empty disk", node.name());
    node.disk.wipe();
  });
}

}  // namespace varve::sim
