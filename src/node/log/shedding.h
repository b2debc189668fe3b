// Equal rates of writes do not fill journals equally: a node may have fewer cores, a smaller journal, or data
// that is dearer to reduce. One whose journal fills ahead of the others' gives groups away.
#pragma once

#include "node/log/balancer.h"

namespace varve {

class Shedding {
 public:
  explicit Shedding(NodeName self) : self_(std::move(self)) {}

  // Call it with each sample. A node that has shed groups looks idle, and would get them back. So this clears
  // `takes_more` of those that have lately been ahead.
  void observe(std::map<NodeName, NodeLoad>& nodes);

  // One of the groups that this node leads, with its new copies, if one should go now.
  std::optional<GroupLoad> next_move(const std::vector<GroupLoad>& groups,
                                     const std::map<NodeName, NodeLoad>& nodes);

 private:
  bool is_due(const std::map<NodeName, NodeLoad>& nodes) const;

  NodeName self_;
  std::map<NodeName, Instant> ahead_since_;
  std::map<NodeName, Instant> spared_until_;
  double excess_at_move_ = 0;
  Instant moved_at_;
};

}  // namespace varve
