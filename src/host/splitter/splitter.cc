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
  while (!host.volumes_in.empty()) {
    for (const auto& [group, volumes] : host.volumes_in) {
      co_await sleep_for(kAskForNodesEvery);
      co_await deliver(host.cluster.locate(group, kLocateTimeout), Promise<Location>());
    }
  }
}

}  // namespace

Splitter::Splitter(Disk& state, ClusterClient& cluster, const SplitterOptions& options)
    : host_{state, cluster, CopyThrottle(options.copy_rate, options.copy_head_start, options.volumes.size()),
            options.volumes.size(), options.terms()},
      on_failure_(options.on_failure),
      on_start_(options.on_start) {
  host_.bypasses.marks = options.boot_marks;
  host_.inherited = options.inherited;
  host_.checked_first = options.checked_first;
  host_.older_fills = options.older_fills;
  host_.named = options.named;
  host_.on_delay = options.on_delay;
  for (const auto& [name, primary] : options.volumes) {
    if (options.named.empty()) host_.named.push_back(name);
    volumes_.emplace_back(host_, name, *primary);
    ++host_.volumes_in[name.group];
    freezers_.try_emplace(name.group, state, name.group, options.hooks, options.read_hooks, options.shell,
                          [this] { return std::ranges::any_of(volumes_, &Volume::is_stalled); });
  }
}

Task<> Splitter::start(Instant began) {
  for (auto& [group, freezer] : freezers_) co_await freezer.start();
  starting_ = volumes_.size();
  for (Volume& volume : volumes_) running_.spawn(run(volume));
  running_.spawn(keep_hearing_of_nodes(host_));
  running_.spawn(remember_nodes(host_.state, host_.cluster));
  for (const Instant deadline = began + kWaitForAll; starting_ > 0 && now() < deadline;)
    co_await changed_.wait_for(deadline - now());
  while (starting_ > 0 && started_ == 0) co_await changed_.wait();
  if (started_ == 0 && last_failure_) throw Error(*last_failure_);
}

Task<> Splitter::run(Volume& volume) {
  const std::string name = volume.name().text();
  try {
    const Defer settled([this] { --starting_; });
    co_await volume.start();
  } catch (const Error& error) {
    on_failure_(name, error.what());
    co_return give_up(Error(error.code(), "cannot protect {}: {}", name, error.what()));
  }
  on_start_(name);
  ++started_;
  changed_.notify();
  const OrderTaker orders(host_.cluster, volume, freezers_.at(volume.name().group));
  const Error reason = co_await volume.wait_for_failure();
  on_failure_(name, reason.what());
  give_up(Error(ErrorCode::kFailed, "stopped serving {}: {}", name, reason.what()));
}

// The last failure is thrown instead.
void Splitter::give_up(Error reason) {
  if (++failed_ < volumes_.size()) spdlog::error("{}", reason.what());
  last_failure_ = std::move(reason);
  changed_.notify();
}

nbd::Exports Splitter::exports() {
  nbd::Exports exports;
  for (Volume& volume : volumes_) exports[volume.name().text()] = &volume;
  return exports;
}

Splitter::Served Splitter::served() const {
  Served served;
  for (const Volume& volume : volumes_) {
    if (const auto group = volume.served_in()) served[volume.name().text()] = *group;
  }
  return served;
}

Task<> Splitter::wait_until_served(std::set<std::string> names) {
  for (Volume& volume : volumes_) {
    if (!names.contains(volume.name().text())) continue;
    co_await volume.wait_until_started();
    volume.require_service();
  }
}

bool Splitter::is_bypassed() const {
  return std::ranges::any_of(host_.volumes_in, [&](const auto& entry) {
    return host_.bypasses.unreported(entry.first).has_value();
  });
}

bool Splitter::is_busy() const {
  return std::ranges::any_of(volumes_, &Volume::is_reshaping) ||
         std::ranges::any_of(freezers_, [](const auto& entry) { return entry.second.is_busy(); });
}

Task<> Splitter::require_state_directory() {
  return parallel_for(volumes_.size(), kChecksAtOnce, [this](size_t index) -> Task<> {
    if (volumes_[index].served_in()) co_await volumes_[index].checkpoint();
  });
}

Task<> Splitter::require_cluster() {
  std::map<std::string, std::string> one_of_each;
  for (const Volume& volume : volumes_) {
    if (volume.served_in().value_or(GroupId{}) != GroupId{})
      one_of_each[volume.name().group] = volume.name().volume;
  }
  const std::vector<std::pair<std::string, std::string>> names(one_of_each.begin(), one_of_each.end());
  co_await parallel_for(names.size(), kChecksAtOnce, [&](size_t index) -> Task<> {
    const DescribeVolumeRequest request{.volume = names[index].second, .needs_etcd = true};
    co_await host_.cluster.call_leader(names[index].first, request, kClusterPatience);
  });
}

Task<> Splitter::watch_for_failures() {
  while (failed_ < volumes_.size() || !last_failure_) co_await changed_.wait();
  throw Error(*last_failure_);
}

Task<> Splitter::thaw() {
  for (auto& [group, freezer] : freezers_) co_await freezer.release();
}

Task<> Splitter::stop_for_successor(const std::set<std::string>& kept) {
  for (Volume& volume : volumes_) volume.expect_successor(kept.contains(volume.name().text()));
  return stop();
}

Task<> Splitter::stop() {
  running_.cancel();
  co_await thaw();
  std::exception_ptr failure;
  co_await parallel_for(volumes_.size(), volumes_.size(), [&](size_t index) -> Task<> {
    try {
      co_await volumes_[index].stop();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace varve::splitter
