// What callers ask of a GroupShipper: the lag, and to wait until it is over.
#include "base/util/units.h"
#include "node/ship/group_shipper.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/doubts.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

// How long a caller waits for a new leader to find out what the store has.
constexpr Duration kFencePatience = 6s;

// `varve status` takes 4 s of silence for a failure, but a leader that is still finding out has none.
constexpr Duration kStatusPatience = 3500ms;

// A splitter that runs is heard within this time, even across a failover.
constexpr Duration kLongestSilence = 5s;

// The newest moment by which a log at `state` has given back all that was saved.
std::optional<Timestamp> covered_until(const GroupState& state) {
  return state.volumes.empty() ? state.time : newest_point(state);
}

// The label of a write that arrived in its host's silence is a point, but cannot be named as a time.
std::optional<Timestamp> newest_exact_time(const GroupState& state) {
  GroupState view = exact_view(state);
  for (const Silence& silence : silences(state)) insert_stretch(view.withheld[""], {silence.since});
  return newest_point(view);
}

// Whether it has given back all that was saved by `wanted`. A splitter that has stopped cleanly holds later
// moments back, but that hides nothing unless another has changed a volume since.
bool covers(const GroupState& state, std::optional<Timestamp> last_change, Timestamp wanted) {
  const std::optional<Timestamp> until = covered_until(state);
  if (until >= wanted) return true;
  if (!until || until < last_change) return false;
  GroupState but_for_stops = state;
  for (auto& [id, volume] : but_for_stops.volumes) {
    if (volume.may_start_alone && !volume.attached) volume.vouched_until.reset();
  }
  return covered_until(but_for_stops) >= wanted;
}

// A splitter that runs is about to vouch for `wanted`, or is comparing its primary to prove it.
bool is_being_proved(const GroupState& state, Timestamp wanted) {
  return std::ranges::any_of(state.volumes, [&](const auto& entry) {
    const VolumeState& volume = entry.second;
    return awaits_proof(volume, wanted) && !volume.unchecked_since &&
           state.time < volume.clean_at + kLongestSilence;
  });
}

// Whether the store has heard that the moments up to `wanted` are exact, as far as the log knows them to be.
bool has_verdict(const GroupState& stored, const GroupState& log, Timestamp wanted) {
  return point_at_or_before(wanted, exact_view(stored), {}) >=
         point_at_or_before(std::min(wanted, stored.settled_until()), exact_view(log), {});
}

}  // namespace

void GroupShipper::require_leadership() const {
  if (stopped_ || log_->deposed())
    throw Error(ErrorCode::kNotLeader, "this node no longer leads {}", log_->group().name);
}

std::string GroupShipper::trouble() const {
  return trouble_.empty() && !queue_.windows().empty() ? shared_.uploader.trouble() : trouble_;
}

uint64_t GroupShipper::backlog_bytes() const {
  const auto& published = catalogue_.published();
  const uint64_t shipped = published ? published->state.bytes : log_->released().bytes;
  return std::max(log_->committed().bytes, shipped) - shipped;
}

std::optional<Duration> GroupShipper::lag() const {
  const auto& published = catalogue_.published() ? catalogue_.published() : inherited_;
  if (!published) return std::nullopt;
  std::optional<Timestamp> oldest = queue_.oldest_change();
  // Nothing may wait, or all of a commit that was cut short: see inherit().
  if (!oldest && published->last_change > published->state.time) return std::nullopt;
  // A write in the store does not count while a gap, a first copy or a silent splitter hides it.
  if (published->last_change && covered_until(exact_view(published->state)) < published->last_change)
    oldest = newest_exact_point(published->state).value_or(published->first_change.value_or(Timestamp{}));
  // Writes that the log has lost are in no window. The store lacks them until it has the end of their gap.
  const GroupState& state = log_->committed();
  for (const Outage& gap : state.gaps) {
    if (!gap.to || *gap.to > published->state.time) oldest = std::min(oldest.value_or(gap.from), gap.from);
  }
  if (!oldest && inherited_) return std::nullopt;  // Only the store can say that it still has everything.
  if (!oldest) return Duration{};
  if (*oldest == Timestamp{}) return std::nullopt;
  const Duration by_the_log = std::max(shared_.catalogue.logs.cluster_time(), state.time) - *oldest;
  const auto is_since = [&](const Outage& stretch) { return !stretch.to || *stretch.to > *oldest; };
  if (std::ranges::none_of(unplaced_times(state), is_since)) return by_the_log;
  const std::optional<Duration> waited = ages_.age(published->state.position, now());
  if (!waited || oldest != queue_.oldest_change()) return std::nullopt;
  return std::max(by_the_log, *waited);
}

Task<> GroupShipper::wait_for_fence() {
  const Instant deadline = now() + kFencePatience;
  while (!has_fenced_ && trouble_.empty() && !stopped_ && now() < deadline)
    co_await changed_.wait_for(deadline - now());
}

Task<ShipStatus> GroupShipper::status() {
  co_await race(wait_for_fence(), sleep_for(kStatusPatience));
  co_await log_->tick();
  const auto& published = catalogue_.published();
  const std::optional<Duration> behind = lag();
  co_return ShipStatus{.lag = behind ? std::optional(std::max(*behind, Duration{})) : std::nullopt,
                       .shipped_until = published ? newest_exact_time(published->state) : std::nullopt,
                       .backlog_bytes = backlog_bytes(),
                       .write_rate = written_.rate(),
                       .drain_rate = drained_.rate(),
                       .trouble = trouble(),
                       .queue = trouble_.empty() ? shared_.uploader.uplink().queue_flow() : std::nullopt};
}

Task<> GroupShipper::wait_until_name_is_free(std::string name) {
  const CatalogueRecord record =
      (co_await load_record(shared_.catalogue.kv, log_->group().name, catalogue_.bookmark_base())).value;
  // The store has the committed catalogue, or else has the one before and will get that one.
  const auto& published = catalogue_.published();
  const bool may_be_behind = !published || published->sequence < record.catalogue.sequence;
  if (record.catalogue.find_bookmark(name) == nullptr && !(may_be_behind && record.dropped.contains(name)))
    co_return;
  try {
    co_await wait_shipped(Timestamp{}, kFencePatience);
  } catch (const Error& error) {
    throw Error(error.code(), "the store still has an earlier bookmark {}: wait, or choose another name ({})",
                name, error.what());
  }
}

Task<Timestamp> GroupShipper::wait_shipped(std::optional<Timestamp> until, Duration patience) {
  const Instant deadline = now() + patience;
  const Revision bookmarks =
      (co_await load_bookmarks(shared_.catalogue.kv, log_->group().id, catalogue_.bookmark_base())).revision;
  const Timestamp began = co_await log_->tick();
  const Timestamp wanted = until.value_or(began);
  bool hurried = false;
  while (true) {
    require_leadership();
    const auto& published = catalogue_.published();
    const auto last_change = published ? published->last_change : std::nullopt;
    const bool is_judged = !is_being_proved(log_->committed(), wanted);
    if (published && is_judged && covers(published->state, last_change, wanted) &&
        has_verdict(published->state, log_->committed(), wanted) &&
        catalogue_.published_bookmarks() >= bookmarks)
      co_return covered_until(exact_view(published->state)).value_or(Timestamp{});
    const bool in_log = is_judged && covers(log_->committed(), last_change, wanted);
    if (now() >= deadline) {
      throw Error(ErrorCode::kUnavailable, "{} is not shipped yet: {}", log_->group().name,
                  !trouble().empty() ? trouble()
                  : in_log ? fmt::format("{} of writes are on their way", format_size(backlog_bytes()))
                           : "it is in a gap or a first copy, or a splitter has not vouched for it: "
                             "`varve status` says which, and what to do");
    }
    // The store is ahead of a node that has gone back with its memory, until that finds out.
    const bool all_shipped = published && published->state.position >= log_->committed().position;
    if (in_log && !all_shipped && (!hurried || (queue_.windows().empty() && !is_hurried()))) {
      hurry();
      hurried = true;
    }
    co_await changed_.wait_for(100ms);
    if (!in_log || all_shipped) co_await log_->tick();
  }
}

}  // namespace varve
