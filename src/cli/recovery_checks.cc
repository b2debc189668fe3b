#include "cli/recovery_checks.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "node/history/origins.h"
#include "protocol/digest_messages.h"
#include "protocol/orders.h"

namespace varve::cli {
namespace {

constexpr size_t kVolumesAtOnce = 64;
constexpr Duration kOpeningPatience = 2min;
constexpr Duration kCheckPause = 1s;
constexpr Duration kQuietWait = 2s;

Task<bool> is_served(ClusterClient& cluster, std::string group, std::string volume) {
  try {
    co_await give_order(cluster, group, volume, {}, kOrderPollLasts);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
    co_return false;
  }
  co_return true;
}

Task<VolumeView> describe_volume(ClusterClient& cluster, std::string group, std::string volume) {
  const DescribeVolumeRequest request{.volume = std::move(volume)};
  co_return co_await cluster.call_leader(group, request, kPatience);
}

void require_no_other(const std::string& group, const std::vector<std::string>& volumes,
                      std::span<const VolumeView> views) {
  const size_t known = views.size() - std::ranges::count(views, VolumeId{}, &VolumeView::id);
  if (std::ranges::any_of(views, [&](const VolumeView& view) { return view.volumes_in_group > known; })) {
    throw Error(
        ErrorCode::kUsage,
        "the plan lacks a disk for some volume of {0}: `varve volume list {0}` has more than {1}. Add "
        "it to that group's `disks`, or give it up with `varve volume retire`. A standby has no volume whose "
        "first copy has not ended",
        group, fmt::join(volumes, ", "));
  }
}

// A splitter answers orders meanwhile, and refuses every client.
void require_no_rollback(const std::string& group, std::span<const VolumeView> views) {
  for (const VolumeView& view : views) {
    if (const std::optional<RollbackPart>& rollback = view.state.rollback) {
      throw Error(ErrorCode::kFailed,
                  "{0} is not served, since a rollback has begun and has not ended. While its splitter runs, "
                  "end that with "
                  "`varve rollback {0}@position:{1}`. Then a recovery goes on with --resume {0}",
                  group, rollback->target.value);
    }
  }
}

}  // namespace

Task<> require_adopted(ClusterClient& cluster, std::string group) {
  try {
    co_await cluster.locate(group, kPatience);
  } catch (const Error& error) {
    throw Error(error.code(),
                "{}\nA recovery needs a cluster that has adopted the bucket. To rehearse, add --test",
                error.what());
  }
}

Task<std::vector<VolumeView>> require_all(ClusterClient& cluster, std::string group,
                                          std::vector<std::string> volumes) {
  std::vector<VolumeView> views(volumes.size());
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    views[i] = co_await describe_volume(cluster, group, volumes[i]);
  });
  require_no_other(group, volumes, views);
  co_return views;
}

std::vector<VolumeView> require_all_in(const GroupState& state, const std::string& group,
                                       const std::vector<std::string>& volumes) {
  std::vector<VolumeView> views;
  for (const std::string& name : volumes) {
    VolumeView& view = views.emplace_back(VolumeView{.volumes_in_group = state.volumes.size()});
    if (const std::optional<VolumeId> id = state.find_volume(name))
      view.state = state.volumes.at(view.id = *id);
  }
  require_no_other(group, volumes, views);
  require_no_rollback(group, views);
  return views;
}

Task<bool> has_clients(ClusterClient& cluster, std::string group, std::vector<std::string> volumes) {
  bool has_any = false;
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    if ((co_await give_order(cluster, group, volumes[i], {})).clients > 0) has_any = true;
  });
  co_return has_any;
}

Task<> require_idle(ClusterClient& cluster, std::string group, std::vector<std::string> volumes) {
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    if (!(co_await describe_volume(cluster, group, volumes[i])).state.attached) co_return;
    if (co_await is_served(cluster, group, volumes[i])) {
      throw Error(ErrorCode::kFailed, "a splitter is serving {}/{}: stop it first. To rehearse, add --test",
                  group, volumes[i]);
    }
  });
}

Task<Mark> ask_for_latest(ClusterClient& cluster, std::string group, Shapes volumes) {
  for (const auto& [id, volume] : volumes) {
    const VolumeView view = co_await describe_volume(cluster, group, volume.name);
    if (view.id != id) continue;
    const FindPointRequest request{group, id, "latest"};
    const auto found = co_await cluster.call_any(request, kOpeningPatience, Lane::kBulk);
    if (found) co_return Mark{found->time, found->position};
  }
  throw Error(ErrorCode::kFailed, "the cluster's {} has none of the volumes that the kit's bucket has",
              group);
}

Task<std::vector<VolumeView>> wait_until_served(ClusterClient& cluster, std::string group,
                                                std::vector<std::string> volumes, Duration patience,
                                                std::function<bool()> has_advanced) {
  if (volumes.empty()) throw Error(ErrorCode::kFailed, "the plan has no disk of {}", group);
  Instant deadline = now() + patience;
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    const Error unserved(ErrorCode::kFailed, "the splitter does not serve {}/{}: see its log", group,
                         volumes[i]);
    for (bool is_first = true;; is_first = false) {
      if (co_await is_served(cluster, group, volumes[i])) break;
      if (now() > deadline && has_advanced()) deadline = now() + patience;
      if (now() > deadline) throw Error(unserved);
      if (is_first) spdlog::warn("waiting, since {}", unserved.what());
      co_await sleep_for(200ms);
    }
  });
  // A splitter takes orders only once the log has what it found at its start.
  std::vector<VolumeView> views = co_await require_all(cluster, group, volumes);
  require_no_rollback(group, views);
  for (const VolumeView& view : views) require_not_found_wrong(group, view.state);
  co_return views;
}

bool holds(std::span<const VolumeView> served, const standby::Held& point) {
  return std::ranges::all_of(point.volumes, [&](const auto& volume) {
    const auto view = std::ranges::find(served, volume.first, &VolumeView::id);
    return view == served.end() ||
           (view->state.disk.origin == point.position && !view->state.disk.is_written);
  });
}

std::optional<standby::Held> present_of(std::span<const VolumeView> served) {
  standby::Held present;
  for (const VolumeView& view : served) {
    if (view.state.phase != VolumePhase::kProtected || view.state.rollback) return std::nullopt;
    present.time = std::max(present.time, view.time);
    present.position = std::max(present.position, view.position);
    present.is_unproven =
        present.is_unproven || view.state.rechecked_since || view.state.doubt != Doubt::kNone;
  }
  return present;
}

Task<> wait_until_checked(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                          bool were_in_use, Duration patience) {
  const auto notice = runtime().at(now() + kQuietWait, [&] {
    spdlog::info("{} is up. The recovery passes once its disks have been checked", group);
  });
  if (were_in_use) (co_await order_all(cluster, group, volumes, {.kind = OrderKind::kSettle})).rethrow();
  const auto is_checked = [](const VolumeView& view) {
    return view.state.phase == VolumePhase::kProtected && !view.state.unchecked_since &&
           !view.state.awaits_repair;
  };
  for (;; co_await sleep_for(kCheckPause)) {
    const std::vector<VolumeView> views = co_await wait_until_served(cluster, group, volumes, patience);
    if (std::ranges::all_of(views, is_checked)) break;
    const auto states = std::views::transform(views, &VolumeView::state);
    co_await require_no_difference(cluster, group, {states.begin(), states.end()});
  }
  co_await cluster.call_any(JudgeFillsRequest{group}, kPatience);
}

Task<> require_no_difference(ClusterClient& cluster, std::string group, std::vector<VolumeState> volumes) {
  std::erase_if(volumes,
                [](const VolumeState& volume) { return !volume.unchecked_since || !volume.attached; });
  co_await parallel_for(volumes.size(), volumes.size(), [&](size_t i) -> Task<> {
    OrderStatus status;
    try {
      status = co_await give_order(cluster, group, volumes[i].name, {}, kOrderPollLasts);
    } catch (const Error& error) {
      // A host may ask only about its own.
      if (error.code() != ErrorCode::kUnavailable && error.code() != ErrorCode::kDenied) throw;
    }
    if (status.ranges.empty()) co_return;
    throw Error(
        ErrorCode::kInGap,
        "a disk was not as claimed: that of {0}/{1} on {2} differs from its `--from` at offset {3}. "
        "Clients get the point's bytes there, from the store, and history is exact\nTo mend the disk, "
        "stop its splitter, run `varve restore {0}@latest --onto {1}=PATH`, and start with the "
        "`--from` that this prints",
        group, volumes[i].name, volumes[i].host, status.ranges.front().offset);
  });
}

void require_not_found_wrong(const std::string& group, const VolumeState& volume) {
  if (!volume.disk.wrong) return;
  throw Error(ErrorCode::kInGap,
              "a disk was not as claimed: {}. To accept it as it is: `varve rollback {}@latest`",
              volume.disk.wrong->describe(group, volume.name), group);
}

}  // namespace varve::cli
