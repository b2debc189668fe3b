// Lets etcd tell an old disk from a current one, which no node can do for itself.
//
// A node notes how far the logs that it leads are committed: in one key, soon after a change, and at most
// five times a second. No write waits for it. If every copy later comes back short of that, writes were lost.
#pragma once

#include "node/log/supervisor.h"

namespace varve {

// Runs for ever.
Task<> keep_noting_progress(LogContext& context, Supervisor& supervisor);

// A gap can reach back over moments that are shipped. This tells etcd of it, for readers that find no leader.
Task<> keep_noting_refusals(Supervisor& supervisor);

}  // namespace varve
