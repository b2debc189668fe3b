#include "cli/recovery_checks.h"

#include <spdlog/spdlog.h>

#include "protocol/digest_messages.h"
#include "protocol/orders.h"

namespace varve::cli {
namespace {

constexpr size_t kVolumesAtOnce = 64;
constexpr Duration kOpeningPatience = 2min;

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

}  // namespace

Task<> require_no_splitter(ClusterClient& cluster, std::string group, std::vector<std::string> volumes) {
  co_await parallel_for(volumes.size(), kVolumesAtOnce, [&](size_t i) -> Task<> {
    const VolumeView view = co_await describe_volume(cluster, group, volumes[i]);
    if (!view.state.attached) co_return;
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

Task<> wait_until_served(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                         Duration patience) {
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
}

}  // namespace varve::cli
