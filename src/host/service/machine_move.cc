#include "host/service/machine_move.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/runtime/scope.h"
#include "base/util/names.h"
#include "host/service/volume_door.h"
#include "host/vm/disk_mover.h"
#include "host/vm/outlet.h"
#include "host/vm/reconnection.h"

namespace varve::service {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeForLock = 90s;  // The splitter's look at a guest may take a minute.
constexpr std::string_view kRawSuffix = ".varve-raw";
constexpr size_t kLongestDomainPart = 48;

// Where a disk is. It goes down this list into protection, and back through kOverlayOnVolume.
enum class Place : uint8_t { kOutside, kOverlayOnPrimary, kOnVolume, kOverlayOnVolume };

// The one below our overlay, if it has one.
const vm::Image& base_of(const vm::DomainDisk& disk) {
  return disk.chain.at(vm::is_overlay(disk.top()) && disk.chain.size() > 1 ? 1 : 0);
}

bool is_being_converted(const vm::DomainDisk& disk) {
  return disk.job && !vm::is_overlay(disk.top()) && disk.job->destination.name.ends_with(kRawSuffix);
}

vm::Image image_at(const std::string& path) {
  std::error_code ignored;
  return {fs::is_block_file(path, ignored) ? "block" : "file", "raw", path};
}

std::string volume_name(const vm::Domain& domain, const std::string& target) {
  std::string name = domain.name.substr(0, kLongestDomainPart);
  const auto is_plain = [](unsigned char letter) { return letter < 0x80 && std::isalnum(letter) != 0; };
  std::ranges::replace_if(
      name, [&](char letter) { return !is_plain(letter) && letter != '.' && letter != '-'; }, '_');
  return fmt::format("{}{}-{}", is_plain(name.front()) ? "" : "vm", name, target);
}

// One that has no data is from a command that was cut short.
std::string make_empty_file(const fs::path& folder, const std::string& stem, uint64_t size,
                            const vm::Domain& domain) {
  for (int number = 1;; ++number) {
    const fs::path path =
        folder / fmt::format("{}{}{}", stem, number > 1 ? fmt::format(".{}", number) : "", kRawSuffix);
    Descriptor file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
    if (::lseek(file.number(), 0, SEEK_DATA) >= 0 || domain.uses(path)) continue;
    try {
      file.lock();
    } catch (const Error&) {
      continue;  // It is a volume's.
    }
    file.truncate(size);
    file.sync();
    Descriptor(folder, O_RDONLY | O_DIRECTORY).sync();
    return path;
  }
}

class Move {
 public:
  explicit Move(MoveOptions options) : options_(std::move(options)) {}

  Task<std::vector<MovedDisk>> protect() {
    check_name("group", options_.group);
    co_await open();
    for (const vm::DomainDisk& disk : domain().disks) require_protectable(disk);
    if (targets_.empty()) throw Error(ErrorCode::kUsage, "{} has no disk that it can write", machine_.name);
    std::vector<std::string> names;
    for (const std::string& target : targets_) names.push_back(new_volume_for(target));
    co_await order(VolumeVerb::kList, std::move(names));
    co_await advising(convert_to_raw());
    const bool is_fresh = own_.empty() && targets_in({Place::kOutside}) == targets_;
    std::optional<Error> failure;
    try {
      co_await leave_volumes(targets_in({Place::kOverlayOnVolume}));
      co_await add_volumes();
    } catch (const Error& error) {
      failure = error;
    }
    if (failure && is_fresh && co_await try_to_undo())
      throw Error(failure->code(), "{}\n{} runs on without protection.", failure->what(), machine_.name);
    if (failure) throw with_advice(*failure);
    co_return co_await advising(enter_volumes());
  }

  Task<std::vector<MovedDisk>> release() {
    co_await open();
    co_return co_await advising(leave());
  }

 private:
  const vm::Domain& domain() const { return mover_->domain(); }

  Task<> open() {
    machine_.libvirt = co_await vm::resolve_libvirt(options_.libvirt);
    const vm::Domain named = co_await vm::LibvirtDomain(machine_.libvirt, options_.domain).describe();
    machine_.uuid = named.uuid;
    machine_.name = named.name;
    co_await order({});
    libvirt_.emplace(machine_.libvirt, machine_.uuid);
    for (const Instant end = now() + kTimeForLock; !co_await libvirt_->try_to_lock(options_.state);
         co_await sleep_for(50ms)) {
      if (now() > end) throw Error(ErrorCode::kExists, "another `varve vm` is at work on {}", machine_.name);
    }
    outlet_ = co_await vm::Outlet::choose(options_.state, (co_await order({})).listen);
    mover_.emplace(*libvirt_, co_await libvirt_->describe(), options_.folder);
    if (!domain().is_running) {
      throw Error(ErrorCode::kUsage, "{0} does not run. `virsh start {0} --paused` is enough for this",
                  machine_.name);
    }
    co_await mover_->settle();
    stored_ = co_await libvirt_->describe_stored();
    for (const vm::DomainDisk& disk : domain().disks) targets_.push_back(disk.target);
  }

  Task<VolumeAnswer> order(VolumeOrder wanted) {
    VolumeAnswer answer = co_await give_volume_order(options_.state, std::move(wanted));
    all_ = own_ = answer.volumes;
    unfinished_ = answer.unfinished;
    std::erase_if(own_, [&](const auto& entry) { return entry.second.machine.uuid != machine_.uuid; });
    co_return answer;
  }

  Task<> order(VolumeVerb verb, std::vector<std::string> volumes, bool ends_gaps = false) {
    VolumeOrder wanted{.verb = verb, .ends_gaps = ends_gaps};
    for (const std::string& name : volumes) wanted.volumes[name];
    co_await order(std::move(wanted));
  }

  Place place_of(const vm::DomainDisk& disk) const {
    const bool has_overlay = &base_of(disk) != &disk.top();
    if (own_.contains(vm::volume_behind(base_of(disk))))
      return has_overlay ? Place::kOverlayOnVolume : Place::kOnVolume;
    return has_overlay ? Place::kOverlayOnPrimary : Place::kOutside;
  }

  std::vector<std::string> targets_in(const std::set<Place>& places) const {
    std::vector<std::string> targets;
    for (const vm::DomainDisk& disk : domain().disks) {
      if (places.contains(place_of(disk))) targets.push_back(disk.target);
    }
    return targets;
  }

  // The one that it is on, or on its way to. Empty if there is none yet.
  std::string volume_of(const vm::DomainDisk& disk) const {
    const vm::Image& base = base_of(disk);
    for (const auto& [name, volume] : own_) {
      if (name == vm::volume_behind(base) || volume.path == base.name) return name;
    }
    return "";
  }

  // libvirt changes the stored definition only where that has the same source.
  void require_movable(const vm::DomainDisk& disk) const {
    const auto stored = std::ranges::find(stored_.disks, disk.target, &vm::DomainDisk::target);
    if (stored != stored_.disks.end() && !stored->top().is_same(disk.top())) {
      throw Error(ErrorCode::kUsage,
                  "{} of {} is {} now, and would be {} after a restart: mend that with `virsh edit`",
                  disk.target, machine_.name, disk.top().name, stored->top().name);
    }
    if (disk.job && !vm::is_overlay(disk.top()) && !is_being_converted(disk))
      throw Error(ErrorCode::kUsage, "{} of {} has a block job: wait for that", disk.target, machine_.name);
  }

  // Only the splitter knows which parts of such a primary are right.
  void require_finished(const std::string& volume) const {
    if (!unfinished_.contains(volume)) return;
    throw Error(
        ErrorCode::kUsage,
        "{} stays on {}, whose primary has yet to be filled or checked: run `varve wait {} --filled` first",
        machine_.name, volume, splitter::VolumeName::parse(volume).group);
  }

  void require_protectable(const vm::DomainDisk& disk) const {
    const auto refuse = [&](const std::string& why) {
      throw Error(ErrorCode::kUsage, "nothing was changed: {} of {} {}", disk.target, machine_.name, why);
    };
    if (!disk.oddity.empty()) refuse(disk.oddity);
    require_movable(disk);
    const std::string present = volume_of(disk);
    if (!present.empty() && !present.starts_with(options_.group + "/"))
      refuse(fmt::format("is the volume {}: release the guest first", present));
    if (!present.empty()) return;
    for (const vm::Image& image : disk.chain) {
      if (const std::string other = vm::volume_behind(image); all_.contains(other))
        refuse(fmt::format("lies on the volume {} already", other));
    }
    if (const std::string name = new_volume_for(disk.target); all_.contains(name))
      refuse(fmt::format("would be {0}, which is another disk: run `varve volume remove {0}` first", name));
  }

  std::string new_volume_for(const std::string& target) const {
    return options_.group + "/" + volume_name(domain(), target);
  }

  // The splitter then makes the first copy, at its own pace. Through a volume, QEMU's copy would crowd out
  // the guest's writes, and other hosts'.
  Task<> convert_to_raw() {
    for (const std::string& target : targets_in({Place::kOutside})) {
      const vm::DomainDisk disk = domain().disk(target);
      if (disk.top().is_local() && disk.top().format == "raw" && !disk.job) continue;
      if (!disk.job) {
        const uint64_t size = co_await mover_->size_of(target);
        const std::string path =
            make_empty_file(mover_->folder_for(disk.top()), volume_name(domain(), target), size, domain());
        co_await mover_->begin_copy(target, std::vector(1, image_at(path)));
      }
      left_behind_[target] = disk.top().name;
    }
    for (const auto& [target, image] : left_behind_) {
      co_await mover_->finish(target);
      spdlog::info("{} has been copied to {}, and {} is no longer written", target,
                   domain().disk(target).top().name, image);
    }
  }

  // They are held, so the splitter calls no moment a point while the guest writes elsewhere.
  Task<> add_volumes() {
    std::map<std::string, vm::Image> bare;
    VolumeOrder adding{VolumeVerb::kAdd};
    std::vector<std::string> names;
    for (const std::string& target : targets_in({Place::kOutside, Place::kOverlayOnPrimary})) {
      co_await mover_->abort(target);
      const vm::DomainDisk& disk = domain().disk(target);
      if (place_of(disk) == Place::kOutside) bare[target] = disk.top();
      const std::string present = volume_of(disk);
      names.push_back(present.empty() ? new_volume_for(target) : present);
      adding.volumes[names.back()] = {
          base_of(disk).name, {.supersedes_until = options_.supersedes_until}, machine_, true};
    }
    if (names.empty()) co_return;
    co_await mover_->add_overlays(std::move(bare));
    co_await order(std::move(adding));
    co_await order(VolumeVerb::kHold, std::move(names));
  }

  Task<std::vector<MovedDisk>> enter_volumes() {
    const std::vector<std::string> moving = targets_in({Place::kOverlayOnPrimary});
    for (const std::string& target : moving) {
      const vm::DomainDisk disk = domain().disk(target);
      const std::string volume = volume_of(disk);
      if (volume.empty()) throw Error(ErrorCode::kFailed, "{} has changed meanwhile", target);
      co_await mover_->begin_copy(target, std::vector(1, co_await outlet_->open(volume)));
    }
    co_await mend_connections();
    for (const std::string& target : moving) co_await mover_->finish(target);
    std::vector<MovedDisk> disks;
    std::vector<std::string> names;
    for (const vm::DomainDisk& disk : domain().disks) {
      if (place_of(disk) != Place::kOnVolume)
        throw Error(ErrorCode::kFailed, "{} has changed meanwhile", disk.target);
      names.push_back(volume_of(disk));
      disks.push_back({disk.target, names.back(), own_.at(names.back()).path, left_behind_[disk.target]});
    }
    co_await order(VolumeVerb::kLetGo, std::move(names));
    co_await sweep();
    co_return disks;
  }

  // Afterwards each of these has an overlay on its primary.
  Task<> leave_volumes(std::vector<std::string> targets) {
    for (const std::string& target : targets) {
      const std::string volume = volume_of(domain().disk(target));
      require_finished(volume);
      co_await mover_->begin_rebase(target, image_at(own_.at(volume).path));
    }
    for (const std::string& target : targets) co_await mover_->finish(target);
  }

  Task<std::vector<MovedDisk>> leave() {
    std::map<std::string, vm::Image> on_volumes;
    std::map<std::string, std::string> users;
    for (const vm::DomainDisk& disk : domain().disks) {
      const std::string volume = volume_of(disk);
      if (!volume.empty() || place_of(disk) != Place::kOutside) require_movable(disk);
      if (place_of(disk) == Place::kOnVolume) on_volumes[disk.target] = image_at(own_.at(volume).path);
      if (place_of(disk) != Place::kOutside) {
        require_finished(volume);
        users[volume] = disk.target;
      }
      require_no_layers_above_volume(disk);
    }
    // Otherwise the guest has left its volumes at different instants.
    const bool is_one_moment =
        on_volumes.size() == users.size() &&
        std::ranges::none_of(own_, [](const auto& entry) { return entry.second.is_held; });
    std::vector<std::string> names;
    for (const auto& [name, volume] : own_) names.push_back(name);
    for (const std::string& target : targets_) {
      const vm::DomainDisk disk = domain().disk(target);
      if (place_of(disk) != Place::kOutside || is_being_converted(disk)) co_await mover_->abort(target);
      std::error_code ignored;
      if (is_being_converted(disk) && !domain().uses(disk.job->destination.name))
        fs::remove(disk.job->destination.name, ignored);
    }
    co_await order(VolumeVerb::kHold, names);
    // At one instant, so that the last point is a moment of all of the disks.
    co_await mover_->add_overlays(std::move(on_volumes));
    co_await leave_volumes(targets_in({Place::kOverlayOnVolume}));
    co_await mend_connections();
    std::vector<MovedDisk> disks;
    for (const auto& [name, volume] : own_) {
      co_await outlet_->close(name);
      disks.push_back({users[name], name, volume.path});
    }
    co_await order(VolumeVerb::kRemove, std::move(names), is_one_moment);
    const std::vector<std::string> merging = targets_in({Place::kOverlayOnPrimary});
    for (const std::string& target : merging) co_await mover_->begin_merge(target);
    for (const std::string& target : merging) co_await mover_->finish(target);
    co_await sweep();
    co_return disks;
  }

  void require_no_layers_above_volume(const vm::DomainDisk& disk) const {
    for (const vm::Image& image : disk.chain) {
      if (&image == &base_of(disk) || !own_.contains(vm::volume_behind(image))) continue;
      throw Error(
          ErrorCode::kUsage,
          "{0} has a snapshot over its volume: `virsh blockcommit {1} {0} --active --pivot` merges that",
          disk.target, machine_.name);
    }
  }

  Task<bool> try_to_undo() {
    try {
      co_await order({});
      stored_ = co_await libvirt_->describe_stored();
      co_await leave();
    } catch (const Error& error) {
      spdlog::warn("that could not be undone: {}", error.what());
      co_return false;
    }
    co_return true;
  }

  Task<> mend_connections() {
    if (!outlet_->is_socket() || own_.empty()) co_return;
    std::set<std::string> exports;
    for (const auto& [name, volume] : own_) exports.insert(name);
    co_await vm::make_exports_reconnect(*libvirt_, domain(), std::move(exports));
  }

  Task<> sweep() {
    std::vector<vm::Image> primaries;
    for (const vm::DomainDisk& disk : domain().disks) {
      const std::string volume = volume_of(disk);
      primaries.push_back(volume.empty() ? disk.top() : image_at(own_.at(volume).path));
    }
    return mover_->sweep(std::move(primaries));
  }

  Error with_advice(const Error& error) const {
    return {
        error.code(),
        "{}\n{} has all of its data, and may be half moved. `varve vm protect` and `varve vm release` each "
        "go on from here.",
        error.what(), machine_.name};
  }

  template <class Result>
  Task<Result> advising(Task<Result> work) {
    try {
      co_return co_await work;
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUsage) throw;
      throw with_advice(error);
    }
  }

  MoveOptions options_;
  Machine machine_;
  std::optional<vm::LibvirtDomain> libvirt_;
  std::optional<vm::DiskMover> mover_;
  std::optional<vm::Outlet> outlet_;
  vm::Domain stored_;
  std::vector<std::string> targets_;
  AddedVolumes all_;                                // The splitter's volumes,
  AddedVolumes own_;                                // and those of them that are this machine's.
  std::set<std::string> unfinished_;                // As in VolumeAnswer.
  std::map<std::string, std::string> left_behind_;  // By target, as in MovedDisk.
};

}  // namespace

Task<std::vector<MovedDisk>> protect_machine(MoveOptions options) {
  co_return co_await Move(std::move(options)).protect();
}

Task<std::vector<MovedDisk>> release_machine(MoveOptions options) {
  co_return co_await Move(std::move(options)).release();
}

}  // namespace varve::service
