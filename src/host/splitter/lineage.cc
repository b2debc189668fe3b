#include "host/splitter/lineage.h"

#include "base/util/units.h"
#include "host/splitter/foreign_bytes.h"

namespace varve::splitter {
namespace {

// A write reaches the primary a little before or after the log.
constexpr Duration kTimeSlack = 5s;

constexpr Duration kPatienceWithHistory = 3s;

// As kUnreadable if history does not give it.
Task<uint64_t> checksum_in_history(Replica& replica, const VolumeView& view, Range page) {
  const ReadVolumeRequest request{.group = replica.name.group,
                                  .volume = view.id,
                                  .at = view.position,
                                  .offset = page.offset,
                                  .end = page.end()};
  std::vector<uint8_t> content(page.within({0, view.state.size}).length);
  try {
    const VolumeRuns reply = co_await read_runs(replica.host.cluster, request, kPatienceWithHistory);
    for (const VolumeRun& run : reply.runs) {
      if (run.offset < page.offset || run.offset + run.content.size() > page.offset + content.size())
        co_return kUnreadable;
      std::ranges::copy(run.content.view(), std::span(content).subspan(run.offset - page.offset).begin());
    }
  } catch (const Error&) {
    co_return kUnreadable;
  }
  co_return checksum(ByteView(content));
}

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

// It still holds what its successors have overwritten. A page that they have changed back tells nothing.
Task<bool> is_as_left(Replica& replica, const VolumeView& view, const Succession::Former& former) {
  size_t telling = 0;
  size_t held = 0;
  co_await parallel_for(former.overwritten.size(), former.overwritten.size(), [&](size_t i) -> Task<> {
    const Overwritten& page = former.overwritten[i];
    const bool is_held =
        (co_await replica.primary.checksums(std::vector{page.range})).front() == page.checksum;
    if (is_held && co_await checksum_in_history(replica, view, page.range) == page.checksum) co_return;
    ++telling;
    if (is_held) ++held;
  });
  co_return 2 * held > telling;
}

// It is a former primary, and lacks the writes of its successors. Content alone must not decide: a point from
// after a disk was left has that disk's last writes too, and may lack every sampled one.
Task<bool> was_left_behind(Replica& replica, const VolumeView& view) {
  const Succession& succession = view.state.succession;
  for (const Succession::Former& former : succession.formers) {
    if (former.primary != fingerprint(replica.primary)) continue;
    if (co_await lacks_writes_after(former.until, replica.primary, succession) ||
        co_await is_as_left(replica, view, former))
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

std::optional<Timestamp> on_logs_clock(std::optional<Timestamp> on_host, const VolumeView& view) {
  if (!on_host) return std::nullopt;
  return *on_host + (view.time - runtime().wall_time());
}

// The clocks are compared once, before anything is awaited.
struct Times {
  std::optional<Timestamp> modified;  // A file's.
  std::optional<Timestamp> restored;  // A device's.
};

bool is_written_since_last_splitter(const Times& times, const VolumeView& view) {
  return times.modified > view.state.clean_at + kTimeSlack || times.restored > view.state.clean_at;
}

// A splitter keeps checking the first page of its newest write, so that page has changed since. Any restore
// of an earlier point changes it, and a device may show that in no other way.
Task<bool> lacks_newest_page(Replica& replica, const VolumeView& view) {
  const std::vector<Succession::Mark>& recent = view.state.succession.recent;
  if (recent.empty() || co_await count_lacking(replica.primary, std::vector{recent.back()}) == 0)
    co_return false;
  const Range page{recent.back().range.offset, std::min(recent.back().range.length, kKnownPage)};
  const uint64_t logged = co_await checksum_in_history(replica, view, page);
  const uint64_t held = (co_await replica.primary.checksums(std::vector{page})).front();
  co_return logged != kUnreadable&& held != kUnreadable&& held != logged;
}

// It is the volume's own disk, and nothing shows that more than its state directory has changed.
Task<bool> should_equal_history(Replica& replica, const VolumeView& view, Times times) {
  const VolumeState& volume = view.state;
  if (volume.succession.primary != fingerprint(replica.primary) || volume.phase != VolumePhase::kProtected ||
      volume.size != replica.primary.size() || replica.primary.is_as_restored() ||
      is_written_since_last_splitter(times, view))
    co_return false;
  co_return times.modified || !co_await lacks_newest_page(replica, view);
}

// A file's time can show that it is stale, but not that it is fresh: a touch or a copy renews it.
Task<std::optional<std::string>> why_stale(Replica& replica, const VolumeView& view, Times times,
                                           Duration patience) {
  const Note& note = replica.ledger.note();
  const VolumeState& volume = view.state;
  const bool is_noted = !note.sessions.empty() && !replica.has_another_primary;
  if (is_noted && volume.lineage == 0) co_return std::nullopt;  // Both are of 0.1.0.
  const std::string superseded = fmt::format("another disk has been protected as this volume since, until {}",
                                             format_time(volume.clean_at));
  if (note.lineage != 0 || (is_noted && !note.is_ours(volume.session))) co_return superseded;
  if (const std::optional<Timestamp> modified = times.modified) {
    const bool was_swapped_in_use = note.sighting.traces && note.sighting.traces->is_unnamed;
    if (*modified + (was_swapped_in_use ? 0s : kTimeSlack) < volume.written_at) {
      co_return fmt::format("its file was last changed at {}, and history has writes until {}",
                            format_time(*modified), format_time(volume.written_at));
    }
  }
  const bool is_restored = replica.primary.is_as_restored() || times.restored > volume.written_at;
  if (!is_restored && co_await was_left_behind(replica, view)) co_return superseded;
  if (!is_written_since_last_splitter(times, view) && co_await lacks_last_writes(replica, view, patience))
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
  const Times times{on_logs_clock(replica.modified_at_start, view),
                    on_logs_clock(replica.primary.restored_at(), view)};
  const bool has_consent = replica.host.supersedes_until >= view.state.clean_at;
  if (const auto why = has_consent ? std::nullopt : co_await why_stale(replica, view, times, patience)) {
    throw Error(ErrorCode::kUsage,
                "this disk looks stale: {}. Protecting it would make it {}@latest.\nIf nothing on it is "
                "newer, restore "
                "that, and protect it with an empty --state. If it has writes that history lacks, or to go "
                "on from it "
                "anyway, add `--supersede {}`: earlier points stay",
                *why, replica.name.group, format_time(view.time));
  }
  if (note.lineage != 0) begin_anew(replica);
  if (replica.has_another_primary && co_await should_equal_history(replica, view, times))
    note.uncompared_from = 0;
  note.lineage = runtime().random() | 1;
  note.replaced_lineage = current;
}

}  // namespace varve::splitter
