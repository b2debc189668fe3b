// Frees the space in a mirror that its own catalogues no longer need.
#pragma once

#include "node/mirror/claim.h"
#include "node/mirror/copier.h"

namespace varve::mirror {

// A delay runs from the later of this machine's time and the store's, to the earlier. So one wrong clock
// cannot shorten it.
std::pair<Timestamp, Timestamp> earliest_and_latest_now(const ObjectStore& store);

// The first bucket's hollowed packs, with their versions, as far as it lists them.
Task<std::map<PackId, uint32_t>> list_hollowed(Bucket bucket);

// Throws kDamaged unless every point of `timelines` can be read with the source's `hollowed` versions.
Task<> read_through(Route& route, std::map<PackId, uint32_t> hollowed, std::vector<Timeline> timelines);

// Copies those of `hollowed` of which the mirror needs a lower version, once every one of its `timelines` has
// been read through them. Copies none if that fails.
Task<> follow_hollowing(Route& route, std::map<PackId, uint32_t> hollowed, std::vector<Timeline> timelines);

// Notes what is not wanted, and the lower versions of packs. Deletes what every sweep has found so for
// `delay`, and returns how many objects that was. The route must want all that the mirror's catalogues need.
Task<uint64_t> sweep(Route& route, Claim& claim, Duration delay, std::vector<Timeline> timelines);

}  // namespace varve::mirror
