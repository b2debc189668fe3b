#include "host/splitter/lineage.h"

#include "base/util/units.h"
#include "host/splitter/foreign_bytes.h"

namespace varve::splitter {
namespace {

// A write reaches the primary a little before or after the log.
constexpr Duration kTimeSlack = 5s;

Task<size_t> count_lacking(Primary& primary, std::vector<Succession::Mark> marks) {
  size_t lacking = 0;
  for (const Succession::Mark& mark : marks) {
    if ((co_await primary.checksums(std::vector{mark.range})).front() != mark.checksum) ++lacking;
  }
  co_return lacking;
}

// A disk that has been restored or filled has most of them, even after some use.
Task<bool> lacks_writes_after(Position position, Primary& primary, const Succession& succession) {
  const std::vector<Succession::Mark> marks = succession.marks_after(position);
  co_return 2 * co_await count_lacking(primary, marks) > marks.size();
}

// It is a former primary, and lacks the writes of its successors. Content alone must not decide: a point from
// after a disk was left has that disk's last writes too, and may lack every sampled one.
Task<bool> was_left_behind(Primary& primary, const Succession& succession) {
  for (const Succession::Former& former : succession.formers) {
    if (former.primary == fingerprint(primary) &&
        co_await lacks_writes_after(former.until, primary, succession))
      co_return true;
  }
  co_return false;
}

// Without its note, nothing tells a power cut's work from a restore's, so it is not rolled forward. One
// with bytes that the log has not had there since is no power cut's work: it was restored, or used without
// the log.
Task<bool> lacks_last_writes(Replica& replica, const VolumeView& view, Duration patience) {
  const VolumeState& volume = view.state;
  if (!volume.attached || volume.succession.primary != fingerprint(replica.primary)) co_return false;
  const ReadVolumeRequest request{.group = replica.name.group,
                                  .volume = view.id,
                                  .since = volume.synced != Position{} ? volume.synced : volume.session_began,
                                  .at = view.position,
                                  .end = replica.primary.size()};
  const DirtyMap nothing(0, 1, 1);
  ForeignBytes foreign(replica, request, request.since, std::nullopt);
  bool lacks = false;
  try {
    co_await replica.host.read_history(request, patience, [&](const VolumeRuns& changes) -> Task<> {
      lacks = lacks || !(co_await find_lacking(replica.primary, nothing, changes)).empty();
      co_await foreign.examine(nothing, changes);
    });
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kUnavailable) throw;
    lacks = true;
  }
  co_return lacks && !co_await foreign.are_proven();
}

// On the log's clock.
std::optional<Timestamp> modified_at(const Replica& replica, const VolumeView& view) {
  if (!replica.modified_at_start) return std::nullopt;
  return *replica.modified_at_start + (view.time - runtime().wall_time());
}

bool is_written_since_last_splitter(const Replica& replica, const VolumeView& view) {
  return modified_at(replica, view) > view.state.clean_at + kTimeSlack;
}

// It is the volume's own disk, and nothing shows that more than its state directory has changed.
bool should_equal_history(const Replica& replica, const VolumeView& view) {
  const VolumeState& volume = view.state;
  return volume.succession.primary == fingerprint(replica.primary) &&
         volume.phase == VolumePhase::kProtected && volume.size == replica.primary.size() &&
         !is_written_since_last_splitter(replica, view);
}

// A file's time can show that it is stale, but not that it is fresh: a touch or a copy renews it.
Task<std::optional<std::string>> why_stale(Replica& replica, const VolumeView& view, Duration patience) {
  const Note& note = replica.ledger.note();
  const VolumeState& volume = view.state;
  const bool is_noted = !note.sessions.empty() && !replica.has_another_primary;
  if (is_noted && volume.lineage == 0) co_return std::nullopt;  // Both are of 0.1.0.
  const std::string superseded = fmt::format("another disk has been protected as this volume since, until {}",
                                             format_time(volume.clean_at));
  if (note.lineage != 0 || (is_noted && !note.is_ours(volume.session))) co_return superseded;
  if (const std::optional<Timestamp> modified = modified_at(replica, view)) {
    const bool was_swapped_in_use = note.sighting.traces && note.sighting.traces->is_unnamed;
    if (*modified + (was_swapped_in_use ? 0s : kTimeSlack) < volume.written_at) {
      co_return fmt::format("its file was last changed at {}, and history has writes until {}",
                            format_time(*modified), format_time(volume.written_at));
    }
  }
  if (!replica.primary.is_as_restored() && co_await was_left_behind(replica.primary, volume.succession))
    co_return superseded;
  if (!is_written_since_last_splitter(replica, view) && co_await lacks_last_writes(replica, view, patience))
    co_return "it lacks some of its last saved writes, and its state directory is gone";
  co_return std::nullopt;
}

// What became of this disk casts no doubt on the other's history, so the gap begins only now.
void begin_anew(Replica& replica) {
  replica.give_up_history();
  Note& note = replica.ledger.note();
  note.synced.position = {};
  note.outside_change.reset();
  note.found_loss = note.started_alone = false;
}

// Its target can be reached only through the volume that it was.
void refuse_half_a_rollback(Replica& replica, const VolumeView& view) {
  const Note& note = replica.ledger.note();
  const auto is_of_another = [&](const RollbackPromise& promise) { return promise.volume != view.id; };
  if (!note.rolling_back_to || (view.id != VolumeId{} && view.group.id == note.group &&
                                std::ranges::none_of(note.rollback_promises, is_of_another))) {
    return;
  }
  if (replica.host.supersedes_until <= note.clean.in_log) {
    throw Error(ErrorCode::kUsage,
                "this disk is half rolled back, and its volume has left the group since, so that cannot be "
                "finished.\nRestore a point onto it, and then add `--supersede {}`",
                format_time(view.time));
  }
  replica.give_up_history();
}

}  // namespace

Task<> claim_lineage(Replica& replica, const VolumeView& view, Duration patience) {
  Note& note = replica.ledger.note();
  refuse_half_a_rollback(replica, view);
  const uint64_t current = view.state.lineage;
  if (note.lineage != 0 && (current == 0 || current == note.lineage || current == note.replaced_lineage))
    co_return;
  const bool has_consent = replica.host.supersedes_until >= view.state.clean_at;
  if (const auto why = has_consent ? std::nullopt : co_await why_stale(replica, view, patience)) {
    throw Error(ErrorCode::kUsage,
                "this disk looks stale: {}. Protecting it would make it {}@latest.\nIf nothing on it is "
                "newer, restore "
                "that, and protect it with an empty --state. If it has writes that history lacks, or to go "
                "on from it "
                "anyway, add `--supersede {}`: earlier points stay",
                *why, replica.name.group, format_time(view.time));
  }
  if (note.lineage != 0) begin_anew(replica);
  if (replica.has_another_primary && !replica.primary.is_as_restored() && should_equal_history(replica, view))
    note.uncompared_from = 0;
  note.lineage = runtime().random() | 1;
  note.replaced_lineage = current;
}

}  // namespace varve::splitter
