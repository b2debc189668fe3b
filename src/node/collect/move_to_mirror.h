// `varve adopt` on a cluster whose nodes now name its own mirror. See docs/mirror.md.
#pragma once

#include "node/collect/collector.h"

namespace varve {

// Nothing, unless the bucket is a mirror and the cluster has had another. A mirror has no stamps, so until
// this the cluster takes it for an emptied bucket, and ships nothing. If it is cut short, call it again.
Task<std::optional<AdoptReport>> move_to_mirror(const Collector::Parts& parts, const AdoptRequest& request);

// Ends a move that has made the bucket the cluster's own. Nothing if no such move is under way.
Task<std::optional<AdoptReport>> finish_move_to_mirror(const Collector::Parts& parts, bool dry_run);

// Runs for ever, and does that for a move whose command has not come to its end.
Task<> end_abandoned_moves(const Collector::Parts& parts);

}  // namespace varve
