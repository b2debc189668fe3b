// How much of each group's backlog goes into the next batch.
//
// Groups share the journals' segments, so taking one group's writes of a minute frees nothing, and taking all
// groups' writes of a second does. But a group reduces better in long turns: fewer of its compressed files
// are cut, and its bases are still in memory. So the oldest writes go first, give or take a few seconds.
#pragma once

#include <span>
#include <vector>

#include "base/util/time.h"

namespace varve {

struct GroupBacklog {
  uint64_t bytes = 0;
  Duration age{};
  bool has_turn = false;  // It was in the last batch.
};

// Whether backlogs that fill a batch should still grow, for longer turns. They do for a few seconds at most,
// and to twice `most_ahead`.
bool should_grow(std::span<const GroupBacklog> backlogs, uint64_t total, uint64_t most_ahead);

// One for each backlog, and `total` bytes in all at most. No group gets further ahead of the oldest write
// than a few seconds, nor than the time in which all of them wrote `most_ahead` bytes.
std::vector<uint64_t> next_parts(std::span<const GroupBacklog> backlogs, uint64_t total, uint64_t most_ahead);

}  // namespace varve
