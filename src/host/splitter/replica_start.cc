// Replica's part that decides at a start whether history still mirrors the primary. It only reads that.
#include "host/splitter/older_note.h"
#include "host/splitter/replica.h"

namespace varve::splitter {
namespace {

// Following the primary erases the trace of a lost write, as overwriting it does. A difference is no such
// trace where the log has a write that may not have reached the primary, or the primary an `early` one.
Task<> keep_for_recheck(Replica& replica, const VolumeView& view, std::span<const Range> ranges,
                        std::span<const Range> early, WriteId acknowledged) {
  if (replica.ledger.dirty().any() || replica.ledger.note().ahead) co_return;  // History differs anyway.
  acknowledged = std::max(acknowledged, replica.ledger.intents().left_acknowledged());
  RangeSet left_out;
  for (const Range& range : view.state.unacknowledged.ranges_after(acknowledged)) left_out.add(range);
  for (const Range& range : early) left_out.add(range);
  std::vector<Overwritten::Sum> wanted;
  for (const Range& range : ranges) {
    for (const Range& part : left_out.gaps_in(range)) wanted.push_back({view.position, part});
    left_out.add(range);
  }
  try {
    co_await replica.ledger.overwritten().add(replica.primary, std::move(wanted));
  } catch (const Error&) {
    replica.ledger.note_lost_sum();
  }
}

}  // namespace

Task<> Replica::open() {
  co_await primary.wait_until_open();
  co_await ledger.load(primary.size());
  if (const Note& noted = ledger.note(); noted.is_part_of_device) {
    ledger.note().is_part_of_device =
        noted.primary == primary.identity() && primary.use_only(noted.resizing_to.value_or(noted.size));
    ledger.resize(primary.size());
  }
  Note& note = ledger.note();
  co_await origin.open();
  if (std::exchange(note.refuted_at, std::nullopt) && note.primary == primary.identity()) {
    note.origin.stage = OriginStage::kRefuted;
    note.origin.disk = origin.disk_id();
  }
  // Beside a `--from`, a `--supersede` is meant for another volume.
  if (const Timestamp earliest = origin.earliest_consent(); earliest != Timestamp{} && !note.origin.is_new &&
                                                            terms.supersedes_until >= earliest &&
                                                            !terms.claim_for(name))
    origin.abandon_check();
  // Release 0.3.0 stored only the first line of an identity.
  if (primary.identity().starts_with(note.primary + '\n')) note.primary = primary.identity();
  if (!note.added_data.empty()) ledger.mark_dirty(note.added_data);
  LastLook look = co_await last_look_.open(host.state, fmt::format("{}@{}.look", name.group, name.volume));
  co_await path.sync();  // What is read from now on must outlast a power cut.
  const Traces traces = (co_await sentry.read_traces()).traces;
  proof_ = co_await Proof::gather(primary, traces, note, ledger.dirty(), std::move(look));
  sentry.pages().inherit(proof_.intact_pages());
  if (const auto verdict = proof_.judge_alone()) {
    carry_out(*verdict);
    if (verdict->objection) note.resizing_to.reset();
  }
  has_another_primary = !proof_.is_same_primary();
  if (has_another_primary) note.lineage = 0;
  note.primary = primary.identity();
  if (note.sighting.traces) note.sighting.traces->subvolume = traces.subvolume;
  note.size = primary.size();
  reconciled_ = reconciled_ || note.stopped || (note.ahead && ledger.dirty().all());
  if (reconciled_) note.is_written_through = true;
}

void Replica::carry_out(const Verdict& verdict) {
  if (verdict.objection) distrust(*verdict.objection);
  if (!verdict.unproven.empty()) ask_for_comparison(verdict.unproven);
}

void Replica::date_outside_change(const VolumeView& view) {
  std::optional<OutsideChange>& change = ledger.note().outside_change;
  if (std::exchange(is_change_undated_, false) && change)
    change = proof_.change_while_away(is_note_outdated_, &view);
}

Task<std::vector<Range>> Replica::judge_primary(const VolumeView& view, Duration patience) {
  was_attached_in_rollback = view.state.rollback.has_value();
  proof_.note_request(asked_at);
  date_outside_change(view);
  if (reconciled_) co_return {};
  Note& note = ledger.note();
  if (!note.is_written_through) {
    co_await take_over_older_note(*this, view, patience);
    co_return {};
  }
  const Unacknowledged& logged = view.state.unacknowledged;
  const WriteId acknowledged = std::max(note.sighting.at.write, logged.reported.write);
  if (acknowledged < logged.forgotten) {
    distrust({"the log has lost count of its last writes"});
    co_return {};
  }
  std::vector<Range> ranges = logged.ranges_after(acknowledged);
  const std::vector<Range> early = ledger.intents().left_early(view.state.last_write);
  if (!early.empty()) proof_.note_early_writes();
  ranges.insert(ranges.begin(), early.begin(), early.end());
  RangeSet in_doubt;
  for (const Range& range : ranges) in_doubt.add(range);
  const Verdict verdict = co_await proof_.judge(primary, ledger.dirty(), view, in_doubt);
  carry_out(verdict);
  date_outside_change(view);
  if (auto& change = note.outside_change; verdict.objection && change)
    change->unseen_since = std::min(change->unseen_since.value_or(Timestamp::max()), proof_.pages_read_at());
  if (note.recheck) {
    const std::vector<Range> ahead = ledger.intents().left_beyond(view.state.last_write);
    co_await keep_for_recheck(*this, view, ahead, early, acknowledged);
    // The tally outlasts a kill, so then it would have shown any acknowledged write that the log lacks.
    const bool is_tallied = proof_.is_same_boot() && logged.reported.write <= note.acknowledged;
    if (!early.empty() && !is_tallied) may_have_hidden_a_loss = true;
    ranges.insert(ranges.begin(), ahead.begin(), ahead.end());
  }
  co_return ranges;
}

}  // namespace varve::splitter
