#include "simulator/meddler.h"

#include <spdlog/spdlog.h>

#include "host/splitter/splitter.h"

namespace varve::sim {
namespace {

constexpr size_t kSnapshotsKept = 6;

}  // namespace

Meddler::Snapshot Meddler::take_snapshot(const HostMachine& host) const {
  Snapshot snapshot{world_.true_time(), host.disk.take_copy()};
  for (const Application& application : host.applications)
    snapshot.primaries.push_back(application.primary.take_copy());
  return snapshot;
}

Task<> Meddler::keep_taking_snapshots() {
  while (true) {
    for (const HostMachine& host : hosts_) {
      std::vector<Snapshot>& kept = snapshots_[host.name()];
      (kept.size() < kSnapshotsKept ? kept.emplace_back() : pick(world_, kept)) = take_snapshot(host);
    }
    co_await estate_.trouble_ahead.wait_for(spread(world_, 10ms, 4s));
    co_await sleep_for(world_.between({}, 6 * estate_.plan.latency));
  }
}

Task<> Meddler::meddle() {
  HostMachine& host = pick(world_, hosts_);
  if (host.claimed || !snapshots_.contains(host.name()) || !meddled_with_.insert(host.name()).second)
    co_return;
  if (world_.chance(0.3)) co_return pick(world_, host.applications).let_another_program_write();
  host.claimed = true;
  std::optional<Snapshot> before_the_cut;
  if (!estate_.excuses.gap_groups.empty() && world_.chance(0.3))
    before_the_cut = co_await cut_off_after_a_snapshot(host);
  if (world_.chance(0.4)) {
    spdlog::info("FAULT: {} is told to stop", host.name());
    co_await race(host.shut_down(), sleep_for(10s));
  }
  const bool by_power = world_.chance(0.5);
  spdlog::info("FAULT: {} {}", host.name(), by_power ? "loses power" : "is killed");
  by_power ? host.power_cut() : host.kill();
  co_await sleep_for(world_.chance(0.3) ? world_.between(3s, 6s) : spread(world_, 1ms, 4s));
  if (before_the_cut) estate_.network.heal();
  co_await change_while_down(host, std::move(before_the_cut));
  co_await sleep_for(spread(world_, 1ms, 8s));
  spdlog::info("FAULT ENDS: {} starts", host.name());
  host.claimed = false;
  host.start();
}

// What it then writes alone, only its own disks know.
Task<Meddler::Snapshot> Meddler::cut_off_after_a_snapshot(HostMachine& host) {
  spdlog::info("FAULT: {} is cut off just after a snapshot", host.name());
  Snapshot snapshot = take_snapshot(host);
  for (const Machine& node : estate_.nodes) {
    estate_.network.cut(host.name(), node.name());
    estate_.network.cut(node.name(), host.name());
  }
  estate_.trouble_ahead.notify();
  co_await sleep_for(world_.between(1s, 8s));
  co_return snapshot;
}

Task<std::optional<Timestamp>> Meddler::detached_at(const Application& application) {
  const auto view = co_await estate_.attempt(estate_.admin.call_leader(
      application.group.name, DescribeVolumeRequest{.volume = application.plan.name}, 1s));
  if (view && view->state.doubt != Doubt::kNone)
    estate_.excuses.called_unproven[application.group.name].push_back(
        {view->state.doubted_since + 1ns, view->time});
  if (!view || view->state.session == Session{} || view->state.attached) co_return std::nullopt;
  co_return view->state.clean_at;
}

// Any subset of the disks goes back, mostly to one snapshot, and the others may be written directly.
Task<> Meddler::change_while_down(HostMachine& host, std::optional<Snapshot> for_all) {
  std::vector<std::optional<Timestamp>> detached;
  for (const Application& application : host.applications)
    detached.push_back(co_await detached_at(application));
  const Snapshot usual = for_all ? *for_all : pick(world_, snapshots_.at(host.name()));
  const auto snapshot = [&]() -> const Snapshot& {
    return for_all || world_.chance(0.8) ? usual : pick(world_, snapshots_.at(host.name()));
  };
  const double share = for_all || world_.chance(0.3) ? 1 : 0.4;
  std::optional<Timestamp> state_of;
  if (world_.chance(share)) {
    const Snapshot& old = snapshot();
    state_of = old.taken;
    spdlog::info("FAULT: the state directory of {} goes back to {}", host.name(), clock_text(old.taken));
    host.disk.put_back(old.state);
  }
  for (size_t i = 0; i < host.applications.size(); ++i) {
    Application& application = host.applications[i];
    const std::string name = fmt::format("{}/{}", application.group.name, application.plan.name);
    const Image before = application.primary_content();
    std::optional<Timestamp> primary_of;
    if (world_.chance(share)) {
      const Snapshot& old = snapshot();
      primary_of = old.taken;
      spdlog::info("FAULT: {} goes back to {}", name, clock_text(old.taken));
      if (application.plan.is_device)
        application.primary.power_cut();  // Its storage changes only between boots.
      application.primary.put_back(old.primaries[i]);
    } else if (world_.chance(0.5)) {
      const Record write = application.make_foreign_write();
      spdlog::info("FAULT: another program writes {} bytes at {} of {}", write.length, write.offset, name);
      application.primary.tamper(write);
    } else if (!state_of) {
      continue;
    }
    application.note_meddling(before, detached[i], state_of, primary_of);
    co_await application.primary.sync();
  }
}

Task<> Meddler::start_a_clone() {
  HostMachine& host = pick(world_, hosts_);
  co_await sleep_for(spread(world_, 10ms, 4s));
  const Snapshot snapshot = take_snapshot(host);
  co_await sleep_for(spread(world_, 1ms, 4s));
  if (!host.is_serving()) co_return;
  ++estate_.tally.faults;
  spdlog::info("FAULT: a clone of {} as of {} starts", host.name(), clock_text(snapshot.taken));
  SimDisk state(world_);
  state.put_back(snapshot.state);
  std::deque<SimPrimary> primaries;
  splitter::SplitterOptions options;
  for (const Application& application : host.applications) {
    SimPrimary& primary = primaries.emplace_back(application.primary);
    primary.put_back(snapshot.primaries[options.volumes.size()]);
    primary.power_cut();
    options.volumes.push_back({{application.group.name, application.plan.name}, &primary});
  }
  const auto network = estate_.network.attach({Role::kHost, host.name()});
  RpcClient rpc(*network);
  ClusterClient cluster(rpc, estate_.addresses());
  splitter::Splitter clone(state, cluster, options);
  try {
    co_await clone.start();
  } catch (const Error& error) {
    co_return require(error.code() == ErrorCode::kDenied, "a clone failed unclearly: {}", error.what());
  }
  require(false, "at {} a clone of {} is serving beside it", clock_text(world_.true_time()), host.name());
}

}  // namespace varve::sim
