// Starts an etcd member safely, on its own disk, an old copy or an empty one. See start_rule.h.
#pragma once

#include "node/etcd/member_list.h"
#include "node/etcd/program.h"

namespace varve {

// Waits until this member can start, makes its data directory ready, and returns etcd's command line.
Task<CommandLine> prepare_etcd_member(EtcdConfig config);

}  // namespace varve
