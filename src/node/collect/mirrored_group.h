// One group of a cluster that moves to its mirror, which may lack the group's last commits.
#pragma once

#include "node/collect/collector.h"
#include "protocol/cluster_client.h"

namespace varve {

struct MirroredGroup {
  // Throws kFailed if the mirror's history is not an earlier state of the cluster's.
  static Task<MirroredGroup> examine(Bucket bucket, ClusterClient& cluster, Catalogue ours);

  // Commits a catalogue that reaches every point which the mirror has, unless the cluster's does. Safe to
  // repeat.
  Task<> join(const Collector::Parts& parts, uint32_t era) const;

  Catalogue ours;
  Catalogue mirrored{.deleted = true};
  bool can_ship_again = false;  // The journals have all that the mirror lacks.
  std::string loss;             // What the operator must give up, if anything.
};

}  // namespace varve
