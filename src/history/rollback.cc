#include "history/rollback.h"

#include <date/date.h>

#include "base/util/units.h"
#include "protocol/rollback.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

Task<Bookmark> mark_for_undo(ClusterClient& cluster, Source& source) {
  const GroupState live = (co_await source.status()).state;
  // The log's time stands still after the clocks have stepped back, so the name may be taken.
  for (auto stamp = floor<std::chrono::milliseconds>(live.time);; ++stamp) {
    const CreateBookmarkRequest request{
        .name = std::string(kUndoNameBegins) + date::format("%Y%m%dT%H%M%SZ", stamp),
        .pinned = true,
        .token = runtime().random(),
        .time =
            live.is_rolling_back() ? std::optional(moment_to_undo_to(source.group(), live)) : std::nullopt};
    try {
      co_return co_await cluster.call_leader(source.group(), request, kOrderPatience);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists) throw;
    }
  }
}

}  // namespace

Task<RollbackScope> scope_of_rollback(Moment& moment) {
  const GroupState live = (co_await moment.source().status()).state;
  RollbackScope scope;
  for (const auto& [id, volume] : moment.volumes()) {
    if (live.volumes.contains(id)) continue;
    if (live.find_volume(volume.name)) {
      throw Error(
          ErrorCode::kFailed,
          "nothing was changed: {0} has been retired and added again since that point, so it cannot be "
          "rolled back to it.\nStop the splitters, and use `varve restore {1}@{2} --onto VOLUME=PATH`",
          volume.name, moment.source().group(), format_time(moment.mark().time));
    }
    scope.retired.push_back(volume.name);
  }
  for (const auto& [id, volume] : live.volumes) {
    const bool goes_back = moment.volumes().contains(id);
    if (goes_back && !volume.attached)
      throw Error(ErrorCode::kUnavailable, "nothing was changed: start the splitter of {} on {} first",
                  volume.name, volume.host);
    (goes_back ? scope.volumes : scope.added).push_back(volume.name);
  }
  if (scope.volumes.empty())
    throw Error(ErrorCode::kNotFound, "no volume of that point is still in the group");
  co_return scope;
}

Task<RolledBack> roll_group_back(ClusterClient& cluster, Moment& moment, RollbackScope scope,
                                 UndoCheck* check, std::function<void(const Bookmark&)> on_marked,
                                 OrderProgress on_progress) {
  Source& source = moment.source();
  RolledBack result;
  // It may take longer than a promise lasts, so it comes first, but after all that refuses at once.
  if (check != nullptr) {
    co_await rehearse_rollback(cluster, source.group(), scope.volumes, moment.position());
    co_await check->catch_up();
  }
  // Clients are kept away first, so that the bookmark holds all that the rollback replaces.
  const auto mark = [&]() -> Task<> {
    if (check != nullptr) co_await check->catch_up();
    result.undo = co_await mark_for_undo(cluster, source);
    if (on_marked) on_marked(result.undo);
  };
  const RollbackOptions options{moment.mark().time, mark, std::move(on_progress)};
  result.bytes =
      co_await roll_volumes_back(cluster, source.group(), scope.volumes, moment.position(), options);
  co_return result;
}

}  // namespace varve
