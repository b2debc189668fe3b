// A copy in etcd of each group's list of thinned points. Only the list knows what retention has spared: the
// policy may have changed since.
#pragma once

#include "node/catalogue/records.h"
#include "stored/timeline/retention.h"

namespace varve {

// Nothing unless etcd has a copy of that very list.
Task<std::optional<std::vector<Timestamp>>> load_copy_of_points(Kv& kv, GroupId group, ObjectId list);

// As load_retention(), but it needs the store only if etcd has no copy.
Task<Retention> recall_retention(Kv& kv, Bucket bucket, GroupId group, Timeline timeline);

// Copies the list of a committed catalogue, unless that has been done, or it is too long.
Task<> copy_points(Kv& kv, Bucket bucket, GroupInfo group, Timeline timeline);

}  // namespace varve
