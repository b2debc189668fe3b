#include "simulator/nemesis.h"

#include <spdlog/spdlog.h>

#include "node/admin/messages.h"
#include "node/log/placement.h"
#include "simulator/grey_failure.h"
#include "simulator/snapshot.h"
#include "simulator/stale_disks.h"

namespace varve::sim {

constexpr Duration kClocksAreReadWithin = 2s;  // By nodes that reach each other.
constexpr Duration kHostsAreForgottenWithin = 10s;

Nemesis::Nemesis(Estate& estate, std::deque<HostMachine>& hosts)
    : estate_(estate), world_(estate.world), hosts_(hosts), first_victim_(any_node()) {}

Task<> Nemesis::run() {
  const Scenario& plan = estate_.plan;
  // Each run has only some kinds, so that those meet each other often.
  std::vector<Fault> kinds = {&Nemesis::kill_node};
  for (const Fault kind : {&Nemesis::cut_power,    &Nemesis::black_out,         &Nemesis::pause,
                           &Nemesis::partition,    &Nemesis::isolate,           &Nemesis::reset_connections,
                           &Nemesis::slow_disk,    &Nemesis::fill_disk,         &Nemesis::upset_etcd,
                           &Nemesis::upset_store,  &Nemesis::crash_host,        &Nemesis::restart_host,
                           &Nemesis::drain_node,   &Nemesis::move_log,          &Nemesis::change_policy,
                           &Nemesis::damage_index, &Nemesis::lose_packets,      &Nemesis::change_metadata,
                           &Nemesis::fail_reads,   &Nemesis::fail_reads_on_host}) {
    kinds.insert(kinds.end(), world_.chance(0.4) ? 1 + world_.below(2) : 0, kind);
  }
  if (world_.chance(0.4)) kinds.push_back(&Nemesis::slow_processors);
  if (world_.chance(0.3)) kinds.push_back(&Nemesis::thin_link);
  if (!plan.overload && world_.chance(0.1)) co_await judge_a_grey_failure(estate_);
  if (plan.bypasses) kinds.insert(kinds.end(), 1 + (kinds.size() / 3), &Nemesis::bypass);
  if (plan.commits) kinds.insert(kinds.end(), 1 + (kinds.size() / 3), &Nemesis::strand_writes);
  if (plan.hard_on_hosts) kinds.insert(kinds.end(), kinds.size(), &Nemesis::crash_host);
  if (plan.wild_clocks || plan.one_wrong_clock) {
    kinds.insert(kinds.end(), 2, &Nemesis::jump_clock);
    kinds.insert(kinds.end(), 3, &Nemesis::stand_still);
  }
  if (plan.wrong_clocks > 0) kinds.insert(kinds.end(), 4, &Nemesis::jump_minority_of_clocks);

  Scope faults;
  Scope copying;
  copying.spawn(note_ends_of_bypasses());
  if (plan.one_wrong_clock) copying.spawn(count_clocks());
  if (plan.cloning) co_await meddler_.start_a_clone();
  if (plan.cloning) co_await offer_a_stale_disk(estate_, pick(world_, hosts_));
  if (plan.meddling) {
    kinds.insert(kinds.end(), 1 + (kinds.size() / 4), &Nemesis::meddle);
    copying.spawn(meddler_.keep_taking_snapshots());
  }
  if (plan.absences) {
    const size_t weight = 1 + (kinds.size() / 4);
    kinds.insert(kinds.end(), weight, &Nemesis::hide_objects);
    kinds.insert(kinds.end(), world_.chance(0.6) ? weight : 0, &Nemesis::turn_bucket_back);
    copying.spawn(keep_old_buckets());
  }
  const bool wipes_two = plan.harm == Harm::kCovered && plan.groups[0].policy.copies == 3 &&
                         !plan.snapshots && world_.chance(0.5);
  if (wipes_two) {
    co_await wipe_two_at_once();
  } else if (plan.harm != Harm::kNone) {
    for (const Fault kind :
         {&Nemesis::swap_disk, &Nemesis::damage_disk, &Nemesis::break_disk, &Nemesis::remove_node}) {
      kinds.insert(kinds.end(), world_.below(3), kind);
    }
    kinds.push_back(&Nemesis::swap_disk);
    if (plan.harm == Harm::kBeyond && world_.chance(0.2)) kinds.push_back(&Nemesis::wipe_host_state);
    copying.spawn(keep_old_disks());
  }
  if (plan.overload)
    estate_.store.faults().bytes_per_second = static_cast<double>(spread(world_, 100'000, 2'000'000));

  estate_.store.faults().stragglers = world_.chance(0.5) ? 0.03 : 0;

  const Duration longest_calm = spread(world_, 400ms, plan.storm / 3);
  for (const Instant end = now() + plan.storm; now() < end;) {
    co_await sleep_for(world_.chance(0.3) ? spread(world_, 100us, 100ms) : world_.between({}, longest_calm));
    estate_.trouble_ahead.notify();
    co_await sleep_for(world_.between({}, 6 * plan.latency));
    if (plan.snapshots && world_.chance(0.05) && broken_ == 0) take_snapshot(estate_);
    ++estate_.tally.faults;
    faults.spawn(inflict(pick(world_, kinds)));
  }
  const GroupInfo& group = pick(world_, plan.groups);
  co_await faults.join();
  // In the storm, another fault nearly always heals the network before a host has vouched in etcd.
  if (group.policy.on_overload == OverloadPolicy::kSlow && world_.chance(0.2))
    co_await change_policy_of(group.name, false);
  if (plan.snapshots) co_await go_back_with_memory();
  if (plan.harm == Harm::kBeyond && !plan.wild_clocks && world_.chance(0.3)) co_await forget_last_moments();
  estate_.store.faults().bytes_per_second = 400e6;
  estate_.store.faults().stragglers = 0;
}

Task<> Nemesis::inflict(Fault fault) {
  const std::array on_network{&Nemesis::partition, &Nemesis::isolate, &Nemesis::lose_packets,
                              &Nemesis::reset_connections, &Nemesis::strand_writes};
  const auto count = static_cast<int>(std::ranges::count(on_network, fault));
  network_faults_ += count;
  co_await (this->*fault)();
  network_faults_ -= count;
}

// A spell begins when the second node went, since no clocks may have been compared after that. It lasts until
// that node is back.
Task<> Nemesis::count_clocks() {
  std::map<const Machine*, Timestamp> missed;  // Null stands for the network.
  Timestamp last_whole = world_.true_time();
  Windows& spells = estate_.excuses.too_few_clocks;
  while (true) {
    co_await sleep_for(1ms);
    const Timestamp time = world_.true_time();
    if (network_faults_ > 0) missed[nullptr] = time;
    for (const Machine& node : estate_.nodes) {
      if (node.claimed) missed[&node] = time;
    }
    const auto is_missed = [&](const auto& entry) { return entry.second == time; };
    if (!wrong_clock_ && std::ranges::none_of(missed, is_missed)) last_whole = time;
    const bool is_in_spell = !spells.empty() && spells.back().to >= time;
    for (const auto& [machine, last] : missed) {
      if (is_in_spell && (last == time || wrong_clock_)) spells.back().to = time + kClocksAreReadWithin;
      if (is_in_spell || !wrong_clock_ || machine == wrong_clock_ || last < time - kClocksAreReadWithin)
        continue;
      spells.push_back({last_whole - kClocksAreReadWithin, time + kClocksAreReadWithin});
      break;
    }
  }
}

Machine& Nemesis::any_machine() {
  return world_.chance(estate_.plan.hard_on_hosts ? 0.3 : 0.75) ? static_cast<Machine&>(any_node())
                                                                : pick(world_, hosts_);
}

void Nemesis::silence(const Machine& machine) {
  const auto cut = [&](const std::string& other) {
    if (other == machine.name()) return;
    estate_.network.cut(machine.name(), other);
    estate_.network.cut(other, machine.name());
  };
  for (const Machine& node : estate_.nodes) cut(node.name());
  for (const Machine& host : hosts_) cut(host.name());
  cut("admin");
}

Task<> Nemesis::take_down(std::vector<Machine*> machines, bool by_power,
                          std::function<void(Machine&)> meanwhile) {
  std::vector<Machine*> taken;
  for (Machine* machine : machines) {
    if (std::exchange(machine->claimed, true)) continue;
    taken.push_back(machine);
    spdlog::info("FAULT: {} {}", machine->name(), by_power ? "loses power" : "is killed");
    if (by_power) silence(*machine);
    by_power ? machine->power_cut() : machine->kill();
    if (meanwhile) meanwhile(*machine);
  }
  co_await parallel_for(taken.size(), taken.size(), [&](size_t index) -> Task<> {
    co_await linger();
    spdlog::info("FAULT ENDS: {} starts{}", taken[index]->name(), by_power ? ", and the network heals" : "");
    if (by_power) estate_.network.heal();
    taken[index]->claimed = false;
    taken[index]->start();
  });
}

Task<> Nemesis::kill_node() { return take_down({&any_node()}, false); }
Task<> Nemesis::cut_power() { return take_down({&any_node()}, true); }
Task<> Nemesis::crash_host() { return take_down({&pick(world_, hosts_)}, world_.chance(0.5)); }

Task<> Nemesis::black_out() {
  std::vector<Machine*> machines;
  for (Machine& node : estate_.nodes) machines.push_back(&node);
  if (world_.chance(0.3)) {
    for (Machine& host : hosts_) machines.push_back(&host);
  }
  return take_down(machines, true);
}

// After any other crash the network still delivers what the host had sent, so its primary is seldom ahead.
Task<> Nemesis::strand_writes() {
  std::vector<Machine*> machines{&pick(world_, hosts_)};
  const Machine& host = *machines.front();
  if (world_.chance(0.3)) {
    for (Machine& node : estate_.nodes) machines.push_back(&node);
  }
  spdlog::info("FAULT: {} is cut off, and what it sends is lost", host.name());
  silence(host);
  co_await sleep_for(spread(world_, 10ms, 500ms));
  estate_.network.reset_connections(host.name());
  estate_.network.heal();
  co_await take_down(machines, world_.chance(0.5));
}

Task<> Nemesis::restart_host() {
  HostMachine& host = pick(world_, hosts_);
  if (std::exchange(host.claimed, true)) co_return;
  spdlog::info("FAULT: {} is told to stop", host.name());
  co_await race(host.shut_down(), sleep_for(10s));
  host.claimed = false;
  co_await take_down({&host}, world_.chance(0.5));
}

Task<> Nemesis::pause() {
  Machine& machine = any_machine();
  if (std::exchange(machine.claimed, true)) co_return;
  spdlog::info("FAULT: {} is paused", machine.name());
  machine.process.pause();
  co_await linger();
  spdlog::info("FAULT ENDS: {} resumes", machine.name());
  machine.process.resume();
  machine.claimed = false;
}

Task<> Nemesis::partition() {
  for (uint64_t cuts = 1 + world_.below(4); cuts > 0; --cuts) {
    const std::string from = any_machine().name();
    const std::string to = any_machine().name();
    if (from == to) continue;
    spdlog::info("FAULT: {} cannot send to {}", from, to);
    estate_.network.cut(from, to);
  }
  co_await linger();
  spdlog::info("FAULT ENDS: the network heals");
  estate_.network.heal();
}

Task<> Nemesis::isolate() {
  const Machine& machine = any_machine();
  const bool from_etcd = world_.chance(0.5);
  const bool from_store = world_.chance(0.5);
  spdlog::info("FAULT: {} is cut off (from etcd: {}, from the store: {})", machine.name(), from_etcd,
               from_store);
  silence(machine);
  if (from_etcd) estate_.excuses.etcd_upset = true;
  if (from_etcd) estate_.kv.cut(machine.name());
  if (from_store) estate_.store.cut(machine.name());
  co_await linger();
  spdlog::info("FAULT ENDS: the network heals, to etcd and the store too");
  estate_.network.heal();
  estate_.kv.heal();
  estate_.store.heal();
}

Task<> Nemesis::reset_connections() {
  const Machine& machine = any_machine();
  spdlog::info("FAULT: the connections of {} are reset", machine.name());
  estate_.network.reset_connections(machine.name());
  co_return;
}

Task<> Nemesis::lose_packets() {
  const Machine& machine = any_machine();
  spdlog::info("FAULT: {} loses packets", machine.name());
  estate_.network.lose_packets(machine.name(), 0.25);
  co_await sleep_for(spread(world_, 500ms, 10s));
  estate_.network.lose_packets(machine.name(), 0);
  spdlog::info("FAULT ENDS: {} loses no more packets", machine.name());
}

Task<> Nemesis::slow_disk() {
  Machine& machine = any_machine();
  const Duration sync = spread(world_, 50ms, 4s);
  spdlog::info("FAULT: a sync on {} takes up to {} ms", machine.name(), sync / 1ms);
  machine.disk.set_sync_time(sync / 2, sync);
  co_await linger();
  spdlog::info("FAULT ENDS: the disk of {} is quick", machine.name());
  machine.disk.set_sync_time(50us, estate_.plan.latency);
}

Task<> Nemesis::fill_disk() {
  Machine& node = any_node();
  spdlog::info("FAULT: the disk of {} is full", node.name());
  node.disk.set_space(node.disk.bytes_used());
  co_await linger();
  spdlog::info("FAULT ENDS: the disk of {} has room", node.name());
  node.disk.set_space(UINT64_MAX);
}

Task<> Nemesis::linger_with_failing_reads() {
  Windows& spells = estate_.excuses.failing_reads;
  const size_t index = spells.size();
  spells.push_back({world_.true_time()});
  co_await linger();
  spells[index].to = world_.true_time();
}

// As when storage that several nodes share goes away. It harms nothing, so it excuses no gap.
Task<> Nemesis::fail_reads() {
  std::vector<SimDisk*> disks;
  for (NodeMachine& node : estate_.nodes) {
    if (world_.chance(0.3)) continue;
    const bool on_index = world_.chance(0.5);
    spdlog::info("FAULT: reads fail on {}{}", node.name(), on_index ? ", of its index too" : "");
    disks.push_back(&node.disk);
    if (on_index) disks.push_back(&node.index_disk);
  }
  for (SimDisk* disk : disks) disk->fail_reads(true);
  co_await linger_with_failing_reads();
  spdlog::info("FAULT ENDS: reads work");
  for (SimDisk* disk : disks) disk->fail_reads(false);
}

// It excuses no gap either.
Task<> Nemesis::fail_reads_on_host() {
  HostMachine& host = pick(world_, hosts_);
  Application& application = pick(world_, host.applications);
  const uint64_t size = application.primary.size();
  const Range bad = world_.chance(0.5) ? Range{0, size} : Range{world_.below(size), 512};
  const bool on_state = world_.chance(0.3);
  spdlog::info("FAULT: reads of {} bytes at {} of {}/{} fail{}", bad.length, bad.offset,
               application.group.name, application.plan.name, on_state ? ", and of its state directory" : "");
  application.primary.bad_sector = bad;
  host.disk.fail_reads(on_state);
  co_await linger_with_failing_reads();
  spdlog::info("FAULT ENDS: reads work on {}", host.name());
  application.primary.bad_sector = {};
  host.disk.fail_reads(false);
}

Task<> Nemesis::upset_etcd() {
  estate_.excuses.etcd_upset = true;
  KvFaults& faults = estate_.kv.faults();
  faults.down = world_.chance(0.4);
  faults.errors = faults.watch_breaks = static_cast<double>(world_.below(4)) / 6;
  faults.watch_lag = spread(world_, 1ms, 4s);
  spdlog::info("FAULT: etcd is {}, and watches lag {} ms", faults.down ? "down" : "unreliable",
               faults.watch_lag / 1ms);
  co_await linger();
  spdlog::info("FAULT ENDS: etcd works");
  faults = {.most = faults.most};
}

Task<> Nemesis::upset_store() {
  StoreFaults& faults = estate_.store.faults();
  faults.down = world_.chance(0.4);
  faults.errors = faults.duplicates = static_cast<double>(1 + world_.below(4)) / 8;
  spdlog::info("FAULT: the store is {}", faults.down ? "down" : "unreliable");
  co_await linger_with_failing_reads();
  spdlog::info("FAULT ENDS: the store works");
  faults.down = false;
  faults.errors = faults.duplicates = 0;
}

Task<> Nemesis::jump_clock() {
  if (!estate_.plan.wild_clocks && wrong_clock_) co_return;
  Machine& machine = any_machine();
  wrong_clock_ = &machine;
  const Duration jump = spread(world_, 10ms, 100 * 24h) * (world_.chance(0.5) ? 1 : -1);
  spdlog::info("FAULT: the clock of {} jumps {} s", machine.name(), to_seconds(jump));
  co_await leave_clock_wrong(machine, jump);
}

Task<> Nemesis::excuse_groups_led_by(const Machine& machine, Window times) {
  std::set<std::string> led;
  for (; world_.true_time() < times.to; co_await sleep_for(1ms)) {
    // A node that is this slow may read no clock in time, and finds out only once it has its speed back.
    if (crawls_.contains(&machine) && crawls_.at(&machine).to == Timestamp::max()) {
      times.to = std::max(times.to, world_.true_time() + 1s + 10 * estate_.plan.latency);
      for (const std::string& group : led) estate_.excuses.standstills[group].back().to = times.to;
    }
    for (const GroupInfo& group : estate_.plan.groups) {
      const auto& entries = estate_.kv.snapshot().entries;
      const auto info = entries.find(group_key(group.name));
      if (info == entries.end()) continue;
      const auto entry = entries.find(placement_key(decode<GroupInfo>(info->second.value).id));
      if (entry == entries.end()) continue;
      const auto holders = decode<Placement>(entry->second.value).open.holders;
      if (!holders.empty() && holders.front().node == machine.name() && led.insert(group.name).second)
        estate_.excuses.standstills[group.name].push_back(times);
    }
  }
}

// As when a virtual machine is migrated. Its time service mends its wall clock later.
Task<> Nemesis::stand_still() {
  Machine& machine = any_node();
  if (machine.claimed || (!estate_.plan.wild_clocks && wrong_clock_)) co_return;
  wrong_clock_ = &machine;
  machine.claimed = true;
  const Duration span = spread(world_, 10ms, 5s);
  spdlog::info("FAULT: {} stands still for {} s, and so do its clocks", machine.name(), to_seconds(span));
  estate_.excuses.longest_standstill = std::max(estate_.excuses.longest_standstill, span);
  // Its logs may refuse the times from its last reading until it has found out.
  const Duration round = 1s + 10 * estate_.plan.latency;
  Window times{world_.true_time() - round, world_.true_time() + span + round};
  if (const auto crawl = crawls_.find(&machine); crawl != crawls_.end() && crawl->second.to > times.from)
    times.from = crawl->second.from - round;
  Scope watching;
  watching.spawn(excuse_groups_led_by(machine, times));
  // A host may share the machine.
  Machine& host = pick(world_, hosts_);
  const bool has_host = world_.chance(0.4) && !std::exchange(host.claimed, true);
  if (has_host) host.process.pause();
  machine.process.pause();
  co_await sleep_for(span);
  if (has_host) {
    spdlog::info("FAULT: {} has stood still with it", host.name());
    host.process.hold_steady_clock_back(span);
    host.process.resume();
    host.claimed = false;
  }
  machine.process.hold_steady_clock_back(span);
  machine.process.resume();
  machine.claimed = false;
  co_await leave_clock_wrong(machine, -span, has_host ? &host : nullptr);
  co_await watching.join();
}

Task<> Nemesis::leave_clock_wrong(Machine& machine, Duration error, Machine* with) {
  machine.process.shift_wall_clock(error);
  if (with != nullptr) with->process.shift_wall_clock(error);
  const size_t spell = estate_.excuses.wrong_clocks.size();
  estate_.excuses.wrong_clocks.push_back({world_.true_time()});
  co_await linger();
  spdlog::info("FAULT ENDS: the clock of {} is mended", machine.name());
  machine.process.shift_wall_clock(-error);
  if (with != nullptr) with->process.shift_wall_clock(-error);
  estate_.excuses.wrong_clocks[spell].to = world_.true_time() + kHostsAreForgottenWithin;
  co_await sleep_for(kClocksAreReadWithin);
  wrong_clock_ = nullptr;
}

// All by the same step, as when they share a machine or a time server.
Task<> Nemesis::jump_minority_of_clocks() {
  const Duration jump = spread(world_, 2s, 100 * 24h) * (world_.chance(0.5) ? 1 : -1);
  spdlog::info("FAULT: the clocks of {} nodes jump {} s", estate_.plan.wrong_clocks, to_seconds(jump));
  estate_.excuses.wrong_clocks.push_back({world_.true_time()});
  for (size_t i = 0; i < estate_.plan.wrong_clocks; ++i)
    std::next(estate_.nodes.begin(), static_cast<ptrdiff_t>(i))->process.shift_wall_clock(jump);
  co_return;
}

Task<> Nemesis::damage_index() {
  NodeMachine& node = any_node();
  spdlog::info("FAULT: the index of {} is damaged", node.name());
  node.index_disk.flip_bit();
  return take_down({&node}, false);
}

// It must cost no gap.
Task<> Nemesis::change_metadata() {
  HostMachine& host = pick(world_, hosts_);
  spdlog::info("FAULT: the primaries of {} get new owners or numbers", host.name());
  for (Application& application : host.applications) application.primary.change_metadata();
  co_return;
}

Task<> Nemesis::admit(const NodeName& node) {
  const ChangeNodeRequest request{node, NodeChange::kAdmit};
  while (!co_await estate_.attempt(estate_.admin.call_any(request, 5s))) co_await sleep_for(500ms);
}

Task<> Nemesis::drain_node() {
  const NodeName node = any_node().name();
  spdlog::info("FAULT: {} is drained", node);
  co_await estate_.attempt(estate_.admin.call_any(ChangeNodeRequest{node, NodeChange::kDrain}, 3s));
  co_await linger();
  co_await admit(node);
  spdlog::info("FAULT ENDS: {} is admitted", node);
}

Task<> Nemesis::move_log() {
  const GroupInfo& group = pick(world_, estate_.plan.groups);
  MoveLogRequest request;
  for (size_t next = world_.below(estate_.nodes.size()); request.copies.size() < group.policy.copies;
       ++next) {
    request.copies.push_back(estate_.nodes[next % estate_.nodes.size()].name());
  }
  spdlog::info("FAULT: {} is moved to {}", group.name, fmt::join(request.copies, ", "));
  co_await estate_.attempt(estate_.admin.call_leader(group.name, request, 3s));
}

// The hosts cannot tell the leader that they may now go alone, so they vouch in etcd.
Task<> Nemesis::change_policy_behind_leader(std::string group, SetPolicyRequest request) {
  const auto log = co_await estate_.attempt(estate_.admin.call_leader(group, LogStatusRequest{}, 3s));
  if (!log) co_return;
  const bool from_etcd = world_.chance(0.5);
  const bool no_successor = world_.chance(0.7);
  spdlog::info("FAULT: no host can send to {} (cut off from etcd: {}; nodes from each other: {})",
               log->leader, from_etcd, no_successor);
  ++network_faults_;
  for (const HostMachine& host : hosts_) estate_.network.cut(host.name(), log->leader);
  for (const NodeMachine& from : estate_.nodes) {
    for (const NodeMachine& to : estate_.nodes) {
      if (no_successor && &from != &to) estate_.network.cut(from.name(), to.name());
    }
  }
  if (from_etcd) estate_.excuses.etcd_upset = true;
  if (from_etcd) estate_.kv.cut(log->leader);
  co_await estate_.attempt(estate_.admin.call_any(request, 3s));
  co_await sleep_for(request.policy.max_stall + world_.between(2s, 8s));
  spdlog::info("FAULT ENDS: the network heals");
  estate_.network.heal();
  co_await sleep_for(spread(world_, 1ms, 3s));
  estate_.kv.heal();
  --network_faults_;
}

Task<> Nemesis::change_policy() {
  const std::string name = pick(world_, estate_.plan.groups).name;
  return change_policy_of(name, world_.chance(0.6));
}

Task<> Nemesis::change_policy_of(std::string name, bool changes_copies) {
  const auto inventory = co_await estate_.attempt(estate_.admin.call_any(InventoryRequest{name}, 3s));
  if (!inventory) co_return;
  SetPolicyRequest request{inventory->groups.at(0), inventory->groups.at(0).policy};
  GroupPolicy& policy = request.policy;
  if (changes_copies) {
    policy.copies = policy.copies == 2 ? 3 : 2;
    spdlog::info("FAULT: {} is set to {} copies", name, policy.copies);
  } else {
    const bool to_gap = policy.on_overload == OverloadPolicy::kSlow;
    policy.on_overload = to_gap ? OverloadPolicy::kGap : OverloadPolicy::kSlow;
    estate_.excuses.gap_groups.insert(name);
    spdlog::info("FAULT: {} is set to {}", name, to_gap ? "gap" : "slow");
    if (to_gap && world_.chance(0.7)) co_return co_await change_policy_behind_leader(name, request);
  }
  co_await estate_.attempt(estate_.admin.call_any(request, 3s));
}

}  // namespace varve::sim
