// A node that starts while its cluster still runs an older release does no work. It hears from the new
// splitters, and switches the cluster when `varve upgrade` asks and all is ready. See docs/design/upgrade.md.
#pragma once

#include "clients/s3/object_store.h"
#include "protocol/directory.h"

namespace varve {

// If so, the cluster runs an older release, and `self` is of more use as one of its nodes.
Task<bool> does_another_node_wait(Kv& kv, Network& network, NodeName self);

// Returns once the cluster runs this release, or has no nodes yet. If it has to wait for that, it listens at
// `listen` and calls `on_waiting`.
Task<> wait_for_upgrade(Kv& kv, Network& network, ObjectStore& store, NodeInfo self, Address listen,
                        std::function<void()> on_waiting);

}  // namespace varve
