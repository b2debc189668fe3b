// Keeps the nodes that a splitter has heard of in its state directory, since those of its config may all have
// been replaced by its next start.
#pragma once

#include "base/io/disk.h"
#include "protocol/cluster_client.h"

namespace varve::splitter {

// Never returns. No start waits for it, and a file that cannot be read or saved stops nothing.
Task<> remember_nodes(Disk& state, ClusterClient& cluster);

}  // namespace varve::splitter
