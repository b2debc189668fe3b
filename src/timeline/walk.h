// Everything that a timeline's retained moments need, for the collector and for checks.
#pragma once

#include <functional>

#include "format/bucket.h"
#include "format/recipe.h"
#include "timeline/timeline.h"

namespace varve {

struct TimelineVisitor {
  std::function<void(ObjectId id)> object;
  // A batch of pieces, none of them zeros. `from` is the first retained moment that may need them. If this
  // is not set, no segment or leaf is read.
  std::function<Task<>(std::vector<Piece> pieces, Timestamp from)> pieces;
  bool reads_all = false;  // Also read every segment and leaf that no piece calls for, to find damage.
};

// Names, at least once, each object and each piece that some retained moment shows, and no other piece.
// With `after`, it leaves out most of what was written up to that position: a walk of an earlier timeline
// that ended there has named it. Memory is bounded. Throws kDamaged if an object is missing or damaged.
Task<> walk_timeline(Bucket bucket, Timeline timeline, TimelineVisitor visitor, Position after = {});

}  // namespace varve
