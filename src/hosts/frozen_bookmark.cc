#include "hosts/frozen_bookmark.h"

#include "base/names.h"
#include "hosts/orders.h"

namespace varve {

Task<Bookmark> create_frozen_bookmark(ClusterClient& cluster, std::string group, std::string name,
                                      bool pinned) {
  check_name("bookmark", name);
  const auto ask = [&](auto request) {
    return cluster.call_leader(group, std::move(request), kOrderPatience);
  };
  const LogStatus log = co_await ask(LogStatusRequest{});
  std::vector<std::string> volumes;
  for (const auto& [id, volume] : log.state.volumes) {
    if (volume.attached) volumes.push_back(volume.name);
  }

  const uint64_t token = runtime().random();
  Round frozen = co_await order_all(cluster, group, volumes, {.kind = OrderKind::kFreeze, .token = token});
  std::optional<Bookmark> made;
  try {
    frozen.rethrow();
    if (frozen.sum.bytes == 0) {
      throw Error(ErrorCode::kFailed, "no running host of {0} has a [hooks.{0}] section in its config",
                  group);
    }
    made = co_await ask(CreateBookmarkRequest{.name = name, .token = token});
  } catch (const Error&) {
    frozen.failure = std::current_exception();
  }
  const Round thawed =
      co_await order_all(cluster, group, volumes, {.kind = OrderKind::kThaw, .token = token});
  if (!made) std::rethrow_exception(frozen.failure);
  if (thawed.failure) co_await ask(DeleteBookmarkRequest{.name = name, .token = token});
  thawed.rethrow();
  if (pinned) co_return co_await ask(PinBookmarkRequest{.name = name});
  co_return *made;
}

}  // namespace varve
