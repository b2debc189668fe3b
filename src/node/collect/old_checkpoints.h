// Repairs the checkpoints that an earlier release made without a fallback. See stored/timeline/fallbacks.h.
#pragma once

#include "node/collect/collector.h"
#include "protocol/cluster_client.h"

namespace varve {

enum class Linking : uint8_t { kFoundNone, kFoundSome, kPageIsLost };

// It searches only what follows the last page that is in `given_up`. A dry run only searches.
Task<Linking> link_old_checkpoints(const Collector::Parts& parts, ClusterClient& cluster, std::string group,
                                   ObjectSet given_up = {}, bool dry_run = false);

// Those that have no checkpoint left to link. Each era begins with none, since `adopt` brings other
// timelines.
Task<std::set<GroupId>> load_linked_groups(Kv& kv, uint32_t era);
// It may overwrite another collection's list, which only repeats a search.
Task<> save_linked_groups(Kv& kv, uint32_t era, std::set<GroupId> groups);

}  // namespace varve
