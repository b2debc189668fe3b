#include "node/admin/exposure.h"

#include "base/util/units.h"
#include "node/log/copysets.h"

namespace varve {
namespace {

uint64_t pairs_among(uint64_t nodes) { return nodes * (nodes - 1) / 2; }

}  // namespace

std::string Exposure::text() const {
  if (exposed_pairs == 0) return "no two nodes have all the copies of a group";
  return fmt::format("both copies of a group are on {} of {} of nodes, with up to {} on one pair",
                     exposed_pairs, format_count(node_pairs, "pair"), format_count(most_groups, "group"));
}

Exposure exposure_of(const ClusterReport& cluster) {
  Exposure exposure{pairs_among(cluster.nodes.size())};
  std::map<std::set<NodeName>, uint64_t> groups;
  for (const GroupReport& group : cluster.groups) {
    if (!group.log || group.log->copies.size() != 2) continue;
    const std::set pair(group.log->copies.begin(), group.log->copies.end());
    exposure.most_groups = std::max(exposure.most_groups, ++groups[pair]);
  }
  exposure.exposed_pairs = groups.size();
  return exposure;
}

Exposure exposure_of(const Workload& workload) {
  const uint64_t all = pairs_among(workload.nodes);
  const auto used = std::min<uint64_t>({all, Copysets::pairs_for(workload.nodes), workload.groups});
  if (workload.policy.copies > 2 || used == 0) return {all};
  return {all, used, (workload.groups + used - 1) / used};
}

}  // namespace varve
