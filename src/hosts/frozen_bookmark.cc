#include "hosts/frozen_bookmark.h"

#include "base/names.h"
#include "hosts/orders.h"

namespace varve {

Task<Bookmark> create_frozen_bookmark(ClusterClient& cluster, std::string group,
                                      CreateBookmarkRequest request) {
  const std::string& name = request.name;
  check_name("bookmark", name);
  const auto ask = [&](auto question) {
    return cluster.call_leader(group, std::move(question), kOrderPatience);
  };
  const LogStatus log = co_await ask(LogStatusRequest{});
  std::vector<std::string> volumes;
  for (const auto& [id, volume] : log.state.volumes) {
    if (volume.attached) volumes.push_back(volume.name);
  }

  const uint64_t token = request.token = runtime().random();
  const bool pinned = std::exchange(request.pinned, false);  // A pinned one could not be taken back.
  Round frozen = co_await order_all(cluster, group, volumes, {.kind = OrderKind::kFreeze, .token = token});
  std::optional<Bookmark> made;
  try {
    frozen.rethrow();
    if (frozen.sum.bytes == 0) {
      throw Error(ErrorCode::kFailed, "no running host of {0} has a [hooks.{0}] section in its config",
                  group);
    }
    made = co_await ask(request);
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
