// How well each group has been protected, day by day, in etcd. The keepers add what each survey sees. Adding
// the same thing twice changes nothing, so two of them need not agree on anything. Each day is stored with
// its sums, so a report reads the minutes of only the first and the last day of its period.
#pragma once

#include <set>

#include "clients/etcd/kv.h"
#include "node/admin/report.h"

namespace varve {

// By the hour of the day, a bit for each minute.
using MinutesOfDay = std::map<uint8_t, uint64_t>;

// Stored: fields may only be appended, here and in the next.
struct GroupDay {
  std::map<uint8_t, uint32_t> worst_lag;  // By hour, in seconds.
  MinutesOfDay lag_unknown;
  std::map<Timestamp, Timestamp> gaps;  // From and to. They may overlap.
  std::map<uint8_t, uint32_t> drills_passed;
  std::map<uint8_t, uint32_t> drills_failed;
  MinutesOfDay covered;  // It was seen with points, and with a splitter for each volume;
  MinutesOfDay exposed;  // and without one, or not at all.
  bool operator==(const GroupDay&) const = default;
};

struct ProtectionDay {
  MinutesOfDay watched;
  std::map<std::string, GroupDay> groups;
  bool operator==(const ProtectionDay&) const = default;
};

// One group over a period. The lag and the drills are of the whole hours that it touches.
// Stored: fields may only be appended, here and in the next.
struct GroupProtection {
  std::optional<Duration> worst_lag;
  Timestamp worst_hour;
  uint64_t unknown_minutes = 0;
  std::map<Timestamp, Timestamp> gaps;  // Disjoint, and cut to the period.
  uint64_t drills_passed = 0;
  uint64_t drills_failed = 0;
  uint64_t unprotected_minutes = 0;        // In which it was exposed.
  std::optional<Timestamp> first_covered;  // The start of the first minute in which it was only covered.
};

struct DaySums {
  MinutesOfDay watched;
  std::vector<std::pair<std::string, GroupProtection>> groups;  // By name. Gaps may begin on an earlier day.
};

struct PeriodProtection {
  Timestamp from;
  Timestamp to;
  std::optional<Timestamp> recorded_since;  // The first minute that a keeper ever watched.
  uint64_t unwatched_minutes = 0;           // Since then, in the period.
  std::map<std::string, GroupProtection> groups;

  // Adds the gaps that the groups know of now, and their present lag if the period reaches that far.
  void add_present(const ClusterReport& cluster);
};

struct PeriodProtectionRequest {
  static constexpr std::string_view kMethod = "admin.period_protection";
  using Reply = PeriodProtection;
  Timestamp from;
  Timestamp to;
};

class ProtectionRecord {
 public:
  ProtectionRecord(Kv& kv, RpcServer& server);

  // While etcd is down, it keeps what it has seen for later.
  Task<> add(const ClusterReport& cluster);
  Task<PeriodProtection> sum_up(Timestamp from, Timestamp to);

 private:
  using Day = std::chrono::sys_days;
  using Hour = std::chrono::sys_time<std::chrono::hours>;
  using Change = std::function<void(ProtectionDay&)>;  // It runs on another thread.

  Task<bool> try_update(Day day, const Change& change, KvTransaction also);
  Task<> update(Day day, Change change);
  Task<> convert_older_days();
  Task<> drop_oldest();
  Task<> count_drill(std::string group, bool passed);

  Kv& kv_;
  std::map<Hour, ProtectionDay> seen_;  // This hour, and earlier ones until they are saved.
  ProtectionDay saved_;
  bool may_have_too_many_ = true;
  std::set<std::string> exposed_;  // The groups that were, in the last survey.
};

}  // namespace varve
