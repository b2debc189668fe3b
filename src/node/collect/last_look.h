// Keeps thinning from dropping whole moments in favour of a point that has rotted unseen.
//
// A moment can be whole while the point before it is not only if it has overwritten what is damaged. So that
// much of the point is read back before the moment goes. See
// journal/bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md.
#pragma once

#include "node/collect/messages.h"
#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

struct LastLookLimits {
  size_t memory = 0;
  double bytes_a_second = 0;  // To download, for each second of history that is looked at.
};

// Returns the damage that it meets, with the moments that thinning must spare besides `plan`.
Task<std::map<PackId, Damage>> take_last_look(Bucket bucket, const Catalogue& catalogue,
                                              const GroupPolicy& policy, const Retention& plan,
                                              LastLookLimits limits);

}  // namespace varve
