#include "node/admin/protection_record.h"

#include <bit>
#include <set>

#include "base/runtime/offload.h"
#include "clients/etcd/table.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

using std::chrono::days;
using std::chrono::floor;
using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::seconds;

constexpr std::string_view kDays = "protection-days/";
constexpr std::string_view kSums = "protection-sums/";
constexpr std::string_view kOlderDays = "protection/";  // Up to 0.3.0: not compressed, and without sums.
constexpr size_t kLargestDay = 256 * kMiB;
constexpr size_t kDaysKept = 400;
constexpr size_t kMostGapsInDay = 40;  // For each group. Past that, the last one grows.
constexpr Duration kClockSlack = 2s;   // Between a keeper and a log.
constexpr Duration kSavePatience = 3s;

std::string key_of(std::string_view prefix, std::chrono::sys_days day) {
  return fmt::format("{}{:06}", prefix, day.time_since_epoch().count());
}

std::chrono::sys_days day_of(const KvEntry& entry) {
  return std::chrono::sys_days(days(std::stoi(entry.key.substr(entry.key.find('/') + 1))));
}

// Most groups have much the same day.
Bytes compress(const Bytes& plain) { return encode(compress_column(plain, 1)); }
Bytes expand(const KvEntry& entry) { return expand_column(decode<Column>(entry.value), kLargestDay); }

uint8_t hour_of(Timestamp time) { return floor<hours>(time - floor<days>(time)).count(); }

void mark_minute(MinutesOfDay& marked, Timestamp time) {
  marked[hour_of(time)] |= uint64_t{1} << floor<minutes>(time - floor<hours>(time)).count();
}

// Joins it with those that it touches.
void add_gap(std::map<Timestamp, Timestamp>& gaps, Timestamp from, Timestamp to) {
  if (from >= to) return;
  for (auto other = gaps.upper_bound(to); other != gaps.begin() && std::prev(other)->second >= from;) {
    from = std::min(from, (--other)->first);
    to = std::max(to, other->second);
    other = gaps.erase(other);
  }
  gaps[from] = to;
}

void add_bounded(GroupDay& day, Timestamp from, Timestamp to) {
  add_gap(day.gaps, from, to);
  if (day.gaps.size() > kMostGapsInDay)
    add_gap(day.gaps, std::next(day.gaps.rbegin())->first, day.gaps.rbegin()->second);
}

// Whether an application's writes could be going unsaved, though no gap says so.
bool is_exposed(const GroupReport& group) {
  using enum Cause;
  constexpr std::array kCauses{kGivenUp,      kSplitterRevoked, kSplitterSilent, kSplitterStopped,
                               kVolumeFailed, kBucketEmptied,   kFenced,         kOutrun};
  const bool has_lost_all_volumes = group.log && group.state().volumes.empty() && group.state().first_point;
  return has_lost_all_volumes || std::ranges::any_of(kCauses, [&](Cause cause) { return group.has(cause); });
}

void mark_deleted_groups(ProtectionDay& day, const ClusterReport& cluster) {
  std::set<std::string_view> present;
  for (const GroupReport& group : cluster.groups) present.insert(group.group.name);
  for (auto& [name, record] : day.groups) {
    if (!present.contains(name)) mark_minute(record.exposed, cluster.time);
  }
}

// A group counts as exposed only if it was in the last survey too, and so not for a splitter's restart.
void observe(ProtectionDay& day, const ClusterReport& cluster, const std::set<std::string>& was_exposed) {
  mark_minute(day.watched, cluster.time);
  for (const GroupReport& group : cluster.groups) {
    if (group.log && group.state().volumes.empty() && !group.state().first_point) continue;
    GroupDay& record = day.groups[group.group.name];
    if (is_exposed(group)) {
      if (was_exposed.contains(group.group.name)) mark_minute(record.exposed, cluster.time);
    } else if (group.splitters && group.state().first_point) {
      mark_minute(record.covered, cluster.time);
    }
    if (group.ship.lag) {
      uint32_t& worst = record.worst_lag[hour_of(cluster.time)];
      worst = std::max<uint32_t>(worst, std::chrono::ceil<seconds>(*group.ship.lag).count());
    } else {
      mark_minute(record.lag_unknown, cluster.time);
    }
    for (const Outage& gap : group.state().gaps) {
      const Timestamp to = gap.to.value_or(group.state().time);
      if (to > cluster.time - 1h) add_bounded(record, gap.from, to);
    }
  }
}

void merge(MinutesOfDay& into, const MinutesOfDay& more) {
  for (const auto& [hour, bits] : more) into[hour] |= bits;
}

void merge(ProtectionDay& into, const ProtectionDay& more) {
  merge(into.watched, more.watched);
  for (const auto& [name, group] : more.groups) {
    GroupDay& record = into.groups[name];
    for (const auto& [hour, lag] : group.worst_lag)
      record.worst_lag[hour] = std::max(record.worst_lag[hour], lag);
    merge(record.lag_unknown, group.lag_unknown);
    merge(record.covered, group.covered);
    merge(record.exposed, group.exposed);
    for (const auto& [from, to] : group.gaps) add_bounded(record, from, to);
  }
}

void add_drills(ProtectionDay& into, const ProtectionDay& more) {
  for (const auto& [name, group] : more.groups) {
    for (const auto& [hour, count] : group.drills_passed) into.groups[name].drills_passed[hour] += count;
    for (const auto& [hour, count] : group.drills_failed) into.groups[name].drills_failed[hour] += count;
  }
}

void add_gaps(PeriodProtection& period, const std::string& group,
              const std::map<Timestamp, Timestamp>& gaps) {
  for (const auto& [from, to] : gaps) {
    if (from < period.to && period.from < to)
      add_gap(period.groups[group].gaps, std::max(from, period.from), std::min(to, period.to));
  }
}

void add_day(PeriodProtection& period, Timestamp start, const ProtectionDay& day) {
  const auto for_each_hour = [&](const auto& by_hour, const auto& take) {
    for (const auto& [hour, value] : by_hour) {
      if (const Timestamp from = start + hours(hour); from < period.to && period.from < from + 1h)
        take(from, value);
    }
  };
  const auto for_each_minute = [&](const MinutesOfDay& marked, const auto& take) {
    for_each_hour(marked, [&](Timestamp hour, uint64_t bits) {
      for (; bits != 0; bits &= bits - 1) {
        if (const Timestamp from = hour + minutes(std::countr_zero(bits));
            from < period.to && period.from < from + 1min)
          take(from);
      }
    });
  };
  for (const auto& [name, group] : day.groups) {
    const auto sum = [&period, &name]() -> GroupProtection& { return period.groups[name]; };
    for_each_hour(group.worst_lag, [&](Timestamp hour, uint32_t lag) {
      if (sum().worst_lag >= seconds(lag)) return;
      sum().worst_lag = seconds(lag);
      sum().worst_hour = hour;
    });
    for_each_hour(group.lag_unknown,
                  [&](Timestamp, uint64_t bits) { sum().unknown_minutes += std::popcount(bits); });
    MinutesOfDay whole = group.covered;
    for (const auto& [hour, bits] : group.exposed) whole[hour] &= ~bits;
    for_each_minute(group.exposed, [&](Timestamp) { ++sum().unprotected_minutes; });
    for_each_minute(whole,
                    [&](Timestamp minute) { sum().first_covered = sum().first_covered.value_or(minute); });
    for_each_hour(group.drills_passed, [&](Timestamp, uint32_t count) { sum().drills_passed += count; });
    for_each_hour(group.drills_failed, [&](Timestamp, uint32_t count) { sum().drills_failed += count; });
    add_gaps(period, name, group.gaps);
  }
}

DaySums sums_of(Timestamp start, const ProtectionDay& day) {
  PeriodProtection all{Timestamp::min(), Timestamp::max()};
  add_day(all, start, day);
  return {day.watched, {all.groups.begin(), all.groups.end()}};
}

// For a day that is wholly in the period. Days must come in order.
void add_sums(PeriodProtection& period, const DaySums& sums) {
  auto next = period.groups.begin();
  for (const auto& [name, day] : sums.groups) {
    next = period.groups.try_emplace(next, name);
    GroupProtection& sum = (next++)->second;
    if (day.worst_lag > sum.worst_lag) {
      sum.worst_lag = day.worst_lag;
      sum.worst_hour = day.worst_hour;
    }
    sum.unknown_minutes += day.unknown_minutes;
    sum.drills_passed += day.drills_passed;
    sum.drills_failed += day.drills_failed;
    sum.unprotected_minutes += day.unprotected_minutes;
    if (!sum.first_covered) sum.first_covered = day.first_covered;
    add_gaps(period, name, day.gaps);
  }
}

// Returns how many of its minutes were watched in the period, before `end`.
uint64_t count_watched(PeriodProtection& period, Timestamp start, const MinutesOfDay& watched,
                       Timestamp end) {
  uint64_t count = 0;
  for (const auto& [hour, all] : watched) {
    for (uint64_t bits = all; bits != 0; bits &= bits - 1) {
      const Timestamp minute = start + hours(hour) + minutes(std::countr_zero(bits));
      if (!period.recorded_since) period.recorded_since = minute;
      count += minute >= floor<minutes>(period.from) && minute < end ? 1 : 0;
    }
  }
  return count;
}

}  // namespace

void PeriodProtection::add_present(const ClusterReport& cluster) {
  ProtectionDay today;
  observe(today, cluster, {});
  for (auto& [name, group] : today.groups) group.lag_unknown.clear();
  add_day(*this, floor<days>(cluster.time), today);
  // The keepers may not have seen a whole minute of it yet.
  std::set<std::string_view> covered;
  for (const GroupReport& group : cluster.groups) {
    if (!is_exposed(group)) covered.insert(group.group.name);
  }
  for (auto& [name, sum] : groups) {
    if (cluster.time - to < 1min && !covered.contains(name))
      sum.unprotected_minutes = std::max<uint64_t>(sum.unprotected_minutes, 1);
  }
  for (const GroupReport& group : cluster.groups) {
    GroupProtection& sum = groups[group.group.name];
    // It had points before its present history began, so it has started over, or been deleted and made again.
    if (const Timestamp began = group.state().first_point.value_or(to);
        group.log && sum.first_covered && *sum.first_covered + 1min + kClockSlack < began && began <= to)
      add_gap(sum.gaps, std::max(*sum.first_covered, from), began);
    for (const Outage& gap : group.gaps())
      add_gap(sum.gaps, std::max(gap.from, from), std::min(gap.to.value_or(to), to));
  }
}

ProtectionRecord::ProtectionRecord(Kv& kv, RpcServer& server) : kv_(kv) {
  server.handle<PeriodProtectionRequest>(
      kViewersAndUp, [this](auto, auto request) { return sum_up(request.from, request.to); });
  server.after<RecordDrillRequest>([this](const Identity&, RecordDrillRequest request, Done) {
    return count_drill(std::move(request.group), request.drill.passed);
  });
}

// Returns false if something has changed meanwhile.
Task<bool> ProtectionRecord::try_update(Day day, const Change& change, KvTransaction also) {
  const std::optional<KvEntry> stored = co_await kv_.get(key_of(kDays, day));
  also.expect.emplace_back(key_of(kDays, day), stored ? stored->revision : Revision{});
  co_await offload(Pool::kBlocking, [&] {
    const Bytes before = stored ? expand(*stored) : encode(ProtectionDay{});
    auto record = decode<ProtectionDay>(before);
    change(record);
    const Bytes after = encode(record);
    if (after.text() == before.text()) return;
    also.changes.push_back({key_of(kDays, day), compress(after)});
    also.changes.push_back({key_of(kSums, day), compress(encode(sums_of(day, record)))});
  });
  if (also.changes.empty()) co_return true;
  if (!co_await kv_.commit(std::move(also))) co_return false;
  may_have_too_many_ = may_have_too_many_ || !stored;
  co_return true;
}

Task<> ProtectionRecord::update(Day day, Change change) {
  while (!co_await try_update(day, change, {})) {
  }
}

Task<> ProtectionRecord::convert_older_days() {
  while (true) {
    const KvListing listing = co_await kv_.list(std::string(kOlderDays));
    if (listing.entries.empty()) co_return;
    for (const KvEntry& entry : listing.entries) {
      const Change take_in = [&](ProtectionDay& record) {
        const auto older = decode<ProtectionDay>(entry.value);
        merge(record, older);
        add_drills(record, older);
      };
      // Another node may be at the same work.
      if (!co_await try_update(day_of(entry), take_in,
                               {.expect = {{entry.key, entry.revision}}, .changes = {{entry.key}}}))
        break;
    }
  }
}

// By count, so that one wrong clock cannot empty the record.
Task<> ProtectionRecord::drop_oldest() {
  co_await convert_older_days();
  const KvListing listing = co_await kv_.list(std::string(kSums));
  for (size_t i = 0; i + kDaysKept < listing.entries.size(); ++i) {
    const KvEntry& sums = listing.entries[i];
    co_await kv_.commit({.changes = {{sums.key}, {key_of(kDays, day_of(sums))}}});
  }
  may_have_too_many_ = false;
}

Task<> ProtectionRecord::add(const ClusterReport& cluster) {
  const Hour this_hour = floor<hours>(cluster.time);
  observe(seen_[this_hour], cluster, exposed_);
  exposed_.clear();
  for (const GroupReport& group : cluster.groups) {
    if (is_exposed(group)) exposed_.insert(group.group.name);
  }
  if (!cluster.etcd_answered || (seen_.size() == 1 && seen_[this_hour] == saved_)) co_return;
  for (const auto& [hour, seen] : seen_) {
    co_await with_timeout(kSavePatience, "saving the record of protection",
                          update(floor<days>(hour), [&](ProtectionDay& record) {
                            merge(record, seen);
                            if (hour == this_hour) mark_deleted_groups(record, cluster);
                          }));
  }
  saved_ = seen_[this_hour];
  std::erase_if(seen_, [&](const auto& entry) { return entry.first != this_hour; });
  if (may_have_too_many_) co_await drop_oldest();
}

Task<> ProtectionRecord::count_drill(std::string group, bool passed) {
  const Timestamp time = runtime().wall_time();
  co_await update(floor<days>(time), [&](ProtectionDay& record) {
    GroupDay& day = record.groups[group];
    ++(passed ? day.drills_passed : day.drills_failed)[hour_of(time)];
  });
}

Task<PeriodProtection> ProtectionRecord::sum_up(Timestamp from, Timestamp to) {
  PeriodProtection period{from, to};
  // The last minute may not be saved yet.
  const Timestamp end = std::min<Timestamp>(floor<minutes>(to), floor<minutes>(runtime().wall_time() - 30s));
  uint64_t watched = 0;
  co_await convert_older_days();
  const KvListing listing = co_await kv_.list(std::string(kSums));
  std::map<Day, KvEntry> edges;
  for (const Day day : std::set<Day>{floor<days>(from), floor<days>(to)}) {
    if (auto entry = co_await kv_.get(key_of(kDays, day))) edges[day] = *std::move(entry);
  }
  co_await offload(Pool::kBlocking, [&] {
    for (const KvEntry& entry : listing.entries) {
      const Day day = day_of(entry);
      const auto sums = decode<DaySums>(expand(entry));
      watched += count_watched(period, day, sums.watched, end);
      if (edges.contains(day)) {
        add_day(period, day, decode<ProtectionDay>(expand(edges.at(day))));
      } else if (from < day && day < to) {
        add_sums(period, sums);
      } else {
        for (const auto& [name, group] : sums.groups) add_gaps(period, name, group.gaps);
      }
    }
  });
  const Timestamp begin = std::max<Timestamp>(floor<minutes>(from), period.recorded_since.value_or(end));
  if (begin < end) period.unwatched_minutes = floor<minutes>(end - begin).count() - watched;
  co_return period;
}

}  // namespace varve
