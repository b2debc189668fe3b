#include "host/splitter/protection.h"

#include <spdlog/spdlog.h>

#include "host/splitter/follow.h"
#include "host/splitter/origin_start.h"
#include "host/splitter/stall_watch.h"

namespace varve::splitter {
namespace {

constexpr Duration kWarnEvery = 10min;
constexpr Duration kShortestPatience = kLeastWaitToStartAlone;
constexpr Duration kStopPatience = 3s;

// With journals fuller than this, a volume that came back from a gap would only stall again.
constexpr double kTooFullToReturn = 0.65;

// Between tries at what only an operator can mend.
constexpr Duration kLongPause = 2s;

}  // namespace

Protection::Protection(Replica& replica) : replica_(replica), note_(replica.ledger.note()), opener_(replica) {
  replica_.on_outside_write = [this] { open_gap(); };
  replica_.path.on_much_acknowledged = [this] { report_check(); };
}

Protection::~Protection() {
  life_.cancel();
  replica_.path.unlink();
}

Task<> Protection::start() {
  try {
    co_await replica_.host.bypasses.open();
    co_await replica_.open();
  } catch (const Error& error) {
    replica_.path.fail(error);
    throw;
  }
  if (!note_.sessions.empty()) replica_.host.establish();
  if (note_.stopped) stage_ = Stage::kStarting;
  note_.may_bypass = false;  // A state directory may have gone back, so no right outlasts its process.
  if (opener_.lineage().is_in_question()) note_.forbid_going_alone();
  begin_looking();
  life_.spawn(live());
  while (!is_serving() && !replica_.path.failure()) co_await changed_.wait();
  if (replica_.path.failure()) throw co_await wait_for_failure();
}

Task<> Protection::glance() { return changed_.wait_for(replica_.host.cluster.beat().until_next(kGlance)); }

Task<Error> Protection::wait_for_failure() {
  while (true) {
    if (const std::optional<Error> failure = replica_.path.failure()) {
      co_await noting_failure_.join();
      co_return *failure;
    }
    co_await changed_.wait_for(replica_.host.cluster.beat().until_next(1s));  // Or the next look tells it.
  }
}

// An older splitter's crash outside a gap may have left the primary short of saved writes.
bool Protection::may_start_alone() const {
  return !is_serving() && note_.max_stall && (note_.is_written_through || note_.ahead);
}

Duration Protection::patience() const {
  if (note_.has_ended) return kShortestPatience;
  return may_start_alone() ? std::clamp(note_.max_stall.value_or(kPatience), kShortestPatience, kPatience)
                           : kPatience;
}

Task<> Protection::live() {
  const Instant began = now();
  for (std::string complaint; !has_ended();) {
    std::optional<Error> error;
    try {
      if (may_start_alone() && !complaint.empty() && now() - began >= patience()) co_await start_alone();
      co_await join();
      complaint.clear();
      if (replica_.path.logging_period())
        co_await race(race(stay(), until_allowed_to_go_alone()), keep_copying());
    } catch (const Error& thrown) {
      error = thrown;
    }
    // Writes name their volume by a number, which a log that has lost it may have given to another. The next
    // attachment asks by name.
    if (error && error->code() == ErrorCode::kFenced && log_) {
      if (note_.forbid_going_alone()) replica_.ledger.begin_save();
      error.reset();
    }
    leave();
    if (error && co_await try_again_after(*error) && std::exchange(complaint, error->what()) != error->what())
      spdlog::warn("{}: {}; trying again", replica_.name.text(), error->what());
    const bool needs_an_operator =
        error && (error->code() == ErrorCode::kNotFound || error->code() == ErrorCode::kNoSpace);
    co_await sleep_for(needs_an_operator ? kLongPause : kGlance);
  }
}

// If not, the volume has failed, or passes through.
Task<bool> Protection::try_again_after(Error error) {
  try {
    if (awaits_word_) co_return awaits_word_ = error.code() == ErrorCode::kUnavailable;
    const bool had_ended = !is_serving() && note_.has_ended && error.code() != ErrorCode::kDenied &&
                           error.code() != ErrorCode::kUsage;
    bool passes = had_ended;
    if (!had_ended) passes = co_await opener_.was_left_to_us(error, patience());
    if (passes && !is_serving()) passes = co_await opener_.lineage().may_pass_through();
    if (passes) {
      awaits_word_ = had_ended && error.code() == ErrorCode::kUnavailable;
      // A deleted group takes the point along.
      if (!had_ended && error.code() == ErrorCode::kNotFound && replica_.origin.is_checking())
        replica_.origin.abandon_check();
      co_await end_protection();
      co_return false;
    }
  } catch (const Error& other) {
    if (other.code() != ErrorCode::kUsage) co_return true;
    error = other;
  }
  switch (error.code()) {
    case ErrorCode::kFenced:
    case ErrorCode::kDenied:
    case ErrorCode::kUsage:
      break;
    case ErrorCode::kNotFound:  // The cluster may have lost its groups, and get them back from the bucket.
      if (!note_.sessions.empty()) co_return true;
      break;
    case ErrorCode::kUnavailable:
    case ErrorCode::kExists:
    case ErrorCode::kInGap:
    case ErrorCode::kNoSpace:
      if (!note_.sessions.empty() || replica_.host.is_established) co_return true;
      break;
    default:
      if (is_serving()) co_return true;
  }
  fail(error);
  co_return false;
}

Task<> Protection::start_alone() {
  spdlog::warn("{}: starting alone, inside a gap", replica_.name.text());
  if (!std::exchange(note_.started_alone, true)) alone_since_ = {now(), runtime().wall_time(), note_.clean};
  if (const Timestamp time = runtime().wall_time(); !note_.went_alone)
    note_.went_alone = CleanCheck{time, note_.clean.log_time_of(time, Duration::max())};
  co_await replica_.ledger.get_ahead();
  co_await replica_.ledger.save();
  replica_.path.go_alone();
  co_await save_and_serve();
}

Task<> Protection::end_protection() {
  if (note_.rolling_back_to)
    co_return fail(Error(ErrorCode::kFailed, "its protection was ended with its primary half rolled back"));
  replica_.give_up_history();
  note_.has_ended = true;
  note_.forbid_going_alone();
  note_.stopped = false;
  co_await deliver(replica_.ledger.save(), Promise<>());  // The disk must not go with the state directory.
  replica_.path.pass_through();
  budget_.cancel();
  budget_.spawn(repeat("", kWarnEvery, [this]() -> Task<> {
    spdlog::error("{} IS NOT PROTECTED: an administrator has ended that. It is served, but no write is saved",
                  replica_.name.text());
    co_return;
  }));
  stage_ = Stage::kServing;
  changed_.notify();
}

Task<> Protection::join() {
  WritePath& path = replica_.path;
  VolumeView view = co_await opener_.attach(knows_last_write(), is_serving(), patience());
  if (std::exchange(awaits_word_, false)) {
    path.stop_passing_through();
    budget_.cancel();
    begin_looking();
    begin_upkeep();
  }
  const std::vector<Range> in_doubt =
      co_await replica_.judge_primary(view, may_start_alone() ? patience() : 4 * kPatience);
  if (!is_serving()) co_await opener_.lineage().confirm();
  if (note_.origin.is_new) co_await narrow_copy(replica_, view, kPatience);
  log_ = std::make_unique<Attachment>(replica_.host.cluster, view, note_.epoch, [this](Epoch epoch) {
    note_.epoch = epoch;
    return replica_.ledger.save();
  });
  opener_.spend();
  replica_.host.establish();
  if (!replica_.is_reconciled()) {
    // Full journals hold the step up as they do any write.
    Task<> following = follow_primary(replica_, *log_, view, in_doubt);
    if (may_start_alone())
      following = with_timeout(patience(), "following the primary", std::move(following));
    co_await std::move(following);
  }
  replica_.trust();
  // This session's intents will replace those that say where the primary may be ahead.
  if (replica_.ledger.intents().lists_early_writes() && has_to_copy()) co_await replica_.ledger.save();
  if (can_end_doubt_before_gap(view.state)) co_await repeat_vouch_of_etcd();
  const std::optional<UnreportedBypass> bypass = unreported_bypass();
  bool lapsed = admit_differences(view);
  co_await vouch();
  if (path.is_alone() && !lapsed) lapsed = admit_differences(view);
  if (path.is_alone() && log_->progress().journal_pressure > kTooFullToReturn) {
    while (log_->progress().journal_pressure > kCrowded) {
      co_await sleep_for(kVouchEvery);
      co_await vouch();
    }
  }
  if (bypass) co_await replica_.host.bypasses.note_reported(replica_.name.group, bypass->id);
  if (path.is_alone()) {
    co_await path.settle();  // A resize may have stalled.
    if (!lapsed || view.state.size != replica_.primary.size()) admit_differences(view);
  }
  if (unreported_bypass()) throw Error(ErrorCode::kUnavailable, "the cluster was bypassed meanwhile");
  note_.went_alone.reset();
  path.log_to(*log_);
  promise_on_demand();
  note_acknowledged();
  stage_ = is_serving() ? Stage::kServing : Stage::kStarting;
  co_await race(path.settle(), until_log_fails());
  co_await replica_.take_stock();
  co_await save_and_serve();
  reported_ = {};
  report_check();
}

Task<> Protection::until_log_fails() { return log_->wait_until_saved(WriteId{UINT64_MAX}); }

Task<> Protection::save_and_serve() {
  if (!is_serving() && replica_.is_reconciled()) note_.resizing_to.reset();
  if (!is_serving() && !note_.added_data.empty())
    replica_.ledger.mark_dirty(std::exchange(note_.added_data, {}));
  // The log has heard of the new disk. Told again, it would take that for a finding against it.
  if (note_.origin.is_new) note_.outside_change.reset();
  note_.stopped = note_.origin.is_new = false;
  co_await replica_.ledger.save();
  if (is_serving()) co_return;
  stage_ = knows_last_write() ? Stage::kServing : Stage::kServingUnjoined;
  begin_upkeep();
  changed_.notify();
}

void Protection::begin_upkeep() {
  budget_.spawn(go_alone_on_stalls(replica_, changed_));
  budget_.spawn([this]() -> Task<> {
    // At random, so that volumes that start together do not all load their disk together.
    co_await sleep_for(Duration(runtime().random() % kCheckpointEvery.count()));
    co_await repeat("saving the state of " + replica_.name.text(), kCheckpointEvery,
                    [this] { return replica_.checkpoint(); });
  });
}

void Protection::note_acknowledged() {
  if (log_) note_.acknowledged = std::max(note_.acknowledged, log_->progress().saved);
}

void Protection::leave() {
  note_acknowledged();
  replica_.path.unlink();
  resending_.cancel();
  reporting_.cancel();
  if (log_) opener_.remember(log_->own_writes());
  if (log_) opener_.note_last_answer(log_->progress().time);
  log_.reset();
  changed_.notify();
}

void Protection::fail(const Error& reason) {
  replica_.path.fail(reason);
  // Its history is no longer this primary's business, so a later start must ask the cluster first.
  // A start that was given the wrong disk leaves the note of the right one as it is.
  const bool is_refused_by_log = reason.code() == ErrorCode::kDenied || reason.code() == ErrorCode::kFenced;
  if (is_refused_by_log) note_.has_ended = false;  // Or else the next outage would let it pass through.
  if (note_.forbid_going_alone() || is_serving() ||
      (is_refused_by_log && !replica_.has_another_primary && !note_.sessions.empty()))
    noting_failure_.spawn(replica_.ledger.try_to_save());
  changed_.notify();
}

Task<> Protection::stop() {
  WritePath& path = replica_.path;
  life_.cancel();
  resending_.cancel();
  if (!is_serving() || path.failure()) co_return co_await noting_failure_.join();
  if (path.passes_through()) co_return;
  bool log_answers = path.logging_period().has_value();
  try {
    if (log_answers) co_await with_timeout(kStopPatience, "", vouch());
    co_await with_timeout(kStopPatience, "", path.settle());
  } catch (const Error&) {
    log_answers = false;
  }
  budget_.cancel();
  note_acknowledged();
  const bool is_whole = path.is_idle() && replica_.is_reconciled() && knows_last_write();
  log_answers = log_answers && is_whole && path.logging_period();
  if (log_answers) note_.may_bypass = false;  // So its group can gain another host, and wait for nobody.
  co_await replica_.take_stock();
  note_.stopped = is_whole;
  co_await replica_.ledger.save();
  try {
    if (!log_answers) throw Error(ErrorCode::kUnavailable, "the cluster does not answer");
    reporting_.cancel();
    reporting_.spawn(deliver(send_check(path.take_report()), Promise<>()));
    const Detach detach{.holds_later_moments = true, .is_replaced = is_replaced_};
    co_await with_timeout(
        kStopPatience, "detaching",
        log_->wait_until_saved(log_->append(make_record(RecordKind::kDetach, encode(detach)))));
  } catch (const Error& error) {
    spdlog::warn("{} stays attached until the next start: {}", replica_.name.text(), error.what());
  }
}

}  // namespace varve::splitter
