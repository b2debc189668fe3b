#include "host/splitter/lineage.h"

#include "base/util/units.h"
#include "host/splitter/origin_start.h"

namespace varve::splitter {
namespace {

// A block device with no serial number or UUID, or a file with no birth time, whose inode may be used again.
bool is_nameless(const std::string& identity) {
  return identity == "device" || (identity.starts_with("file ") && identity.ends_with(" 0"));
}

bool has_points(const VolumeView& view) {
  return view.id != VolumeId{} && view.state.phase != VolumePhase::kFirstCopy;
}

bool must_follow_others(const VolumeView& view) {
  return view.awaited && view.awaited->must_follow && view.awaited->named_with != view.state.name;
}

// The volume has gone on without this copy of its note. A log that has lost its session still shows that.
bool is_behind(const Note& note, const VolumeView& view) {
  const std::optional<Objection> objection = object_to_log(note, view, true);
  return lacks_noted_write(note, view) || (objection && objection->outdates_note);
}

}  // namespace

// Devices change places in a reboot, so a disk without a name is known only while it is found as it was left.
// The same holds for a disk that is half filled or half checked, since its map speaks only of the bytes that
// it had. A disk that has been emptied is another, whatever it is called.
bool Lineage::may_be_a_twin() const {
  const OriginDisk& disk = replica_.origin;
  const bool needs_its_map = (disk.is_filling() || disk.is_checking()) && !note_.origin.is_new;
  return !is_vetted_ && (is_emptied_ || disk.has_lost_check() ||
                         ((is_nameless(note_.primary) || needs_its_map) && replica_.was_changed_while_away));
}

// Whoever empties a disk that `--from` has spoken of expects its point back. To empty any other primary is
// only to write it, and a rollback undoes that.
Task<> Lineage::see_if_emptied(bool may_be_unseen) {
  if (!claim_ && note_.claim == 0) co_return;
  const bool was_changed =
      replica_.was_changed_while_away || note_.outside_change || note_.has_ended || may_be_unseen;
  if (was_changed && !is_vetted_ && !is_emptied_) is_emptied_ = !co_await find_data(replica_.origin.raw());
}

bool Lineage::is_in_question() const {
  return (replica_.has_another_primary && !is_vetted_) || may_be_a_twin() || note_.origin.is_new ||
         replica_.origin.is_filling() || (replica_.origin.is_checking() && !note_.stopped) ||
         has_unused_claim();
}

Task<bool> Lineage::may_pass_through() {
  if (has_unused_claim() || note_.origin.is_new) co_return false;
  co_await see_if_emptied(true);
  const bool is_the_same = !replica_.has_another_primary && !may_be_a_twin();
  if (!is_the_same && (claim_ || has_asked_log_)) co_return false;
  const VolumeView unknown;
  co_await refuse_half_a_fill(replica_, unknown, is_the_same, false);
  co_return true;
}

// Nothing has been promised on such a disk, so a start that is not its continuation forgets it.
Task<> Lineage::review_unserved_origin(const VolumeView& view) {
  if (!note_.origin.is_new || is_vetted_) co_return;
  is_vetted_ = co_await can_resume_unserved(replica_, view);
  if (is_vetted_) co_return;
  replica_.origin.end();
  note_.origin.is_new = false;
  note_.lineage = 0;
  replica_.has_another_primary = true;
  note_.forget_last_claim();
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
  has_asked_log_ = true;
  co_await review_unserved_origin(view);
  const bool was_removed = view.id == VolumeId{} && !note_.sessions.empty() &&
                           (view.group.id != note_.group || view.retired_at != Timestamp{});
  if (!has_unused_claim()) co_await see_if_emptied(was_removed);
  const bool is_present = is_known(view);
  // The log has shown it to be in question, so it may not be served alone if the comparison has to wait.
  if (!is_present && !is_served && note_.forbid_going_alone()) co_await replica_.ledger.save();
  // A `--from` that was left on the command line spoke of the disk that an earlier process took.
  const bool has_claim = claim_ && !is_served && (has_unused_claim() || (!is_present && is_vetted_));
  // But a volume that has been deleted, with its disk, leaves nothing that it could have spoken of.
  const bool is_made_anew =
      !is_vetted_ && (is_emptied_ || replica_.has_another_primary) && view.id == VolumeId{};
  bool is_claimed = false;
  if (claim_ && replica_.terms.fills && (has_claim || is_made_anew)) {
    is_claimed = co_await begin_fill(replica_, view, *claim_, patience);
  } else if (has_claim && has_points(view)) {
    is_claimed = co_await begin_check(replica_, content_, view, *claim_, patience);
  }
  if (!is_claimed) co_await refuse_half_a_fill(replica_, view, is_present, is_served);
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
  const bool was_left_behind = (note_.lineage != 0 || is_emptied_) && view.id != VolumeId{};
  const bool has_consent = replica_.terms.supersedes_until >= std::max({view.state.written_at, Timestamp(1ns),
                                                                        replica_.origin.earliest_consent()});
  if (!is_claimed && !has_consent && !is_vetted_) refuse_awaited_volume(view, has_claim);
  // It goes on from the present, by the operator's choice or since the point has no such volume.
  if (!is_claimed && (has_consent || has_claim) && !is_served && must_follow_others(view))
    replica_.origin_change = OriginChange{"", view.position, view.time, {replica_.name.volume}};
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
  if (claim_ && (is_claimed || has_unused_claim()))
    note_.use_claim({claim_->sum, is_claimed ? note_.origin.point.position : Position{}});
}

void Lineage::refuse_awaited_volume(const VolumeView& view, bool has_claim) const {
  if (!view.awaited) return;
  const std::string& from = view.awaited->from;
  if (must_follow_others(view) && !has_claim) {
    throw Error(
        ErrorCode::kUsage,
        "other volumes of its group have gone back to {0}, and this one was written since\nNothing was "
        "changed. To follow them, give `--from {1}@position:{2}`, with `--fill` for an empty disk. To "
        "go on from this disk as it is, give `--supersede {3}`",
        from, from.substr(0, from.find('@')), view.awaited->position.value, format_time(view.time));
  }
  // Otherwise it has no point yet that its disk could be compared with.
  if (view.awaited->named_with.empty() || has_points(view)) return;
  throw Error(
      ErrorCode::kUsage,
      "it was to be filled from {}, with the other volumes of its group\nNothing was changed. Fill an "
      "empty disk from their moment, {}@position:{}. To go on from this disk as it is, give "
      "`--supersede {}`",
      from, from.substr(0, from.find('@')), view.awaited->position.value, format_time(view.time));
}

Task<> Lineage::require_latest(const VolumeView& view, bool is_served, Duration patience) {
  std::optional<std::string> difference;
  std::optional<VolumeAtPoint> held_back;
  if (is_served) difference = "the volume has gone on without it";
  try {
    if (!is_served) difference = co_await content_.compare(view, std::nullopt);
    // In a gap, or while a host is awaited, `latest` is from before the log's end. Only an operator may go
    // back to that.
    if (!is_served && difference) {
      const std::optional<VolumeAtPoint> latest = co_await content_.find(view, "latest", patience);
      if (latest && latest->time < view.state.written_at) {
        if (!co_await content_.compare(view, latest)) held_back = latest;
      }
    }
  } catch (const Error& error) {
    if (!is_final(error)) throw;
    if (!difference) difference = error.what();
  }
  if (!difference) co_return;
  if (held_back) {
    throw Error(
        ErrorCode::kUsage,
        "this disk holds `latest`, but that is held back at {}, and lacks what the volume saved until {}\n"
        "Nothing was changed. To go on without those writes, add `--supersede {}`, or copy less with `--from "
        "{}@position:{}`",
        format_time(held_back->time), format_time(view.state.written_at), format_time(view.time),
        replica_.name.text(), held_back->position.value);
  }
  throw Error(
      ErrorCode::kUsage,
      "this disk looks {4}. It is not known as the volume's present one, and is not shown to hold "
      "{0}@latest: {1}\nNothing was changed. If it was restored{5}, {3}. If it has writes that history "
      "lacks, or to go on from it anyway, add "
      "`--supersede {2}`: earlier points stay. Otherwise restore {0}@latest to another disk",
      replica_.name.group, *difference, format_time(view.time),
      claim_ && !has_unused_claim()
          ? "use an empty state directory, since this one has used that `--from` before"
          : fmt::format("add the `--from {}@POINT` that the restore printed", replica_.name.group),
      is_emptied_ ? "empty" : "stale", replica_.terms.fills ? " or is to be filled" : "");
}

Task<> Lineage::confirm() {
  co_await see_if_emptied();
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
  if (replica_.terms.supersedes_until <= note_.clean.in_log) {
    throw Error(ErrorCode::kUsage,
                "this disk is half rolled back, and its volume has left the group since, so that cannot be "
                "finished.\nRestore a point onto it, and then add `--supersede {}`",
                format_time(view.time));
  }
  replica_.give_up_history();
}

}  // namespace varve::splitter
