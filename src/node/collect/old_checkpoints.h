// Repairs the checkpoints that an earlier release made without a fallback. See stored/timeline/fallbacks.h.
#pragma once

#include "node/collect/collector.h"
#include "protocol/cluster_client.h"

namespace varve {

// Returns whether it found any.
Task<bool> link_old_checkpoints(const Collector::Parts& parts, ClusterClient& cluster, std::string group);

}  // namespace varve
