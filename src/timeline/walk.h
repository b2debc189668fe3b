// Everything that a timeline's retained moments need, for the collector and for checks.
#pragma once

#include <functional>

#include "format/bucket.h"
#include "format/recipe.h"
#include "timeline/timeline.h"

namespace varve {

// All of a group's timeline objects have keys that start with this.
std::string timeline_prefix(GroupId group);

// Whether `key` is a timeline object of `group` that, unless `committed` needs it, no later timeline will.
// False for what a writer may yet commit, and for keys that are not ours.
bool is_settled(const Timeline& committed, GroupId group, std::string_view key);

struct TimelineVisitor {
  std::function<void(const std::string& key)> object;
  // A batch of pieces, none of them zeros. `from` is the first retained moment that may need them. If this
  // is not set, only the list of spans is read.
  std::function<Task<>(std::vector<Piece> pieces, Timestamp from)> pieces;
};

// Names each object once, and each piece that some retained moment shows at least once, and no other piece.
// With `after`, it leaves out most of what was written up to that position: a walk of an earlier timeline
// that ended there has named it. Memory is bounded. Throws kDamaged if an object is missing or damaged.
Task<> walk_timeline(Bucket bucket, GroupId group, Timeline timeline, TimelineVisitor visitor,
                     Position after = {});

}  // namespace varve
