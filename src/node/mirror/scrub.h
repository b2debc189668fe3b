// Finds rot in a mirror's own packs, and copies those again.
#pragma once

#include "node/mirror/copier.h"

namespace varve::mirror {

struct Scrubbed {
  PackId last;
  std::set<PackId> damaged;  // Mended or not. Only reading the points back tells.
};

// Verifies the packs that follow `after`: enough to come round in kScrubCycle, for a call after each `pause`.
Task<Scrubbed> scrub(Route& route, const std::map<PackId, uint32_t>& versions, PackId after, Duration pause);

}  // namespace varve::mirror
