#include "host/splitter/stall_watch.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"

namespace varve::splitter {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kLookOnlyToWarnEvery = 500ms;

// Once another volume has put the group inside a gap, a second long stall would buy nothing.
constexpr Duration kStallInsideGap = 200ms;

// After the host was suspended, the cluster's answers may only be waiting to be read.
constexpr Duration kSuspension = 1s;
constexpr Duration kGraceOnWaking = 500ms;

constexpr Duration kWorthAWarning = 5s;

// Once a minute for each group.
void warn_of_stall(Replica& replica, Duration waited) {
  Instant& next = replica.host.next_stall_warning[replica.name.group];
  if (waited < kWorthAWarning || now() < next) return;
  next = now() + 1min;
  spdlog::warn(
      "{}: a write has waited {}: the nodes cannot be reached, or their journals are full; see `varve "
      "status`",
      replica.name.text(), format_rough_duration(waited));
}

}  // namespace

Task<> go_alone_on_stalls(Replica& replica, Signal& went_alone) {
  const Note& note = replica.ledger.note();
  Instant& group_alone = replica.host.last_alone[replica.name.group];
  Instant looked = now();
  Instant woke;
  const auto period = [&] { return note.max_stall ? kLookEvery : kLookOnlyToWarnEvery; };
  for (;; co_await sleep_for(replica.host.cluster.beat().until_next(period()))) {
    if (now() - std::exchange(looked, now()) > kSuspension) woke = now();
    if (std::min(replica.ledger.saving_for(), now() - woke) > kWorthAWarning)  // The next checkpoint ends it.
      replica.note_trouble(Trouble::kState, "its state directory takes no writes: it hangs");
    if (replica.path.is_alone()) group_alone = now();
    const std::optional<Instant> since = replica.path.waiting_since();
    if (!since || replica.path.failure()) continue;
    warn_of_stall(replica, now() - *since);
    if (!note.max_stall) continue;
    const Duration limit =
        std::min(*note.max_stall, group_alone >= *since ? kStallInsideGap : Duration::max());
    if (now() - *since < limit || now() - woke < kGraceOnWaking) continue;
    spdlog::warn("{}: a write has waited {}: going on alone, inside a gap", replica.name.text(),
                 format_duration(limit));
    replica.path.go_alone();
    went_alone.notify();
  }
}

}  // namespace varve::splitter
