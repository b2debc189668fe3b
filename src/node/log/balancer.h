// Evens out the load on the nodes, and brings logs back into the copysets, by moving one log at a time. Each
// leader decides for its own logs from a sample of the nodes, so no part asks the whole cluster.
#pragma once

#include <optional>

#include "node/log/supervisor.h"

namespace varve {

struct GroupLoad {
  GroupId id;
  double rate = 0;
  std::vector<NodeName> copies;  // The leader first.
};

struct NodeLoad {
  double journalled = 0;  // Bytes a second, which load its disk and network.
  double led = 0;         // Those of them that it also has to reduce and ship.
  std::string zone;
  bool takes_more = true;
  double fullness = 0;
  uint32_t groups = 0;
  std::set<NodeName> partners;  // See copysets.h.
};

// It has two copies, which are no copyset.
bool is_stray(const std::vector<NodeName>& copies, const std::set<NodeName>& leaders_partners);

bool are_all_among(const std::vector<NodeName>& copies, const std::map<NodeName, NodeLoad>& nodes);
size_t zones_of(const std::vector<NodeName>& copies, const std::map<NodeName, NodeLoad>& nodes);

// The copy at `place` moves to `node`. If that has one already, the two swap.
std::vector<NodeName> with_copy_on(std::vector<NodeName> copies, size_t place, const NodeName& node);

// The group with the new copies that would even out `nodes` most, if any is worth the trouble.
std::optional<GroupLoad> best_move(const std::vector<GroupLoad>& groups,
                                   const std::map<NodeName, NodeLoad>& nodes);

// For a log whose two copies are no copyset: a partner of its leader that has room for the other copy, if
// any. `nodes` then counts that as moved.
std::optional<NodeName> find_partner(const GroupLoad& stray, std::map<NodeName, NodeLoad>& nodes);

// Runs for ever.
Task<> keep_balanced(LogContext& context, Supervisor& supervisor);

}  // namespace varve
