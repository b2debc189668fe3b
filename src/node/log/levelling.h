// While the store takes nothing, a journal's room is time for its hosts. So copies leave the fuller journals,
// and all fill together. A move then costs little, since no leader has shipping under way.
#pragma once

#include "node/log/balancer.h"

namespace varve {

// The groups that should move now, with their new copies. Call it every few seconds.
std::vector<GroupLoad> level_journals(std::vector<GroupLoad> groups,
                                      const std::map<NodeName, NodeLoad>& nodes);

}  // namespace varve
