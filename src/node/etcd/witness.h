// Two members of etcd cannot tell, without the third, whether both of their disks are out of date. So each
// node remembers how far it has seen etcd's log, and tells the members that wait to start.
#pragma once

#include "base/io/disk.h"
#include "clients/etcd/etcd.h"
#include "clients/net/rpc.h"
#include "config/config.h"

namespace varve {

// To a waiting member, on the port that etcd will use for Raft.
struct EtcdSeenRequest {
  static constexpr std::string_view kMethod = "etcd.seen";
  using Reply = Done;
  uint64_t committed_index = 0;
};

// Runs for ever.
Task<> keep_witnessing_etcd(Etcd& etcd, const EtcdConfig& config, Disk& disk);

}  // namespace varve
