// A node may drop a saved write only if history has it, or it is stored as a stray. Trimmed records stay on a
// journal's disk until their room is used again, so the disks show what the nodes have had.
#pragma once

#include "simulator/estate.h"

namespace varve::sim {

// Call it when all is shipped. It stops the nodes, once they have had time to empty their journals.
Task<> judge_strays(Estate& estate, std::span<const GroupInfo> groups);

}  // namespace varve::sim
