// Creating groups and changing their policies: the rules that `group create`, `group set` and `apply` share.
#pragma once

#include "node/admin/report.h"
#include "protocol/cluster_client.h"

namespace varve::cli {

struct GroupChange {
  std::optional<GroupInfo> before;  // None for a new group. The change fails unless the group is still so.
  GroupInfo after;
};

bool keeps_less(const GroupPolicy& next, const GroupPolicy& before);

// Throws kUsage for a tier that ends before `keep_all` does, unless `before` has it too: raising `keep_all`
// over a tier is no mistake.
void require_new_tiers_to_keep_points(const GroupPolicy& next, const GroupPolicy& before);

// What to tell someone who is about to shorten a group's retention.
std::string describe_loss(const GroupReport& report, const GroupPolicy& next);

// A group that fails stops no other, unless the cluster cannot be reached or the caller lacks the right.
// Throws if any is left undone.
Task<> carry_out(ClusterClient& cluster, const std::vector<GroupChange>& changes);

}  // namespace varve::cli
