#include "cli/recovery_checks.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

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

Task<std::vector<VolumeView>> describe_all(ClusterClient& cluster, std::string group,
                                           std::vector<std::string> volumes) {
  std::vector<VolumeView> views(volumes.size());
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    views[i] = co_await describe_volume(cluster, group, volumes[i]);
  });
  const size_t known = views.size() - std::ranges::count(views, VolumeId{}, &VolumeView::id);
  if (std::ranges::any_of(views, [&](const VolumeView& view) { return view.volumes_in_group > known; })) {
    throw Error(
        ErrorCode::kUsage,
        "the plan lacks a disk for some volume of {0}: `varve volume list {0}` has more than {1}. Add "
        "it to that group's `disks`, or give it up with `varve volume retire`",
        group, fmt::join(volumes, ", "));
  }
  co_return views;
}

}  // namespace

Task<> require_all_and_idle(ClusterClient& cluster, std::string group, std::vector<std::string> volumes) {
  const std::vector<VolumeView> views = co_await describe_all(cluster, group, volumes);
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    if (!views[i].state.attached) co_return;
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
                                                std::vector<std::string> volumes, Duration patience) {
  if (volumes.empty()) throw Error(ErrorCode::kFailed, "the plan has no disk of {}", group);
  const Instant deadline = now() + patience;
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    const Error unserved(ErrorCode::kFailed, "the splitter does not serve {}/{}: see its log", group,
                         volumes[i]);
    for (bool is_first = true;; is_first = false) {
      if (co_await is_served(cluster, group, volumes[i])) break;
      if (now() > deadline) throw Error(unserved);
      if (is_first) spdlog::warn("waiting, since {}", unserved.what());
      co_await sleep_for(200ms);
    }
  });
  // A splitter takes orders only once the log has what it found at its start.
  std::vector<VolumeView> views = co_await describe_all(cluster, group, volumes);
  for (const VolumeView& view : views) require_not_found_wrong(group, view.state);
  co_return views;
}

bool holds(std::span<const VolumeView> served, const standby::Held& point) {
  return std::ranges::all_of(point.volumes, [&](const auto& volume) {
    const auto view = std::ranges::find(served, volume.first, &VolumeView::id);
    return view != served.end() && view->state.disk.origin == point.position && !view->state.disk.is_written;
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
  }
  co_await cluster.call_any(JudgeFillsRequest{group}, kPatience);
}

void require_not_found_wrong(const std::string& group, const VolumeState& volume) {
  if (!volume.disk.wrong) return;
  throw Error(ErrorCode::kInGap,
              "a disk was not as claimed: {}. To accept it as it is: `varve rollback {}@latest`",
              volume.disk.wrong->describe(group, volume.name), group);
}

}  // namespace varve::cli
