// Replica's part that watches a served primary for other programs' writes, and notes what it has seen.
#include <spdlog/spdlog.h>

#include "host/splitter/replica.h"

namespace varve::splitter {
namespace {

constexpr Duration kCompareBesideWriter = 10min;

}  // namespace

Task<> Replica::checkpoint() {
  co_await take_stock();
  try {
    co_await ledger.save();
  } catch (const Error& error) {
    note_trouble(Trouble::kState, fmt::format("its state directory takes no writes: {}", error.what()));
    throw;
  }
  note_trouble(Trouble::kState, "");
}

Task<> Replica::take_stock() {
  const auto turn = co_await checkpointing_.acquire();
  if (reconciled_) {
    const Watermark applied = path.applied();
    const std::optional<uint64_t> period = path.logging_period();
    const uint64_t size = primary.size();
    const uint64_t outside_writes = outside_writes_;
    Note& note = ledger.note();
    const CleanCheck began = clean_now();
    Sighting sighting{.at = applied.position != Position{} ? applied : note.synced};
    const bool has_missed_pages = sentry.pages().unreadable().has_value();
    if (!co_await sentry.pages().read_again(primary, sighting.written)) {
      // The last check says nothing of those, so the change may be older.
      if (has_missed_pages) ask_for_comparison("its primary could not be checked for a while");
      admit_outside_write(note.clean.in_log);
    }
    sighting.sampled = sentry.pages().sampled();
    const std::optional<uint64_t> bad = sentry.pages().unreadable();
    note_trouble(Trouble::kBadSector,
                 bad ? fmt::format("its primary cannot be read at offset {}", *bad) : "");
    co_await path.sync();  // For a file's times.
    sighting.traces = co_await check_traces();
    if (outside_writes == outside_writes_) {
      note.size = size;
      note.synced = sighting.at;
      note.sighting = std::move(sighting);
      note.clean = began;
      note.boot = primary.boot();
      note.saved_at = began.on_host;
      note.is_written_through = true;
      ++note.checkpoints;
      if (period && period == path.logging_period()) note.ahead = false;
    }
  }
}

Task<> Replica::look() {
  const uint64_t outside_writes = outside_writes_;
  const Note& note = ledger.note();
  const WriteId write = path.applied().write;
  const bool was_idle = path.logging_period() && path.is_idle();
  const Traces traces = co_await check_traces();
  if (outside_writes != outside_writes_) co_return co_await checkpoint();
  // Until the note has the verdict on this start, the last splitter's look is evidence.
  if (!path.logging_period() && !path.is_alone()) co_return;
  if (!reconciled_ || note.outside_change) co_return;
  last_look_.record({note.sessions.back(), note.checkpoints, clean_,
                     was_idle ? std::optional(traces) : std::nullopt, write});
}

Task<Traces> Replica::check_traces() {
  const CleanCheck began = clean_now();
  const Instant asked = now();
  const Sentry::Reading reading = co_await sentry.read_traces();
  if (reading.change == Change::kWritten) {
    const bool is_prompt = reading.is_alarm || reading.traces.modified;
    const CleanCheck& last = is_prompt ? clean_ : ledger.note().clean;
    admit_outside_write(
        last.log_time_of(reading.traces.changed, reading.was_idle && is_prompt ? kBetweenLooks : 0s));
  } else if (reading.change == Change::kUnknown) {
    ask_for_comparison("the metadata of its primary has changed");
  }
  heed_other_programs(reading.traces, asked);
  clean_ = began;
  co_return reading.traces;
}

void Replica::heed_other_programs(const Traces& traces, Instant asked) {
  // The application's volume is the file that was opened, so that is the one to go on serving and protecting.
  note_trouble(Trouble::kUnnamed, !traces.is_unnamed
                                      ? ""
                                      : "its file has been removed or replaced, and the earlier one is still "
                                        "served. It goes when the splitter stops, so stop that only while "
                                        "the group is protected. Then restore `latest` to that path");
  note_trouble(
      Trouble::kOtherWriter,
      traces.writer == 0
          ? ""
          : fmt::format("process {} has its primary open for writing. Only the export may be written",
                        traces.writer));
  other_writer = traces.writer;
  const bool has_closed = std::exchange(closes_, traces.closes) != traces.closes;
  // What it writes through a mapping leaves no trace, and may be gone before any comparison.
  if (has_closed || traces.writer != 0)
    shared = Shared{std::min(shared ? shared->from : asked, asked - traces.open_for), now()};
  if (!has_closed && (traces.writer == 0 || now() < next_comparison_)) return;
  next_comparison_ = now() + kCompareBesideWriter;
  // One that is under way goes on, or a program that keeps coming back would let none end.
  Comparison& comparison = ledger.note().comparison;
  if (comparison.began) {
    comparison.is_due_again = comparison.has_cause = true;
  } else {
    ask_for_comparison("another program has opened its primary for writing");
  }
}

void Replica::admit_outside_write(Timestamp after) {
  Note& note = ledger.note();
  if (!note.outside_change) {
    spdlog::error("{}: another program has written its primary. Only the export may be written", name.text());
    const bool is_timed = reconciled_ && after != Timestamp{};
    note.outside_change = is_timed ? OutsideChange{.after = after,
                                                   .may_precede_silence = true,
                                                   .is_counted_on = !clean_.stands_still}
                                   : proof_.change_while_away(false, nullptr);
  }
  ++outside_writes_;
  origin.look_before_filling();
  sentry.pages().forget();
  distrust({"another program has written its primary"});
  path.note_outside_write();
  on_outside_write();
}

}  // namespace varve::splitter
