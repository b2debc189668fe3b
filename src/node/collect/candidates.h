// Which packs a collection examines. Any choice is safe: a pack that is left out is kept, with all its bases.
#pragma once

#include "node/collect/economy.h"
#include "node/collect/pack_table.h"

namespace varve {

// Whether a pack of which that share is needed is worth storing again.
bool pays_to_hollow(const PackFacts& facts, double share, const Economy& economy);

// Its needs have been traced, and come to `share`. What did not pay is looked at again where all is free.
void note_examined(PackFacts& facts, uint32_t named, double share, const Economy& economy);

struct Candidates {
  ObjectSet packs;
  bool has_more = false;  // For want of room.
};

struct CandidateRules {
  std::function<bool(PackId)> is_open;
  ObjectSet queued;          // For hollowing, on some node.
  bool looks_inside = true;  // Otherwise only packs that may be wholly dead.
  size_t most_sparse = 0;
  Economy economy;
};

// Those of which less is named than when they were last examined, the sparse packs that those copy from, and
// the packs with dead parts that copy from any of them.
Candidates choose_candidates(PackTable& table, const CandidateRules& rules);

// Takes them out of the table. What they may have copied from is examined again, unless it just was.
void forget_dead(PackTable& table, const ObjectSet& dead, const ObjectSet& examined);

}  // namespace varve
