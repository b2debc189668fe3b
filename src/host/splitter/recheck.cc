#include "host/splitter/recheck.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "host/splitter/digest_check.h"
#include "host/splitter/verify.h"

namespace varve::splitter {
namespace {

constexpr Duration kLookEvery = 5s;
constexpr Duration kFirstPause = 1s;  // After a failure. It doubles.
constexpr Duration kLongestPause = 30s;
constexpr Duration kAskLogEvery = 1h;
constexpr Duration kGlance = 100ms;

// A program that has closed the primary is known to have done so by then.
constexpr Duration kPatienceWithWriter = 3s;

// The one that is under way, the one that was due after it, and one to spare.
constexpr uint64_t kMostPassesAwaited = 3;

// Volumes that were first copied together do not all come due together.
constexpr Duration kSpread = 24h;

// Progress is noted after each. A pack's checksums are fetched once for each span that needs them.
// A failure loses all of one, so they are shorter after that.
constexpr uint64_t kLongestSpan = 256 * kGiB;
constexpr uint64_t kShortestSpan = kGiB;

Error held_by(int64_t process) {
  return {ErrorCode::kFailed,
          "process {} on its host has its primary open for writing, so nothing was changed: end that program "
          "first",
          process};
}

}  // namespace

Task<> Rechecker::run() {
  const Duration head_start(runtime().random() % kSpread.count());
  bool has_searched = false;
  uint64_t span = kLongestSpan;
  for (Duration pause = kFirstPause;;) {
    try {
      if (note_.comparison.unread.empty()) replica_.note_trouble(Trouble::kComparison, "");
      if (!protection_.is_protected()) {
        co_await awaited_.wait_for(note_.recheck && !protection_.has_ended() ? kGlance : kLookEvery);
        continue;
      }
      Overwritten& overwritten = replica_.ledger.overwritten();
      if (!note_.recheck && overwritten.is_in_use()) co_await overwritten.discard();
      // One that opened it under the splitter which this has replaced.
      if (!std::exchange(has_searched, true)) co_await replica_.primary.search_for_writers();
      if ((!is_due() || !note_.comparison.unread.empty()) && now() >= ask_log_at_)
        co_await consult_schedule(head_start);
      for (; is_due(); span = std::min(2 * span, kLongestSpan)) co_await compare_next_span(span);
      pause = kFirstPause;
      co_await awaited_.wait_for(kLookEvery);
      continue;
    } catch (const Error& error) {
      spdlog::warn("comparing {} with its history: {}; trying again", replica_.name.text(), error.what());
      failure_ = error;
    }
    span = std::max(span / 4, kShortestSpan);
    co_await awaited_.wait_for(std::exchange(pause, std::min(2 * pause, kLongestPause)));
  }
}

// What cannot be read is left out, since a rollback may be what mends it.
bool Rechecker::has_doubt() const {
  const Comparison& comparison = note_.comparison;
  const bool has_covered = comparison.began && comparison.reached >= replica_.primary.size() &&
                           (!note_.recheck || note_.recheck->reached == comparison.reached);
  return (comparison.has_cause || note_.recheck) && (!has_covered || comparison.is_due_again);
}

// It may write at any time, and leave no trace, so no comparison settles anything.
Task<> Rechecker::require_no_writer() {
  co_await replica_.primary.search_for_writers();
  const Instant began = now();
  for (co_await replica_.look(); replica_.other_writer != 0; co_await replica_.look()) {
    if (now() - began > kPatienceWithWriter) throw held_by(replica_.other_writer);
    co_await sleep_for(kGlance);
  }
}

// Where another writer cannot be ruled out, only the content tells.
Task<> Rechecker::rule_out_writers(OrderStatus& status) {
  const auto mappers = co_await replica_.primary.search_for_mappers();
  if (mappers && !mappers->empty()) throw held_by(*mappers->begin());
  if (!mappers) {
    note_.comparison.has_cause = true;
    note_.comparison.ask();
  }
  co_await settle_doubt(status);
}

Task<> Rechecker::settle_doubt(OrderStatus& status) {
  co_await require_no_writer();
  ++waiters_;
  const Defer leave([this] { --waiters_; });
  failure_.reset();
  bool has_retried = false;  // A span that was under way may have met a fault that is over.
  for (const uint64_t last_pass = passes_ + kMostPassesAwaited; has_doubt(); co_await sleep_for(kGlance)) {
    if (protection_.has_ended()) throw Error(ErrorCode::kFailed, "it is no longer protected");
    if (failure_ && !std::exchange(has_retried, true)) failure_.reset();
    if (failure_) {
      throw Error(ErrorCode::kFailed,
                  "another program may have written its primary, and the comparison with its history failed: "
                  "{}\nNothing was changed. Try again, or stop its splitter and use `varve restore --onto`, "
                  "which keeps no copy of what it overwrites",
                  failure_->what());
    }
    if (passes_ >= last_pass) {
      throw Error(ErrorCode::kFailed,
                  "another program keeps opening its primary for writing, so nothing was changed: end that "
                  "program first");
    }
    status.total = replica_.primary.size();
    status.progress = note_.comparison.began ? std::min(status_.progress, status.total) : 0;
    awaited_.notify();
    if (replica_.other_writer != 0) co_await require_no_writer();
  }
}

Task<> Rechecker::consult_schedule(Duration head_start) {
  const VolumeView view = co_await describe_volume(replica_);
  ask_log_at_ = now() + kAskLogEvery;
  // One that a bad sector keeps from ending must not be the last.
  const Timestamp last = std::max(view.state.compared_at, note_.comparison.began.value_or(Timestamp{}));
  if (view.time - last > kCompareEvery - head_start) note_.comparison.ask();
}

// The host's other volumes may keep theirs for hours.
Task<Semaphore::Permit> Rechecker::take_turn() {
  const auto for_a_rollback = [this]() -> Task<Semaphore::Permit> {
    if (waiters_ == 0) co_await awaited_.wait();
    co_return co_await replica_.host.rolling_back.acquire();
  };
  Semaphore& turns = note_.recheck ? replica_.host.rechecking : replica_.host.comparing;
  co_return co_await race(turns.acquire(), for_a_rollback());
}

Task<> Rechecker::compare_next_span(uint64_t length) {
  co_await protection_.wait_until_mirrored();
  const auto turn = co_await take_turn();
  if (!is_due()) co_return;
  Comparison& comparison = note_.comparison;
  if (note_.recheck && note_.recheck->reached != comparison.reached) comparison.ask();
  // What cannot be read must not put the next one off.
  if (comparison.is_due_again && comparison.reached >= replica_.primary.size()) comparison.ask();
  if (!comparison.began) {
    const Timestamp time = (co_await describe_volume(replica_)).time;
    comparison.ask();
    comparison.began = time;
  }
  const Timestamp began = *comparison.began;
  const bool is_for_doubt = note_.recheck.has_value();
  // What could not be read is tried again once all else has been compared.
  const bool is_retry = !comparison.unread.empty() && comparison.reached >= replica_.primary.size();
  const Range span = is_retry ? comparison.unread : Range{comparison.reached, length};
  status_ = {.progress = span.offset};
  const VerifyOptions options{
      .repair = true, .span = span.length, .yields = [this] { return waiters_ == 0 && !note_.recheck; }};
  Range unread = co_await verify(replica_, protection_, options, status_);
  if (!is_retry) unread = hull_of(unread, comparison.unread);
  const uint64_t reached = is_retry ? comparison.reached : status_.progress;
  const auto is_outdated = [&] {
    return comparison.began != began || is_for_doubt != note_.recheck.has_value();
  };
  const bool is_complete = reached >= status_.total && unread.empty();
  if (is_complete && !is_outdated()) co_await report_equal(replica_, protection_, began, false);
  if (reached >= status_.total) ++passes_;
  if (is_outdated()) co_return;
  comparison.reached = reached;
  comparison.unread = unread;
  if (note_.recheck) note_.recheck->reached = reached;
  if (is_complete) {
    comparison = {.is_asked_for = comparison.is_due_again, .has_cause = comparison.is_due_again};
    replica_.end_recheck();
    spdlog::info("{} has been compared with its history", replica_.name.text());
  }
  co_await replica_.ledger.save();
  if (unread.empty()) co_return;
  replica_.note_trouble(Trouble::kComparison, describe_unread(unread));
  if (is_retry) throw Error(ErrorCode::kFailed, "{}", describe_unread(unread));
}

}  // namespace varve::splitter
