// A splitter whose cluster still runs an older release. It tells the nodes that wait for the upgrade which
// volumes it has, and hears from them when to hold the clients. See docs/design/upgrade.md.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/upgrade_messages.h"

namespace varve::service {

// False if no node answers.
Task<bool> runs_older_release(ClusterClient& cluster);

class Standby {
 public:
  Standby(ClusterClient& cluster, std::set<std::string> volumes, bool holds);

  // Returns when it is to hold the clients, or the cluster has been switched.
  Task<> wait_for_order();
  bool is_switched() const { return is_switched_; }

  // Either follows an order.
  void report_holding();
  void report_trouble(std::string trouble);

  // Then it ends with this. False if the old splitter is to serve on.
  Task<bool> wait_for_outcome();

 private:
  Task<> keep_asking(Address node);
  Task<UpgradeOrder> ask(Address node, uint64_t attempt);

  ClusterClient& cluster_;
  StandByRequest report_;
  std::map<Address, uint64_t> attempts_;  // What each node last said.
  Address ordered_by_;                    // Of the attempt in `report_`.
  std::optional<Instant> ordered_at_;     // Until its outcome is known.
  Instant due_;                           // When it stops waiting for that.
  Duration hold_{};
  bool is_switched_ = false;
  Signal heard_;
  Signal changed_;
  Scope asking_;
};

// For a splitter that has no predecessor. Returns once the cluster runs its release.
Task<> report_holding_until_switched(ClusterClient& cluster, std::set<std::string> volumes);

}  // namespace varve::service
