#include "host/splitter/splitter.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "host/splitter/known_nodes.h"
#include "protocol/timeouts.h"

namespace varve::splitter {
namespace {

// So that, as a rule, a splitter that listens has attached all of its volumes.
constexpr Duration kWaitForAll = 5s;

constexpr size_t kChecksAtOnce = 32;
constexpr Duration kClusterPatience = 10s;

constexpr Duration kAskForNodesEvery = 2s;

// A client hears of nodes only while it looks for a leader. If it waited until it had to, all those that it
// knows might have been replaced. One group is asked at a time, too briefly to complain of its leader.
Task<> keep_hearing_of_nodes(Host& host) {
  for (std::string group;;) {
    co_await sleep_for(kAskForNodesEvery);
    if (host.volumes_in.empty()) continue;
    const auto next = host.volumes_in.upper_bound(group);
    group = (next == host.volumes_in.end() ? host.volumes_in.begin() : next)->first;
    co_await deliver(host.cluster.locate(group, kLocateTimeout), Promise<Location>());
  }
}

}  // namespace

Splitter::Splitter(Disk& state, ClusterClient& cluster, SplitterOptions options)
    : options_(std::move(options)),
      host_{state, cluster, CopyThrottle(options_.copy_rate, options_.copy_head_start, 1), 1,
            options_.terms()} {
  count_volumes(options_.volumes.size());
  host_.bypasses.marks = options_.boot_marks;
  host_.inherited = options_.inherited;
  host_.checked_first = options_.checked_first;
  host_.older_fills = options_.older_fills;
  host_.named = options_.named;
  host_.on_delay = options_.on_delay;
  for (const ProtectedVolume& given : options_.volumes) {
    if (options_.named.empty()) host_.named.push_back(given.name);
    enter(given);
    add_freezer(given.name.group);
  }
}

void Splitter::count_volumes(size_t count) {
  host_.volumes = std::max<size_t>(count, 1);
  host_.throttle.share_among(count);
}

Splitter::Entry& Splitter::enter(const ProtectedVolume& given) {
  if (given.terms) host_.own_terms[given.name.text()] = *given.terms;
  ++host_.volumes_in[given.name.group];
  Entry& entry = entries_.emplace_back(host_, given);
  entry.volume.protection().hold(given.is_held);
  return entry;
}

// False if the group has one.
bool Splitter::add_freezer(const std::string& group) {
  const auto is_stalled = [this] {
    return std::ranges::any_of(entries_, &Volume::is_stalled, &Entry::volume);
  };
  return freezers_
      .try_emplace(group, host_.state, group, options_.hooks, options_.read_hooks, options_.shell, is_stalled)
      .second;
}

Task<> Splitter::start(Instant began) {
  for (auto& [group, freezer] : freezers_) co_await freezer.start();
  for (Entry& entry : entries_) entry.running.spawn(run(entry));
  running_.spawn(keep_hearing_of_nodes(host_));
  running_.spawn(remember_nodes(host_.state, host_.cluster));
  const auto is_any = [this](auto property) { return std::ranges::any_of(entries_, property); };
  for (const Instant deadline = began + kWaitForAll; is_any(&Entry::is_starting) && now() < deadline;)
    co_await changed_.wait_for(deadline - now());
  if (options_.may_idle) co_return;
  while (is_any(&Entry::is_starting) && !is_any(&Entry::has_started)) co_await changed_.wait();
  if (!is_any(&Entry::has_started) && last_failure_) throw Error(*last_failure_);
}

Task<> Splitter::run(Entry& entry) {
  Volume& volume = entry.volume;
  const std::string name = volume.name().text();
  try {
    co_await volume.start();
  } catch (const Error& error) {
    options_.on_failure(name, error.what());
    co_return give_up(entry, Error(error.code(), "cannot protect {}: {}", name, error.what()));
  }
  options_.on_start(name);
  entry.has_started = true;
  changed_.notify();
  const OrderTaker orders(host_.cluster, volume, freezers_.at(volume.name().group), options_.trouble_of_host);
  const Error reason = co_await volume.wait_for_failure();
  options_.on_failure(name, reason.what());
  give_up(entry, Error(ErrorCode::kFailed, "stopped serving {}: {}", name, reason.what()));
}

void Splitter::give_up(Entry& entry, Error reason) {
  entry.failure = last_failure_ = reason;
  if (!has_given_up()) spdlog::error("{}", reason.what());  // The last failure is thrown instead.
  changed_.notify();
}

bool Splitter::has_given_up() const {
  const auto has_failed = [](const Entry& entry) { return entry.failure.has_value(); };
  return !options_.may_idle && last_failure_ && std::ranges::all_of(entries_, has_failed);
}

void Splitter::name_volumes(std::vector<VolumeName> named) {
  host_.named = std::move(named);
  options_.may_idle = true;
}

Task<> Splitter::add(std::vector<ProtectedVolume> added) {
  for (const ProtectedVolume& given : added) {
    if (add_freezer(given.name.group)) co_await freezers_.at(given.name.group).start();
  }
  count_volumes(entries_.size() + added.size());
  // Those that share a `--from` look for each other as soon as the first starts.
  std::vector<Entry*> entered;
  for (const ProtectedVolume& given : added) entered.push_back(&enter(given));
  for (Entry* entry : entered) entry->running.spawn(run(*entry));
}

void Splitter::require_removable(const std::string& name) {
  const Entry& entry = *entry_of(name);
  const Volume& volume = entry.volume;
  const auto refuse = [&](std::string_view why) { throw Error(ErrorCode::kFailed, "{} {}", name, why); };
  if (bypasses_ > 0) refuse("must wait for `varve bypass` to end");
  if (entry.failure) return;
  if (host_.bypasses.unreported(volume.name().group))
    refuse("is in a bypass: wait until the cluster is back");
  if (volume.is_reshaping() || volume.is_in_rollback() || freezers_.at(volume.name().group).is_busy())
    refuse("is frozen, or is being resized or rolled back: wait until that has ended");
}

Task<> Splitter::remove(std::string name) {
  std::list<Entry> leaving;
  leaving.splice(leaving.end(), entries_, entry_of(name));
  Volume& volume = leaving.front().volume;
  leaving.front().running.cancel();
  volume.expect_successor(false);
  try {
    co_await with_timeout(kClusterPatience, "it", volume.stop());
  } catch (const Error& error) {
    spdlog::warn("{} will start as after a crash, as it did not stop: {}", name, error.what());
  }
  const std::string group = volume.name().group;
  leaving.clear();
  if (--host_.volumes_in[group] == 0) host_.volumes_in.erase(group);
  host_.own_terms.erase(name);
  count_volumes(entries_.size());
}

std::list<Splitter::Entry>::iterator Splitter::entry_of(const std::string& name) {
  return std::ranges::find(entries_, VolumeName::parse(name),
                           [](const Entry& entry) -> const VolumeName& { return entry.volume.name(); });
}

Volume* Splitter::find(const std::string& name) {
  const auto entry = entry_of(name);
  return entry == entries_.end() ? nullptr : &entry->volume;
}

std::vector<Volume*> Splitter::all_volumes() {
  std::vector<Volume*> volumes;
  for (Entry& entry : entries_) volumes.push_back(&entry.volume);
  return volumes;
}

nbd::Exports Splitter::exports() {
  nbd::Exports exports;
  for (Volume* volume : all_volumes()) exports[volume->name().text()] = volume;
  return exports;
}

Splitter::Served Splitter::served() const {
  Served served;
  for (const Entry& entry : entries_) {
    if (const auto group = entry.volume.served_in()) served[entry.volume.name().text()] = *group;
  }
  return served;
}

Task<> Splitter::wait_until_served(std::set<std::string> names) {
  for (Volume* volume : all_volumes()) {
    if (!names.contains(volume->name().text())) continue;
    co_await volume->wait_until_started();
    volume->require_service();
  }
}

Task<BypassOutcomes> Splitter::bypass(std::string user) {
  ++bypasses_;
  const Defer ended([this] { --bypasses_; });
  co_return co_await bypass_logs(host_, all_volumes(), std::move(user));
}

bool Splitter::is_bypassed() const {
  return std::ranges::any_of(host_.volumes_in, [&](const auto& entry) {
    return host_.bypasses.unreported(entry.first).has_value();
  });
}

bool Splitter::is_busy() const {
  return std::ranges::any_of(entries_, &Volume::is_reshaping, &Entry::volume) ||
         std::ranges::any_of(freezers_, [](const auto& entry) { return entry.second.is_busy(); });
}

Task<> Splitter::require_state_directory() {
  const std::vector<Volume*> volumes = all_volumes();
  co_await parallel_for(volumes.size(), kChecksAtOnce, [&](size_t index) -> Task<> {
    if (volumes[index]->served_in()) co_await volumes[index]->checkpoint();
  });
}

Task<> Splitter::require_cluster() {
  std::map<std::string, std::string> one_of_each;
  for (const Volume* volume : all_volumes()) {
    if (volume->served_in().value_or(GroupId{}) != GroupId{})
      one_of_each[volume->name().group] = volume->name().volume;
  }
  const std::vector<std::pair<std::string, std::string>> names(one_of_each.begin(), one_of_each.end());
  co_await parallel_for(names.size(), kChecksAtOnce, [&](size_t index) -> Task<> {
    const DescribeVolumeRequest request{.volume = names[index].second, .needs_etcd = true};
    co_await host_.cluster.call_leader(names[index].first, request, kClusterPatience);
  });
}

Task<> Splitter::watch_for_failures() {
  while (!last_failure_ || !has_given_up()) co_await changed_.wait();
  throw Error(*last_failure_);
}

Task<> Splitter::thaw() {
  for (auto& [group, freezer] : freezers_) co_await freezer.release();
}

Task<> Splitter::stop_for_successor(const std::set<std::string>& kept) {
  for (Volume* volume : all_volumes()) volume->expect_successor(kept.contains(volume->name().text()));
  return stop();
}

void Splitter::cancel_volumes() {
  for (Entry& entry : entries_) entry.running.cancel();
  running_.cancel();
}

Task<> Splitter::stop() {
  cancel_volumes();
  co_await thaw();
  std::exception_ptr failure;
  const std::vector<Volume*> volumes = all_volumes();
  co_await parallel_for(volumes.size(), volumes.size(), [&](size_t index) -> Task<> {
    try {
      co_await volumes[index]->stop();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace varve::splitter
