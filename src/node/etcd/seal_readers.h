// Which members of etcd can read sealed values. An upgrade restarts them last, and until then the process
// beside each one must be able to read the credentials, or it would admit a node that is revoked.
#pragma once

#include <set>

#include "clients/etcd/etcd.h"
#include "config/config.h"

namespace varve {

// Says so for this member, once the cluster has been switched. It runs for ever, beside the member.
Task<> tell_that_seals_are_read(const EtcdConfig& config, Etcd& etcd);

// `configured` are the members' endpoints, unless etcd has a list of them.
Task<bool> do_all_members_read_seals(Etcd& etcd, std::vector<Address> configured);

// For Etcd::seal_values_but().
std::set<std::string> keys_without_seals(bool all_members_read_seals);

}  // namespace varve
