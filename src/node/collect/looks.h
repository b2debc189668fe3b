// A collection's side of its last looks: it gives them to the upkeep node, or else shares them among the
// nodes.
#pragma once

#include "node/collect/collector.h"
#include "node/collect/looker.h"
#include "node/collect/upkeep_node.h"

namespace varve {

class Looks {
 public:
  // Of one node, if the groups are small.
  static constexpr size_t kMostAtOnce = 16;

  // `entered` is as SoundPacks takes it.
  Looks(const Collector::Parts& parts, ClusterClient& cluster, UpkeepClient& upkeep, const ObjectSet& entered,
        bool is_routine);

  // At the group's newest catalogue.
  Task<LastLook> take(const GroupInfo& group, Retention plan);

 private:
  Task<> open();
  size_t memory_for(const Timeline& timeline) const;

  const Collector::Parts& parts_;
  ClusterClient& cluster_;
  UpkeepClient& upkeep_;
  OpenLooksRequest opening_;
  std::optional<std::vector<Address>> nodes_;  // Those that have answered it.
  Helpers helpers_;
  size_t turn_ = 0;
  Looker own_;
  Semaphore opening_turn_{1};
  Semaphore at_upkeep_node_{kMostAtOnce};
};

}  // namespace varve
