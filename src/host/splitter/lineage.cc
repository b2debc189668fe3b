#include "host/splitter/lineage.h"

#include "base/util/units.h"
#include "host/splitter/origin_start.h"
#include "protocol/fill_messages.h"

namespace varve::splitter {
namespace {

// The identity of every block device that has no serial number or UUID.
constexpr std::string_view kNamelessDevice = "device";

bool has_points(const VolumeView& view) {
  return view.id != VolumeId{} && view.state.phase != VolumePhase::kFirstCopy;
}

// The volume has gone on without this copy of its note. A log that has lost its session still shows that.
bool is_behind(const Note& note, const VolumeView& view) {
  const std::optional<Objection> objection = object_to_log(note, view, true);
  return lacks_noted_write(note, view) || (objection && objection->outdates_note);
}

// Whether another volume of its group has been served on that claim from this state directory.
Task<bool> has_a_sibling_used(Replica& replica, uint64_t claim) {
  Disk& state = replica.host.state;
  const std::vector<std::string> files = co_await state.list();
  for (const std::string& file : files) {
    const bool is_note = file.ends_with(".note") || file.ends_with(".note.spare");
    if (!is_note || !file.starts_with(replica.name.group + "@")) continue;
    try {
      const Note note = open_note((co_await state.load(file)).value_or(Bytes()));
      if (note.claim == claim && !note.origin.is_new) co_return true;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;  // It is being saved, and its other copy is whole.
    }
  }
  co_return false;
}

// With `--fill` on the command line, whoever has emptied the volume's disk expects it to be filled again.
Task<> refuse_an_emptied_disk(Replica& replica) {
  const bool was_changed = replica.was_changed_while_away || replica.ledger.note().outside_change;
  if (!replica.host.fills || !was_changed || replica.origin.is_filling()) co_return;
  for (const Range& page : sampled_pages(replica.primary.size())) {
    if (!is_all_zero(co_await replica.primary.read(page.offset, page.length))) co_return;
  }
  throw Error(ErrorCode::kUsage,
              "this disk looks empty, and this state directory has used that `--from` before\nNothing was "
              "changed. To fill it, name the point in another way, such as by a new bookmark");
}

// The log forgets a retired volume's unfilled disk. The fill's pin stays, but does not say which disk it was.
Task<> refuse_a_retired_fill(Replica& replica, const VolumeView& view, Duration patience) {
  if (view.id != VolumeId{} || view.retired_at == Timestamp{}) co_return;
  const FindFillPinRequest request{replica.name.group, replica.name.text()};
  const FillPin pin = co_await replica.host.cluster.call_any(request, patience);
  if (!pin.bookmark) co_return;
  throw Error(ErrorCode::kUsage,
              "the volume was retired while its disk was half filled, and this may be that disk\nNothing was "
              "changed. Start it with the fill's state directory. If this disk is whole, run `varve bookmark "
              "unpin {} {}`",
              replica.name.group, *pin.bookmark);
}

}  // namespace

std::optional<std::string> Lineage::named_point() const {
  for (const std::string& name : {replica_.name.text(), replica_.name.group}) {
    if (const auto claim = replica_.host.claims.find(name); claim != replica_.host.claims.end())
      return claim->second;
  }
  return std::nullopt;
}

uint64_t Lineage::claim_sum() const {
  const std::optional<std::string> point = named_point();
  return point ? checksum(Bytes(*point)) | 1 : 0;
}

// Devices change places in a reboot, so one without a name is known only while it is found as it was left.
// The same holds for a half-filled disk, since its map speaks only of the bytes that it had.
bool Lineage::may_be_a_twin() const {
  const bool is_half_filled = replica_.origin.is_filling() && !note_.origin.is_new;
  return !is_vetted_ && (note_.primary == kNamelessDevice || is_half_filled) &&
         replica_.was_changed_while_away;
}

bool Lineage::is_in_question() const {
  return (replica_.has_another_primary && !is_vetted_) || may_be_a_twin() || note_.origin.is_new ||
         replica_.origin.is_filling() || (named_point() && claim_sum() != note_.claim);
}

bool Lineage::is_known(const VolumeView& view) const {
  const VolumeState& volume = view.state;
  if (may_be_a_twin()) return false;
  // The log has not had our attachment, or has lost it. The other disk must not have gone on meanwhile.
  if (volume.lineage != note_.lineage) {
    return note_.lineage != 0 &&
           (volume.lineage == 0 || (volume.lineage == note_.replaced_lineage &&
                                    volume.last_write <= note_.replaced_write.value_or(volume.last_write)));
  }
  if (is_behind(note_, view)) return false;
  // A note of 0.1.0 has no lineage, and goes by its sessions.
  return note_.lineage != 0 || (!note_.sessions.empty() && !replica_.has_another_primary &&
                                (volume.session == Session{} || note_.is_ours(volume.session)));
}

Task<> Lineage::claim(const VolumeView& view, bool is_served, Duration patience) {
  refuse_half_a_rollback(view);
  is_vetted_ = is_vetted_ || is_served;
  const bool is_present = is_known(view);
  // The log has shown it to be in question, so it may not be served alone if the comparison has to wait.
  if (!is_present && !is_served && note_.forbid_going_alone()) co_await replica_.ledger.save();
  // A `--from` that was left on the command line spoke of the disk that an earlier process took.
  const bool has_claim =
      named_point() && !is_served && (claim_sum() != note_.claim || (!is_present && is_vetted_));
  bool fills = has_claim && replica_.host.fills;
  // Nor did it speak of a volume that has been added to the command line since.
  if (fills && view.id == VolumeId{} && replica_.primary.size() > 0)
    fills = !co_await has_a_sibling_used(replica_, claim_sum());
  if (fills) co_await begin_fill(replica_, view, named_point().value(), patience);
  const bool is_claimed =
      fills || (has_claim && has_points(view) && co_await check_named_point(view, patience));
  if (!is_claimed) refuse_half_a_fill(replica_, view, is_present);
  if (!is_claimed && !is_present && !is_served) co_await refuse_a_retired_fill(replica_, view, patience);
  if (!is_claimed && !is_vetted_ && named_point()) co_await refuse_an_emptied_disk(replica_);
  // A host may read only the history of its present volumes.
  if (has_claim && !is_claimed && view.retired_at != Timestamp{}) {
    throw Error(
        ErrorCode::kUsage,
        "`--from` cannot be checked, since the volume was retired at {}\nNothing was changed. To go on "
        "from this disk as it is, {}: earlier points stay",
        format_time(view.retired_at),
        has_points(view) ? fmt::format("put `--supersede {}` in its place", format_time(view.time))
                         : "leave `--from` out");
  }
  const bool was_left_behind = note_.lineage != 0 && view.id != VolumeId{};
  const bool has_consent = replica_.host.supersedes_until >= std::max(view.state.written_at, Timestamp(1ns));
  const bool must_hold_latest =
      !is_present && !is_claimed && !has_consent && (has_points(view) || was_left_behind);
  if (must_hold_latest) co_await require_latest(view, is_served, patience);
  if (is_claimed || !is_present) {
    holds_a_point_ = is_claimed || must_hold_latest;
    begin_anew(view);
    note_.origin.is_new = is_claimed;
    if (!is_claimed) replica_.origin.end();
  }
  if (is_claimed || !is_present || note_.lineage == 0) draw(view);
  if (named_point()) note_.claim = claim_sum();
}

// False if that point does not have the volume.
Task<bool> Lineage::check_named_point(const VolumeView& view, Duration patience) {
  const std::string point = named_point().value();
  std::optional<std::string> difference;
  try {
    const std::optional<VolumeAtPoint> found = co_await content_.find(view, point, patience);
    if (!found) co_return false;
    difference = co_await begin_check(replica_, content_, view, *found, patience);
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    difference = error.what();
  }
  if (!difference) co_return true;
  throw Error(ErrorCode::kUsage,
              "this disk is not shown to hold {}@{}: {}\nNothing was changed. Restore that point onto it "
              "again, or leave `--from` out if it is the volume's present disk. To go on from it as it is, "
              "put `--supersede {}` in its place: earlier points stay",
              replica_.name.group, point, *difference, format_time(view.time));
}

Task<> Lineage::require_latest(const VolumeView& view, bool is_served, Duration patience) {
  std::optional<std::string> difference;
  if (is_served) difference = "the volume has gone on without it";
  try {
    if (!is_served) difference = co_await content_.compare(view, std::nullopt);
    // In a gap, or while a host is awaited, `latest` is from before the log's end.
    if (!is_served && difference) {
      const std::optional<VolumeAtPoint> latest = co_await content_.find(view, "latest", patience);
      if (latest && latest->time < view.state.written_at)
        difference = co_await content_.compare(view, latest);
    }
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    if (!difference) difference = error.what();
  }
  if (!difference) co_return;
  throw Error(ErrorCode::kUsage,
              "this disk looks stale. It is not known as the volume's present one, and is not shown to hold "
              "{0}@latest: {1}\nNothing was changed. If it was restored, {3}. If it has writes that history "
              "lacks, or to go on from it anyway, add "
              "`--supersede {2}`: earlier points stay. Otherwise restore {0}@latest to another disk",
              replica_.name.group, *difference, format_time(view.time),
              note_.claim != 0 && claim_sum() == note_.claim
                  ? "use an empty state directory, since this one has used that `--from` before"
                  : fmt::format("add the `--from {}@POINT` that the restore printed", replica_.name.group));
}

Task<> Lineage::confirm() {
  if (!is_vetted_ && named_point()) co_await refuse_an_emptied_disk(replica_);
  if (!may_be_a_twin()) co_return;
  note_.lineage = 0;
  co_await replica_.ledger.save();
  throw Error(ErrorCode::kExists, "its disk is not as it was left, and may be another");
}

void Lineage::begin_anew(const VolumeView& view) {
  is_vetted_ = true;
  replica_.give_up_history();
  if (note_.lineage == 0 || note_.lineage == view.state.lineage) return;
  // What became of this disk casts no doubt on the other's history, so the gap begins only now.
  note_.synced.position = {};
  note_.outside_change.reset();
  note_.found_loss = note_.started_alone = false;
}

void Lineage::draw(const VolumeView& view) {
  note_.lineage = runtime().random() | 1;
  note_.replaced_lineage = view.state.lineage;
  note_.replaced_write = view.state.last_write;
}

// Its target can be reached only through the volume that it was.
void Lineage::refuse_half_a_rollback(const VolumeView& view) {
  const auto is_of_another = [&](const RollbackPromise& promise) { return promise.volume != view.id; };
  if (!note_.rolling_back_to || (view.id != VolumeId{} && view.group.id == note_.group &&
                                 std::ranges::none_of(note_.rollback_promises, is_of_another))) {
    return;
  }
  if (replica_.host.supersedes_until <= note_.clean.in_log) {
    throw Error(ErrorCode::kUsage,
                "this disk is half rolled back, and its volume has left the group since, so that cannot be "
                "finished.\nRestore a point onto it, and then add `--supersede {}`",
                format_time(view.time));
  }
  replica_.give_up_history();
}

}  // namespace varve::splitter
