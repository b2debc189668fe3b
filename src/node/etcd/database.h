// Finds damage in a member's database, which etcd itself would serve and pass on.
#pragma once

#include "clients/etcd/etcd.h"
#include "config/config.h"

namespace varve {

// For a stopped member. Reads every value, and heeds what leave_when_damaged() found. A file that is no
// database at all is left for etcd to refuse.
bool is_database_damaged(const std::filesystem::path& data_dir);

// Compares the running member with the others from time to time, which also covers what has no seal. Throws
// once a majority agree that it is wrong, so that it is started again, and wiped.
Task<> leave_when_damaged(const EtcdConfig& config, Etcd& etcd);

}  // namespace varve
