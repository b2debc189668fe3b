// Starts an etcd member safely, on its own disk, an old copy or an empty one. See start_rule.h.
#pragma once

#include "clients/etcd/etcd.h"
#include "node/etcd/member_list.h"
#include "node/etcd/program.h"

namespace varve {

// Waits until this member can start, makes its data directory ready, and returns etcd's command line.
Task<CommandLine> prepare_etcd_member(EtcdConfig config);

// Lists this member as a voter once it is invited, runs and is in Raft. It runs for ever, beside the member.
Task<> become_voter(const EtcdConfig& config, Etcd& etcd);

}  // namespace varve
