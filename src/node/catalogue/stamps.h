// Tells this cluster's bucket from an empty one at the same address. It must have two of the three
// stamps that etcd names, and ownership.cc asks for more.
//
// A stamp is an object with a random name, stored before etcd names it, by an upload that cannot land twice.
// So it is only ever on the disk that first took it. None is ever deleted. A lost stamp is replaced only
// while the other two are there, so at most one that etcd names has gone to an empty bucket.
// They lie in three folders, so that any one folder may be lost. See docs/design/shipping.md.
#pragma once

#include "base/util/error.h"
#include "stored/catalogue/layout.h"

namespace varve {

using Stamps = std::vector<uint64_t>;  // Three, or none before the first are made.

// The places in `stamps` of those that the bucket lacks. With no stamps, that is all three.
Task<std::vector<size_t>> find_missing_stamps(const Bucket& bucket, const Stamps& stamps);

inline bool proves_bucket(const std::vector<size_t>& missing) { return missing.size() <= 1; }

// The same answer, in two GETs unless a stamp is missing.
Task<bool> has_stamps(const Bucket& bucket, const Stamps& stamps);

// Uploads a new stamp for each of `places`, and returns the stamps for etcd.
Task<Stamps> renew_stamps(const Bucket& bucket, uint64_t cluster, Stamps stamps,
                          const std::vector<size_t>& places);

// Whether reading a label or a stamp failed for that object's sake, and not for the store's.
bool is_unreadable_label(const Error& error);

// Nothing if it is missing or unreadable.
Task<std::optional<Label>> find_label(const Bucket& bucket, std::string key);

}  // namespace varve
