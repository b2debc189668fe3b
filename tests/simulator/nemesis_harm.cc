// The faults that lose what a node had synced.
#include <spdlog/spdlog.h>

#include "node/admin/messages.h"
#include "simulator/nemesis.h"
#include "simulator/snapshot.h"

namespace varve::sim {

NodeMachine& Nemesis::victim() { return estate_.plan.harm == Harm::kBeyond ? any_node() : first_victim_; }

void Nemesis::note_harm(const Machine& node) {
  Excuses& excuses = estate_.excuses;
  excuses.harmed_nodes.insert(node.name());
  if (estate_.plan.harm == Harm::kBeyond && excuses.harmed_nodes.size() >= 2)
    excuses.lost_until = world_.true_time();
}

Task<> Nemesis::keep_old_disks() {
  while (old_disks_.size() < 6) {
    old_disks_.push_back(first_victim_.disk.take_copy());
    co_await sleep_for(spread(world_, 100ms, 6s));
  }
}

// Only one node gets an old disk here. When all do, less can be asked: see forget_last_moments().
Task<> Nemesis::swap_disk() {
  std::vector<Machine*> machines = {&victim(), &victim()};
  if (world_.chance(0.3)) machines.push_back(&any_node());
  const std::set<Machine*> victims = {machines[0], machines[1]};
  return take_down(machines, true, [this, victims](Machine& node) {
    if (!victims.contains(&node)) return;
    const bool is_old = &node == &first_victim_ && world_.chance(0.6);
    spdlog::info("FAULT: {} gets an {} disk", node.name(), is_old ? "old" : "empty");
    note_harm(node);
    is_old ? node.disk.put_back(pick(world_, old_disks_)) : node.disk.wipe();
  });
}

Task<> Nemesis::damage_disk() {
  NodeMachine& node = victim();
  spdlog::info("FAULT: bits flip in the journal of {}", node.name());
  note_harm(node);
  for (uint64_t flips = spread(world_, 1, 50); flips > 0; --flips) node.disk.flip_bit();
  if (world_.chance(0.5)) co_await take_down({&node}, false);
}

Task<> Nemesis::break_disk() {
  NodeMachine& node = victim();
  const bool reads_too = world_.chance(0.3);
  spdlog::info("FAULT: syncs {}fail on {}", reads_too ? "and reads " : "", node.name());
  ++broken_;
  node.disk.fail_syncs(true);
  node.disk.fail_reads(reads_too);
  co_await linger();
  node.disk.fail_syncs(false);
  node.disk.fail_reads(false);
  while (node.claimed) co_await sleep_for(100ms);
  co_await take_down({&node}, false);
  --broken_;
}

Task<> Nemesis::remove_node() {
  NodeMachine& node = victim();
  const size_t wrong = estate_.plan.wrong_clocks;
  if (wrong > 0 && 2 * wrong + removed_ + 1 >= estate_.nodes.size()) co_return;  // They must stay a minority.
  if (std::exchange(node.claimed, true)) co_return;
  ++removed_;
  const bool is_dead = world_.chance(0.7);
  spdlog::info("FAULT: {} is removed{}", node.name(), is_dead ? ", and dies with its disk" : "");
  note_harm(node);
  estate_.excuses.stopped_nodes.insert(node.name());
  if (is_dead) {
    node.power_cut();
    node.disk.wipe();
  }
  co_await estate_.attempt(estate_.admin.call_any(ChangeNodeRequest{node.name(), NodeChange::kRemove}, 3s));
  co_await linger();
  node.claimed = false;
  node.start();
  co_await admit(node.name());
  --removed_;
  note_harm(node);
  spdlog::info("FAULT ENDS: {} is admitted", node.name());
}

Task<> Nemesis::wipe_host_state() {
  return take_down({&pick(world_, hosts_)}, world_.chance(0.5), [this](Machine& host) {
    estate_.excuses.confused_hosts.insert(host.name());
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
  co_await take_down({&victim(), &any_node()}, true, [this](Machine& node) {
    spdlog::info("FAULT: {} gets an empty disk", node.name());
    note_harm(node);
    node.disk.wipe();
  });
}

// The other faults are over: a copy that goes back while the others are silent may lose what etcd has not
// noted.
Task<> Nemesis::go_back_with_memory() {
  ++estate_.tally.faults;
  co_await sleep_for(5s);
  const auto stir = [&] {
    estate_.trouble_ahead.notify();
    return sleep_for(world_.between({}, 10 * estate_.plan.latency));
  };
  co_await stir();
  take_snapshot(estate_);
  if (world_.chance(0.2)) co_await move_log();
  std::vector<NodeMachine*> machines = {&victim()};
  const bool is_all = estate_.plan.harm == Harm::kBeyond && world_.chance(0.5);
  if (is_all) {
    machines.clear();
    for (NodeMachine& node : estate_.nodes) machines.push_back(&node);
  }
  KvFaults& etcd = estate_.kv.faults();
  etcd.down = !is_all && world_.chance(0.5);
  estate_.excuses.etcd_upset = true;
  spdlog::info("FAULT: a snapshot is about to be put back{}", etcd.down ? ", and etcd is down" : "");
  co_await stir();
  co_await sleep_for(spread(world_, 1ms, 3s));
  co_await stir();
  go_back_to_snapshot(estate_, machines);
  for (const Machine* node : machines) {
    note_harm(*node);
    estate_.excuses.stopped_nodes.insert(node->name());
  }
  co_await stir();
  co_await sleep_for(spread(world_, 1ms, 3s));
  if (world_.chance(0.3)) co_await take_down({machines.front()}, true);
  etcd.down = false;
  spdlog::info("FAULT ENDS: etcd works");
  co_await sleep_for(3s);
  for (const Machine* node : machines) note_harm(*node);
}

// The whole site loses power, and no node's disk had really synced its last writes. What the applications
// saw saved must stay on their primaries, and history must come to equal those.
Task<> Nemesis::forget_last_moments() {
  ++estate_.tally.faults;
  estate_.trouble_ahead.notify();
  co_await sleep_for(world_.between({}, 10 * estate_.plan.latency));
  estate_.excuses.forgotten_since = world_.true_time();
  std::vector<Machine*> machines;
  std::map<Machine*, SimDisk::Image> disks;
  for (NodeMachine& node : estate_.nodes)
    disks[machines.emplace_back(&node)] = node.disk_in_use().take_copy();
  for (Machine& host : hosts_) machines.push_back(&host);
  KvFaults& etcd = estate_.kv.faults();
  etcd.down = world_.chance(0.5);
  estate_.excuses.etcd_upset = true;
  spdlog::info("FAULT: every node's disk stops syncing{}", etcd.down ? ", and etcd is down" : "");
  estate_.trouble_ahead.notify();
  co_await sleep_for(spread(world_, estate_.plan.latency, 1s));
  etcd.down = false;
  co_await take_down(machines, true, [&](Machine& machine) {
    if (!disks.contains(&machine)) return;
    note_harm(machine);
    machine.disk.put_back(disks.at(&machine));
  });
}

}  // namespace varve::sim
