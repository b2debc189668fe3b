#include "host/service/machine_watch.h"

#include "host/service/volume_orders.h"
#include "host/vm/disk_mover.h"
#include "host/vm/outlet.h"
#include "host/vm/reconnection.h"

namespace varve::service {
namespace {

constexpr Duration kTick = 200ms;
constexpr Duration kLeastPeriod = 5s;
constexpr Duration kPeriodForEach = 1s;  // A look runs two programs.
constexpr Duration kLookLimit = 60s;
constexpr Duration kTimeForLibvirt = 60s;  // It starts after the splitter, and may be restarted.

using Troubles = std::map<std::string, std::string>;  // By volume.

struct Watched {
  AddedVolumes volumes;
  uint64_t connections = 0;  // That its volumes have had. A guest that starts makes some.
};

std::map<std::string, Watched> survey(Station& station) {
  std::map<std::string, Watched> machines;
  for (const auto& [name, volume] : station.list.added) {
    if (volume.machine.uuid.empty()) continue;
    Watched& watched = machines[volume.machine.uuid];
    watched.volumes[name] = volume;
    if (const splitter::Volume* served = station.volumes->find(name))
      watched.connections += served->connections();
  }
  return machines;
}

bool is_current(Station& station, const AddedVolumes& volumes) {
  const auto is_held = [](const auto& entry) { return std::pair(entry.first, entry.second.is_held); };
  return station.volumes && std::ranges::equal(survey(station)[volumes.begin()->second.machine.uuid].volumes,
                                               volumes, {}, is_held, is_held);
}

Troubles for_all(const AddedVolumes& volumes, const std::string& text) {
  Troubles troubles;
  for (const auto& [name, volume] : volumes) troubles[name] = text;
  return troubles;
}

Troubles judge_domain(const vm::Domain& domain, const AddedVolumes& volumes, std::string_view when) {
  const std::string group = splitter::VolumeName::parse(volumes.begin()->first).group;
  if (std::ranges::any_of(domain.disks, vm::is_overlay, &vm::DomainDisk::top)) {
    return for_all(volumes,
                   fmt::format("the guest {0} is half moved: run `varve vm protect {0} --group {1}`, or "
                               "`varve vm release {0}`",
                               domain.name, group));
  }
  Troubles troubles =
      for_all(volumes, fmt::format("the guest {} has left this volume{}, so no later point has its "
                                   "writes: protect it again, or remove the volume",
                                   domain.name, when));
  std::vector<std::string> outside;
  for (const vm::DomainDisk& disk : domain.disks) {
    if (troubles.erase(vm::volume_behind(disk.top())) == 0) outside.push_back(disk.target);
  }
  if (troubles.empty() && !outside.empty()) {
    troubles[volumes.begin()->first] =
        fmt::format("the guest {0} has {1} outside its group{2}: run `varve vm protect {0} --group {3}`",
                    domain.name, fmt::join(outside, ", "), when, group);
  }
  return troubles;
}

// A volume below another image lacks the guest's writes, and is torn while that image is merged into it. So
// they are all held from then, until the guest writes each of them directly.
Task<> hold_while_covered(Station& station, const vm::Domain& domain, const AddedVolumes& volumes) {
  size_t written = 0;
  bool is_covered = false;
  for (const vm::DomainDisk& disk : domain.disks) {
    for (const vm::Image& image : disk.chain) {
      if (!volumes.contains(vm::volume_behind(image))) continue;
      written += &image == &disk.top() ? 1 : 0;
      is_covered = is_covered || &image != &disk.top();
    }
  }
  const auto is_right = [&](const auto& entry) { return entry.second.is_held == is_covered; };
  if ((is_covered || written == volumes.size()) && !std::ranges::all_of(volumes, is_right))
    co_await hold_volumes(station, volumes, is_covered);
}

// It changes when a guest has started, or one of its disks has moved. Empty if none needs our connections.
std::string sign_connections(const vm::Domain& domain, uint64_t connections) {
  std::string layers;
  bool needs_ours = false;
  for (const vm::DomainDisk& disk : domain.disks) {
    for (const vm::Image& image : disk.chain) {
      layers += image.index + " ";
      needs_ours = needs_ours || (!image.socket.empty() && !image.reconnects);
    }
  }
  return needs_ours ? layers + std::to_string(connections) : "";
}

// Nothing while a command is at work on it. `mended` is the signature at the last look.
Task<std::optional<Troubles>> look_at(Watched watched, Station& station, std::string& mended) {
  const AddedVolumes& volumes = watched.volumes;
  const Machine& machine = volumes.begin()->second.machine;
  vm::LibvirtDomain libvirt(machine.libvirt, machine.uuid);
  if (!co_await libvirt.try_to_lock(station.options.state)) co_return std::nullopt;
  std::optional<vm::Domain> live;
  std::exception_ptr failure;
  try {
    live = co_await libvirt.describe();
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (!live) {
    if (co_await libvirt.exists()) std::rethrow_exception(failure);
    co_return for_all(volumes,
                      fmt::format("the guest {} has left this host, so no later point has its writes: "
                                  "remove the volume",
                                  machine.name));
  }
  // Under the lock, and only for the volumes as they are: a command may have ended just before the look.
  if (is_current(station, volumes)) co_await hold_while_covered(station, *live, volumes);
  const std::string signature = sign_connections(*live, watched.connections);
  if (live->is_running && signature != mended) {
    std::set<std::string> exports;
    for (const auto& [name, volume] : volumes) exports.insert(name);
    co_await vm::make_exports_reconnect(libvirt, *live, std::move(exports));
    mended = signature;
  }
  Troubles troubles = judge_domain(*live, volumes, "");
  if (troubles.empty() && live->is_running)
    troubles = judge_domain(co_await libvirt.describe_stored(), volumes, " from its next start on");
  co_return troubles;
}

class MachineWatch {
 public:
  explicit MachineWatch(Station& station) : station_(station) {}

  Task<> run() {
    for (;; co_await sleep_for(kTick)) {
      if (!station_.volumes) continue;  // A successor is trying to take over.
      const std::map<std::string, Watched> machines = survey(station_);
      std::erase_if(looks_, [&](const auto& entry) { return !machines.contains(entry.first); });
      period_ = std::max(kLeastPeriod, static_cast<int64_t>(machines.size()) * kPeriodForEach);
      for (const auto& [uuid, watched] : machines) {
        Look& look = looks_[uuid];
        const bool is_due =
            now() >= look.due || (watched.connections != look.connections && !look.failing_since);
        if (is_due && look.task.size() == 0) look.task.spawn(take(look, watched));
      }
    }
  }

 private:
  struct Look {
    Instant due;
    uint64_t connections = 0;  // At the last one.
    std::string mended;
    std::optional<Instant> failing_since;
    Scope task;
  };

  Task<> take(Look& look, Watched watched) {
    const auto turn = co_await looking_.acquire();
    const Machine machine = watched.volumes.begin()->second.machine;
    std::optional<Troubles> troubles;
    try {
      troubles = co_await with_timeout(kLookLimit, "it", look_at(watched, station_, look.mended));
      look.failing_since.reset();
      if (!troubles) co_return;
      look.connections = watched.connections;
      look.due = now() + period_;
    } catch (const Error& error) {
      look.failing_since = look.failing_since.value_or(now());
      const Duration failed_for = now() - *look.failing_since;
      look.due = now() + std::min(failed_for, period_);
      if (failed_for < kTimeForLibvirt) co_return;
      troubles = for_all(watched.volumes,
                         fmt::format("the guest {} cannot be watched: {}", machine.name, error.what()));
    }
    if (!is_current(station_, watched.volumes)) {
      look.due = now();
      co_return;
    }
    for (const auto& [name, volume] : watched.volumes) {
      if (splitter::Volume* served = station_.volumes->find(name))
        served->note_machine_trouble((*troubles)[name]);
    }
  }

  Station& station_;
  Duration period_ = kLeastPeriod;
  Semaphore looking_{4};
  std::map<std::string, Look> looks_;  // By UUID.
};

}  // namespace

Task<> watch_machines(Station& station) { co_await MachineWatch(station).run(); }

}  // namespace varve::service
