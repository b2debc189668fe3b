// The way on for a cluster whose bucket has lost its stamps, while etcd and the hosts live.
//
// If the history is there all the same, the bucket is only labelled again. Otherwise it was emptied or is a
// new one, and the cluster begins an era in it: each group forgets its history and keeps its name, policy,
// volumes and hosts, and the splitters copy their volumes again. The unshipped writes become strays. If that
// is cut short, asking again ends it.
#pragma once

#include "node/collect/collector.h"

namespace varve {

// Not set, with nothing done, unless the bucket is in that state. A dry run only says what would be done.
// Throws kFailed if a silent host may need what the journals have, unless that loss is accepted.
Task<std::optional<AdoptReport>> start_over(const Collector::Parts& parts, const AdoptRequest& request,
                                            std::string& doing);

}  // namespace varve
