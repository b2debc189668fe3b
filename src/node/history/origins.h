// Both sides of protocol/fill_messages.h.
#pragma once

#include "clients/etcd/kv.h"
#include "protocol/cluster_client.h"

namespace varve {

void serve_fill_pins(Kv& kv, RpcServer& server);

// Throws kInGap if a volume of `group` was filled from a point that has since been found to be in a gap,
// until an operator unpins that point.
Task<> require_sound_fills(ClusterClient& cluster, std::string group);

}  // namespace varve
