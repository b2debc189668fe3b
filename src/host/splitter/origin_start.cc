#include "host/splitter/origin_start.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "history/point.h"

namespace varve::splitter {
namespace {

// A disk that has been used shows that within so much, as a rule.
constexpr uint64_t kFirstLook = 64 * kMiB;

constexpr Duration kQuietStart = 500ms;

// The disk has data, or the point lacks the volume. Only then may a `--from` be one that was left behind.
struct NothingToFill : Error {
  using Error::Error;
};

// No option overrides this, since a service that is started again would carry it.
Task<> require_empty(Replica& replica, const VolumeView& view, uint64_t most_bytes = UINT64_MAX) {
  if (!replica.primary.can_shrink() && most_bytes == UINT64_MAX)
    spdlog::info("{}: reading all {} of its device, to see that it is empty", replica.name.text(),
                 format_size(replica.primary.size()));
  const std::optional<uint64_t> offset = co_await find_data(replica.origin.raw(), most_bytes);
  if (!offset) co_return;
  const uint64_t lineage = replica.ledger.note().lineage;
  if (lineage != 0 && lineage == view.state.lineage && !replica.origin.has_lost_map()) {
    throw Error(
        ErrorCode::kUsage,
        "--fill takes only an empty disk, and this is the volume's present one\nNothing was changed. To "
        "go on with it, leave `--from` and `--fill` out. To take it back to a point, use `varve rollback`");
  }
  const std::vector<Range> marks = co_await find_marks(replica.origin.raw());
  throw NothingToFill(
      ErrorCode::kUsage,
      "--fill takes only an empty disk, and this one {}\nNothing was changed. If "
      "it was being filled, its state directory has the only map of how far: without that, fill "
      "another disk from `latest`. To give up what it holds, remove the file, or zero the device with "
      "`blkdiscard --zeroout`",
      marks.empty() ? fmt::format("has data near offset {}", *offset) : "is half filled");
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

Task<PinnedOrigin> pin(Replica& replica, const VolumeView& view, PinOriginRequest request,
                       Duration patience) {
  request.user = replica.name.text();
  request.accepts_unproven = replica.terms.accepts_unproven;
  // So that each new try does not leave another pin.
  request.asked =
      replica.pins_asked.try_emplace({view.group.id, view.state.last_write, request.point}, view.time)
          .first->second;
  replica.host.establish();
  const auto turn = co_await replica.host.checking_content.acquire();
  co_return co_await replica.host.cluster.call_any(request, 4 * patience, Lane::kBulk);
}

Task<bool> is_half_filled(OriginDisk& disk) {
  if (disk.is_filling()) co_return true;
  co_return !(co_await find_marks(disk.raw())).empty();
}

// Whether it must be given the point's size.
bool needs_resize(const Primary& disk, uint64_t size, bool may_resize) {
  if (disk.size() == size || (disk.size() > size && !disk.can_shrink())) return false;
  if (!may_resize || !disk.can_shrink())
    throw Error(ErrorCode::kUsage, "it has {} bytes, and the volume had {}", disk.size(), size);
  return true;
}

// A device may be larger than the point. The volume does not grow, or its earlier disks would be too small.
void fit_device(Replica& replica, uint64_t size) {
  if (replica.primary.size() == size || !replica.primary.use_only(size)) return;
  replica.ledger.note().is_part_of_device = true;
  replica.ledger.resize(replica.ledger.note().size = size);
}

// Whether each volume that asked would get another moment.
bool moves_on(const std::string& text) {
  const Point point = parse_point(text);
  return std::holds_alternative<Duration>(point) || std::holds_alternative<Latest>(point);
}

// A bookmark is asked for by name, since that may be what gives the host its right to the point.
std::string point_to_ask_for(const OriginPart& part) {
  if (!part.position || !moves_on(part.claim.point)) return part.claim.point;
  return fmt::format("position:{}", part.position->value);
}

Task<PinnedOrigin> pin_for_fill(Replica& replica, const VolumeView& view, const OriginPart& part,
                                bool is_older, Duration patience) {
  const VolumeName& source = part.claim.source;
  PinOriginRequest request{.group = source.group,
                           .volume = source.volume,
                           .point = point_to_ask_for(part),
                           .is_for_fill = true,
                           .may_be_in_gap = is_older};
  if (moves_on(request.point)) request.shared_by = part.request->sources();
  PinnedOrigin pinned;
  try {
    pinned = co_await pin(replica, view, request, patience);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    throw Error(ErrorCode::kUsage, "it cannot be filled from {}@{}: {}", source.group, request.point,
                error.what());
  }
  if (pinned.origin.volume == VolumeId{}) {
    throw NothingToFill(ErrorCode::kUsage, "it cannot be filled from {0}@{1}: {0} had no volume {2} then",
                        source.group, request.point, source.volume);
  }
  co_return pinned;
}

// The point is pinned first, since a device may take hours to read.
Task<> prepare_disk(Replica& replica, const VolumeView& view, const OriginPart& part, const Origin& origin,
                    bool is_older) {
  if (part.position && origin.position != *part.position) {
    throw Error(ErrorCode::kUsage,
                "{} has changed since the other volumes were filled from it\nNothing was changed. Fill this "
                "one from their moment, {}@position:{}",
                part.claim.from(), origin.group, part.position->value);
  }
  if (replica.primary.size() < origin.size) fit_device(replica, origin.size);
  const bool is_resized = needs_resize(replica.primary, origin.size, !is_older);
  if (!is_older) co_await require_empty(replica, view);
  if (!is_older) fit_device(replica, origin.size);
  if (!is_resized) co_return;
  co_await replica.origin.edit_raw(std::vector(1, Edit{make_resize(origin.size)}));
  replica.ledger.resize(replica.ledger.note().size = origin.size);
}

Task<> fill_from(Replica& replica, const VolumeView& view, OriginPart& part, Duration patience) {
  const auto older = replica.host.older_fills.find(replica.name.text());
  const bool is_older = older != replica.host.older_fills.end();
  if (!is_older) co_await require_empty(replica, view, part.is_added_later ? UINT64_MAX : kFirstLook);
  // Its ranges are out of date once the volume has been written under this release.
  if (is_older && (older->second.group != view.group.id ||
                   replica.terms.supersedes_until < std::max(view.state.written_at, Timestamp(1ns)))) {
    throw Error(
        ErrorCode::kUsage,
        "--finish-fill needs the group that the fill was begun from, and `--supersede {}`\nNothing was "
        "changed. Never give that for a disk that a splitter has served since",
        format_time(view.time));
  }
  const PinnedOrigin pinned = co_await pin_for_fill(replica, view, part, is_older, patience);
  const Origin& origin = pinned.origin;
  part.note_resolved(origin.position, view.time);
  std::exception_ptr refusal;
  try {
    co_await prepare_disk(replica, view, part, origin, is_older);
  } catch (const Error&) {
    refusal = std::current_exception();
  }
  if (refusal) {
    const UnpinOriginRequest unpin{origin, Unpinning::kUnused};
    co_await deliver(replica.host.cluster.call_any(unpin, patience), Promise<Done>());
    std::rethrow_exception(refusal);
  }
  const Range whole{0, origin.size};
  std::vector<Range> pending = is_older ? older->second.written.gaps_in(whole) : std::vector{whole};
  co_await replica.origin.begin(OriginStage::kFilling, origin, std::move(pending), is_older);
  // By its name, since it may have been retired meanwhile.
  const bool is_of_itself =
      origin.group_id == view.group.id && part.claim.source == replica.name && !part.is_added_later;
  replica.origin_change =
      part.change(view, origin.position, is_of_itself ? origin.time : Timestamp{}, pinned.volumes);
}

// The start of a half-filled disk is likely to be right.
Task<uint64_t> bytes_to_check_first(Replica& replica) {
  co_return co_await is_half_filled(replica.origin) ? UINT64_MAX : replica.host.checked_first;
}

Error not_shown_to_hold(const Claim& claim, const VolumeView& view, std::string_view reason) {
  return {ErrorCode::kUsage,
          "this disk is not shown to hold {}: {}\nNothing was changed. Restore that point onto it "
          "again, or leave `--from` out if it is the volume's present disk. To go on from it as it is, "
          "put `--supersede {}` in its place: earlier points stay",
          claim.from(), reason, format_time(view.time)};
}

// Says why if the disk does not hold it.
Task<std::optional<std::string>> check_from(Replica& replica, ContentCheck& content, const VolumeView& view,
                                            VolumeAtPoint point, Duration patience) {
  OriginDisk& disk = replica.origin;
  const uint64_t first = co_await bytes_to_check_first(replica);
  if (disk.size() < point.size) fit_device(replica, point.size);
  if (auto difference = co_await content.compare(view, point, first)) co_return difference;
  fit_device(replica, point.size);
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
  const PinnedOrigin pinned = co_await pin(replica, view, std::move(request), patience);
  co_await disk.begin(OriginStage::kChecking, pinned.origin, std::vector(1, Range{0, point.size}));
  replica.ledger.note().origin.check_began = view.time;
  co_return std::nullopt;
}

// Its map is lost, or speaks of bytes that it no longer has. Only all of it could now be compared, with the
// log's end. That shows nothing of a disk that an earlier format has copied there after it failed its check.
void refuse_unprovable_disk(Replica& replica, const VolumeView& view) {
  const OriginDisk& disk = replica.origin;
  const bool can_compare = view.id != VolumeId{} && view.state.phase != VolumePhase::kFirstCopy &&
                           disk.stage() != OriginStage::kRefuted;
  if (can_compare || replica.terms.supersedes_until >= disk.earliest_consent()) return;
  throw Error(
      ErrorCode::kUsage,
      "this disk was never shown to hold its `--from`, and that check cannot go on\nNothing was "
      "changed. Restore a point onto it, and name that with `--from`. To go on from it as it is, give "
      "`--supersede {}`: earlier points stay",
      format_time(std::max(view.time, disk.earliest_consent())));
}

}  // namespace

// All but holes is read. A device tells none, so that takes as long as it is large.
Task<std::optional<uint64_t>> find_data(Primary& disk, uint64_t most_bytes) {
  for (Range rest{0, std::min(disk.size(), most_bytes)}; !rest.empty();) {
    const nbd::Extent extent = (co_await disk.extents(rest, 1)).at(0);
    const uint64_t length = extent.is_hole ? extent.length : std::min(extent.length, kMiB);
    if (!extent.is_hole && !is_all_zero(co_await disk.scan(rest.offset, length))) co_return rest.offset;
    rest = Range::between(rest.offset + length, rest.end());
  }
  co_return std::nullopt;
}

Task<bool> begin_check(Replica& replica, ContentCheck& content, const VolumeView& view, Claim claim,
                       Duration patience) {
  OriginPart part = co_await OriginPart::take(replica, view, claim, patience);
  std::optional<std::string> difference;
  try {
    const std::optional<VolumeAtPoint> found =
        co_await content.find(view, point_to_ask_for(part), patience, part.request->sources());
    if (!found) co_return false;
    part.note_resolved(found->position, view.time);
    difference = co_await check_from(replica, content, view, *found, patience);
    if (!difference) {
      replica.origin_change = part.change(view, found->position, found->changed_at, found->volumes);
      co_return true;
    }
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    difference = error.what();
  }
  throw not_shown_to_hold(claim, view, *difference);
}

Task<> rehearse_check(Replica& replica, const VolumeView& view, Claim claim, Duration patience) {
  if (view.state.phase == VolumePhase::kFirstCopy) co_return;
  ContentCheck content(replica);
  std::optional<std::string> difference;
  try {
    const uint64_t first = co_await bytes_to_check_first(replica);
    const auto found =
        co_await content.find(view, claim.point, patience, std::vector(1, claim.source.volume));
    if (found) difference = co_await content.compare(view, found, first);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    difference = error.what();
  }
  if (difference) throw not_shown_to_hold(claim, view, *difference);
}

Task<> rehearse_fill(Replica& replica, const VolumeView& view, Claim claim, Duration patience) {
  co_await require_empty(replica, view);
  OriginRequest request;
  for (const VolumeName& name : replica.host.named) {
    const std::optional<Claim> other = replica.host.terms_of(name).claim_for(name);
    if (name.group == replica.name.group && other && other->shares_moment_with(claim))
      request.volumes[name.volume] = other->source.volume;
  }
  const OriginPart part{claim, replica.name.volume, &request};
  const PinnedOrigin pinned = co_await pin_for_fill(replica, view, part, false, patience);
  const UnpinOriginRequest unpin{pinned.origin, Unpinning::kUnused};
  co_await replica.host.cluster.call_any(unpin, patience);
  needs_resize(replica.primary, pinned.origin.size, true);
}

Task<bool> begin_fill(Replica& replica, const VolumeView& view, Claim claim, Duration patience) {
  // The log knows nothing of a new volume yet, so only this keeps its group from being called filled.
  const auto notice = runtime().at(now() + kQuietStart, [&] {
    if (view.id == VolumeId{}) replica.host.on_delay(replica.name.text(), "its fill has yet to begin");
  });
  OriginPart part = co_await OriginPart::take(replica, view, std::move(claim), patience);
  try {
    co_await fill_from(replica, view, part, patience);
  } catch (const NothingToFill&) {
    if (!part.is_added_later || replica.primary.size() == 0) throw;
    spdlog::warn("{} was added after its `--from` was used, and is protected as it is, with no fill",
                 replica.name.text());
    co_return false;
  }
  co_return true;
}

Task<bool> can_resume_unserved(Replica& replica, const VolumeView& view) {
  const Note& note = replica.ledger.note();
  OriginDisk& disk = replica.origin;
  const std::optional<Claim> claim = replica.terms.claim_for(replica.name);
  if (!claim || claim->sum != note.claim || note.group != view.group.id) co_return false;
  const bool is_attached = view.state.lineage == note.lineage;
  if (!replica.terms.fills) co_return is_attached&& disk.is_checking();
  if (!disk.is_filling() || disk.has_lost_map()) co_return false;
  // Marks follow the attachment, so they show one that the log has lost.
  const std::vector<Range> marks = co_await find_marks(disk.raw());
  if (!is_attached && marks.empty()) co_return false;
  if (note.origin.has_own_writes) co_return true;
  co_return co_await disk.holds_only_origin();
}

Task<> refuse_half_a_fill(Replica& replica, const VolumeView& view, bool is_present, bool is_served) {
  if (!is_present) refuse_unprovable_disk(replica, view);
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
      "this disk was left half filled, and has been changed since, or the map of what it lacks is lost\n"
      "Nothing was changed. Keep it: no point has what was written to it in a gap, a bypass or a first copy. "
      "If all of it has been given other data since, use an empty state directory. Otherwise fill an empty "
      "disk {}",
      view.id != VolumeId{} && view.state.phase == VolumePhase::kProtected
          ? fmt::format("with `--from {}@position:{} --fill`", replica.name.text(), view.position.value)
          : "from a point that `varve group show` lists");
}

Task<> narrow_copy(Replica& replica, const VolumeView& view, Duration patience) {
  OriginDisk& disk = replica.origin;
  const OriginNote note = replica.ledger.note().origin;
  const Range whole{0, disk.size()};
  replica.give_up_history();
  replica.sentry.pages().forget();
  if (disk.is_filling()) {
    co_await disk.write_marks();
    co_await disk.fetch_what_is_sound(sampled_pages(disk.size()));
  }
  if (note.has_own_writes || !is_own_history(note.point, view)) co_return;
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
