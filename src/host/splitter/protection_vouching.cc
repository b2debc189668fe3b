// Protection's part that keeps telling the log that nothing was written without it, here or by another
// program.
#include <spdlog/spdlog.h>

#include "host/splitter/bypass_marks.h"
#include "host/splitter/protection.h"

namespace varve::splitter {
namespace {

constexpr Duration kAskPolicyEvery = 2s;
constexpr Duration kPromiseLasts = 10s;

// If the log's clock gains more than this on the host's between two vouches, the host has stood still.
constexpr Duration kStandstill = 500ms;

// The log hears of a clean check this often, and sooner when the state directory has noted more.
constexpr Duration kReportCheckEvery = 1s;

// A host looks at no more primaries than this in one kBetweenLooks, but at each within kLongestBetweenLooks.
constexpr size_t kLooksAtOnce = 32;
constexpr Duration kLongestBetweenLooks = 2s;

}  // namespace

void Protection::begin_looking() {
  budget_.spawn(
      repeat("checking the primary of " + replica_.name.text(), 1s, [this] { return keep_looking(); }));
}

// Returns once the volume has gone alone.
Task<> Protection::stay() {
  Scope vouching;
  for (Instant vouched = now(); replica_.path.logging_period(); co_await glance()) {
    if (const auto& failure = log_->failure()) throw Error(*failure);
    note_acknowledged();
    const WriteReply& progress = log_->progress();
    const bool is_due = progress.on_overload == OverloadPolicy::kGap ? now() - vouched >= kVouchEvery
                                                                     : promised_.until.has_value();
    const bool has_rechecked = promised_.rechecks && !note_.recheck;
    const bool changes_bypass = can_ask_to_bypass(progress) != promised_.may_bypass_after.has_value();
    if ((is_due || progress.doubted || has_rechecked || changes_bypass) && vouching.size() == 0) {
      vouched = now();
      vouching.spawn(deliver(vouch(), Promise<>()));  // If it fails, it is due again.
    }
  }
}

// A write that waits holds up the news of a change of policy, and the vouch that would take it up. So
// that goes to etcd, unless an unsaved vouch could undo it later. Then a new attachment vouches first.
Task<> Protection::until_allowed_to_go_alone() {
  while (true) {
    co_await sleep_for(replica_.host.cluster.beat().until_next(kAskPolicyEvery));
    const auto waited = [this] { return now() - replica_.path.waiting_since().value_or(now()); };
    if (note_.max_stall || waited() < kAskPolicyEvery || now() < stays_until_) continue;
    try {
      if (withdrawn_at_ < now()) {
        co_await vouch_in_etcd();
        continue;
      }
      const GroupPolicy policy =
          (co_await replica_.host.cluster.locate(replica_.name.group, kPatience)).group.policy;
      if (policy.on_overload == OverloadPolicy::kGap && waited() >= policy.max_stall && !note_.max_stall)
        co_return;
    } catch (const Error& error) {
      spdlog::debug("{}: asking for the policy: {}", replica_.name.text(), error.what());
    }
  }
}

Task<> Protection::vouch_in_etcd() {
  const Instant asked = now();
  NoteVouchRequest request = log_->vouch_for_etcd();
  request.waited = asked - replica_.path.waiting_since().value_or(asked);
  const std::optional<SavedVouch> saved =
      co_await replica_.host.cluster.call_any_able(request, kPatience, Lane::kControl);
  if (!saved || withdrawn_at_ >= asked || now() < stays_until_) co_return;
  note_.max_stall = saved->max_stall;
  if (history_ == History::kWhole && !has_to_copy()) replica_.vouched_in_etcd = saved->until;
  co_await replica_.ledger.save();
}

// A vouch in etcd ends no doubt, as nobody has compared it with the log. Attaching has done that. But if the
// log takes a later moment for vouched, the host was given up, and may have been alone by then.
bool Protection::can_end_doubt_before_gap(const VolumeState& volume) const {
  return replica_.path.is_alone() && volume.doubt != Doubt::kNone && volume.vouched_until &&
         volume.vouched_until <= replica_.vouched_in_etcd;
}

// Without this, the gap for what it wrote alone would begin where the doubt did.
Task<> Protection::repeat_vouch_of_etcd() {
  co_await log_->keep_epoch();
  const Vouch promise{replica_.vouched_in_etcd, note_.recheck.has_value(), was_away_ || has_stood_still()};
  if (promise.until) log_->append(make_record(RecordKind::kVouch, encode(promise)));
}

// The note may allow going alone only while the log knows of it: so from after a vouch that says so is
// saved, until before one that takes it back is sent.
Task<> Protection::vouch() {
  const WriteReply progress = log_->progress();
  const bool may_go_alone = progress.on_overload == OverloadPolicy::kGap && now() >= stays_until_;
  if (!may_go_alone) note_.max_stall.reset();
  if (!may_go_alone) withdrawn_at_ = Instant::max();
  const bool asks_to_bypass = can_ask_to_bypass(progress);
  if (!asks_to_bypass) note_.may_bypass = false;
  const uint64_t reported = unreported_bypass().value_or(UnreportedBypass{}).id;
  if (!may_go_alone && replica_.ledger.may_allow_going_alone()) co_await replica_.ledger.save();
  co_await log_->keep_epoch();
  const Instant sent = now();
  was_away_ = was_away_ || has_stood_still();
  const Vouch promise{may_go_alone ? std::optional(progress.time) : std::nullopt,
                      note_.recheck.has_value(),
                      was_away_,
                      asks_to_bypass ? std::optional(progress.time) : std::nullopt,
                      replica_.has_compared_all,
                      /*used_only_checked=*/true};
  Record record = make_record(RecordKind::kVouch, encode(promise));
  record.offset = replica_.may_have_hidden_a_loss ? 1 : 0;
  co_await log_->wait_until_saved(log_->append(std::move(record)));
  replica_.may_have_hidden_a_loss = false;
  was_away_ = !promise.was_away && has_stood_still();
  log_lead_ = log_->progress().time.time_since_epoch() - sent.time_since_epoch();
  promised_ = promise;
  withdrawn_at_ = std::min(withdrawn_at_, now());
  if (asks_to_bypass) {
    note_.may_bypass = true;
    // An order may have come since the vouch was made.
    if (const auto bypass = unreported_bypass(); !bypass || bypass->id == reported)
      replica_.host.bypasses.marks->put(no_bypass_mark(replica_));
  }
  if (may_go_alone && std::exchange(note_.max_stall, progress.max_stall) != progress.max_stall)
    co_await replica_.ledger.save();
}

Task<> Protection::promise_to_stay() {
  stays_until_ = now() + kPromiseLasts;
  for (const Instant deadline = now() + kPromiseLasts / 2;
       promised_.until || note_.max_stall || promised_.may_bypass_after; co_await sleep_for(kGlance)) {
    if (now() >= deadline) throw Error(ErrorCode::kFailed, "its splitter cannot reach the log");
  }
}

bool Protection::has_stood_still() const {
  return log_lead_ &&
         log_->progress().time.time_since_epoch() - now().time_since_epoch() > *log_lead_ + kStandstill;
}

Task<> Protection::keep_looking() {
  static_assert(2 * kCheckpointEvery + kLongestBetweenLooks < kLongestUnchecked);
  const auto turns = static_cast<int64_t>((replica_.host.volumes + kLooksAtOnce - 1) / kLooksAtOnce);
  const Duration period = std::min(turns * kBetweenLooks, kLongestBetweenLooks);
  while (true) {
    co_await sleep_for(replica_.host.cluster.beat().until_next(period));
    if (replica_.path.failure() || replica_.path.passes_through()) co_return changed_.notify();
    co_await replica_.look();
    if (!replica_.path.logging_period()) continue;
    const bool has_news =
        replica_.ledger.noted() > reported_ || replica_.path.has_unreported() || replica_.shared;
    // On the beat, so that the reports of a host's idle volumes travel and are saved together.
    const Instant next_beat = now() + replica_.host.cluster.beat().until_next(kReportCheckEvery);
    if (has_news || reported_at_ < next_beat - kReportCheckEvery) report_check();
  }
}

// The state directory learns of an acknowledged write before the log does. So no power cut leaves a note that
// lacks one, and a clone that does is known by its note.
void Protection::report_check() {
  if (!replica_.path.logging_period() || reporting_.size() > 0) return;
  const auto report = [](Protection& self, Acknowledged acknowledged) -> Task<> {
    Ledger& ledger = self.replica_.ledger;
    if (ledger.noted() < acknowledged.write) co_await ledger.tally().hurry(kReportCheckEvery);
    if (self.replica_.path.logging_period()) co_await self.send_check(acknowledged);
  };
  reporting_.spawn(deliver(report(*this, replica_.path.take_report()), Promise<>()));
}

// The record is appended at once, and the task ends when it is saved.
Task<> Protection::send_check(Acknowledged acknowledged) {
  reported_ = replica_.ledger.noted();
  reported_at_ = now();
  const Checked checked{.noted = reported_,
                        .withdrawn_until = replica_.withdrawn_until,
                        .acknowledged = acknowledged,
                        .whole_disk = replica_.origin.whole_disk(),
                        .no_bypass_until = no_bypass_until(),
                        .used_only_checked = true};
  Record record = make_record(RecordKind::kChecked, encode(checked));
  if (replica_.shared)
    record.offset =
        (replica_.clean_now().in_log - (now() - replica_.shared->from)).time_since_epoch().count();
  const auto finish = [](Attachment& log, Replica& replica, WriteId write, auto shared) -> Task<> {
    co_await log.wait_until_saved(write);
    replica.hear_time(log.progress().time);
    if (replica.shared == shared) replica.shared.reset();
  };
  return finish(*log_, replica_, log_->append(std::move(record)), replica_.shared);
}

}  // namespace varve::splitter
