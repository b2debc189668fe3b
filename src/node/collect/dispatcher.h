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

  // Packs of which the table's facts have proved old.
  const ObjectSet& outdated() const { return outdated_; }

  // The packs must be condemned, and their cells marked since then.
  Task<> hand_out(std::vector<HollowJob> jobs);

  // Returns when no node has a pack left to hollow, or all that have wait for the uplink.
  Task<> wait_until_hollowed();

  // Hands out the scrub's next share of the packs, and those that it awaits and no node has any more.
  Task<> scrub(double share, CollectorStatus& status);

  // Enters the results that it has heard. What is damaged becomes a suspect in the same step.
  void note_scrubbed(CollectorStatus& status);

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
  ObjectSet verdicts_;
  ObjectSet left_to_scrub_;
  bool is_any_at_work_ = false;
};

}  // namespace varve
