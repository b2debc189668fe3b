// Which nodes belong to the cluster. A node lists itself when it starts: its certificate is its ticket.
#pragma once

#include "node/admin/messages.h"

namespace varve {

// Waits for etcd, and until most nodes have stopped running an older release. Throws kDenied if the node was
// removed and has not been admitted again.
Task<> register_node(Kv& kv, Network& network, NodeInfo self);

// Why a node must not run: another of its name has registered there.
Error namesake_at(const NodeInfo& other);

// Lets the node register, unless it runs an older release.
KvChange admission_of(std::string_view node);

Task<bool> is_removed(Kv& kv, NodeName node);

Task<> change_node(Kv& kv, NodeName node, NodeChange change, Warrant warrant = {});

}  // namespace varve
