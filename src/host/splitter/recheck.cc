#include "host/splitter/recheck.h"

#include <spdlog/spdlog.h>

#include "host/splitter/digest_check.h"
#include "host/splitter/verify.h"

namespace varve::splitter {
namespace {

constexpr Duration kLookEvery = 5s;
constexpr Duration kPauseAfterFailure = 30s;
constexpr Duration kAskLogEvery = 1h;

// Volumes that were first copied together do not all come due together.
constexpr Duration kSpread = 24h;

// Progress is noted after each. A pack's checksums are fetched once for each span that needs them.
constexpr uint64_t kSpan = 256 * kGiB;

// A gap is open before a copy. So the spans begin short, to end at an early difference, and history gets only
// this long for each step.
constexpr uint64_t kFirstSpanBeforeCopy = 64 * kMiB;
constexpr uint64_t kLongestSpanBeforeCopy = 16 * kGiB;
constexpr Duration kPatienceBeforeCopy = 20s;

Task<bool> watch_progress(Host& host, const OrderStatus& status) {
  for (std::optional<uint64_t> seen; std::exchange(seen, status.progress) != status.progress;)
    co_await sleep_for(kPatienceBeforeCopy);
  host.comparison_is_stuck.notify();
  throw Error(ErrorCode::kUnavailable, "history does not answer");
}

Task<bool> hear_that_one_is_stuck(Host& host) {
  co_await host.comparison_is_stuck.wait();
  throw Error(ErrorCode::kUnavailable, "history does not answer");
}

Task<bool> find_difference(Replica& replica, Protection& protection) {
  const auto turn = co_await replica.host.comparing_before_copy.acquire();
  std::optional<uint64_t>& reached = replica.ledger.note().uncompared_from;
  OrderStatus status{.progress = reached.value_or(0)};
  for (uint64_t span = kFirstSpanBeforeCopy; status.progress < replica.primary.size();
       span = std::min(2 * span, kLongestSpanBeforeCopy)) {
    if (co_await race(differs_before_copy(replica, protection, span, status),
                      watch_progress(replica.host, status)))
      co_return true;
    reached = status.progress;
  }
  co_return false;
}

Task<bool> may_differ(Replica& replica, Protection& protection) {
  try {
    co_return co_await race(find_difference(replica, protection), hear_that_one_is_stuck(replica.host));
  } catch (const Error& error) {
    if (!replica.path.logging_period()) throw;  // The next attachment goes on with it.
    spdlog::warn("{} cannot be compared before its copy: {}", replica.name.text(), error.what());
  }
  co_return true;
}

class Rechecker {
 public:
  Rechecker(Replica& replica, Protection& protection)
      : replica_(replica), protection_(protection), note_(replica.ledger.note()) {}

  Task<> run() {
    for (;; co_await sleep_for(kLookEvery)) {
      try {
        if (note_.comparison.unread.empty()) replica_.note_trouble(Trouble::kComparison, "");
        if (!protection_.is_protected()) continue;
        if (!is_due() && now() >= ask_log_at_) co_await consult_schedule();
        while (is_due()) co_await compare_next_span();
        continue;
      } catch (const Error& error) {
        spdlog::warn("comparing {} with its history: {}; trying again", replica_.name.text(), error.what());
      }
      co_await sleep_for(kPauseAfterFailure);
    }
  }

 private:
  bool is_due() const { return note_.recheck || note_.comparison.is_asked_for; }

  Task<> consult_schedule() {
    const VolumeView view = co_await describe_volume(replica_);
    ask_log_at_ = now() + kAskLogEvery;
    if (view.time - view.state.compared_at > kCompareEvery - head_start_) note_.comparison.ask();
  }

  Task<> compare_next_span() {
    co_await protection_.wait_until_mirrored();
    const auto turn = co_await replica_.host.rechecking.acquire();
    if (!is_due()) co_return;
    Comparison& comparison = note_.comparison;
    if (note_.recheck && note_.recheck->reached != comparison.reached) comparison.ask();
    if (!comparison.began) {
      const Timestamp time = (co_await describe_volume(replica_)).time;
      comparison.ask();
      comparison.began = time;
    }
    const Timestamp began = *comparison.began;
    const bool is_for_doubt = note_.recheck.has_value();
    // What could not be read is tried again once all else has been compared.
    const bool is_retry = !comparison.unread.empty() && comparison.reached >= replica_.primary.size();
    const Range span = is_retry ? comparison.unread : Range{comparison.reached, kSpan};
    OrderStatus status{.progress = span.offset};
    Range unread =
        co_await verify(replica_, protection_, {.repair = true, .span = span.length, .yields = true}, status);
    if (!is_retry) unread = hull_of(unread, comparison.unread);
    const uint64_t reached = is_retry ? comparison.reached : status.progress;
    const auto is_outdated = [&] {
      return comparison.began != began || is_for_doubt != note_.recheck.has_value();
    };
    const bool is_complete = reached >= status.total && unread.empty();
    if (is_complete && !is_outdated()) co_await report_equal(replica_, protection_, began, false);
    if (is_outdated()) co_return;
    comparison.reached = reached;
    comparison.unread = unread;
    if (note_.recheck) note_.recheck->reached = reached;
    if (is_complete) {
      comparison = {.is_asked_for = comparison.is_due_again, .has_cause = comparison.is_due_again};
      note_.recheck.reset();
      spdlog::info("{} has been compared with its history", replica_.name.text());
    }
    co_await replica_.ledger.save();
    if (unread.empty()) co_return;
    replica_.note_trouble(Trouble::kComparison, describe_unread(unread));
    if (is_retry) throw Error(ErrorCode::kFailed, "{}", describe_unread(unread));
  }

  Replica& replica_;
  Protection& protection_;
  Note& note_;
  Instant ask_log_at_;
  Duration head_start_{runtime().random() % kSpread.count()};
};

}  // namespace

Task<> compare_before_copy(Replica& replica, Protection& protection) {
  Note& note = replica.ledger.note();
  if (!note.uncompared_from) co_return;
  if (co_await may_differ(replica, protection)) {
    spdlog::warn("{} may have differed from its history, so the points since its last comparison are suspect",
                 replica.name.text());
    note.comparison.ask();
    note.comparison.has_cause = true;
    protection.open_gap();
  }
  note.uncompared_from.reset();
}

Task<> keep_rechecking(Replica& replica, Protection& protection) {
  co_await Rechecker(replica, protection).run();
}

}  // namespace varve::splitter
