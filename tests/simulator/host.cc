#include "simulator/host.h"

#include "base/util/defer.h"

namespace varve::sim {

HostMachine::HostMachine(Estate& estate, size_t number) : Machine(estate, fmt::format("host{}", number)) {
  for (const VolumePlan& volume : estate.plan.volumes) {
    if (volume.host == number) applications.emplace_back(estate, volume);
  }
}

void HostMachine::power_cut() {
  Machine::power_cut();
  for (Application& application : applications) application.primary.power_cut();
}

void HostMachine::enter(Phase phase) {
  phase_ = phase;
  changed_.notify();
}

void HostMachine::note_failure(std::string_view volume, std::string_view why) {
  if (!asks_to_supersede(why)) return;
  supersedes_ = true;
  changed_.notify();
  for (const Application& application : applications) {
    if (volume == fmt::format("{}/{}", application.group.name, application.plan.name))
      application.note_refusal(why);
  }
}

// An order that a crash cuts short may have taken effect, so each excuse stands until the answer ends it.
Task<> HostMachine::obey_bypasses(splitter::Splitter& splitter) {
  constexpr Duration kLogTimeIsKnownWithin = 1s;
  std::list<Excuses::Bypass>& all = estate_.excuses.bypasses;
  while (true) {
    co_await bypass_ordered_.wait();
    const Timestamp time = estate_.world.true_time();
    std::map<std::string, std::list<Excuses::Bypass>::iterator> excuses;
    for (const Application& application : applications) {
      const std::string& group = application.group.name;
      if (!excuses.contains(group))
        excuses[group] = all.insert(all.end(), {group, {time}, time - kLogTimeIsKnownWithin});
      excuses[group]->kept_until = std::max(excuses[group]->kept_until, application.last_saved_was_sent());
    }
    for (const auto& [group, outcome] : co_await splitter.bypass("operator")) {
      excuses.at(group)->order.to = estate_.world.true_time();
      if (outcome.kind != splitter::BypassOutcome::Kind::kBypassed) all.erase(excuses.at(group));
    }
    estate_.trouble_ahead.notify();
  }
}

Task<> HostMachine::live() {
  const Defer ended([this] {
    for (Application& application : applications) application.after_stop();
    terminated_ = false;
    enter(Phase::kStarting);
  });
  const auto network = estate_.network.attach({Role::kHost, name()});
  RpcClient rpc(*network);
  ClusterClient cluster(rpc, estate_.addresses());
  splitter::SplitterOptions options{
      .copy_rate = spread(estate_.world, estate_.plan.hard_on_hosts ? 20'000 : 200'000, 100'000'000)};
  options.boot_marks = boot_marks_;
  if (supersedes_) options.supersedes_until = Timestamp::max();
  options.on_failure = std::bind_front(&HostMachine::note_failure, this);
  uint64_t bytes = 0;
  for (Application& application : applications) {
    options.volumes.push_back({{application.group.name, application.plan.name}, &application.primary});
    application.before_start();
    bytes += application.primary.size();
  }
  options.copy_rate = std::max(options.copy_rate, bytes / 60);  // All must be copied soon after the faults.
  splitter::Splitter splitter(disk, cluster, options);
  Scope bypassing;
  bypassing.spawn(repeat("a bypass", 1s, [&] { return obey_bypasses(splitter); }));
  co_await splitter.start();
  for (const auto& [name, exported] : splitter.exports()) {
    auto& volume = dynamic_cast<splitter::Volume&>(*exported);
    co_await volume.wait_until_started();
    if (volume.has_ended()) throw Error(ErrorCode::kUnavailable, "{} has failed", name);
  }
  const auto volume = [&](size_t index) -> splitter::Volume& {
    return dynamic_cast<splitter::Volume&>(*splitter.exports().at(options.volumes[index].name.text()));
  };
  co_await parallel_for(applications.size(), applications.size(),
                        [&](size_t index) { return wait_until_served(volume(index)); });
  for (Application& application : applications) {
    application.after_start();
    if (stays_at_rest) application.stop();
  }
  supersedes_ = false;
  enter(Phase::kServing);
  co_await parallel_for(applications.size(), applications.size(),
                        [&](size_t index) { return applications[index].run(volume(index), cluster); });
  enter(Phase::kResting);
  while (!terminated_) {
    // One that started alone hears only later that its disk is stale. Its operator then restarts it.
    if (supersedes_) throw Error(ErrorCode::kFailed, "a volume that it served was refused");
    co_await changed_.wait();
  }
  for (const Application& application : applications)
    estate_.excuses.stopped_groups.insert(application.group.name);
  co_await splitter.stop();
  enter(Phase::kStopped);
  co_await sleep_for(24h);
}

Task<> HostMachine::come_to_rest() {
  while (phase_ != Phase::kResting) {
    for (Application& application : applications) {
      if (phase_ == Phase::kServing) application.stop();
    }
    co_await changed_.wait();
  }
}

Task<> HostMachine::shut_down() {
  co_await come_to_rest();
  terminated_ = true;
  changed_.notify();
  while (phase_ == Phase::kResting) co_await changed_.wait();
  kill();
}

}  // namespace varve::sim
