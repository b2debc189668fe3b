// Puts the deletion of a group into the bucket at once. Until then, whoever has only the bucket finds the
// group.
#pragma once

#include "clients/etcd/kv.h"
#include "clients/net/rpc.h"
#include "stored/format/bucket.h"

namespace varve {

// For a group that has been deleted. Safe to repeat.
struct BuryGroupRequest {
  static constexpr std::string_view kMethod = "collect.bury_group";
  using Reply = Done;
  std::string group;
};

// A name stays taken until the bucket shows that its last group is deleted, since a reader without etcd goes
// by the bucket. This buries that group, and returns what the creation of the next must expect of etcd.
Task<KvTransaction> free_name(Kv& kv, Bucket bucket, std::string name);

void serve_burials(Kv& kv, Bucket bucket, RpcServer& server);

}  // namespace varve
