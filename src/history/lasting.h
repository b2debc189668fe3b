// Whether a moment will stay a point, which must be known before what it holds is destroyed on a primary.
#pragma once

#include "protocol/cluster_client.h"

namespace varve {

// A splitter that is stopped, is starting, or has gone on alone may yet open a gap over all that it has not
// spoken for, in a group of any policy.
bool is_settled_for_good(const GroupState& state, Timestamp moment);

// Returns once that holds for the present of a protected group, which takes about a second. Otherwise it
// throws kFailed, which gives `danger` as the consequence.
Task<> require_lasting_present(ClusterClient& cluster, std::string group, std::string danger);

}  // namespace varve
