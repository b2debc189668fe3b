// Creating groups and changing their policies, many at once: for `group create`, `group set` and `apply`.
#pragma once

#include "node/admin/report.h"
#include "protocol/cluster_client.h"

namespace varve::cli {

struct GroupChange {
  std::optional<GroupInfo> before;  // None for a new group. The change fails unless the group is still so.
  GroupInfo after;
};

// What the nodes say that these would lose, to tell whoever is about to make them. Empty if nothing.
Task<std::string> ask_for_losses(ClusterClient& cluster, const std::vector<GroupChange>& changes);

// A group that fails stops no other, unless the cluster cannot be reached or the caller lacks the right.
// Throws if any is left undone.
Task<> carry_out(ClusterClient& cluster, const std::vector<GroupChange>& changes);

}  // namespace varve::cli
