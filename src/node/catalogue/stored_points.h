// A copy of each group's list of thinned points: in etcd, or beside its catalogues if it is too long for
// that. Only the list knows what retention has spared: the policy may have changed since.
#pragma once

#include "node/catalogue/records.h"
#include "stored/timeline/retention.h"

namespace varve {

std::string long_copy_key(const Bucket& bucket, std::string_view group);

// Nothing unless there is a copy of that very list. Throws ObjectRefused if there may be.
Task<std::optional<std::vector<Timestamp>>> load_copy_of_points(Kv& kv, Bucket bucket, GroupInfo group,
                                                                ObjectId list);

// As load_retention(), but it needs the store only if etcd has no copy.
Task<Retention> recall_retention(Kv& kv, Bucket bucket, GroupId group, Timeline timeline);

// Copies the list of a committed catalogue, unless that has been done.
Task<> copy_points(Kv& kv, Bucket bucket, GroupInfo group, Timeline timeline);

}  // namespace varve
