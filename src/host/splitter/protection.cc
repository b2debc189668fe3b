#include "host/splitter/protection.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "host/splitter/stall_watch.h"

namespace varve::splitter {
namespace {

constexpr Duration kGlance = 100ms;
constexpr Duration kVouchEvery = 400ms;
constexpr Duration kCheckpointEvery = kNoteLasts / 3;
constexpr Duration kAskPolicyEvery = 2s;
constexpr Duration kReportEvery = 10s;
constexpr Duration kWarnEvery = 10min;
constexpr Duration kPatience = 15s;
constexpr Duration kShortestPatience = kLeastWaitToStartAlone;
constexpr Duration kStopPatience = 3s;
constexpr Duration kPromiseLasts = 10s;

// If the log's clock gains more than this on the host's between two vouches, the host has stood still.
constexpr Duration kStandstill = 500ms;

// The log hears of a clean check this often, and sooner when the state directory has noted more.
constexpr Duration kReportCheckEvery = 1s;

// A host looks at no more primaries than this in one kBetweenLooks, but at each within kLongestBetweenLooks.
constexpr size_t kLooksAtOnce = 32;
constexpr Duration kLongestBetweenLooks = 2s;
static_assert(2 * kCheckpointEvery + kLongestBetweenLooks < kLongestUnchecked);

// A gap that the primary caused stays open until it has behaved for a while, so that many faults make one
// gap. The while doubles if the next fault comes soon.
constexpr Duration kShortestCalm = 2s;
constexpr Duration kLongestCalm = 32s;
constexpr Duration kSoon = 5min;

// With journals fuller than this, a volume that came back from a gap would only stall again.
constexpr double kTooFullToReturn = 0.65;

// Between tries at what only an operator can mend.
constexpr Duration kLongPause = 2s;

}  // namespace

Protection::Protection(Replica& replica) : replica_(replica), note_(replica.ledger.note()), opener_(replica) {
  replica_.on_outside_write = [this] { open_gap(); };
}

Protection::~Protection() {
  life_.cancel();
  replica_.path.unlink();
}

Task<> Protection::start() {
  try {
    co_await replica_.open();
  } catch (const Error& error) {
    replica_.path.fail(error);
    throw;
  }
  if (!note_.sessions.empty()) replica_.host.establish();
  if (note_.stopped) stage_ = Stage::kStarting;
  begin_looking();
  life_.spawn(live());
  while (!is_serving() && !replica_.path.failure()) co_await changed_.wait();
  if (const auto& failure = replica_.path.failure()) throw Error(*failure);
}

void Protection::begin_looking() {
  budget_.spawn(
      repeat("checking the primary of " + replica_.name.text(), 1s, [this] { return keep_looking(); }));
}

Task<> Protection::glance() { return changed_.wait_for(replica_.host.cluster.beat().until_next(kGlance)); }

Task<Error> Protection::wait_for_failure() {
  while (true) {
    if (const auto& failure = replica_.path.failure()) co_return *failure;
    co_await glance();
  }
}

// After a crash outside a gap, the primary may lack saved writes that only the cluster has.
bool Protection::may_start_alone() const {
  return !is_serving() && note_.max_stall && (note_.ahead || note_.stopped);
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
      note_.max_stall.reset();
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
    const bool had_ended = !is_serving() && note_.has_ended && error.code() != ErrorCode::kDenied;
    if (had_ended || co_await opener_.was_left_to_us(error, patience())) {
      awaits_word_ = had_ended && error.code() == ErrorCode::kUnavailable;
      co_await end_protection();
      co_return false;
    }
  } catch (const Error&) {
    co_return true;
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
  if (!std::exchange(note_.started_alone, true)) alone_since_ = {now(), runtime().wall_time()};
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
  note_.max_stall.reset();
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
  VolumeView view = co_await opener_.attach(knows_last_write(), patience());
  if (std::exchange(awaits_word_, false)) {
    path.stop_passing_through();
    budget_.cancel();
    begin_looking();
    begin_upkeep();
  }
  co_await replica_.reconcile(view, may_start_alone() ? patience() : 4 * kPatience);
  log_ = std::make_unique<Attachment>(replica_.host.cluster, view);
  opener_.spend();
  replica_.host.establish();
  const bool lapsed = admit_differences(view);
  co_await vouch();
  if (path.is_alone() && log_->progress().journal_pressure > kTooFullToReturn) {
    while (log_->progress().journal_pressure > kCrowded) {
      co_await sleep_for(kVouchEvery);
      co_await vouch();
    }
  }
  if (path.is_alone()) {
    co_await path.settle();  // A resize may have stalled.
    if (!lapsed || view.state.size != replica_.primary.size()) admit_differences(view);
  }
  path.log_to(*log_);
  note_acknowledged();
  stage_ = is_serving() ? Stage::kServing : Stage::kStarting;
  co_await race(path.settle(), until_log_fails());
  co_await replica_.take_stock();
  co_await save_and_serve();
  reported_ = {};
  report_check();
}

Task<> Protection::until_log_fails() { return log_->wait_until_saved(WriteId{UINT64_MAX}); }

// Opens a gap if history differs from the primary or is about to, and returns whether it did.
bool Protection::admit_differences(VolumeView& view) {
  const uint64_t size = replica_.primary.size();
  const bool differs = has_to_copy() || replica_.path.is_alone() || view.state.size != size;
  history_ = differs || view.state.phase != VolumePhase::kProtected ? History::kAwaitsCopy : History::kWhole;
  if (differs) lapse();
  if (view.state.size != size) {
    log_->append(make_resize(size));
    replica_.ledger.mark_dirty(Range::between(std::exchange(view.state.size, size), size));
  }
  admitted_ = replica_.ledger.generation();
  return differs;
}

void Protection::open_gap() {
  if (!log_) return;
  lapse();
  history_ = History::kAwaitsCopy;
}

void Protection::lapse() {
  Lapse details{note_.recheck && note_.recheck->found_difference, note_.found_loss, note_.outside_change};
  const bool is_a_stranger = note_.outside_change || note_.synced.position == Position{};
  details.cannot_vouch = !is_serving() && is_a_stranger && !note_.started_alone && !note_.found_loss;
  details.forestalls_comparison = note_.comparison.has_cause && replica_.ledger.dirty().all();
  if (note_.started_alone) {
    // If it was an earlier process that started alone, nothing tells when.
    const Timestamp since = alone_since_ ? replica_.log_time_at(*alone_since_) : Timestamp{};
    details.outside_change = details.outside_change.value_or(OutsideChange{since, true});
    details.outside_change->after = std::min(details.outside_change->after, since);
  }
  log_->append(make_record(RecordKind::kLapse, encode(details)));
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
    if ((is_due || progress.doubted || has_rechecked) && vouching.size() == 0) {
      vouched = now();
      vouching.spawn(deliver(vouch(), Promise<>()));  // If it fails, it is due again.
    }
  }
}

// A write that waits holds up the news of a change of policy, and the vouch that would take it up. A new
// attachment vouches first.
Task<> Protection::until_allowed_to_go_alone() {
  while (true) {
    co_await sleep_for(replica_.host.cluster.beat().until_next(kAskPolicyEvery));
    const auto waited = [this] { return now() - replica_.path.waiting_since().value_or(now()); };
    if (note_.max_stall || waited() < kAskPolicyEvery || now() < stays_until_) continue;
    try {
      const GroupPolicy policy =
          (co_await replica_.host.cluster.locate(replica_.name.group, kPatience)).group.policy;
      if (policy.on_overload == OverloadPolicy::kGap && waited() >= policy.max_stall && !note_.max_stall)
        co_return;
    } catch (const Error& error) {
      spdlog::debug("{}: asking for the policy: {}", replica_.name.text(), error.what());
    }
  }
}

// The note may allow going alone only while the log knows of it: so from after a vouch that says so is
// saved, until before one that takes it back is sent.
Task<> Protection::vouch() {
  const WriteReply progress = log_->progress();
  const bool may_go_alone = progress.on_overload == OverloadPolicy::kGap && now() >= stays_until_;
  if (!may_go_alone) note_.max_stall.reset();
  if (!may_go_alone && replica_.ledger.may_allow_going_alone()) co_await replica_.ledger.save();
  const Instant sent = now();
  was_away_ = was_away_ || has_stood_still();
  const Vouch promise{may_go_alone ? std::optional(progress.time) : std::nullopt, note_.recheck.has_value(),
                      was_away_};
  co_await log_->wait_until_saved(log_->append(make_record(RecordKind::kVouch, encode(promise))));
  was_away_ = !promise.was_away && has_stood_still();
  log_lead_ = log_->progress().time.time_since_epoch() - sent.time_since_epoch();
  promised_ = promise;
  if (may_go_alone && std::exchange(note_.max_stall, progress.max_stall) != progress.max_stall)
    co_await replica_.ledger.save();
}

Task<> Protection::promise_to_stay() {
  stays_until_ = now() + kPromiseLasts;
  for (const Instant deadline = now() + kPromiseLasts / 2; promised_.until; co_await sleep_for(kGlance)) {
    if (now() >= deadline) throw Error(ErrorCode::kFailed, "its splitter cannot reach the log");
  }
}

bool Protection::has_stood_still() const {
  return log_lead_ &&
         log_->progress().time.time_since_epoch() - now().time_since_epoch() > *log_lead_ + kStandstill;
}

Task<> Protection::keep_copying() {
  Ledger& ledger = replica_.ledger;
  const std::string name = replica_.name.text();
  co_await repeat("copying " + name, 1s, [&]() -> Task<> {
    while (true) {
      while (!replica_.path.logging_period() || !note_.added_data.empty() ||
             (history_ == History::kWhole && admitted_ == ledger.generation()))
        co_await ledger.dirtied().wait();
      history_ = History::kAwaitsCopy;
      Scope reporting;
      reporting.spawn([&]() -> Task<> {
        while (true) {
          co_await sleep_for(kReportEvery);
          spdlog::info("{}: {} left to copy", name, format_size(ledger.dirty().dirty_bytes()));
        }
      });
      co_await replica_.before_copy();
      co_await copy();
      co_await wait_for_calm();
      if (has_to_copy()) continue;
      note_.found_loss = note_.started_alone = false;
      note_.outside_change.reset();
      // A note that still had dirty ranges would open a needless gap after a crash. And a start compares the
      // primary with history from the checkpoint on, which must not lie inside the copy.
      co_await replica_.checkpoint();
      co_await replica_.before_synced();
      if (has_to_copy()) continue;
      history_ = History::kWhole;
      admitted_ = ledger.generation();
      co_await log_->wait_until_saved(log_->append(make_record(RecordKind::kSynced)));
      spdlog::info("{} is protected", name);
    }
  });
}

Task<> Protection::copy() {
  try {
    co_await Copier(replica_.primary, replica_.ledger, replica_.path, *log_, replica_.host.throttle).run();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDamaged)
      replica_.note_trouble(Trouble::kCopy,
                            fmt::format("{}. Its copy ends once they have been written", error.what()));
    throw;
  }
  replica_.note_trouble(Trouble::kCopy, "");
}

// Returns early if there is more to copy.
Task<> Protection::wait_for_calm() {
  const std::optional<Instant> upset = replica_.path.upset_at();
  if (!upset || upset <= calm_at_) co_return;
  const bool is_soon = calm_at_ && *upset - *calm_at_ < kSoon;
  const Duration calm = is_soon ? std::min(2 * calm_, kLongestCalm) : kShortestCalm;
  while (now() < *upset + calm && !replica_.ledger.dirty().any())
    co_await replica_.ledger.dirtied().wait_for(*upset + calm - now());
  if (replica_.ledger.dirty().any()) co_return;
  calm_ = calm;
  calm_at_ = now();
}

Task<> Protection::keep_looking() {
  const auto turns = static_cast<int64_t>((replica_.host.volumes + kLooksAtOnce - 1) / kLooksAtOnce);
  const Duration period = std::min(turns * kBetweenLooks, kLongestBetweenLooks);
  while (true) {
    co_await sleep_for(replica_.host.cluster.beat().until_next(period));
    if (replica_.path.failure() || replica_.path.passes_through()) co_return;
    co_await replica_.look();
    if (!replica_.path.logging_period()) continue;
    if (replica_.ledger.noted() > reported_ || now() - reported_at_ > kReportCheckEvery - kBetweenLooks / 2)
      report_check();
  }
}

void Protection::report_check() {
  if (!replica_.path.logging_period() || reporting_.size() > 0) return;
  reported_ = replica_.ledger.noted();
  reported_at_ = now();
  const Checked checked{reported_, replica_.ledger.saved_checkpoint(), replica_.withdrawn_until};
  const WriteId check = log_->append(make_record(RecordKind::kChecked, encode(checked)));
  const auto hear_time = [](Attachment& log, Replica& replica, WriteId write) -> Task<> {
    co_await log.wait_until_saved(write);
    replica.hear_time(log.progress().time);
  };
  reporting_.spawn(deliver(hear_time(*log_, replica_, check), Promise<>()));
}

Task<> Protection::flush() {
  note_acknowledged();
  note_.flushed = std::max(note_.flushed, heard_);
  return parallel_for(
      2, 2, [this](size_t part) { return part == 0 ? replica_.flush() : replica_.ledger.tally_flush(); });
}

Task<> Protection::correct(const std::vector<Range>& ranges) {
  if (note_.recheck) note_.recheck->found_difference = true;
  for (const Range& range : ranges) {
    replica_.ledger.mark_dirty(range);
    replica_.sentry.pages().forget(range);  // Or else a checkpoint would find the same change again.
  }
  if (replica_.ledger.dirty().any()) open_gap();
  co_await wait_until_mirrored();
}

// If this is cut short, the note tells the next start.
Task<> Protection::grow_over(Range data, uint64_t size) {
  const auto grow = [&]() -> Task<> {
    note_.added_data = data;
    co_await replica_.ledger.save();
    open_gap();
    co_await replica_.path.submit({make_resize(size)});
  };
  const Promise<> outcome;
  co_await deliver(grow(), outcome);
  replica_.ledger.mark_dirty(std::exchange(note_.added_data, {}));
  co_await outcome.get();
}

Task<> Protection::resend(std::vector<Range> ranges) {
  co_await wait_until_mirrored();
  const Promise<> sent;
  resending_.spawn([this, sent, ranges = std::move(ranges)]() -> Task<> {
    const Defer cut_short([&] {
      sent.fail(std::make_exception_ptr(
          Error(ErrorCode::kUnavailable, "its splitter lost touch with the cluster")));
    });
    Copier copier(replica_.primary, replica_.ledger, replica_.path, *log_, replica_.host.throttle);
    co_await deliver(copier.resend(ranges), sent);
  });
  co_await sent.get();
}

Task<> Protection::wait_until_mirrored() {
  while (!is_protected()) {
    if (const auto& failure = replica_.path.failure()) throw Error(*failure);
    co_await sleep_for(kGlance);
  }
}

Task<> Protection::save_and_serve() {
  if (!is_serving() && replica_.is_reconciled()) note_.resizing_to.reset();
  // A roll forward may have finished the resize.
  if (!is_serving() && !note_.added_data.empty())
    replica_.ledger.mark_dirty(std::exchange(note_.added_data, {}));
  note_.stopped = false;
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
    co_await repeat("saving the state of " + replica_.name.text(), kCheckpointEvery, [this]() -> Task<> {
      co_await replica_.primary.write_back();
      co_await replica_.checkpoint();
    });
  });
}

void Protection::note_acknowledged() {
  if (!log_) return;
  note_.acknowledged = std::max(note_.acknowledged, log_->progress().saved);
  heard_ = log_->progress().position;
}

void Protection::leave() {
  note_acknowledged();
  if (log_)
    replica_.ledger.tally(note_.acknowledged);  // Saved changes may still be on their way to the primary.
  replica_.path.unlink();
  resending_.cancel();
  reporting_.cancel();
  log_.reset();
  changed_.notify();
}

void Protection::fail(const Error& reason) {
  replica_.path.fail(reason);
  changed_.notify();
  // Its history is no longer this primary's business, so a later start must ask the cluster first.
  note_.max_stall.reset();
  if (is_serving()) budget_.spawn(deliver(replica_.ledger.save(), Promise<>()));
}

Task<> Protection::stop() {
  WritePath& path = replica_.path;
  life_.cancel();
  resending_.cancel();
  if (!is_serving() || path.failure()) co_return;
  if (path.passes_through()) co_return co_await path.sync();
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
  co_await replica_.take_stock();
  note_.stopped = is_whole;
  co_await replica_.ledger.save();
  try {
    if (!log_answers) throw Error(ErrorCode::kUnavailable, "the cluster does not answer");
    reporting_.cancel();
    report_check();
    const Detach detach{.holds_later_moments = true, .is_replaced = is_replaced_};
    co_await with_timeout(
        kStopPatience, "detaching",
        log_->wait_until_saved(log_->append(make_record(RecordKind::kDetach, encode(detach)))));
  } catch (const Error& error) {
    spdlog::warn("{} stays attached until the next start: {}", replica_.name.text(), error.what());
  }
}

}  // namespace varve::splitter
