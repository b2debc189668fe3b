// The way on for a bucket that has lost groups' last commits, which stops their shipping and all collection.
#pragma once

#include "node/collect/collector.h"

namespace varve {

// For an operator's order only: it records those objects as damage, so that a check heals what needs them.
// Without `group`, of all. Throws kFailed if most other nodes see the objects.
Task<> give_up_lost_commits(const Collector::Parts& parts, std::string group = {});

}  // namespace varve
