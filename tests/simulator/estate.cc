#include "simulator/estate.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "node/collect/upkeep_node.h"
#include "node/wiring/node.h"

namespace varve::sim {

Machine::Machine(Estate& estate, std::string name)
    : process(estate.world.add_process(std::move(name))), disk(estate.world), estate_(estate) {
  disk.set_sync_time(50us, estate.plan.latency);
}

void Machine::start() {
  if (life_.size() == 0)
    process.enter([&] { life_.spawn(repeat("the process ended", 1s, [&] { return live(); })); });
}

void Machine::kill() {
  process.enter([&] { life_.cancel(); });
  process.resume();
}

void Machine::power_cut() {
  kill();
  disk.power_cut();
}

World& NodeMachine::world() const { return estate_.world; }

void NodeMachine::power_cut() {
  Machine::power_cut();
  index_disk.power_cut();
}

// The faults that the double had are over, and its wall clock is set as on waking. Where clocks are not among
// the faults, so is its steady one.
void NodeMachine::live_as(NodeMachine& past) {
  for (SimDisk* each : {&past.disk, &past.index_disk}) {
    each->fail_reads(false);
    each->fail_syncs(false);
    each->set_space(UINT64_MAX);
    each->set_sync_time(50us, estate_.plan.latency);
  }
  past.process.shift_wall_clock(process.wall_time() - past.process.wall_time());
  if (!estate_.plan.wild_clocks) past.process.hold_steady_clock_back(past.process.now() - process.now());
  past.process.set_step_time({});
  past.process.resume();
  past.start();
  process.enter([&] {
    life_.spawn([this, &past]() -> Task<> {
      double_ = &past;
      const Defer ended([&] {
        double_ = nullptr;
        past.power_cut();
        disk.put_back(past.disk.take_copy());
        index_disk.put_back(past.index_disk.take_copy());
      });
      Signal never;
      co_await never.wait();
    });
  });
}

Task<> NodeMachine::live() {
  const Defer ended([this] { estate_.excuses.stopped_nodes.insert(name()); });
  const auto network = estate_.network.attach({Role::kNode, name()});
  const auto kv = kv_.attach(name());
  const auto store = estate_.store.attach(name());
  Node::Parts parts{.self = {name(), name() + ":1"},
                    .network = *network,
                    .kv = *kv,
                    .bucket = {*store, estate_.key},
                    .journal_disk = disk,
                    .index_disk = index_disk,
                    .journal_size = 16 * kMiB,
                    .index_memory = kMiB,
                    .boot = "one"};  // A simulated monotonic clock runs through power cuts.
  parts.ship.batch_bytes = estate_.plan.batch_bytes;
  parts.ship.batch_age = estate_.plan.batch_age;
  parts.ship.cache_size = world().chance(0.5) ? 4 * kMiB : 256 * kKiB;
  if (estate_.plan.compressed) parts.ship.cache_size = spread(world(), 128 * kKiB, kMiB);
  parts.ship.disk_cache_size = 2 * kMiB;
  parts.ship.effort = world().chance(0.5) ? 1 : 2;
  parts.upload_cache = kMiB;
  parts.record_memory = world().below(3) * 2 * kMiB;
  if (world().chance(0.2)) parts.refresh = {.every = 2s, .least_fetch = 0};
  parts.collect = {
      .mark_memory = world().chance(0.3) ? kKiB : kMiB, .read_memory = 8 * kMiB, .packs_in_share = 2};
  if (estate_.upkeep) parts.collect.upkeep_node = "upkeep:1";
  if (world().chance(0.3)) parts.collect.prices = {.writes = 0, .reads = 0};
  parts.ship.span_segments = 2 + world().below(4);
  parts.ship.block_entries = 4 + world().below(30);
  parts.ship.verifies_every_base = world().chance(0.25);
  try {
    const auto node = co_await Node::start(parts);
    co_await node->wait_until_removed();
  } catch (const Error&) {
    // If its disk fails, a spell of too few clocks lasts until it has been started again, and has been read.
    Windows& spells = estate_.excuses.too_few_clocks;
    const Timestamp time = world().true_time();
    if ((disk.has_fault() || index_disk.has_fault()) && !spells.empty() && spells.back().to >= time)
      spells.back().to = time + 2s;
    throw;
  }
}

Task<> UpkeepMachine::live() {
  const auto network = estate_.network.attach({Role::kNode, name()});
  const auto store = estate_.store.attach(name());
  const UpkeepNode node({*store, estate_.key}, 8 * kMiB, network->listen("upkeep:1"));
  co_await sleep_for(spread(estate_.world, 2s, 2min));
}

Estate::Estate(uint64_t seed) : world(seed), plan(Scenario::draw(world, seed)) {
  network.set_latency(20us, plan.latency);
  kv.faults().most = 2 * plan.latency;
  store.faults().most = spread(world, 10ms, 300ms);
  store.faults().list_delay = world.chance(0.5) ? 30s : 0s;
  store.faults().verifies_in_place = world.chance(0.5);
  store.faults().late = 20s;
  for (const GroupInfo& group : plan.groups) {
    if (group.policy.on_overload == OverloadPolicy::kGap) excuses.gap_groups.insert(group.name);
  }
  for (size_t i = 0; i < plan.nodes; ++i) nodes.emplace_back(*this, fmt::format("node{}", i), kv);
  if (world.chance(0.3)) upkeep.emplace(*this).start();
}

std::vector<Address> Estate::addresses() const {
  std::vector<Address> all(plan.nodes);
  for (size_t i = 0; i < plan.nodes; ++i) all[i] = fmt::format("node{}:1", i);
  return all;
}

void Estate::note_failure(const Error& error) { spdlog::info("a request failed: {}", error.what()); }

}  // namespace varve::sim
