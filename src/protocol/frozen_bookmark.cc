#include "protocol/frozen_bookmark.h"

#include "base/util/names.h"
#include "protocol/orders.h"

namespace varve {
namespace {

// An application outlives its splitter, so a host without one is not known to be at rest.
std::vector<std::string> volumes_to_freeze(const std::string& group, const GroupState& state) {
  std::vector<std::string> names;
  for (const auto& [id, volume] : state.volumes) {
    if (!volume.attached) {
      throw Error(ErrorCode::kFailed,
                  "{} cannot be frozen, since {}/{} has no splitter there: start it, or retire the volume",
                  volume.host, group, volume.name);
    }
    names.push_back(volume.name);
  }
  return names;
}

}  // namespace

Task<Bookmark> create_frozen_bookmark(ClusterClient& cluster, std::string group,
                                      CreateBookmarkRequest request) {
  check_name("bookmark", request.name);
  const auto ask = [&](auto question) {
    return cluster.call_leader(group, std::move(question), kOrderPatience);
  };
  LogStatus log = co_await ask(LogStatusRequest{});
  const auto is_replaced = [](const auto& entry) { return entry.second.is_replaced; };
  for (const Instant deadline = now() + kOrderPatience;
       std::ranges::any_of(log.state.volumes, is_replaced);) {
    if (now() > deadline)
      throw Error(ErrorCode::kUnavailable, "a splitter of {} has been replaced by one that has not started",
                  group);
    co_await sleep_for(50ms);
    log = co_await ask(LogStatusRequest{});
  }
  const std::vector<std::string> volumes = volumes_to_freeze(group, log.state);

  // Or the hosts that run would stay frozen while a dead one is waited for.
  (co_await order_all(cluster, group, volumes, {.kind = OrderKind::kReport})).rethrow();

  // Only the moment is taken while the hosts are frozen. It gets its name once all have stayed so, and so
  // no request that is late or left unanswered can leave a bookmark of a moment that was not frozen.
  const uint64_t token = request.token = runtime().random();
  Round frozen = co_await order_all(cluster, group, volumes, {.kind = OrderKind::kFreeze, .token = token});
  try {
    frozen.rethrow();
    if (frozen.sum.bytes == 0) {
      throw Error(ErrorCode::kFailed, "no running host of {0} has a [hooks.{0}] section in its config",
                  group);
    }
    log = co_await ask(LogStatusRequest{});
    if (volumes_to_freeze(group, log.state) != volumes)
      throw Error(ErrorCode::kFailed, "the volumes of {} changed while its hosts froze: try again", group);
    request.time = log.state.time;
    request.is_frozen = true;
  } catch (const Error&) {
    frozen.failure = std::current_exception();
  }
  // To have the moment noted may take a wait for etcd or the store, which no frozen host must share.
  Scope noting;
  noting.spawn([&]() -> Task<> {
    try {
      if (!frozen.failure) co_await ask(LogStatusRequest{.to_read = true});
    } catch (const Error&) {
      frozen.failure = std::current_exception();
    }
  });
  const Round thawed =
      co_await order_all(cluster, group, volumes, {.kind = OrderKind::kThaw, .token = token});
  co_await noting.join();
  frozen.rethrow();
  thawed.rethrow();
  co_return co_await ask(request);
}

}  // namespace varve
