#pragma once

#include "clients/etcd/kv.h"
#include "node/index/cluster_index.h"

namespace varve {

// Has the node's shard of the index forget the packs that collections have condemned, daily and for ever.
Task<> prune_index(Kv& kv, ClusterIndex& index);

}  // namespace varve
