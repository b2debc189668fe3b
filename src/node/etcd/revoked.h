// The certificates of revoked nodes, in the file that etcd reads at each new connection.
//
// The list only grows, so that nobody who still has a connection can take a certificate off it.
#pragma once

#include "base/runtime/task.h"
#include "clients/etcd/kv.h"
#include "config/config.h"

namespace varve {

// Makes sure that the file can be read, since etcd otherwise refuses everyone.
void prepare_revocation_list(const EtcdConfig& config);

std::vector<std::string> revocation_flags(const EtcdConfig& config);

// Runs for ever, in a child of `member`. Whenever the list has grown, it closes the member's connections.
Task<> keep_revocation_list(const EtcdConfig& config, Kv& etcd, pid_t member);

}  // namespace varve
