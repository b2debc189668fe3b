#include "host/splitter/replica.h"

#include <spdlog/spdlog.h>

#include "base/util/names.h"
#include "base/util/units.h"
#include "host/splitter/foreign_bytes.h"

namespace varve::splitter {

namespace {

constexpr int kTriesWhenThinned = 10;
constexpr Duration kPatienceWithStore = 3s;
constexpr Duration kCompareBesideWriter = 10min;

bool has_all_saved(const Note& note, const VolumeView& view) {
  return view.state.session != Session{} && view.state.last_write >= note.acknowledged;
}

Task<bool> store_answers(Host& host, ReadVolumeRequest changes, Duration patience) {
  changes.ranges_only = true;
  changes.end = 1;
  const auto hear_from_another = [&]() -> Task<> {
    co_await host.store_fell_silent.wait();
    throw Error(ErrorCode::kUnavailable, "the store does not answer");
  };
  try {
    co_await race(hear_from_another(), host.read_history(changes, std::min(patience, kPatienceWithStore),
                                                         [](const VolumeRuns&) -> Task<> { co_return; }));
    co_return true;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDamaged) co_return false;
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
  host.store_fell_silent.notify();
  co_return false;
}

}  // namespace

VolumeName VolumeName::parse(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) throw Error(ErrorCode::kUsage, "{:?} is not GROUP/VOLUME", text);
  VolumeName name{std::string(text.substr(0, slash)), std::string(text.substr(slash + 1))};
  check_name("group", name.group);
  check_name("volume", name.volume);
  return name;
}

Replica::Replica(Host& shared, VolumeName of, Primary& on)
    : host(shared),
      name(std::move(of)),
      primary(on),
      ledger(host.state, fmt::format("{}@{}.note", name.group, name.volume), host.volumes),
      sentry(primary),
      path(primary, ledger, sentry) {
  path.note_own_count = [this] {
    return last_look_.record_count(sentry.own_count().sectors(), sentry.own_count().bytes_to_come());
  };
}

Task<> Replica::open() {
  co_await primary.wait_until_open();
  co_await ledger.load(primary.size());
  Note& note = ledger.note();
  if (!note.added_data.empty()) ledger.mark_dirty(note.added_data);
  LastLook look = co_await last_look_.open(host.state, fmt::format("{}@{}.look", name.group, name.volume));
  co_await path.sync();  // A device counts a write only when it leaves the cache.
  const Traces traces = (co_await sentry.read_traces()).traces;
  proof_ = co_await Proof::gather(primary, traces, note, ledger.dirty(), std::move(look));
  sentry.pages().inherit(proof_.intact_pages());
  if (const auto verdict = proof_.judge_alone()) {
    carry_out(*verdict);
    if (verdict->objection) note.resizing_to.reset();
  }
  has_another_primary = note.primary != primary.identity();
  if (has_another_primary) note.lineage = 0;
  note.primary = primary.identity();
  note.size = primary.size();
  note.restored_at = primary.restored_at();
  reconciled_ = reconciled_ || (note.stopped && !note.ahead) || (note.ahead && ledger.dirty().all());
}

void Replica::carry_out(const Verdict& verdict) {
  if (verdict.objection) distrust(*verdict.objection);
  if (!verdict.unproven.empty()) ask_for_comparison(verdict.unproven);
}

void Replica::distrust(Objection why) {
  if (!ledger.dirty().all()) spdlog::info("{} will be copied in full: {}", name.text(), why.text);
  ledger.mark_dirty({0, primary.size()});
  ledger.note().ahead = true;
  ledger.note().found_loss = ledger.note().found_loss || why.shows_loss;
  ledger.note().flushed = {};
  ledger.note().recheck.reset();
  if (why.shows_outside_change) {
    was_changed_while_away = true;
    is_note_outdated_ = is_note_outdated_ || why.outdates_note;
    if (!ledger.note().outside_change || why.outdates_note) {
      ledger.note().outside_change = proof_.change_while_away(is_note_outdated_, nullptr);
      is_change_undated_ = true;
    }
    ledger.note().forget_rollback();
    sentry.pages().forget();
  }
  flushed_.reset();
  reconciled_ = true;
}

void Replica::date_outside_change(const VolumeView& view) {
  std::optional<OutsideChange>& change = ledger.note().outside_change;
  if (std::exchange(is_change_undated_, false) && change)
    change = proof_.change_while_away(is_note_outdated_, &view);
}

void Replica::give_up_history() {
  ledger.mark_dirty({0, primary.size()});
  ledger.note().forget_rollback();
  distrust({});
}

void Replica::ask_for_comparison(std::string_view why) {
  if (ledger.dirty().all()) return;
  Comparison& comparison = ledger.note().comparison;
  if (!comparison.is_asked_for) spdlog::info("{} will be compared with its history: {}", name.text(), why);
  comparison.ask();
  comparison.has_cause = true;
}

Task<> Replica::salvage(const VolumeView& view, Duration patience) {
  const Note& note = ledger.note();
  if (reconciled_ || note.ahead || note.boot == primary.boot() || !log_ends_with_ours(note, view)) co_return;
  co_await reconcile(view, patience);
  co_await path.sync();
}

Task<> Replica::reconcile(const VolumeView& view, Duration patience) {
  was_attached_in_rollback = view.state.rollback.has_value();
  date_outside_change(view);
  if (reconciled_) co_return;
  const Note& note = ledger.note();
  uint64_t changed = 0;
  std::optional<JournalTail> tail;
  try {
    if (!note.ahead && note.resizing_to == view.state.size && primary.size() != view.state.size)
      co_await path.replay({{make_resize(view.state.size)}});
    const ReadVolumeRequest request{.group = name.group,
                                    .volume = view.id,
                                    .since = note.synced.position,
                                    .at = view.position,
                                    .end = primary.size(),
                                    .ranges_only = note.ahead};
    tail = co_await tail_to_prefer(view, request, patience);
    const auto explainer = [&](Position since, std::vector<Range> pages) -> Task<bool> {
      const RangeSet changed = co_await changed_after(since, tail, request, patience);
      co_return std::ranges::none_of(pages, [&](Range page) { return changed.parts_in(page).empty(); });
    };
    Verdict verdict = co_await proof_.judge(view, tail ? tail->since() : request.since, explainer);
    if (verdict.lacks_changes && has_all_saved(note, view) &&
        co_await has_foreign_bytes(tail, request, patience))
      verdict = {kChanged};
    carry_out(verdict);
    date_outside_change(view);
    if (auto& change = ledger.note().outside_change; verdict.objection && change)
      change->unseen_since =
          std::min(change->unseen_since.value_or(Timestamp::max()), proof_.pages_read_at());
    if (verdict.lacks_changes && !co_await has_all_flushed(view, request, patience))
      co_return distrust({"the cluster has lost writes that were flushed", true});
    const auto apply = [&](const VolumeRuns& reply) {
      for (const VolumeRun& run : reply.runs) changed += run.length;
      return roll_forward(reply);
    };
    if (verdict.lacks_changes)
      co_await (tail ? tail->read(apply) : host.read_history(request, patience, apply));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained && error.code() != ErrorCode::kDamaged) throw;
    if (tail) {
      prefers_history_ = true;  // Which has what the journals have just freed.
      throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
    // If the moment of this attachment has been thinned away meanwhile, that of the next one will do.
    if (error.code() == ErrorCode::kNotRetained && ++thinned_ < kTriesWhenThinned)
      throw Error(ErrorCode::kInGap, "{}", error.what());
    if (error.code() == ErrorCode::kDamaged &&
        (!std::exchange(is_history_damaged_, true) || !may_go_on_without(view))) {
      throw Error(ErrorCode::kUnavailable,
                  "its last writes cannot be read back: {}. To serve it without them, add `--supersede {}`",
                  error.what(), format_time(std::chrono::ceil<std::chrono::seconds>(view.state.clean_at)));
    }
    distrust({fmt::format("its last writes cannot be read back: {}", error.what())});
    co_return;
  }
  if (changed > 0 && !note.ahead) spdlog::info("{}: rolled {} forward", name.text(), format_size(changed));
  reconciled_ = true;
}

// A primary that is ahead lacks nothing.
bool Replica::may_go_on_without(const VolumeView& view) const {
  return ledger.note().ahead || host.supersedes_until >= view.state.clean_at;
}

// Nothing if the changes are to come from history.
Task<std::optional<JournalTail>> Replica::tail_to_prefer(const VolumeView& view, ReadVolumeRequest changes,
                                                         Duration patience) {
  const Note& note = ledger.note();
  if (view.state.last_change() <= note.synced.write || !has_all_saved(note, view) || note.resizing_to)
    co_return {};
  const auto survey = [&](Position start, bool if_short) -> Task<std::optional<JournalTail>> {
    try {
      co_return co_await JournalTail::survey(host, view, start, if_short, patience);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kNotRetained) throw;
    }
    co_return {};
  };
  if (!prefers_history_) {
    if (auto tail = co_await survey(note.synced.position, true)) co_return tail;
  }
  if (!is_history_damaged_ && co_await store_answers(host, std::move(changes), patience)) co_return {};
  for (const Position start : proof_.starts()) {
    if (auto tail = co_await survey(start, false)) co_return tail;
  }
  co_return {};
}

Task<RangeSet> Replica::changed_after(Position since, const std::optional<JournalTail>& tail,
                                      ReadVolumeRequest changes, Duration patience) {
  if (tail) co_return tail->changed_after(since);
  RangeSet changed;
  changes.since = since;
  changes.ranges_only = true;
  co_await host.read_history(changes, patience, [&](const VolumeRuns& reply) -> Task<> {
    for (const VolumeRun& run : reply.runs) changed.add({run.offset, run.length});
    co_return;
  });
  co_return changed;
}

Task<bool> Replica::has_foreign_bytes(const std::optional<JournalTail>& tail, ReadVolumeRequest changes,
                                      Duration patience) {
  const Note& note = ledger.note();
  if (note.ahead) co_return false;
  // A shrink that was cut short may have dropped the rest.
  if (note.resizing_to) changes.end = std::min(changes.end, *note.resizing_to);
  const Position floor = proof_.durable_until();
  std::optional<RangeSet> after_floor;
  if (floor > (tail ? tail->since() : changes.since))
    after_floor = co_await changed_after(floor, tail, changes, patience);
  ForeignBytes foreign(*this, changes, floor, std::move(after_floor));
  const auto examine = std::bind_front(&ForeignBytes::examine, &foreign, std::cref(ledger.dirty()));
  co_await (tail ? tail->read(examine) : host.read_history(changes, patience, examine));
  co_return co_await foreign.are_proven();
}

// If not, the primary has all that the log has, and rolling forward would put older bytes over flushed ones.
Task<bool> Replica::has_all_flushed(const VolumeView& view, ReadVolumeRequest changes, Duration patience) {
  const Note& note = ledger.note();
  const bool has_all = has_all_saved(note, view);
  if (has_all || note.flushed <= note.synced.position) co_return true;
  bool has_later = false;
  changes.since = note.flushed;
  changes.ranges_only = true;
  co_await host.read_history(changes, patience, [&](const VolumeRuns& reply) -> Task<> {
    has_later = has_later || (reply.exact && !reply.runs.empty());
    co_return;
  });
  co_return has_later;
}

Task<> Replica::roll_forward(const VolumeRuns& changes) {
  std::vector<Edit> edits;
  for (const VolumeRun& run : changes.runs) {
    const Range range{run.offset, run.length};
    if (ledger.note().ahead) {
      ledger.mark_dirty(range);
      continue;
    }
    // An inexact run may cover bytes that only the primary has. Writes to those were synced.
    for (uint64_t at = range.offset; at < range.end();) {
      const std::optional<Range> dirty = changes.exact ? std::nullopt : ledger.dirty().next(at);
      const Range part = Range::between(at, dirty ? dirty->offset : range.end()).within(range);
      if (!part.empty()) edits.push_back(edit_for(run, part));
      at = dirty ? dirty->end() : range.end();
    }
  }
  if (co_await try_to_replay(edits)) co_return;
  for (const Edit& edit : edits) {
    if (!co_await try_to_replay({edit})) ledger.mark_dirty(changed_by(edit.record));
  }
}

// Within one boot the primary has every acknowledged write, so one that finds no room was refused before.
Task<bool> Replica::try_to_replay(std::vector<Edit> edits) {
  const auto replay = [&]() -> Task<> {
    if (!edits.empty()) co_await path.replay(std::move(edits));
  };
  try {
    co_await replay();
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNoSpace || ledger.note().boot != primary.boot()) throw;
  }
  co_return false;
}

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
    const uint64_t edits = sentry.edits_ended();
    Note& note = ledger.note();
    const CleanCheck began = clean_now();
    Sighting sighting{.at = applied.position != Position{} ? applied : note.synced};
    const bool has_missed_pages = sentry.pages().unreadable().has_value();
    if (!co_await sentry.pages().read_again(primary, sighting.written)) {
      co_await path.sync();  // The kernel may have dropped a write of ours, and this then fails.
      // The last check says nothing of those, so the change may be older.
      if (has_missed_pages) ask_for_comparison("its primary could not be checked for a while");
      admit_outside_write(note.clean.in_log);
    }
    sighting.sampled = sentry.pages().sampled();
    const std::optional<uint64_t> bad = sentry.pages().unreadable();
    note_trouble(Trouble::kBadSector,
                 bad ? fmt::format("its primary cannot be read at offset {}", *bad) : "");
    co_await path.sync(true);
    sentry.note_synced(edits);
    sighting.traces = co_await check_traces();
    if (outside_writes == outside_writes_) {
      note.size = size;
      note.synced = sighting.at;
      note.sighting = std::move(sighting);
      note.clean = began;
      note.boot = primary.boot();
      note.saved_at = began.on_host;
      ++note.checkpoints;
      flushed_.reset();
      sentry.own_pages().forget_versions();
      if (period && period == path.logging_period()) note.ahead = false;
    }
  }
}

bool Replica::is_mirrored() const {
  return path.logging_period() && !ledger.may_be_ahead() && !ledger.dirty().any();
}

Task<> Replica::flush() {
  co_await path.catch_up();
  const uint64_t edits = sentry.edits_ended();
  const uint64_t checkpoints = ledger.note().checkpoints;
  std::optional<Sighting> sighting;
  if (is_mirrored() && edits > flushed_edits_)
    sighting = {.at = path.applied(), .written = sentry.pages().written()};
  co_await path.sync();
  sentry.note_synced(edits);
  if (!sighting || !is_mirrored() || edits <= flushed_edits_ || checkpoints != ledger.note().checkpoints)
    co_return;
  flushed_ = std::move(sighting);
  flushed_edits_ = edits;
  sentry.own_pages().forget_versions();
  co_await last_look_.record_flush(last_look());
}

Task<> Replica::look() {
  const uint64_t outside_writes = outside_writes_;
  const Note& note = ledger.note();
  if (sentry.own_pages().has_edits()) {
    std::vector<Range> known = ranges_of(note.sighting.pages());
    if (flushed_) std::ranges::copy(ranges_of(flushed_->written), std::back_inserter(known));
    co_await sentry.own_pages().read(primary, std::move(known));
  }
  co_await check_traces();
  if (outside_writes != outside_writes_) co_return co_await checkpoint();
  // Until the note has the verdict on this start, the last splitter's look is evidence.
  if (!path.logging_period() && !path.is_alone()) co_return;
  if (!reconciled_ || note.outside_change) co_return;
  last_look_.record(last_look());
}

Task<Traces> Replica::check_traces() {
  const CleanCheck began = clean_now();
  const Sentry::Reading reading = co_await sentry.read_traces();
  if (reading.change == Change::kWritten) {
    const bool is_prompt = reading.is_alarm || reading.traces.modified;
    const CleanCheck& last = is_prompt ? clean_ : ledger.note().clean;
    admit_outside_write(
        last.log_time_of(reading.traces.changed, reading.was_idle && is_prompt ? kBetweenLooks : 0s));
  } else if (reading.change == Change::kUnknown) {
    ask_for_comparison("the metadata of its primary has changed");
  }
  heed_other_programs(reading.traces);
  if (flushed_ && reading.is_steady && sentry.edits_begun() == flushed_edits_)
    flushed_->traces = reading.traces;
  clean_ = began;
  co_return reading.traces;
}

void Replica::heed_other_programs(const Traces& traces) {
  // The application's volume is the file that was opened, so that is the one to go on serving and protecting.
  note_trouble(Trouble::kUnnamed,
               !traces.is_unnamed
                   ? ""
                   : "its file has been removed or replaced, and the earlier one is still served. Before "
                     "the next start, stop the splitter and restore `latest` to that path");
  note_trouble(
      Trouble::kOtherWriter,
      traces.writer == 0
          ? ""
          : fmt::format("process {} has its primary open for writing. Only the export may be written",
                        traces.writer));
  other_writer = traces.writer;
  const bool has_closed = std::exchange(closes_, traces.closes) != traces.closes;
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

void Replica::note_trouble(Trouble kind, std::string text) {
  if (text.empty()) {
    troubles_.erase(kind);
  } else if (std::exchange(troubles_[kind], text) != text) {
    spdlog::error("{}: {}", name.text(), text);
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
  sentry.pages().forget();
  distrust({"another program has written its primary"});
  path.note_outside_write();
  on_outside_write();
}

void Replica::hear_time(Timestamp time) {
  // Any record moves a log on, and one that stands still by a nanosecond each.
  heard_ = {time, now(), heard_ && time - heard_->time < (now() - heard_->at) / 100};
}

CleanCheck Replica::clean_now() const {
  if (!heard_) return {runtime().wall_time()};
  const Duration since = heard_->stands_still ? 0s : now() - heard_->at;
  return {runtime().wall_time(), heard_->time + since, heard_->stands_still};
}

Timestamp Replica::log_time_at(HostTime then) const {
  const CleanCheck time = clean_now();
  return std::min(time.in_log - std::max<Duration>(now() - then.steady, time.on_host - then.wall),
                  then.earlier.log_time_of(then.wall, Duration::max()));
}

LastLook Replica::last_look() const {
  const Note& note = ledger.note();
  LastLook look{note.sessions.back(), note.checkpoints, clean_, flushed_};
  look.own_pages = sentry.own_pages().versions();
  look.sectors = sentry.own_count().sectors();
  look.bytes_to_come = sentry.own_count().bytes_to_come();
  if (is_mirrored()) look.cached = {.at = path.applied(), .written = sentry.pages().written()};
  return look;
}

}  // namespace varve::splitter
