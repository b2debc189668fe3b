#include "host/splitter/proof.h"

#include "host/splitter/own_count.h"

namespace varve::splitter {
namespace {

// How long after its last look a splitter that was killed may still be heard in the log.
constexpr Duration kLastWords = 3s;

// Up to this, the host's clock has only drifted from the log's.
constexpr Duration kDrift = 2s;

// A stop that is no longer than a replacement's leaves nobody the time to write.
constexpr Duration kBriefStop = 10s;

}  // namespace

Task<Proof> Proof::gather(Primary& primary, Traces traces, const Note& note, const DirtyMap& dirty,
                          LastLook look) {
  Proof proof;
  proof.note_ = note;
  proof.traces_ = std::move(traces);
  proof.is_same_primary_ = note.primary == primary.identity();
  // One that has only grown may still lack saved writes. The added room is copied after they are back.
  const bool has_grown = !note.stopped && !note.resizing_to && note.size < primary.size();
  proof.is_same_size_ = note.size == primary.size() || note.resizing_to == primary.size() || has_grown;
  proof.is_same_boot_ = note.boot == primary.boot();
  proof.is_restored_ = primary.is_as_restored() && note.sighting.traces &&
                       note.sighting.traces->modified != proof.traces_.modified;
  const std::optional<Timestamp> restored_at = primary.restored_at();
  if (restored_at != note.restored_at && restored_at > note.saved_at) proof.is_restored_ = true;
  const bool is_look_newer = note.is_ours(look.session) && look.checkpoint >= note.checkpoints;
  // A later start that has attached may have rolled forward, which no look counts.
  proof.may_be_rewritten_ =
      is_look_newer && look.session == note.sessions.back() && proof.is_counted_as_rewritten(look);
  if (is_look_newer) proof.own_pages_ = std::move(look.own_pages);
  proof.clean_ = is_look_newer ? look.clean : note.clean;
  if (is_look_newer && look.cached && proof.is_same_boot_ && !note.stopped && !note.ahead)
    proof.cached_ = co_await proof.examine(primary, std::move(*look.cached), dirty);
  proof.checkpoint_ = co_await proof.examine(primary, note.sighting, dirty);
  if (is_look_newer && look.flushed && !note.stopped)
    proof.flush_ = co_await proof.examine(primary, std::move(*look.flushed), dirty);
  co_return proof;
}

Task<Proof::Exhibit> Proof::examine(Primary& primary, Sighting sighting, const DirtyMap& dirty) {
  Exhibit exhibit{std::move(sighting)};
  if (note_.resizing_to) co_return exhibit;
  const std::vector<Page> pages = exhibit.sighting.pages();
  const std::vector<uint64_t> checksums = co_await primary.checksums(ranges_of(pages));
  intact_.clear();
  for (size_t i = 0; i < pages.size(); ++i) {
    if (checksums[i] == kUnreadable || pages[i].checksum == kUnreadable) continue;
    if (checksums[i] == pages[i].checksum) {
      if (i < exhibit.sighting.written.size()) intact_.push_back(pages[i]);
    } else if (const bool was_written_alone = note_.ahead && !note_.stopped && dirty.touches(pages[i].range);
               !was_written_alone) {
      exhibit.changed_pages.push_back(pages[i].range);
      if (std::ranges::count(own_pages_, Page{pages[i].range, checksums[i]}) == 0)
        exhibit.unowned_pages.push_back(pages[i].range);
    }
  }
  co_return exhibit;
}

// A device does not count what reaches its bytes through the disk under it, or from another machine.
Verdict Proof::verdict_of(Change change, bool lacks_changes) const {
  if (change == Change::kWritten) return {kChanged};
  const bool may_be_uncounted =
      !traces_.modified &&
      (runtime().wall_time() - clean_.on_host > kBriefStop ||
       traces_.disk_sectors != checkpoint_.sighting.traces.value_or(Traces{}).disk_sectors);
  const bool is_proven = change == Change::kNone && !may_be_uncounted;
  return {.unproven = is_proven ? "" : "nothing proves that nobody else wrote its primary",
          .lacks_changes = lacks_changes};
}

std::optional<Verdict> Proof::judge_alone() const {
  if (note_.primary.empty()) return Verdict{Objection{"this host has not protected it before"}};
  if (!is_same_primary_)
    return Verdict{Objection{"its primary is another file or device than before", false, true}};
  if (!is_same_size_) return Verdict{Objection{"its primary was resized while no splitter ran", false, true}};
  if (is_restored_) return Verdict{kChanged};
  if (!note_.stopped) return std::nullopt;
  const Change change = change_between(checkpoint_.sighting.traces.value_or(Traces{}), traces_);
  return verdict_of(checkpoint_.changed_pages.empty() ? change : Change::kWritten, note_.ahead);
}

// The last look is none of them: a cache can be lost within one boot, and a sample of it proves too little.
std::vector<Position> Proof::starts() const {
  std::vector<Position> places{note_.synced.position};
  if (!note_.ahead && durable_until() > places.back()) places.push_back(durable_until());
  return places;
}

Task<Verdict> Proof::judge(const VolumeView& view, Position start, Explainer is_explained) const {
  const WriteId last_change = view.state.last_change();
  bool lacks_changes = last_change > note_.synced.write;
  if (note_.stopped) co_return Verdict{.lacks_changes = lacks_changes};  // judge_alone() has said the rest.

  const Change change = judge_traces(view);
  if (change == Change::kWritten) co_return Verdict{kChanged};
  // What was not flushed may be missing for no one's fault, so it counts only if a restore is likelier.
  const bool trusts_cache = cached_ && may_be_rewritten_;
  const bool has_log_lost_writes = view.state.last_write < note_.acknowledged;
  for (const Exhibit* exhibit :
       {trusts_cache ? &*cached_ : nullptr, flush_ ? &*flush_ : nullptr, &checkpoint_}) {
    if (exhibit == nullptr || exhibit->sighting.at.position < start) continue;
    const std::vector<Range>& pages = has_log_lost_writes ? exhibit->unowned_pages : exhibit->changed_pages;
    const Watermark& at = exhibit->sighting.at;
    if (!pages.empty() && (last_change <= at.write || !co_await is_explained(at.position, pages)))
      co_return Verdict{kChanged};
  }
  if (flush_ && !note_.ahead && last_change <= flush_->sighting.at.write) lacks_changes = false;
  co_return verdict_of(change, lacks_changes);
}

// For a restore that has left no mark: most write or discard every sector of a device. But so may a splitter,
// whose writes count even if they fail. Its look lags them by up to a quarter of the size, and as much again
// is slack.
bool Proof::is_counted_as_rewritten(const LastLook& look) const {
  const Traces before = note_.sighting.traces.value_or(Traces{});
  if (traces_.counter.empty() || traces_.counter != before.counter) return false;
  const uint64_t least = std::max(note_.size, look.bytes_to_come + (note_.size / 2));
  return traces_.sectors >= look.sectors.value_or(before.sectors) + (least / kCountedSector);
}

// The traces of our own writes hide anyone else's, unless the splitter read them after its last.
Change Proof::judge_traces(const VolumeView& view) const {
  const auto is_last = [&](const Sighting& sighting) {
    return sighting.traces && !note_.ahead && !note_.resizing_to &&
           view.state.last_change() <= sighting.at.write;
  };
  if (is_last(checkpoint_.sighting)) return change_between(*checkpoint_.sighting.traces, traces_);
  if (flush_ && is_last(flush_->sighting)) {
    // A flush does not sync a file's times, so a power cut may have taken them back.
    const Traces& seen = *flush_->sighting.traces;
    const Change change = change_between(seen, traces_);
    if (change == Change::kNone || (is_same_boot_ && traces_.modified >= seen.modified)) return change;
  }
  return is_modified_late(view) ? Change::kWritten : Change::kUnknown;
}

// No splitter writes on an old note, unless it cannot save one, and then the log hears it. That is told by
// the host's clock, so it holds only if that has not jumped.
bool Proof::is_modified_late(const VolumeView& view) const {
  const Timestamp time = runtime().wall_time();
  if (!traces_.modified || clock_jump(view) > kNoteLasts) return false;
  const Timestamp last_heard = time - (view.time - view.state.clean_at);
  return *traces_.modified > std::max({note_.saved_at, clean_.on_host, last_heard}) + 2 * kNoteLasts &&
         *traces_.modified < time + kNoteLasts;
}

// Of the host's clock against the log's, since the last look.
Duration Proof::clock_jump(const VolumeView& view) const {
  if (clean_.in_log == Timestamp{}) return {};
  return std::chrono::abs((runtime().wall_time() - clean_.on_host) - (view.time - clean_.in_log));
}

// The file's change time on the log's clock, unless that may be a splitter's work or has gone back.
std::optional<Timestamp> Proof::changed_at(bool is_note_outdated, const VolumeView* view) const {
  if (!is_same_primary_ || !traces_.changed || clean_.in_log == Timestamp{}) return std::nullopt;
  if (view != nullptr && clock_jump(*view) > kDrift) return std::nullopt;
  const Timestamp time = clean_.log_time_of(traces_.changed, Duration::max());
  if (view != nullptr && time > view->state.clean_at + kLastWords) return time;
  const Sighting& seen = flush_ ? flush_->sighting : checkpoint_.sighting;
  const bool is_later = traces_.changed > seen.traces.value_or(Traces{}).changed &&
                        traces_.changed >= clean_.on_host - kBetweenLooks;
  const bool was_idle = note_.stopped || (view != nullptr && judge_traces(*view) == Change::kWritten);
  return is_later && was_idle && !is_note_outdated ? std::optional(time) : std::nullopt;
}

// While no splitter runs, history has every saved write. So moments are taken back only from when the primary
// is known to have differed, and earlier ones are suspect. But the later sessions of an outdated note may
// have written alone, if the log had given them leave.
OutsideChange Proof::change_while_away(bool is_note_outdated, const VolumeView* view) const {
  if (is_note_outdated && (view == nullptr || view->state.may_start_alone || view->state.vouched_until)) {
    return {clean_.in_log, true};
  }
  // The change may be the work of a start that the log never heard of, and that the note has forgotten.
  if (view != nullptr && is_same_primary_ && view->state.may_start_alone && !view->state.given_up)
    return {clean_.in_log, true};
  Timestamp seen = clean_.in_log;
  if (view != nullptr && (view->state.clean_at > seen || clock_jump(*view) > kDrift))
    seen = view->state.clean_at;
  return {changed_at(is_note_outdated, view).value_or(Timestamp::max()), true, seen};
}

// This process has the lock on that splitter's primary. A clone of a host's memory would seem to have it too,
// but not once the original has run on.
bool Proof::is_last_splitter_dead(const VolumeView& view) const {
  return note_.is_ours(view.state.session) && is_same_primary_ && is_same_boot_ &&
         view.state.clean_at <= clean_.in_log + kLastWords;
}

}  // namespace varve::splitter
