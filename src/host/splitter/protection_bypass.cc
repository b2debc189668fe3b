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
  return note_.may_bypass || note_.max_stall || replica_.path.is_alone();
}

std::optional<Timestamp> Protection::log_time() const {
  if (stage_ != Stage::kServing || session() == Session{}) return std::nullopt;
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
  replica_.host.bypasses.rights->put(doubt_mark(replica_));
  if (!takes_writes()) return;
  if (!note_.went_alone) note_.went_alone = replica_.clean_now();
  replica_.ledger.begin_save();  // The first write waits for it.
  replica_.path.go_alone();
  changed_.notify();
}

std::optional<UnreportedBypass> Protection::unreported_bypass() const {
  return replica_.host.bypasses.unreported(replica_.name.group);
}

bool Protection::starts_in_bypass() const { return !is_serving() && note_.may_bypass && unreported_bypass(); }

// A bypass outlasts a restart of the splitter, but the cluster gets its chance first.
Task<> Protection::interrupt_start_for_bypass(Instant began) {
  while (!is_serving()) {
    co_await sleep_for(kGlance);
    if (starts_in_bypass() && now() - began >= kLeastWaitToStartAlone)
      throw Error(ErrorCode::kUnavailable, "the cluster is bypassed");
  }
  co_await Promise<>().get();
}

bool Protection::can_ask_to_bypass(const WriteReply& progress) const {
  if (note_.may_bypass && unreported_bypass()) return true;  // Its siblings may not have attached yet.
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
                          .used_only_checked = !has_used_unchecked_};
    log_->append(make_record(RecordKind::kChecked, encode(checked)));
  });
}

uint64_t Protection::mark_of_right() const { return right_mark(replica_); }

// A state directory may have gone back to before the right was given up, or was used. The marks cannot have.
void Protection::recall_right_to_bypass() {
  BootMarks& marks = *replica_.host.bypasses.rights;
  may_have_noted_bypass_ = note_.may_bypass;
  if (marks.has(mark_of_right())) return;
  if (note_.may_bypass || (note_.is_written_through && !note_.stopped)) marks.put(doubt_mark(replica_));
  note_.may_bypass = false;
}

void Protection::allow_bypass() {
  BootMarks& marks = *replica_.host.bypasses.rights;
  note_.may_bypass = may_have_noted_bypass_ = true;
  marks.put(mark_of_right());
  // An order may have come since that vouch was sent.
  if (history_ == History::kAwaitsCopy || !unreported_bypass()) marks.erase(doubt_mark(replica_));
}

Task<> Protection::forbid_bypass() {
  note_.may_bypass = false;
  replica_.host.bypasses.rights->erase(mark_of_right());
  replica_.host.bypasses.rights->erase(doubt_mark(replica_));
  if (may_have_noted_bypass_) co_await replica_.ledger.save();
  may_have_noted_bypass_ = false;
}

}  // namespace varve::splitter
