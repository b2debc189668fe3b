#include "host/splitter/origin_start.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"

namespace varve::splitter {
namespace {

// All but holes is read. A device tells none, so that takes as long as it is large.
Task<std::optional<uint64_t>> find_data(Primary& disk) {
  for (Range rest{0, disk.size()}; !rest.empty();) {
    const nbd::Extent extent = (co_await disk.extents(rest, 1)).at(0);
    const uint64_t length = extent.is_hole ? extent.length : std::min(extent.length, kMiB);
    if (!extent.is_hole && !is_all_zero(co_await disk.scan(rest.offset, length))) co_return rest.offset;
    rest = Range::between(rest.offset + length, rest.end());
  }
  co_return std::nullopt;
}

// No option overrides this, since a service that is started again would carry it.
Task<> require_empty(Replica& replica, const VolumeView& view) {
  const std::optional<uint64_t> offset = co_await find_data(replica.origin.raw());
  if (!offset) co_return;
  const uint64_t lineage = replica.ledger.note().lineage;
  if (lineage != 0 && lineage == view.state.lineage && !replica.origin.has_lost_map()) {
    throw Error(
        ErrorCode::kUsage,
        "--fill takes only an empty disk, and this is the volume's present one\nNothing was changed. To "
        "go on with it, leave `--from` and `--fill` out. To take it back to a point, use `varve rollback`");
  }
  throw Error(
      ErrorCode::kUsage,
      "--fill takes only an empty disk, and this one has data near offset {}\nNothing was changed. If "
      "it was being filled, its state directory has the only map of how far: without that, fill "
      "another disk from `latest`. To give up what it holds, remove the file, or zero the device with "
      "`blkdiscard --zeroout`",
      *offset);
}

bool is_own_history(const Origin& origin, const VolumeView& view) {
  return origin.group_id == view.group.id && origin.volume == view.id;
}

// All of `rest`, if history cannot tell.
Task<ChangedRanges> list_changes(Replica& replica, const VolumeView& view, Position since, Range rest,
                                 Duration patience) {
  const ListChangesRequest request{replica.name.group, view.id, since, std::max(since, view.position), rest};
  try {
    co_return co_await replica.host.cluster.call_any(request, 4 * patience, Lane::kBulk);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
  }
  co_return ChangedRanges{{rest}, rest.end()};
}

Task<Origin> pin(Replica& replica, const VolumeView& view, PinOriginRequest request, Duration patience) {
  request.user = replica.name.text();
  request.asked = view.time;
  replica.host.establish();
  const auto turn = co_await replica.host.checking_content.acquire();
  co_return co_await replica.host.cluster.call_any(request, 4 * patience, Lane::kBulk);
}

}  // namespace

Task<std::optional<std::string>> begin_check(Replica& replica, ContentCheck& content, const VolumeView& view,
                                             VolumeAtPoint point, Duration patience) {
  OriginDisk& disk = replica.origin;
  // The start of a half-filled disk is likely to be right.
  const bool may_be_unfilled = disk.is_filling() || view.state.unfilled_disk == disk.disk_id();
  const uint64_t first = may_be_unfilled ? UINT64_MAX : replica.host.checked_first;
  if (auto difference = co_await content.compare(view, point, first)) co_return difference;
  if (point.size <= first) {
    if (const UnpinOriginRequest earlier{replica.ledger.note().origin.point};
        !earlier.origin.bookmark.empty())
      co_await deliver(replica.host.cluster.call_any(earlier, patience), Promise<Done>());
    Origin origin{replica.name.group, view.group.id, view.id, point.position, point.size};
    co_await disk.begin(OriginStage::kEnded, std::move(origin), {});
    co_return std::nullopt;
  }
  PinOriginRequest request{.group = replica.name.group,
                           .volume = replica.name.volume,
                           .point = fmt::format("position:{}", point.position.value),
                           .may_be_in_gap = true};
  Origin origin = co_await pin(replica, view, std::move(request), patience);
  co_await disk.begin(OriginStage::kChecking, std::move(origin), std::vector(1, Range{0, point.size}));
  co_return std::nullopt;
}

Task<> begin_fill(Replica& replica, const VolumeView& view, std::string claim, Duration patience) {
  Primary& disk = replica.origin.raw();
  PinOriginRequest request{replica.name.group, replica.name.volume, claim};
  if (const size_t at = claim.find('@'); at != std::string::npos) {
    const VolumeName source = VolumeName::parse(claim.substr(0, at));
    request = {source.group, source.volume, claim.substr(at + 1)};
  }
  const auto older = replica.host.older_fills.find(replica.name.text());
  const bool is_older = older != replica.host.older_fills.end();
  if (!is_older) {
    if (!disk.can_shrink())
      spdlog::info("{}: reading all {} of its device, to see that it is empty", replica.name.text(),
                   format_size(disk.size()));
    co_await require_empty(replica, view);
  }
  // Its ranges are out of date once the volume has been written under this release.
  if (is_older && (older->second.group != view.group.id ||
                   replica.host.supersedes_until < std::max(view.state.written_at, Timestamp(1ns)))) {
    throw Error(
        ErrorCode::kUsage,
        "--finish-fill needs the group that the fill was begun from, and `--supersede {}`\nNothing was "
        "changed. Never give that for a disk that a splitter has served since",
        format_time(view.time));
  }
  request.is_for_fill = true;
  request.may_be_in_gap = is_older;
  Origin origin;
  try {
    origin = co_await pin(replica, view, request, patience);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    throw Error(ErrorCode::kUsage, "it cannot be filled from {}@{}: {}", request.group, request.point,
                error.what());
  }
  const auto prepare = [&]() -> Task<> {
    if (disk.size() == origin.size || (disk.size() > origin.size && !disk.can_shrink())) co_return;
    if (is_older || !disk.can_shrink())
      throw Error(ErrorCode::kUsage, "it has {} bytes, and the volume had {}", disk.size(), origin.size);
    co_await replica.origin.edit_raw(std::vector(1, Edit{make_resize(origin.size)}));
    replica.ledger.resize(replica.ledger.note().size = origin.size);
  };
  std::optional<Error> refusal;
  try {
    co_await prepare();
  } catch (const Error& error) {
    refusal = error;
  }
  if (refusal) {
    const UnpinOriginRequest unpin{origin};
    co_await deliver(replica.host.cluster.call_any(unpin, patience), Promise<Done>());
    throw Error(*refusal);
  }
  const Range whole{0, origin.size};
  std::vector<Range> pending = is_older ? older->second.written.gaps_in(whole) : std::vector{whole};
  co_await replica.origin.begin(OriginStage::kFilling, std::move(origin), std::move(pending));
  replica.ledger.note().origin.has_own_writes = is_older;
}

void refuse_half_a_fill(Replica& replica, const VolumeView& view, bool is_present) {
  const OriginDisk& disk = replica.origin;
  if (!is_present && !disk.is_filling() && replica.ledger.note().origin.stage == OriginStage::kFilling) {
    throw Error(
        ErrorCode::kUsage,
        "the volume's disk was half filled, and this is another, or a copy that lacks as much\nNothing "
        "was changed. Give `--from`, with `--fill` for an empty disk. If this one is whole and holds no "
        "point, use an empty state directory");
  }
  if (is_present ? !disk.has_lost_map() : !disk.is_filling() && view.state.unfilled_disk != disk.disk_id())
    return;
  throw Error(
      ErrorCode::kUsage,
      "this disk is half filled, and the map of what it lacks is lost or out of date\nNothing was "
      "changed. {}",
      view.state.phase == VolumePhase::kProtected
          ? fmt::format(
                "History has every saved write: fill an empty disk with `--from {}@position:{} --fill`",
                replica.name.text(), view.position.value)
          : fmt::format("Keep it, since no point has its newest writes. Fill an empty disk from one that "
                        "`varve group show {}` lists",
                        replica.name.group));
}

Task<> narrow_copy(Replica& replica, const VolumeView& view, bool was_compared, Duration patience) {
  OriginDisk& disk = replica.origin;
  const OriginNote note = replica.ledger.note().origin;
  const Range whole{0, disk.size()};
  replica.give_up_history();
  replica.sentry.pages().forget();
  if (disk.is_filling()) co_await disk.fetch(sampled_pages(disk.size()));
  const bool holds_it =
      disk.is_filling() || disk.is_checking() || (was_compared && disk.stage() == OriginStage::kEnded);
  if (!holds_it || note.has_own_writes || !is_own_history(note.point, view)) co_return;
  const uint64_t generation = replica.ledger.generation();
  DirtyMap changed = replica.ledger.dirty();
  changed.clear(whole);
  const Range common{0, std::min(note.point.size, view.state.size)};
  changed.mark(Range::between(common.end(), whole.end()));
  for (Range rest = common; !rest.empty();) {
    const ChangedRanges some = co_await list_changes(replica, view, note.point.position, rest, patience);
    for (const Range& range : some.ranges) changed.mark(range);
    rest = Range::between(some.next, rest.end());
  }
  if (generation != replica.ledger.generation()) co_return;  // Another program has written it meanwhile.
  replica.ledger.mark_copied(whole);
  for (auto run = changed.next(0); run; run = changed.next(run->end())) replica.ledger.mark_dirty(*run);
  spdlog::info("{} starts from position {}, so only {} is copied instead", replica.name.text(),
               note.point.position.value, format_size(changed.dirty_bytes()));
}

}  // namespace varve::splitter
