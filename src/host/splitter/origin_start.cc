#include "host/splitter/origin_start.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/point.h"

namespace varve::splitter {
namespace {

// The disk has data, or the point lacks the volume. Only then may a `--from` be one that was left behind.
struct NothingToFill : Error {
  using Error::Error;
};

// No option overrides this, since a service that is started again would carry it.
Task<> require_empty(Replica& replica, const VolumeView& view) {
  if (!replica.primary.can_shrink())
    spdlog::info("{}: reading all {} of its device, to see that it is empty", replica.name.text(),
                 format_size(replica.primary.size()));
  const std::optional<uint64_t> offset = co_await find_data(replica.origin.raw());
  if (!offset) co_return;
  const uint64_t lineage = replica.ledger.note().lineage;
  if (lineage != 0 && lineage == view.state.lineage && !replica.origin.has_lost_map()) {
    throw Error(
        ErrorCode::kUsage,
        "--fill takes only an empty disk, and this is the volume's present one\nNothing was changed. To "
        "go on with it, leave `--from` and `--fill` out. To take it back to a point, use `varve rollback`");
  }
  throw NothingToFill(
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

Task<bool> is_half_filled(OriginDisk& disk) {
  if (disk.is_filling()) co_return true;
  co_return !(co_await find_marks(disk.raw())).empty();
}

Task<> give_size(Replica& replica, uint64_t size, bool may_resize) {
  const Primary& disk = replica.primary;
  if (disk.size() == size || (disk.size() > size && !disk.can_shrink())) co_return;
  if (!may_resize || !disk.can_shrink())
    throw Error(ErrorCode::kUsage, "it has {} bytes, and the volume had {}", disk.size(), size);
  co_await replica.origin.edit_raw(std::vector(1, Edit{make_resize(size)}));
  replica.ledger.resize(replica.ledger.note().size = size);
}

// Returns the pinned point, once the disk has its size.
Task<Origin> prepare_fill(Replica& replica, const VolumeView& view, PinOriginRequest request, bool is_older,
                          std::optional<Position> expected, Duration patience) {
  request.is_for_fill = true;
  request.may_be_in_gap = is_older;
  UnpinOriginRequest unpin;
  try {
    unpin.origin = co_await pin(replica, view, request, patience);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    throw Error(ErrorCode::kUsage, "it cannot be filled from {}@{}: {}", request.group, request.point,
                error.what());
  }
  if (unpin.origin.volume == VolumeId{}) {
    throw NothingToFill(ErrorCode::kUsage, "it cannot be filled from {0}@{1}: {0} had no volume {2} then",
                        request.group, request.point, request.volume);
  }
  std::exception_ptr refusal;
  try {
    if (expected && unpin.origin.position != *expected) {
      throw Error(ErrorCode::kUsage,
                  "{0}@{1} has changed since the other volumes were filled from it\nNothing was changed. "
                  "Fill this one "
                  "from their moment, {0}@position:{2}",
                  request.group, request.point, expected->value);
    }
    co_await give_size(replica, unpin.origin.size, !is_older);
    co_return unpin.origin;
  } catch (const Error&) {
    refusal = std::current_exception();
  }
  co_await deliver(replica.host.cluster.call_any(unpin, patience), Promise<Done>());
  std::rethrow_exception(refusal);
}

std::string name_in_book(const Replica& replica, const PinOriginRequest& request) {
  return fmt::format("{}={}@{}", replica.name.group, request.group, request.point);
}

// That is the volume's last write, whenever it is asked for.
bool is_own_latest(const Replica& replica, const PinOriginRequest& request) {
  return request.group == replica.name.group && request.volume == replica.name.volume &&
         std::holds_alternative<Latest>(parse_point(request.point));
}

// Whether each volume that asked would get another moment.
bool moves_on(const Replica& replica, const PinOriginRequest& request) {
  const Point point = parse_point(request.point);
  return std::holds_alternative<Duration>(point) ||
         (std::holds_alternative<Latest>(point) && !is_own_latest(replica, request));
}

// How many volumes of its group this splitter fills from that point.
uint64_t count_filled_from(const Replica& replica, const std::string& point) {
  const std::string& group = replica.name.group;
  uint64_t count = 0;
  for (const auto& [name, claim] : replica.host.claims) {
    if (claim.substr(claim.find('@') + 1) != point) continue;
    if (name == group) return replica.host.volumes_in.at(group);
    if (name.starts_with(group + "/")) ++count;
  }
  return count;
}

Task<> fill_from(Replica& replica, const VolumeView& view, PinOriginRequest request, bool was_named,
                 Duration patience) {
  const auto older = replica.host.older_fills.find(replica.name.text());
  const bool is_older = older != replica.host.older_fills.end();
  if (!is_older) co_await require_empty(replica, view);
  // Its ranges are out of date once the volume has been written under this release.
  if (is_older && (older->second.group != view.group.id ||
                   replica.host.supersedes_until < std::max(view.state.written_at, Timestamp(1ns)))) {
    throw Error(
        ErrorCode::kUsage,
        "--finish-fill needs the group that the fill was begun from, and `--supersede {}`\nNothing was "
        "changed. Never give that for a disk that a splitter has served since",
        format_time(view.time));
  }
  Origin origin;
  // Volumes that were named together get one moment. But `latest` never drops what one has saved since.
  const auto prepare = [&](FillEntry first) -> Task<Position> {
    const bool is_own = is_own_latest(replica, request);
    const bool must_match = was_named && !(is_own && view.state.written_at > first.asked);
    if (first.position && (moves_on(replica, request) || (is_own && must_match)))
      request.point = fmt::format("position:{}", first.position->value);
    if (moves_on(replica, request) || is_own_latest(replica, request))
      request.shared_by = count_filled_from(replica, request.point);
    origin = co_await prepare_fill(replica, view, request, is_older,
                                   must_match ? first.position : std::nullopt, patience);
    co_return origin.position;
  };
  co_await replica.host.fill_book.act(name_in_book(replica, request), view.time, prepare);
  const Range whole{0, origin.size};
  std::vector<Range> pending = is_older ? older->second.written.gaps_in(whole) : std::vector{whole};
  co_await replica.origin.begin(OriginStage::kFilling, std::move(origin), std::move(pending));
  replica.ledger.note().origin.has_own_writes = is_older;
}

}  // namespace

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

Task<std::optional<std::string>> begin_check(Replica& replica, ContentCheck& content, const VolumeView& view,
                                             VolumeAtPoint point, Duration patience) {
  OriginDisk& disk = replica.origin;
  // The start of a half-filled disk is likely to be right.
  const bool may_be_unfilled = co_await is_half_filled(disk);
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

Task<bool> begin_fill(Replica& replica, const VolumeView& view, std::string claim, Duration patience) {
  PinOriginRequest request{replica.name.group, replica.name.volume, claim};
  if (const size_t at = claim.find('@'); at != std::string::npos) {
    const VolumeName source = VolumeName::parse(claim.substr(0, at));
    request = {source.group, source.volume, claim.substr(at + 1)};
  }
  const bool was_named = co_await replica.host.fill_book.enrol(name_in_book(replica, request), view.group.id,
                                                               replica.name.volume);
  try {
    co_await fill_from(replica, view, std::move(request), was_named, patience);
  } catch (const NothingToFill&) {
    if (was_named || view.id != VolumeId{} || replica.primary.size() == 0) throw;
    spdlog::warn("{} was added after its `--from` was used, and is protected as it is, with no fill",
                 replica.name.text());
    co_return false;
  }
  co_return true;
}

Task<> refuse_half_a_fill(Replica& replica, const VolumeView& view, bool is_present, bool is_served) {
  // A disk whose fill has ended can go back to a snapshot from before that.
  const bool may_have_gone_back = !is_served &&
                                  (replica.was_changed_while_away || replica.ledger.note().outside_change) &&
                                  !replica.origin.is_filling();
  if (is_present && !replica.origin.has_lost_map() && !may_have_gone_back) co_return;
  if (!co_await is_half_filled(replica.origin)) {
    // A very small disk has no marks, and nor has a fill that an earlier format began.
    if (is_present || replica.ledger.note().origin.stage != OriginStage::kFilling) co_return;
    throw Error(
        ErrorCode::kUsage,
        "the volume's disk was half filled, and this is another, or a copy that lacks as much\nNothing "
        "was changed. Give `--from`, with `--fill` for an empty disk. If this one is whole and holds no "
        "point, use an empty state directory");
  }
  throw Error(
      ErrorCode::kUsage,
      "this disk is half filled, and the map of what it lacks is lost or out of date\nNothing was "
      "changed. Keep it: no point has what was written to it in a gap, a bypass or a first copy. Fill an "
      "empty disk {}",
      view.id != VolumeId{} && view.state.phase == VolumePhase::kProtected
          ? fmt::format("with `--from {}@position:{} --fill`", replica.name.text(), view.position.value)
          : "from a point that `varve group show` lists");
}

Task<> narrow_copy(Replica& replica, const VolumeView& view, bool was_compared, Duration patience) {
  OriginDisk& disk = replica.origin;
  const OriginNote note = replica.ledger.note().origin;
  const Range whole{0, disk.size()};
  replica.give_up_history();
  replica.sentry.pages().forget();
  if (disk.is_filling()) {
    co_await disk.write_marks();
    co_await disk.fetch(sampled_pages(disk.size()));
  }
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
