// Protection's part in a bypass. bypass.cc decides for the whole group.
#include "host/splitter/bypass_marks.h"
#include "host/splitter/protection.h"
#include "stored/format/bypass_rule.h"

namespace varve::splitter {

bool Protection::takes_writes() const {
  const WritePath& path = replica_.path;
  return !path.failure() && !path.passes_through() && (is_serving() || path.logging_period());
}

bool Protection::may_bypass() const {
  if (!takes_writes() && !note_.max_stall) return false;
  return note_.may_bypass || note_.max_stall || replica_.path.is_alone();
}

std::optional<Timestamp> Protection::log_time() const {
  if (!knows_last_write() || session() == Session{}) return std::nullopt;
  return std::max(replica_.clean_now().in_log, log_ ? log_->progress().time : Timestamp{});
}

Task<> Protection::until_log_answers() {
  std::optional<uint64_t> asked_in;
  for (WriteId asked; !replica_.path.passes_through(); co_await sleep_for(10ms)) {
    const std::optional<uint64_t> period = replica_.path.logging_period();
    if (!period) continue;
    if (std::exchange(asked_in, period) != period)
      asked = std::max(log_->last_appended(), log_->progress().saved + 1);
    if (log_->progress().saved >= asked) co_return;
    report_check();
  }
}

void Protection::go_alone() {
  replica_.host.bypasses.marks->erase(no_bypass_mark(replica_));
  if (!takes_writes()) return;
  if (!note_.went_alone) note_.went_alone = replica_.clean_now();
  replica_.ledger.begin_save();  // The first write waits for it.
  replica_.path.go_alone();
  changed_.notify();
}

std::optional<UnreportedBypass> Protection::unreported_bypass() const {
  return replica_.host.bypasses.unreported(replica_.name.group);
}

bool Protection::can_ask_to_bypass(const WriteReply& progress) const {
  if (note_.may_bypass && unreported_bypass()) return true;  // The journals may still be full.
  return progress.on_overload == OverloadPolicy::kSlow && now() >= stays_until_ &&
         progress.bypass_needs > 0 && progress.bypass_needs <= replica_.host.volumes_in[replica_.name.group];
}

Timestamp Protection::no_bypass_until() const {
  if (replica_.host.bypasses.ordered.contains(replica_.name.group) || unreported_bypass()) return {};
  return std::max(replica_.clean_now().in_log, log_->progress().time) + kWaitBeforeBypass;
}

// The next check would do, but it may be a second away, or wait for a disk.
void Protection::promise_on_demand() {
  log_->on_progress([this, sent = Timestamp{}]() mutable {
    const std::optional<Timestamp> awaited = log_->awaited_promise();
    if (!awaited || *awaited <= sent || !replica_.path.waiting_since() || no_bypass_until() < *awaited)
      return;
    sent = no_bypass_until();
    const Checked checked{.noted = replica_.ledger.noted(),
                          .acknowledged = Acknowledged{},
                          .no_bypass_until = sent,
                          .used_only_checked = true};
    log_->append(make_record(RecordKind::kChecked, encode(checked)));
  });
}

}  // namespace varve::splitter
