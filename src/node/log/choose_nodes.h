// Which nodes should hold a log's copies.
#pragma once

#include "node/log/context.h"
#include "node/log/copysets.h"

namespace varve {

constexpr size_t kLeastCopies = 2;

struct NodeWishes {
  size_t count = 0;
  std::vector<NodeName> given;    // Come first, unasked, and count.
  std::vector<NodeName> current;  // Kept where they are fit.
  std::set<NodeName> avoid;       // Taken only if there is no other.
  std::set<NodeName> stuck;       // Those of them that count as unfit, whatever they say.
};

Copysets copysets_of(const LogContext& context);

// Up to `count` nodes that answer now: fit ones first, then those that are not slow, then in different zones,
// then the least loaded. A new log begins in a copyset. A follower that replaces another is drawn from all
// nodes, with better odds for the less loaded. Every copy holds writes up, so an unfit node is never added to
// two that are fit.
Task<std::vector<NodeName>> choose_nodes(LogContext& context, NodeWishes wishes);

}  // namespace varve
