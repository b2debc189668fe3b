// Protection's part that opens a gap where history differs from the primary, and copies until it does not.
#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "base/util/units.h"
#include "host/splitter/protection.h"

namespace varve::splitter {
namespace {

constexpr Duration kReportEvery = 10s;

// A gap that the primary caused stays open until it has behaved for a while, so that many faults make one
// gap. The while doubles if the next fault comes soon.
constexpr Duration kShortestCalm = 2s;
constexpr Duration kLongestCalm = 32s;
constexpr Duration kSoon = 5min;

// What a disk that supersedes another wrote alone says nothing of that one's history.
bool has_left_this_history(const Note& note) { return note.went_alone && note.synced.position != Position{}; }

}  // namespace

// Opens a gap if history differs from the primary or is about to, and returns whether it did.
bool Protection::admit_differences(VolumeView& view) {
  const uint64_t size = replica_.primary.size();
  const bool differs = has_to_copy() || replica_.path.is_alone() || unreported_bypass() ||
                       view.state.size != size || note_.origin.is_new || replica_.is_held ||
                       replica_.origin.stage() == OriginStage::kAbandoned;
  history_ = differs || view.state.phase != VolumePhase::kProtected ? History::kAwaitsCopy : History::kWhole;
  // Its note shows a bypass too, in case that file is lost.
  const bool shows_bypass =
      note_.went_alone && view.state.may_bypass && view.state.phase == VolumePhase::kProtected;
  // A log that does not know of the right takes no date.
  if (has_left_this_history(note_) && !view.state.may_bypass) note_.found_loss = true;
  has_changed_disks_ = view.state.whole_disk != 0 && view.state.whole_disk != replica_.origin.disk_id();
  if (differs) lapse(shows_bypass ? std::optional(view.state.clean_at) : std::nullopt);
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

void Protection::hold(bool is_held) {
  if (std::exchange(replica_.is_held, is_held) == is_held || !is_held) return;
  open_gap();
  replica_.ledger.dirtied().notify();
}

void Protection::lapse(std::optional<Timestamp> heard_before_bypass) {
  Lapse details{note_.recheck && note_.recheck->found_difference, note_.found_loss, note_.outside_change};
  const bool is_a_stranger = note_.outside_change || note_.synced.position == Position{};
  details.cannot_vouch = !is_serving() && is_a_stranger && !note_.started_alone &&
                         !has_left_this_history(note_) && !note_.found_loss;
  has_found_difference_ = has_found_difference_ || (note_.outside_change && !note_.origin.is_new);
  const OriginDisk& origin = replica_.origin;
  details.is_unchecked = origin.is_checking();
  details.abandons_check = origin.stage() == OriginStage::kAbandoned;
  details.unfilled_disk = origin.is_filling() ? origin.disk_id() : 0;
  if (const Origin& point = note_.origin.point; note_.origin.is_new && !note_.origin.has_own_writes &&
                                                point.group == replica_.name.group &&
                                                point.volume == volume())
    details.origin = point.position;
  details.differs = has_found_difference_;
  const bool was_compared = !is_serving() && (opener_.lineage().holds_a_point() || note_.origin.is_new) &&
                            !note_.comparison.has_cause;
  details.forestalls_comparison =
      (replica_.ledger.dirty().all() || note_.origin.is_new) && !was_compared && !details.abandons_check;
  // Another disk erases no evidence on the last one.
  if (has_changed_disks_ && !is_serving()) details.forestalls_comparison = false;
  if (heard_before_bypass)
    details.bypassed_at =
        note_.went_alone->in_log == Timestamp{} ? *heard_before_bypass : note_.went_alone->in_log;
  if (const auto bypass = unreported_bypass()) details.bypassed_at = bypass->at;
  details.has_lost_nothing = details.bypassed_at && knows_last_write() && !details.found_loss &&
                             !details.found_by_recheck && !details.outside_change && !note_.started_alone;
  if (note_.started_alone) {
    const Timestamp since = alone_since_ ? replica_.log_time_at(*alone_since_) : Timestamp{};
    details.outside_change = details.outside_change.value_or(OutsideChange{since, true});
    details.outside_change->after = std::min(details.outside_change->after, since);
    // If the log still takes it for a bypass, that began no later than the last promise ended.
    if (details.bypassed_at) details.bypassed_at = Timestamp{};
  }
  Record record = make_record(RecordKind::kLapse, encode(details));
  record.offset = opener_.lost_by().time_since_epoch().count();
  log_->append(std::move(record));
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
      Scope naming;
      naming.spawn(deliver(name_the_way_back(), Promise<>()));
      Scope reporting;
      reporting.spawn([&]() -> Task<> {
        while (true) {
          co_await sleep_for(kReportEvery);
          spdlog::info("{}: {} left to copy", name, format_size(ledger.dirty().dirty_bytes()));
        }
      });
      co_await copy();
      co_await wait_for_calm();
      while (replica_.is_held && !has_to_copy()) co_await glance();
      // One that attached before its siblings asks for this only now, and should have it once it is
      // protected.
      while (can_ask_to_bypass(log_->progress()) && !promised_.may_bypass_after) co_await glance();
      if (has_to_copy()) continue;
      co_await race(naming.join(), until_log_fails());
      note_.found_loss = note_.started_alone = false;
      note_.outside_change.reset();
      // A note that still had dirty ranges would open a needless gap after a crash.
      co_await replica_.checkpoint();
      co_await replica_.before_synced();
      if (has_to_copy() || replica_.is_held) continue;
      history_ = History::kWhole;
      admitted_ = ledger.generation();
      co_await log_->wait_until_saved(log_->append(make_record(RecordKind::kSynced)));
      spdlog::info("{} is protected", name);
    }
  });
}

// The log has pinned the moment before the gap, if the primary was found to differ from its history.
Task<> Protection::name_the_way_back() {
  if (!has_found_difference_) co_return;
  co_await log_->wait_until_saved(log_->last_appended());
  const VolumeName& name = replica_.name;
  const VolumeView view = co_await replica_.host.cluster.call_leader(
      name.group, DescribeVolumeRequest{.volume = name.volume}, 2s);
  has_found_difference_ = false;
  if (view.state.phase == VolumePhase::kResync && !view.state.divergences.empty())
    spdlog::error("{}", view.state.divergences.back().describe(name.group, name.volume));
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

Task<> Protection::correct(const std::vector<Range>& ranges) {
  if (note_.recheck) note_.recheck->found_difference = true;
  for (const Range& range : ranges) {
    replica_.ledger.mark_dirty(range);
    replica_.sentry.pages().forget(range);  // Or else a checkpoint would find the same change again.
  }
  has_found_difference_ = has_found_difference_ || !ranges.empty();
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

}  // namespace varve::splitter
