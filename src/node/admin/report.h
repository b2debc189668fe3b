// What a cluster says of itself. `status`, the HTTP API, the console and the metrics all show this.
#pragma once

#include "node/admin/attention.h"
#include "node/admin/messages.h"
#include "node/admin/store_watch.h"
#include "node/collect/messages.h"
#include "node/history/drills.h"
#include "node/hosts/bookmark_schedule.h"
#include "node/hosts/splitter_watch.h"
#include "protocol/cluster_client.h"
#include "protocol/health.h"
#include "protocol/ship_messages.h"

namespace varve {

// The lag that is promised at sustained load.
constexpr Duration kLongestLag = 5min;

struct NodeReport {
  NodeInfo info;
  std::optional<NodeHealth> health;  // Not set if it did not answer.
  ShipCounters shipped;
  std::optional<StoreNews> store;  // Not set if it answered no more than its health, or nothing.

  // "up", "down", "draining" or "disk-failed".
  std::string_view condition() const;
};

// Both ends can be restored. `to` is not set while the range grows with every write.
struct RestorableRange {
  Timestamp from;
  std::optional<Timestamp> to;
  bool operator==(const RestorableRange&) const = default;
};

struct GroupReport {
  GroupInfo group;
  std::optional<LogStatus> log;  // Not set if no leader answered.
  ShipStatus ship;
  std::optional<StoredHistory> stored;
  bool from_store = false;                             // No cluster was asked.
  std::optional<std::vector<SplitterNews>> splitters;  // Not set if no leader answered.
  std::vector<Symptom> symptoms;                       // All that touch it, the cluster's too.
  std::optional<ScheduleNews> schedule;                // Not set if it has none, or no answer came.

  // The newest that is known.
  const GroupState& state() const;

  // The state of its gravest cause in causes.cc; or "stored", "empty" or "protected".
  std::string_view condition() const;

  bool has(Cause cause) const;
  bool ships() const;
  bool is_protected() const;  // Also while it is degraded or slowed, or garbage collection fails.
  std::vector<Concern> attention() const;

  // The recorded gaps, and an open one while a splitter that may have gone on alone is overdue.
  std::vector<Outage> gaps() const;

  // The times whose points may need an object that is known to be lost. Both ends count.
  std::vector<RestorableRange> spoiled() const;
  std::vector<RestorableRange> restorable() const;
};

// At the rates of the last half minute. At most one is set.
struct Forecast {
  std::optional<Duration> drained_in;
  std::optional<Duration> full_in;  // Until hosts are slowed, or a gap opens.
};

struct ClusterReport {
  std::vector<NodeReport> nodes;
  std::vector<GroupReport> groups;
  bool etcd_answered = false;
  std::optional<BucketTrouble> bucket_trouble;
  std::vector<Address> silent_etcd_members;  // While the others have a quorum.
  Timestamp time;                            // Of the survey.
  std::optional<CollectorStatus> collector;  // These two need etcd.
  std::map<std::string, Drill> drills;
  std::vector<FailedVolume> failed_volumes;
  std::string doubt_of_revocations;
  std::vector<ListedObject> strays;
  std::vector<Expiry> expiries;
  std::optional<Timestamp> webhook_fails_since;
  std::vector<EnrolledHost> hosts;                // Only in a survey of all groups.
  std::vector<Symptom> symptoms;                  // Of the cluster and its nodes. Each group has its own.
  std::map<std::string, std::string> unanswered;  // The error, by what was asked about.

  // One line for each cause, the gravest first.
  std::vector<Concern> attention() const;

  // Of every symptom, the groups' too.
  FirstSeen first_seen() const;

  // Of the group that is furthest behind. Not set if any group's is unknown.
  std::optional<Duration> lag() const;
  uint64_t backlog_bytes() const;
  Forecast forecast(const GroupReport& group) const;
};

struct SurveyOptions {
  std::string group;  // If set, only this group, its nodes and the keepers.
  bool with_groups = true;
  bool with_history = false;  // Fill in GroupReport::stored, which may read the store.
  Duration patience = 15s;    // For reaching any node. Those that then stay silent are reported as such.
  Identity who;  // For a node that asks on behalf of someone: the report has only what they may see.
};

// One node's failure to reach etcd may be its own, so etcd is down only if no node reaches it. Later
// questions go to one that does.
Task<Inventory> take_inventory(ClusterClient& cluster, SurveyOptions options);

Task<ClusterReport> survey(ClusterClient& cluster, SurveyOptions options);

}  // namespace varve
