#include "host/splitter/recheck.h"

#include <spdlog/spdlog.h>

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

class Rechecker {
 public:
  Rechecker(Replica& replica, Protection& protection)
      : replica_(replica), protection_(protection), note_(replica.ledger.note()) {}

  Task<> run() {
    for (;; co_await sleep_for(kLookEvery)) {
      try {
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
    OrderStatus status{.progress = comparison.reached};
    co_await verify(replica_, protection_, {.repair = true, .span = kSpan, .yields = true}, status);
    const auto is_outdated = [&] {
      return comparison.began != began || is_for_doubt != note_.recheck.has_value();
    };
    const bool is_complete = status.progress >= status.total;
    if (is_complete && !is_outdated()) co_await report_equal(replica_, protection_, began, false);
    if (is_outdated()) co_return;
    comparison.reached = status.progress;
    if (note_.recheck) note_.recheck->reached = status.progress;
    if (is_complete) {
      comparison = {.is_asked_for = comparison.is_due_again, .has_cause = comparison.is_due_again};
      note_.recheck.reset();
      spdlog::info("{} has been compared with its history", replica_.name.text());
    }
    co_await replica_.ledger.save();
  }

  Replica& replica_;
  Protection& protection_;
  Note& note_;
  Instant ask_log_at_;
  Duration head_start_{runtime().random() % kSpread.count()};
};

}  // namespace

Task<> keep_rechecking(Replica& replica, Protection& protection) {
  co_await Rechecker(replica, protection).run();
}

}  // namespace varve::splitter
