// Listings are late, so etcd has the key of each batch of strays too, with its size. One that an operator has
// dropped stays, with the size zero, since a journal's trimmed records come back at a restart.
#pragma once

#include "clients/etcd/kv.h"
#include "clients/net/rpc.h"
#include "stored/catalogue/stray_objects.h"

namespace varve {

struct StrayList {
  std::vector<ListedObject> kept;
  std::vector<StrayName> dropped;
};

// `folder` is that of one group, or of all.
Task<StrayList> load_strays(Kv& kv, std::string folder);

// Call it once the object is in the cluster's bucket.
Task<> enter_strays(Kv& kv, ListedObject object);

// The same list, after it has been given what only the bucket knew of, as after an adoption.
Task<StrayList> find_strays(Kv& kv, Bucket bucket, std::string folder);

void serve_strays(Kv& kv, Bucket bucket, RpcServer& server);

}  // namespace varve
