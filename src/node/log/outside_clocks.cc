// The part of ClusterClock that compares the cluster's time with the store's and the hosts', and tells logs.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/util/units.h"
#include "node/log/cluster_clock.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

// So that a store whose servers disagree cannot fill the logs.
constexpr Duration kBetweenOutsideNews = 10s;
constexpr Duration kSlowestOutsideNews = kBetweenOutsideNews + ClusterClock::kLongestPause + 5s;
constexpr Duration kLookOutsideEvery = 2s;
constexpr Duration kLongestUsefulDate = 500ms;
constexpr Duration kDateLasts = 1min;

// A host that shares the nodes' time server may step this much later than they do.
constexpr Duration kHostsFollowWithin = 10s;

// From this lead on, one date from the store is enough for the judge.
constexpr Duration kPlainLead = kStoreResolution + 1s;

// Finding when the store's second turns takes many requests.
constexpr Duration kLongestSearch = 3s;
constexpr Duration kBetweenDates = 5ms;
constexpr Duration kSearchLasts = 10min;

constexpr size_t kMostPolled = 32;

bool is_same_lead(Duration lead, Duration known) {
  return abs(lead - known) <= kTimeTolerance + abs(known) / 4;
}

// Whether two readings of the hosts' clocks are too close for `lead` to have arisen between them.
bool shows_alike(Duration one, Duration other, Duration lead) { return abs(one - other) < abs(lead) / 2; }

// Earlier leaders may have been lost before the store had spoken. Returns since when those just before
// `proof`'s saw the hosts as it does, or did not hear them.
Timestamp shared_since(std::span<const ClockReading> readings, const ClockReading& proof, Duration lead) {
  Timestamp since = proof.after;
  const ClockReading* later = &proof;
  for (const ClockReading& reading : readings | std::views::reverse) {
    if (reading.life == later->life && !runs_on(reading, *later)) break;
    if (reading.outside.hosts &&
        !shows_alike(*reading.outside.hosts, proof.outside.hosts.value_or(lead), lead))
      break;
    if (reading.life != proof.life) {
      // The judge ends a lost leader's dispute by the next reading's `after`.
      if (later == &proof && (reading.least != 0s || reading.most != 0s)) break;
      // A reading does not follow small changes, so an old one may be no more than a slow frame.
      if (abs(lead) < kHostResolution && later->after - reading.time > kSearchLasts)
        return std::min(since, later->after - kSearchLasts);
      since = std::min(since, reading.after);
    }
    later = &reading;
  }
  return since;
}

}  // namespace

// Any answer has a date.
Task<std::optional<LeadBounds>> ClusterClock::ask_store() {
  if (store_ == nullptr) co_return std::nullopt;
  try {
    co_await with_timeout(kLongestUsefulDate, "asking the store", store_->get("clock", Urgency::kMetadata));
  } catch (const Error&) {  // The other clocks decide.
  }
  const std::optional<StoreDate> date = store_->last_date();
  if (!date || now() - date->at > kLongestUsefulDate) co_return std::nullopt;
  // It is the middle of a second, at the middle of a round trip that has ended.
  const Duration lead = offset_of(date->time, date->at) - offset_;
  const Duration error = 500ms + (now() - date->at);
  co_return LeadBounds{lead - error, lead + error};
}

// If every node that it reaches has stood still with this one, and the hosts too, only the store shows that.
void ClusterClock::watch_store() {
  const std::optional<StoreDate> date = store_ != nullptr ? store_->last_date() : std::nullopt;
  if (!date) return;
  const Duration offset = offset_of(date->time, date->at);
  StoreClock known = store_clock_.value_or(StoreClock{offset, date->at, date->at});
  if (offset - std::max(known.greatest, offset_) > kStoreResolution) {
    note_standstill(known.read_at);
    is_behind_store_ = true;
    raise_alarm();
  }
  is_behind_store_ &= offset - offset_ > kStoreResolution / 2;
  if (offset > known.greatest || date->at - known.greatest_at > kDateLasts) known = {offset, date->at};
  known.read_at = date->at;
  store_clock_ = known;
}

std::map<std::string, bool> ClusterClock::host_votes(Duration lead) const {
  const Duration longest = kLatestClock.time_since_epoch() / 2;
  return hosts_.votes(offset_, std::clamp(lead, -longest, longest));
}

// Whether several hosts show a lead that most of this node's do. If it has only one, all nodes' hosts vote.
Task<bool> ClusterClock::do_hosts_share(Duration lead) {
  std::map<std::string, bool> votes = host_votes(lead);
  const auto count = [&](bool vote) { return std::ranges::count(votes | std::views::values, vote); };
  if (count(true) > 1) co_return true;
  if (poll_ && is_same_lead(lead, poll_->lead) && now() - poll_->began < kBetweenOutsideNews) co_return false;
  poll_ = Search{lead, now()};
  std::vector<NodeName> nodes = directory_.sample(kMostPolled);
  std::erase(nodes, self_);
  co_await parallel_for(nodes.size(), nodes.size(), [&](size_t index) -> Task<> {
    try {
      auto heard =
          co_await rpc_.call(directory_.address_of(nodes[index]), HostVotesRequest{lead}, kLongestUsefulDate);
      votes.merge(heard);
    } catch (const Error&) {  // The other hosts decide.
    }
  });
  co_return count(true) > std::max<ptrdiff_t>(count(false), 1);
}

// Each date bounds the store's clock, and those around the turn of a second do so to a round trip. Nothing if
// the store does not answer.
Task<std::optional<bool>> ClusterClock::does_store_back(LeadBounds hosts) {
  const Duration lead = abs(std::clamp<Duration>(0s, hosts.least, hosts.most));
  std::optional<LeadBounds> store;
  bool has_failed = false;
  for (const Instant end = now() + kLongestSearch; now() < end;) {
    if (const std::optional<LeadBounds> date = co_await ask_store()) {
      store =
          store ? LeadBounds{std::max(store->least, date->least), std::min(store->most, date->most)} : *date;
      if (rules_out({store->least - hosts.most, store->most - hosts.least}, 0s)) co_return false;
      if (store->most - store->least < lead / 2) co_return rules_out(*store, 0s);
    } else {
      has_failed = true;
    }
    co_await sleep_for(std::max(lead / 5, kBetweenDates));
  }
  if (store && rules_out(*store, 0s)) co_return true;
  co_return has_failed ? std::nullopt : std::optional(outside_rival_ != 0s);
}

Duration ClusterClock::proven_lead(LeadBounds hosts) const {
  Duration lead = std::clamp<Duration>(0s, hosts.least, hosts.most);
  if (abs(lead) <= kOrdinarySkew || !rules_out(hosts, 0s)) lead = {};
  const bool is_rival =
      !rules_out(hosts, outside_rival_) || abs(lead - outside_rival_) < abs(outside_rival_) / 4;
  return is_rival ? outside_rival_ : lead;
}

bool ClusterClock::was_sought(Duration lead) const {
  return search_ && event_at_ < search_->began && is_same_lead(lead, search_->lead);
}

// A search speaks for all times before its end, so a host whose clock keeps stepping holds none for long.
std::optional<Timestamp> ClusterClock::unjudged_after(const GroupState& log) {
  // If its own clock has stepped since the last round, the next one may show that most have.
  if (const auto own = odd_copies_.find(self_); own != odd_copies_.end()) {
    const Duration step = offset_of(runtime().wall_time(), now()) - own->second;
    if (abs(step) > kTimeTolerance) return confirmed_ + std::min<Duration>(step, 0s);
  }
  if (has_news_for(log)) {
    const std::vector<Outage> refused = unplaced_times(log);
    const auto& readings = log.clock_readings;
    const bool is_step = !readings.empty() && readings.back().life == reading_.life &&
                         readings.back().stepped != reading_.stepped;
    for (const Outage& stretch : unplaced_with_news(log)) {
      if ((is_step || !stretch.to) && std::ranges::count(refused, stretch) == 0) return stretch.from;
    }
  }
  if (log.unconfirmed_after && objection_ == 0s) return log.unconfirmed_after;
  const std::optional<LeadBounds> hosts = hosts_.lead(offset_, event_at_);
  const Duration lead = hosts ? proven_lead(*hosts) : 0s;
  if (store_ == nullptr || lead == 0s || was_sought(lead)) return std::nullopt;
  const std::optional<StoreDate> date = store_->last_date();
  if (search_ && search_->has_failed && (!date || date->at <= search_->ended)) return std::nullopt;
  if (!search_ || event_at_ >= search_->began) return Timestamp{};
  return time() - (now() - search_->ended);
}

// If the hosts prove a lead and the store shows the same, they dispute the nodes' time, until one of them
// rules that lead out. Several hosts that agree do so alone: they have one time server, and the nodes and the
// store may have another.
Task<> ClusterClock::follow_outside() {
  while (true) {
    // Readers wait for this, also where rounds are rare or no other node answers.
    co_await compared_.wait_for(kLookOutsideEvery);
    const std::optional<LeadBounds> hosts = hosts_.lead(offset_, event_at_);
    if (!hosts) continue;
    Duration lead = proven_lead(*hosts);
    if (abs(lead) <= kHostResolution) {
      is_shared_ = false;
    } else if (!is_shared_ || lead != outside_rival_) {
      const Instant asked = now();
      is_shared_ = co_await do_hosts_share(lead);
      if (event_at_ > asked) continue;
    }
    if (lead == 0s) {
      rival_after_ = time() - kSlowestOutsideNews;
      if (search_ && outside_rival_ != 0s) search_->lead = {};
    } else if (is_shared_) {
      if (lead == outside_rival_) continue;
      reading_.outside.hosts = hosts->least;
      search_ = Search{lead, now(), now()};
      note_verdict(lead);
    } else {
      const bool is_new = !was_sought(lead);
      const Duration pause = is_new ? kBetweenOutsideNews : outside_rival_ != 0s ? kDateLasts : kSearchLasts;
      if (search_ && now() - search_->began < pause) continue;
      // If this node is lost before the verdict, its successor must find the lead in the log.
      if (auto& noted = reading_.outside.hosts; noted && !shows_alike(*noted, hosts->least, lead)) {
        noted = hosts->least;
        reading_.after = time() - kSlowestOutsideNews;
        ++reading_.version;
        compared_.notify();
      }
      const Instant began = now();
      const std::optional<bool> is_backed = co_await does_store_back(*hosts);
      search_ = Search{is_backed ? lead : 0s, began, now(), !is_backed};
      if (!is_backed || event_at_ > began) continue;
      note_verdict(lead);
      if (abs(lead) >= kPlainLead) {
        outside_noted_at_ = now() - kBetweenOutsideNews;
        note_outside();
        compared_.notify();
        continue;
      }
      if (!*is_backed) {
        lead = {};
        rival_after_ = time() - kSlowestOutsideNews;
      }
    }
    if (std::exchange(outside_rival_, lead) == lead) continue;
    rival_version_ = ++reading_.version;
    spdlog::warn("{} clocks lead the cluster's time by {} s",
                 is_shared_ ? "several hosts'" : "the store's and the hosts'", to_seconds(lead));
    compared_.notify();
  }
}

OutsideLeads ClusterClock::read_outside() {
  OutsideLeads leads;
  if (const auto hosts = hosts_.lead(offset_, event_at_)) leads.hosts = hosts->least;
  const std::optional<StoreDate> date = store_ != nullptr ? store_->last_date() : std::nullopt;
  if (date && date->at >= event_at_ && now() - date->at < kDateLasts)
    leads.store = offset_of(date->time, date->at) - offset_;
  return leads;
}

void ClusterClock::note_outside() {
  OutsideLeads read = read_outside();
  // After a step back, the hosts' vote alone would clear the times that are shown twice.
  if (!read.store && reading_.time != Timestamp{} && now() - event_at_ < kHostsFollowWithin)
    read.hosts.reset();
  const bool may_change = now() - outside_noted_at_ >= kBetweenOutsideNews;
  const auto note = [&](std::optional<Duration>& noted, std::optional<Duration> lead, Duration resolution) {
    if (!lead || (noted && (!may_change || abs(*lead - *noted) < resolution * 3 / 4))) return;
    if (noted) {
      reading_.after = time() - kSlowestOutsideNews;
      outside_noted_at_ = now();
    }
    noted = lead;
    ++reading_.version;
  };
  note(reading_.outside.store, read.store, kStoreResolution);
  note(reading_.outside.hosts, read.hosts, kHostResolution);
}

bool ClusterClock::has_news_for(const GroupState& log) const {
  const auto& readings = log.clock_readings;
  return readings.empty() || readings.back().life != reading_.life ||
         readings.back().version != reading_.version;
}

ClockReading ClusterClock::read_for(const GroupState& log, Timestamp time) const {
  ClockReading reading = reading_;
  reading.time = time;
  reading.clock = this->time();
  // After a step back, `reading_` has the times that the clocks may show twice, from its `clock` to its
  // `time`. They began to before this node noticed, and a lost leader may not have noticed at all.
  if (!log.clock_readings.empty() && reading_.time != Timestamp{} && reading_.clock < log.time) {
    const ClockReading& last = log.clock_readings.back();
    if (last.life == reading.life ? reading.stepped < last.stepped : time < reading_.time + time_to_notice())
      reading.clock = std::min(reading.clock, reading_.clock);
  }
  reading.shown_twice = steps_.shown_twice(log, labels_before(log, reading.life), offset_, time_to_notice());
  if (outside_rival_ < 0s) reading.least = std::min(reading.least, outside_rival_);
  if (outside_rival_ > 0s) reading.most = std::max(reading.most, outside_rival_);
  if (log.clock_readings.empty() || log.clock_readings.back().life != reading.life) {
    reading.after = log.time;
    if (outside_rival_ != 0s) reading.after = shared_since(log.clock_readings, reading, outside_rival_);
    return reading;
  }
  const ClockReading& last = log.clock_readings.back();
  // A pause costs no time in a log whose labels are all from before it.
  reading.ends_error =
      last.version < error_version_ && (last.stepped != reading.stepped || log.time > error_after_);
  reading.after = std::clamp(reading.ends_error ? error_after_ : reading.after, last.time, time);
  if (outside_rival_ != 0s && last.version < rival_version_) {
    for (const ClockReading& earlier : log.clock_readings) {
      if (runs_on(earlier, reading))
        reading.after = std::min(reading.after, std::max(earlier.after, rival_after_));
    }
    reading.after = shared_since(log.clock_readings, reading, outside_rival_);
  }
  return reading;
}

void ClusterClock::weigh_objection() {
  const std::optional<LeadBounds> hosts = hosts_.first_word(offset_);
  if (store_ == nullptr || !hosts) return;
  Duration lead = proven_lead(*hosts);
  if (is_same_lead(lead, judged_lead_)) lead = {};
  if (lead == 0s) judged_at_ = time();
  if ((std::exchange(objection_, lead) == 0s) != (lead == 0s)) compared_.notify();
}

// If the store has backed that lead, its times are refused, and need no warning either.
void ClusterClock::note_verdict(Duration lead) {
  judged_lead_ = lead;
  judged_at_ = time();
  objection_ = {};
  weigh_objection();
  compared_.notify();
}

std::optional<Timestamp> ClusterClock::unconfirmed_after(const GroupState& log) const {
  if (is_behind_store_) return std::min(borne_out_, log.unconfirmed_after.value_or(borne_out_));
  if (objection_ == 0s) return std::nullopt;
  Timestamp since = log.time;
  for (const ClockReading& reading : log.clock_readings | std::views::reverse) {
    if (!runs_on(reading, reading_)) break;
    if (log.unconfirmed_after) return std::max(*log.unconfirmed_after, judged_at_);
    since = reading.time;
  }
  // A fast clock's first writes were made before its first label, but after the hosts' last records.
  Timestamp written = log.first_point.value_or(since);
  for (const auto& [id, volume] : log.volumes) written = std::max(written, volume.clean_at);
  return std::max(std::min(since, std::max(since + objection_, written)), judged_at_);
}

}  // namespace varve
