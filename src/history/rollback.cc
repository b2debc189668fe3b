#include "history/rollback.h"

#include <date/date.h>
#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/lasting.h"
#include "history/point.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

Task<Bookmark> mark_for_undo(Source& source, const GroupState& live, uint64_t token) {
  // The log's time stands still after the clocks have stepped back, so the name may be taken.
  for (auto stamp = floor<std::chrono::milliseconds>(live.time);; ++stamp) {
    const CreateBookmarkRequest request{
        .name = std::string(kUndoNameBegins) + date::format("%Y%m%dT%H%M%SZ", stamp),
        .pinned = true,
        .token = token != 0 ? token : runtime().random(),
        .time =
            live.is_rolling_back() ? std::optional(moment_to_undo_to(source.group(), live)) : std::nullopt};
    try {
      co_return co_await source.cluster().call_leader(source.group(), request, kOrderPatience);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kExists) throw;
    }
  }
}

// Nothing is left to undo, and a pin would keep that state for ever.
Task<> unpin(ClusterClient& cluster, std::string group, std::string name) {
  if (name.empty()) co_return;
  try {
    co_await cluster.call_leader(group, PinBookmarkRequest{.name = name, .pinned = false}, kOrderPatience);
  } catch (const Error& error) {
    spdlog::warn("{}@{} has nothing to undo, but may still be pinned: {}", group, name, error.what());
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
    if (!goes_back && volume.rollback && !volume.rollback->is_done) {
      throw Error(
          ErrorCode::kFailed,
          "nothing was changed: {0} is half rolled back, and that point does not have it. Roll back to "
          "a point that does, or stop its splitter and run `varve volume retire {1}/{0}`",
          volume.name, moment.source().group());
    }
    // One that stays as it is may open a gap over the undo bookmark when it starts.
    if (!volume.attached && (goes_back || !live.is_rolling_back()))
      throw Error(ErrorCode::kUnavailable, "nothing was changed: start the splitter of {} on {} first",
                  volume.name, volume.host);
    (goes_back ? scope.volumes : scope.added).push_back(volume.name);
  }
  if (scope.volumes.empty())
    throw Error(ErrorCode::kNotFound, "no volume of that point is still in the group");
  co_return scope;
}

Task<RolledBack> roll_group_back(ClusterClient& cluster, Moment& moment, RollbackScope scope,
                                 UndoCheck* check, RollbackWatchers watchers, RollbackTerms terms) {
  Source& source = moment.source();
  RolledBack result;
  // These two may take longer than a promise lasts, so they come first. But a rehearsal also waits for an
  // unfinished rollback, which may be stuck in the very outage that the check is skipped for.
  if (check != nullptr || !(co_await source.status()).state.is_rolling_back())
    co_await rehearse_rollback(cluster, source.group(), scope.volumes, moment.position(),
                               watchers.on_comparing, terms.token);
  if (check != nullptr) co_await check->catch_up();
  // Clients are kept away first, so that the bookmark holds all that the rollback replaces.
  const auto mark = [&]() -> Task<> {
    if (check != nullptr) co_await check->catch_up();
    const GroupState live = (co_await source.status()).state;
    result.undo = co_await mark_for_undo(source, live, terms.token);
    // An unfinished rollback has made sure of the state before it, and the group is not protected until it
    // ends.
    if (!live.is_rolling_back())
      co_await require_lasting_present(cluster, source.group(), "a rollback could not be undone");
    // From the decision on, the log keeps the target, and nothing looks at it again.
    co_await check_point_again(source, *co_await source.reload(), moment.mark().time);
    co_await moment.confirm_at_end();
    if (watchers.on_marked) watchers.on_marked(result.undo);
  };
  const RollbackOptions options{moment.mark().time, mark, std::move(watchers.on_progress),
                                [&] { return unpin(source.cluster(), source.group(), result.undo.name); },
                                terms};
  result.bytes =
      co_await roll_volumes_back(cluster, source.group(), scope.volumes, moment.position(), options);
  co_return result;
}

}  // namespace varve
