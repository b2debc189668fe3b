// What collections and a start over do about strays.
#pragma once

#include "clients/etcd/kv.h"
#include "protocol/cluster_client.h"
#include "stored/format/bucket.h"

namespace varve {

// Deletes those of deleted groups, those that were dropped, and those whose moments have all become exact.
Task<> collect_strays(Kv& kv, Bucket bucket);

// Stores the application's writes that the group's journals have, up to `last`, before history forgets them.
Task<> set_aside_unreleased(Kv& kv, Bucket bucket, ClusterClient& cluster, GroupInfo group, Position last);

}  // namespace varve
