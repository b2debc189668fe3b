#include "history/undo_check.h"

#include <algorithm>

#include "base/runtime/offload.h"
#include "history/differences.h"
#include "history/pack_order.h"
#include "history/point.h"
#include "history/touched_ranges.h"
#include "protocol/ship_messages.h"

namespace varve {
namespace {

constexpr Duration kShippingWait = 10s;
constexpr Duration kLongestWithoutCommit = 1min;
constexpr size_t kMostHeld = 2 * kMiB;

}  // namespace

Timestamp moment_to_undo_to(const std::string& group, const GroupState& live) {
  const Timestamp time =
      live.is_rolling_back() ? point_at_or_before(live.time, live, {}).value_or(live.time) : live.time;
  if (live.outage_at(time) != nullptr) check_point(group, time, live, {}, false);
  return time;
}

Task<> UndoCheck::catch_up() {
  const GroupState live = (co_await source_.status()).state;
  LastChanges changes;
  for (const auto& [id, volume] : live.volumes) {
    if (std::ranges::count(volumes_, volume.name) > 0) changes[id] = {volume.session, volume.last_change()};
  }
  if (changes == checked_changes_) co_return;
  const Timestamp time = moment_to_undo_to(source_.group(), live);
  try {
    // A write that is still in the journals may yet be stored as a copy of something that is lost.
    co_await ship(time);
    const Position shipped = (co_await source_.reload())->state.position;
    auto present = co_await Moment::open(source_, time < live.time ? Mark{time} : Mark{.position = shipped});
    co_await read_changes(checked_ ? *checked_ : target_, *present, changes);
    checked_ = std::move(present);
    checked_changes_ = std::move(changes);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDamaged && error.code() != ErrorCode::kUnavailable) throw;
    const bool can_repair = error.code() == ErrorCode::kDamaged && !live.is_rolling_back();
    throw Error(
        error.code(),
        "nothing was changed: what the rollback would overwrite cannot be read back from the store, "
        "so it could not be undone: {}\n{}To do without the undo, add --no-undo-check. The target is still "
        "read from the store.",
        error.what(),
        can_repair ? fmt::format("`varve verify {} --repair` stores that again. ", source_.group()) : "");
  }
}

// A backlog may take any time, as long as it moves.
Task<> UndoCheck::ship(Timestamp until) {
  const WaitShippedRequest request{.patience = kShippingWait, .until = until};
  Position reached;
  for (Instant moved = now();;) {
    const auto catalogue = co_await source_.reload();
    if (catalogue->state.time >= until) co_return;
    if (std::exchange(reached, catalogue->state.position) != catalogue->state.position) moved = now();
    try {
      co_await source_.cluster().call_leader(source_.group(), request, kShippingWait);
      co_return;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable || now() - moved > kLongestWithoutCommit) throw;
    }
  }
}

// Where the two maps cannot be compared, a rollback overwrites everything.
Task<> UndoCheck::read_changes(Moment& older, Moment& newer, const LastChanges& volumes) {
  if (newer.position() <= older.position()) co_return;
  const auto find = [&](SpotRange bounds) -> Task<std::shared_ptr<const Touched>> {
    co_return std::make_shared<Touched>(co_await find_touched(source_, bounds, {.position = older.position()},
                                                              {.position = newer.position()}, true));
  };
  const auto hold = [&](Extents extents) -> Task<> {
    for (const Extent& extent : extents) {
      if (extent.is_zeros() || !volumes.contains(extent.volume)) continue;
      found_ += held_.emplace_back(extent).length;
    }
    if (held_.size() >= kMostHeld) co_await read_held(newer);
  };
  Differences differences(older, newer, {}, find);
  while (!differences.is_done()) {
    CellPairs cells;
    try {
      cells = co_await differences.next();
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged && error.code() != ErrorCode::kNotRetained) throw;
      break;
    }
    co_await hold(std::move(cells.newer));
  }
  if (!differences.is_done()) co_await newer.scan_all({.from = differences.reached()}, hold);
  co_await read_held(newer);
}

Task<> UndoCheck::read_held(Moment& moment) {
  Extents extents = std::exchange(held_, {});
  co_await offload(Pool::kCompute, [&] { std::ranges::sort(extents, {}, &Extent::piece); });
  const auto count = [&](std::vector<Filled> parts) -> Task<> {
    for (const Filled& part : parts) read_ += part.content.size();
    if (on_progress) on_progress(read_, found_);
    co_return;
  };
  co_await fetch_sorted(moment, std::move(extents), Fetching::kLeastBytes, count);
}

}  // namespace varve
