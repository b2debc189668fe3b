#include "host/service/volume_orders.h"

#include <spdlog/spdlog.h>

#include "base/runtime/background.h"
#include "host/service/door.h"
#include "host/service/volume_door.h"

namespace varve::service {
namespace {

using splitter::VolumeName;

constexpr Duration kClusterPatience = 10s;
constexpr Duration kTimeToOpen = 15s;
constexpr Duration kTimeToEndGap = 60s;
constexpr Duration kTimeToHangUp = 1s;  // For a client that has just gone to be missed.
constexpr Duration kBetweenLooks = 5ms;

Task<> change_list(Station& station, VolumeList list) {
  co_await save_volume_list(*station.state, list);
  station.list = std::move(list);
  station.is_list_unsaved = false;
  station.name_volumes();
}

Task<VolumeView> describe_in_log(ClusterClient& cluster, std::string name) {
  const VolumeName parts = VolumeName::parse(name);
  const DescribeVolumeRequest request{.volume = parts.volume, .needs_etcd = true};
  co_return co_await cluster.call_leader(parts.group, request, kClusterPatience);
}

Task<> require_groups(ClusterClient& cluster, const AddedVolumes& volumes) {
  for (const auto& [name, volume] : volumes) {
    try {
      co_await describe_in_log(cluster, name);
    } catch (const Error& error) {
      throw Error(error.code(), "nothing was changed: cannot protect {}: {}", name, error.what());
    }
  }
}

bool is_in_service(Station& station, const std::string& name) {
  return station.volumes->find(name) != nullptr && !station.volumes->failure_of(name);
}

bool is_logged(Station& station, const std::string& name) {
  const splitter::Volume* volume = station.volumes->find(name);
  return volume != nullptr && volume->served_in().value_or(GroupId{}) != GroupId{};
}

// Of one that has not started, only how it was added is known.
bool is_unfinished(Station& station, const std::string& name) {
  const splitter::Volume* volume = station.volumes->find(name);
  if (volume != nullptr && volume->is_unfinished()) return true;
  return (volume == nullptr || station.volumes->is_starting(name)) && station.terms_of(name).fills;
}

// A gap that stays open costs the group's other volumes their points, until this one is retired.
Task<> end_gap(splitter::Protection& protection) {
  protection.hold(false);
  const Instant end = now() + kTimeToEndGap;
  while (protection.is_mirrored() && !protection.is_protected() && now() < end)
    co_await sleep_for(kBetweenLooks);
}

// Another program may then have it, unless a call to its disk hangs.
Task<> close_primary(Station& station, std::string name) {
  if (!station.primaries.contains(name)) co_return;
  std::shared_ptr<const nbd::Source> open = station.primaries.at(name)->source();
  station.primaries.erase(name);
  const Instant end = now() + kTimeToOpen;
  while (open.use_count() > 1 && now() < end) co_await sleep_for(kBetweenLooks);  // Cancelled reads have it.
  // The last close of a device waits for its disk.
  auto close = [open = std::move(open)]() mutable { open.reset(); };
  co_await race(in_background(std::move(close)), sleep_until(end));
}

// It stays in the list.
Task<> stop_serving(Station& station, std::string name, bool ends_gap = false) {
  if (splitter::Volume* volume = station.volumes->find(name)) {
    const auto is_in_use = [&] {
      return volume->has_clients() || station.server->exports_in_use().contains(name);
    };
    for (const Instant end = now() + kTimeToHangUp; is_in_use(); co_await sleep_for(kBetweenLooks)) {
      if (now() > end) throw Error(ErrorCode::kFailed, "{} has a client: disconnect it first", name);
    }
    station.volumes->require_removable(name);
    station.server->remove_export(name);
    if (ends_gap) co_await end_gap(volume->protection());
    co_await station.volumes->remove(name);
  }
  co_await close_primary(station, name);
}

// Whether the order asks for more than the splitter does already.
bool is_news(Station& station, const std::string& name, const AddedVolume& wanted) {
  if (!station.options.paths.contains(name)) return true;
  const std::string& path = station.options.paths.at(name);
  if (std::filesystem::absolute(path) != wanted.path)
    throw Error(ErrorCode::kExists, "{} has the primary {}: remove the volume first", name, path);
  if (!is_in_service(station, name)) return true;
  const auto claim = wanted.terms.claim_for(VolumeName::parse(name));
  const auto present = station.terms_of(name).claim_for(VolumeName::parse(name));
  if (claim && (!present || present->from() != claim->from()))
    throw Error(ErrorCode::kExists, "{} is served already, and not from {}: remove it first", name,
                claim->from());
  return false;
}

// The log takes one process's volumes for one command line's, and so would not await those that are left out.
void require_whole_group(const Station& station, const AddedVolumes& wanted, std::set<std::string> others) {
  for (const auto& [name, path] : station.options.paths) others.insert(name);
  for (const auto& [name, volume] : wanted) {
    const VolumeName parts = VolumeName::parse(name);
    const auto claim = volume.terms.claim_for(parts);
    if (!claim || !claim->is_of_group || claim->source != parts || claim->point == "latest") continue;
    for (const std::string& other : others) {
      if (wanted.contains(other) || !other.starts_with(parts.group + "/")) continue;
      throw Error(
          ErrorCode::kUsage,
          "--from {0} takes the group back, and would leave {1} as it is\nNothing was changed. Remove "
          "both, and add them in one command. To take back only {2}, give `--from {2}@{3}`",
          claim->from(), other, name, claim->point);
    }
  }
}

class Addition {
 public:
  Addition(Station& station, AddedVolumes volumes) : station_(station), wanted_(std::move(volumes)) {}

  // Returns those that it has started. One that is refused is left as it was, and the others stay.
  Task<std::vector<std::string>> run() {
    co_await require_groups(station_.cluster, wanted_);
    co_await begin();
    for (const auto& [name, volume] : wanted_) {
      while (is_starting(name)) co_await sleep_for(kBetweenLooks);
    }
    co_await take_back_failures();
    for (const std::string& name : news_) spdlog::info("{} was added, and is served", name);
    co_return news_;
  }

 private:
  Task<> begin() {
    const auto turn = co_await station_.changing.acquire();
    VolumeList list = before_ = station_.list;
    const uint64_t order = runtime().random() | 1;
    for (auto& [name, volume] : wanted_) {
      if (!is_news(station_, name, volume)) continue;
      news_.push_back(name);
      volume.terms.order = order;
      if (const auto last = list.added.find(name); last != list.added.end() && volume.machine.uuid.empty())
        std::tie(volume.machine, volume.is_held) = std::tie(last->second.machine, last->second.is_held);
      list.added[name] = volume;
    }
    if (news_.empty()) co_return;
    for (const std::string& name : news_) co_await stop_serving(station_, name);
    co_await change_list(station_, std::move(list));
    const Promise<> outcome;
    co_await deliver(start(), outcome);
    if (station_.volumes->find(news_.front()) == nullptr) co_await take_back(news_);
    co_await outcome.get();
  }

  Task<> start() {
    const auto use_check = std::make_shared<UseCheck>();
    std::vector<splitter::ProtectedVolume> added;
    for (const std::string& name : news_) {
      const auto& primary = station_.primaries[name] = station_.begin_to_open(name, use_check);
      try {
        co_await with_timeout(kTimeToOpen, "opening its primary", primary->wait_until_open());
      } catch (const Error& error) {
        throw Error(error.code(), "cannot protect {}: {}", name, error.what());
      }
      added.push_back(station_.describe(name));
    }
    co_await station_.volumes->add(std::move(added));
    for (const std::string& name : news_) station_.server->add_export(name, *station_.volumes->find(name));
  }

  // There are no volumes while a successor tries to take over.
  bool is_starting(const std::string& name) {
    return !station_.volumes ||
           (station_.volumes->find(name) != nullptr && station_.volumes->is_starting(name));
  }

  Task<> take_back_failures() {
    const auto turn = co_await station_.changing.acquire();
    std::optional<ErrorCode> code;
    std::vector<std::string> reasons;
    std::vector<std::string> failed;
    for (const auto& [name, volume] : wanted_) {
      if (is_in_service(station_, name)) continue;
      const bool is_there = station_.volumes->find(name) != nullptr;
      const Error failure = (is_there ? station_.volumes->failure_of(name) : std::nullopt)
                                .value_or(Error(ErrorCode::kFailed, "{} was removed meanwhile", name));
      code = code.value_or(failure.code());
      reasons.emplace_back(failure.what());
      if (is_there && std::erase(news_, name) > 0) failed.push_back(name);
    }
    if (!code) co_return;
    if (!failed.empty()) co_await take_back(failed);
    if (!news_.empty()) reasons.push_back(fmt::format("These were added: {}", fmt::join(news_, ", ")));
    throw Error(*code, "{}", fmt::join(reasons, "\n"));
  }

  Task<> take_back(std::vector<std::string> names) {
    VolumeList list = station_.list;
    for (const std::string& name : names) {
      co_await stop_serving(station_, name);
      list.added.erase(name);
      if (before_.added.contains(name)) list.added[name] = before_.added.at(name);
    }
    co_await change_list(station_, std::move(list));
  }

  Station& station_;
  AddedVolumes wanted_;
  VolumeList before_;
  std::vector<std::string> news_;
};

Task<bool> remove_volume(Station& station, std::string name, bool ends_gap) {
  const auto turn = co_await station.changing.acquire();
  if (!station.options.paths.contains(name)) co_return false;
  // A log that had not heard of the stop would go on waiting for this host.
  try {
    if (is_logged(station, name)) co_await describe_in_log(station.cluster, name);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable)
      throw Error(error.code(), "{} stays, since the cluster cannot be told: {}", name, error.what());
  }
  co_await stop_serving(station, name, ends_gap);
  VolumeList list = station.list;
  list.added.erase(name);
  if (station.command_line.contains(name)) list.removed[name] = station.command_line.at(name);
  try {
    co_await change_list(station, std::move(list));
  } catch (const Error& error) {
    throw Error(error.code(), "{} has stopped, but the next start will serve it: {}", name, error.what());
  }
  spdlog::info("{} was removed, and is served no longer", name);
  co_return true;
}

// Until then the log would take the volume for an idle one.
Task<> wait_for_gap(Station& station, std::string name) {
  for (const Instant end = now() + kTimeToOpen; station.volumes && is_logged(station, name);
       co_await sleep_for(kBetweenLooks)) {
    const VolumeView view = co_await describe_in_log(station.cluster, name);
    if (view.state.phase != VolumePhase::kProtected) co_return;
    if (now() > end) throw Error(ErrorCode::kUnavailable, "the cluster has not saved that {} is held", name);
  }
}

Task<VolumeAnswer> carry_out(Station& station, std::set<std::string>& removed, VolumeOrder order) {
  VolumeAnswer answer;
  while (!station.volumes) co_await sleep_for(kBetweenLooks);  // A successor is trying to take over.
  for (const auto& [name, path] : station.options.paths) {
    if (is_unfinished(station, name)) answer.unfinished.insert(name);
  }
  if (order.verb == VolumeVerb::kAdd) {
    require_whole_group(station, order.volumes, removed);
    answer.changed = co_await Addition(station, std::move(order.volumes)).run();
  } else if (order.verb == VolumeVerb::kRemove) {
    for (const auto& [name, volume] : order.volumes) {
      if (co_await remove_volume(station, name, order.ends_gaps)) answer.changed.push_back(name);
    }
    removed.insert(answer.changed.begin(), answer.changed.end());
  } else if (order.verb == VolumeVerb::kHold) {
    co_await hold_volumes(station, order.volumes, true);
    for (const auto& [name, volume] : order.volumes) co_await wait_for_gap(station, name);
  } else if (order.verb == VolumeVerb::kLetGo) {
    co_await hold_volumes(station, std::move(order.volumes), false);
  } else if (order.verb == VolumeVerb::kList) {
    co_await require_groups(station.cluster, order.volumes);
  } else {
    throw Error(ErrorCode::kFailed, "the splitter is too old for that: replace it first");
  }
  answer.listen = station.options.server.listen;
  if (answer.listen.starts_with("unix:"))
    answer.listen =
        "unix:" + std::filesystem::absolute(answer.listen.substr(answer.listen.find(':') + 1)).string();
  answer.volumes = station.list.added;
  for (const auto& [name, path] : station.options.paths)
    answer.volumes[name].path = std::filesystem::absolute(path);
  co_return answer;
}

}  // namespace

Task<> hold_volumes(Station& station, AddedVolumes volumes, bool is_held) {
  if (volumes.empty()) co_return;
  const auto turn = co_await station.changing.acquire();
  VolumeList list = station.list;
  for (const auto& [name, volume] : volumes) {
    if (!list.added.contains(name) || !(is_held || is_in_service(station, name)))
      throw Error(ErrorCode::kFailed, "the splitter does not serve {}: see `varve host list`", name);
    list.added.at(name).is_held = is_held;
  }
  // A state directory that fails must not keep the gap from opening.
  if (!is_held) co_await change_list(station, list);
  station.list = list;
  for (const auto& [name, volume] : volumes) {
    if (is_in_service(station, name)) station.volumes->find(name)->protection().hold(is_held);
  }
  if (!is_held) co_return;
  station.is_list_unsaved = true;
  co_await change_list(station, std::move(list));
}

Task<> take_volume_orders(Station& station) {
  for (const auto& [name, path] : station.list.removed) {
    if (!station.options.paths.contains(name))
      spdlog::warn("{} is left out, since it was removed: take it off the command line, or add it again",
                   name);
  }
  std::set<std::string> removed;  // By this process.
  // A state directory that is full or has failed says so in other ways.
  for (Duration pause = 100ms;; pause = std::min<Duration>(2 * pause, 5s)) {
    try {
      auto turn = co_await station.changing.acquire();
      if (station.is_list_unsaved) co_await change_list(station, station.list);
      auto door = co_await open_door(*station.state, station.options.state, kVolumeDoor);
      turn = {};
      co_await answer_volume_orders(std::move(door),
                                    std::bind_front(carry_out, std::ref(station), std::ref(removed)));
    } catch (const Error& error) {
      spdlog::debug("listening for `varve volume add`: {}", error.what());
    }
    co_await sleep_for(pause);
  }
}

}  // namespace varve::service
