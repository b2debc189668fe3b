// Which nodes belong to the cluster. A node lists itself when it starts: its certificate is its ticket.
#pragma once

#include "node/admin/messages.h"

namespace varve {

// Runs `step` until it returns true. It waits out an etcd that is unavailable, and says so.
Task<> insist_on_etcd(std::function<Task<bool>()> step);

// Waits for etcd. Throws kDenied if the node was removed and has not been admitted again, or if the cluster
// runs another release.
Task<> register_node(Kv& kv, Network& network, NodeInfo self);

// Why a node must not run: another of its name has registered there.
Error namesake_at(const NodeInfo& other);

Task<bool> is_removed(Kv& kv, NodeName node);
Task<> require_not_removed(Kv& kv, NodeName node);

Task<> change_node(Kv& kv, NodeName node, NodeChange change, Warrant warrant = {});

}  // namespace varve
