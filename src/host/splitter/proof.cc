#include "host/splitter/proof.h"

namespace varve::splitter {
namespace {

// How long after its last look a splitter that was killed may still be heard in the log.
constexpr Duration kLastWords = 3s;

// Up to this, the host's clock has only drifted from the log's.
constexpr Duration kDrift = 2s;

// A stop that is no longer than a replacement's leaves nobody the time to write.
constexpr Duration kBriefStop = 10s;

// FAT's two seconds, and one for a file server's clock.
constexpr Duration kCoarsestTick = 3s;

}  // namespace

Task<Proof> Proof::gather(Primary& primary, Traces traces, const Note& note, const DirtyMap& dirty,
                          LastLook look) {
  Proof proof;
  proof.note_ = note;
  proof.traces_ = std::move(traces);
  const uint64_t subvolume = note.sighting.traces.value_or(Traces{}).subvolume;
  proof.is_same_primary_ =
      note.primary == primary.identity() && (subvolume == 0 || subvolume == proof.traces_.subvolume);
  // Of one that has only grown, the added room is all that must be copied.
  // A device may have grown while it was served, and its marks vouch for one that is half filled.
  const bool may_grow =
      !note.stopped || (!primary.can_shrink() && note.origin.stage == OriginStage::kFilling);
  const bool has_grown = may_grow && !note.resizing_to && note.size < primary.size();
  proof.is_same_size_ = note.size == primary.size() || note.resizing_to == primary.size() || has_grown;
  proof.is_same_boot_ = note.boot == primary.boot();
  if (note.is_ours(look.session) && look.checkpoint >= note.checkpoints) proof.look_ = std::move(look);
  proof.clean_ = proof.look_.session != Session{} ? proof.look_.clean : note.clean;
  if (note.resizing_to) co_return proof;
  const std::vector<Page> pages = note.sighting.pages();
  const std::vector<uint64_t> checksums = co_await primary.checksums(ranges_of(pages));
  for (size_t i = 0; i < pages.size(); ++i) {
    if (checksums[i] == kUnreadable || pages[i].checksum == kUnreadable) continue;
    if (checksums[i] == pages[i].checksum) {
      if (i < note.sighting.written.size()) proof.intact_.push_back(pages[i]);
    } else if (const bool was_written_alone = note.ahead && !note.stopped && dirty.touches(pages[i].range);
               !was_written_alone) {
      proof.changed_pages_.push_back(pages[i].range);
    }
  }
  co_return proof;
}

// A device does not count what reaches its bytes through the disk under it, or from another machine.
Verdict Proof::verdict_of(Change change) const {
  if (change == Change::kWritten) return {kChanged};
  const bool may_be_uncounted =
      !traces_.modified && (runtime().wall_time() - clean_.on_host > kBriefStop ||
                            traces_.disk_sectors != note_.sighting.traces.value_or(Traces{}).disk_sectors);
  // Nor does a file's time move within one tick of a clock that counts whole seconds.
  const bool may_share_a_tick = traces_.changed && traces_.changed->time_since_epoch() % 1s == 0s &&
                                clean_.on_host < *traces_.changed + kCoarsestTick;
  const bool is_proven = change == Change::kNone && !may_be_uncounted && !may_share_a_tick;
  return {.unproven = is_proven ? "" : "nothing proves that nobody else wrote its primary"};
}

std::optional<Verdict> Proof::judge_alone() const {
  if (note_.primary.empty()) return Verdict{Objection{"this host has not protected it before"}};
  if (!is_same_primary_)
    return Verdict{Objection{"its primary is another file or device than before", false, true}};
  if (!is_same_size_) return Verdict{Objection{"its primary was resized while no splitter ran", false, true}};
  if (!note_.stopped) return std::nullopt;
  const Change change = change_between(note_.sighting.traces.value_or(Traces{}), traces_);
  return verdict_of(changed_pages_.empty() ? change : Change::kWritten);
}

Task<Verdict> Proof::judge(Primary& primary, const DirtyMap& dirty, const VolumeView& view,
                           const RangeSet& in_doubt) const {
  const Acknowledged& reported = view.state.unacknowledged.reported;
  const auto is_known = [&](Range page) { return in_doubt.parts_in(page).empty(); };
  // If the state directory lags, the log has forgotten the ranges that would explain its pages.
  if (reported.write <= note_.sighting.at.write && std::ranges::any_of(changed_pages_, is_known))
    co_return Verdict{kChanged};
  if (!reported.page.empty() && is_known(reported.page) && !note_.resizing_to) {
    const uint64_t checksum = (co_await primary.checksums(std::vector{reported.page})).front();
    if (checksum != reported.checksum && checksum != kUnreadable && !dirty.touches(reported.page))
      co_return Verdict{kChanged};
  }
  co_return verdict_of(judge_traces(view));
}

// The traces of our own writes hide anyone else's, unless the splitter read them after its last.
Change Proof::judge_traces(const VolumeView& view) const {
  const auto is_last = [&](const std::optional<Traces>& traces, WriteId write) {
    return traces && !note_.ahead && !note_.resizing_to && note_.origin.stage != OriginStage::kFilling &&
           !has_early_writes_ && view.state.last_change() <= write;
  };
  if (is_last(note_.sighting.traces, note_.synced.write))
    return change_between(*note_.sighting.traces, traces_);
  if (is_last(look_.traces, look_.write)) {
    // Only a checkpoint syncs a file's times, so a power cut may have taken them back.
    const Change change = change_between(*look_.traces, traces_);
    if (change == Change::kNone || (is_same_boot_ && traces_.modified >= look_.traces->modified))
      return change;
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

// Of the host's clock against the log's, since the last look. A slow answer is none.
Duration Proof::clock_jump(const VolumeView& view) const {
  if (clean_.in_log == Timestamp{}) return {};
  const Timestamp expected = clean_.on_host + (view.time - clean_.in_log);
  return std::max({Duration{}, asked_at_ - expected, expected - runtime().wall_time()});
}

// The file's change time on the log's clock, unless that may be a splitter's work or has gone back.
std::optional<Timestamp> Proof::changed_at(bool is_note_outdated, const VolumeView* view) const {
  if (!is_same_primary_ || !traces_.changed || clean_.in_log == Timestamp{}) return std::nullopt;
  if (view != nullptr && clock_jump(*view) > kDrift) return std::nullopt;
  const Timestamp time = clean_.log_time_of(traces_.changed, Duration::max());
  if (view != nullptr && time > view->state.clean_at + kLastWords) return time;
  const Traces seen = look_.traces.value_or(note_.sighting.traces.value_or(Traces{}));
  const bool is_later = traces_.changed > seen.changed && traces_.changed >= clean_.on_host - kBetweenLooks;
  const bool was_idle = note_.stopped || (view != nullptr && judge_traces(*view) == Change::kWritten);
  return is_later && was_idle && !is_note_outdated ? std::optional(time) : std::nullopt;
}

// While no splitter runs, history has every saved write. So moments are taken back only from when the primary
// is known to have differed, and earlier ones are suspect. But the later sessions of an outdated note may
// have written alone, if the log had given them leave. A hold on a volume that may bypass is no such leave.
OutsideChange Proof::change_while_away(bool is_note_outdated, const VolumeView* view) const {
  if (is_note_outdated && (view == nullptr || view->state.may_start_alone ||
                           (view->state.vouched_until && !view->state.may_bypass))) {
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
