// Keeps thinning from dropping whole moments in favour of a point that has rotted unseen.
//
// A moment can be whole while the point before it is not only if it has overwritten what is damaged. So that
// much of the point is read back before the moment goes, however long that takes. See
// journal/bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md.
#pragma once

#include "node/collect/messages.h"
#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

struct LastLookLimits {
  size_t memory = 0;
  Duration time =
      Duration::max();  // After this, it leaves the periods that it has not begun to the next look.
};

struct LastLook {
  Retention to_keep;                // The plan, and the moments whose point has not been read back.
  std::map<PackId, Damage> damage;  // With the moments that must stand in for spoiled points.
};

Task<LastLook> take_last_look(Bucket bucket, const Catalogue& catalogue, const GroupPolicy& policy,
                              const Retention& plan, LastLookLimits limits);

}  // namespace varve
