// Which protocol the cluster's nodes speak. One transaction of etcd switches it. That ends the nodes of every
// older release, and keeps them from starting, so no two releases ever work on one cluster.
//
// A node ends when it sees a later version than its own. Those up to 0.3.0 do not look. But they end when
// they are no longer listed, and cannot start if they fail to read `nodes/`. So the switch from those also
// moves the list of nodes, and leaves a value there that they cannot decode.
#pragma once

#include "protocol/directory.h"
#include "protocol/protocol_key.h"

namespace varve {

struct ClusterProtocol {
  Versioned<uint8_t> version;   // Zero up to 0.3.0.
  std::vector<NodeInfo> nodes;  // Wherever that release lists them. Empty once it is switched.

  bool is_switched() const;
};

// Throws kDenied if a later release has switched the cluster.
Task<ClusterProtocol> load_protocol(Kv& kv);

// Does nothing, and returns false, if the version's key was written since `seen`.
Task<bool> try_to_switch(Kv& kv, ClusterProtocol seen);

// Returns whether the cluster is switched. If not, no switch that was sent before this call can succeed.
Task<bool> settle_switch(Kv& kv);

// Only ever throws, as load_protocol() does.
Task<> watch_protocol(Kv& kv);

}  // namespace varve
