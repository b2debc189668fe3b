// A collection's dealings with the nodes' queues: it hands out packs to hollow and to scrub, and enters what
// came of earlier ones in the table.
#pragma once

#include "node/collect/collector.h"
#include "node/collect/pack_table.h"

namespace varve {

class PackDispatcher {
 public:
  PackDispatcher(RpcClient& rpc, const std::vector<Address>& nodes, PackTable& table, CollectReport& report)
      : rpc_(rpc), nodes_(nodes), table_(table), report_(report) {}

  Task<> hear_news() { return exchange({}); }
  const ObjectSet& pending() const { return pending_; }

  // Packs in which the scrub has found damage, and those of which the table's facts have proved old.
  const std::set<PackId>& damaged() const { return damaged_; }
  const ObjectSet& outdated() const { return outdated_; }

  const Scrubbed& scrubbed() const { return scrubbed_; }

  // The packs must be condemned, and their cells marked since then.
  Task<> hand_out(std::vector<HollowJob> jobs);

  // Returns when no node has a pack left to hollow, or all that have wait for the uplink.
  Task<> wait_until_hollowed();

  // Hands out that share of the packs, from after `until`, which it moves on.
  Task<> scrub(double share, PackId& until, const std::map<PackId, Damage>& known);

 private:
  Task<> exchange(std::vector<PackQueueRequest> requests);
  void note(const Hollowed& result);

  RpcClient& rpc_;
  const std::vector<Address>& nodes_;
  PackTable& table_;
  CollectReport& report_;
  ObjectSet pending_;
  ObjectSet outdated_;
  std::set<PackId> damaged_;
  Scrubbed scrubbed_;
  uint64_t left_to_scrub_ = 0;
  bool is_any_at_work_ = false;
};

}  // namespace varve
