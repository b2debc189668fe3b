#include "node/collect/heal.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "protocol/history_messages.h"
#include "protocol/orders.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

constexpr Duration kPatience = 15s;
constexpr Duration kMendPatience = 1h;
constexpr Duration kMendEvery = 1min;
constexpr size_t kVolumesAtOnce = 32;

// One volume whose host is down does not hold up the others.
Task<uint64_t> copy_again(ClusterClient& cluster, SpoiledPoints& spoiled, RangesByVolume by_volume) {
  uint64_t bytes = 0;
  std::optional<Error> failure;
  auto next = by_volume.begin();
  co_await parallel_for(by_volume.size(), kVolumesAtOnce, [&](size_t) -> Task<> {
    const auto& [volume, ranges] = *next++;
    spoiled.volumes.push_back(volume);
    try {
      const uint64_t copied = co_await order_recopy(cluster, spoiled.group, volume, ranges);
      bytes += copied;
    } catch (const Error& error) {
      failure = Error(error.code(), "the host of {} did not send what they lack ({})", volume, error.what());
    }
  });
  if (failure) throw Error(*failure);
  co_return bytes;
}

Task<> ship(ClusterClient& cluster, std::string group, Duration patience,
            std::optional<Timestamp> until = {}) {
  const WaitShippedRequest request{.patience = patience, .until = until};
  co_await cluster.call_leader(group, request, patience + kPatience);
}

// `healing` returns the bytes that were copied.
Task<> describe(SpoiledPoints& spoiled, std::string if_none, Task<uint64_t> healing) {
  try {
    const uint64_t bytes = co_await healing;
    spoiled.healing =
        bytes == 0 ? if_none
                   : fmt::format("{} were copied again from the primary, so points from now on are whole",
                                 format_size(bytes));
  } catch (const Error& error) {
    spoiled.is_unhealed = true;
    spoiled.until.reset();
    spoiled.healing =
        fmt::format("new points are spoiled too, and each collection or check tries again to heal them: {}",
                    error.what());
  }
}

// The open span cannot close by itself while the copy lasts. The leader closes it once it has grown too long.
Task<> bound_open_span(ClusterClient& cluster, std::string group) {
  for (bool is_waiting = true; is_waiting;) {
    co_await sleep_for(kMendEvery);
    try {
      is_waiting = !(co_await cluster.call_leader(group, MendRequest{}, kMendPatience)).unknown.empty();
    } catch (const Error& error) {
      spdlog::info("mending {}: {}", group, error.what());
    }
  }
}

Task<uint64_t> mend(ClusterClient& cluster, SpoiledPoints& spoiled) {
  co_await cluster.locate(spoiled.group, kPatience);
  Mended mended = co_await cluster.call_leader(spoiled.group, MendRequest{}, kMendPatience);
  Scope meanwhile;
  meanwhile.spawn(bound_open_span(cluster, spoiled.group));
  const uint64_t bytes = co_await copy_again(cluster, spoiled, mended.unknown);
  meanwhile.cancel();
  if (bytes > 0) {
    co_await ship(cluster, spoiled.group, 8 * kPatience);
    mended = co_await cluster.call_leader(spoiled.group, MendRequest{}, kMendPatience);
  }
  if (!mended.unknown.empty()) throw Error(ErrorCode::kFailed, "more was lost meanwhile");
  if (mended.refused_list) {
    throw Error(
        ErrorCode::kFailed,
        "the store refuses {}, the list of thinned points, or its copy, and either may be sound. If it "
        "never sends them again, delete them, and the list is worked out anew",
        timeline_key(*mended.refused_list));
  }
  spoiled.until = mended.shipped;
  co_return bytes;
}

Task<uint64_t> replace_ranges(ClusterClient& cluster, Checker& checker, PackId pack, SpoiledPoints& spoiled) {
  try {
    // What is on its way to the store may lean on the pack too. That is now stored again instead.
    const LogStatus log = co_await cluster.call_leader(spoiled.group, LogStatusRequest{}, kPatience);
    co_await ship(cluster, spoiled.group, kPatience, newest_point(log.state));
  } catch (const Error& error) {
    spdlog::info("healing {}: {}", spoiled.group, error.what());
  }
  // The pack is condemned, so no commit after this one can begin to need it.
  Source source(checker.archive(), spoiled.group, &cluster);
  const uint64_t bytes = co_await copy_again(cluster, spoiled, co_await checker.spoiled_ranges(source, pack));
  if (bytes > 0) {
    spoiled.until = (co_await source.status()).state.time;
  } else if (!spoiled.until) {
    spoiled.until = (co_await source.catalogue())->state.time;
    spoiled.whole_at = co_await checker.find_whole_moment(source);
  }
  co_return bytes;
}

}  // namespace

Task<bool> put_back_from_nodes(const Collector::Parts& parts, std::string key) {
  const std::vector<Address> nodes = parts.directory.addresses();
  const ReadRecentRequest request{{.key = key}};
  std::optional<Bytes> kept;
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      if (auto found = co_await parts.rpc.call(nodes[index], request, 5s, Lane::kBulk))
        kept = std::move(found);
    } catch (const Error& error) {
      spdlog::debug("asking {} for {}: {}", nodes[index], key, error.what());
    }
  });
  if (!kept) co_return false;
  co_await parts.bucket.store.put(key, {*kept}, Urgency::kData);
  co_return true;
}

// A leader that misses it catches up when it next thins.
Task<> publish_spoiled(ClusterClient& cluster, std::string group) {
  try {
    co_await cluster.call_leader(group, MendRequest{}, kPatience);
  } catch (const Error& error) {
    spdlog::info("noting the damage of {} in its catalogue: {}", group, error.what());
  }
}

Task<> heal_timeline(ClusterClient& cluster, SpoiledPoints& spoiled) {
  return describe(spoiled, "the timeline was mended, so points from now on are whole",
                  mend(cluster, spoiled));
}

Task<> heal_pack(ClusterClient& cluster, Checker& checker, PackId pack, SpoiledPoints& spoiled) {
  return describe(spoiled, "the present does not need it", replace_ranges(cluster, checker, pack, spoiled));
}

}  // namespace varve
