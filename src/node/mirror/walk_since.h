#pragma once

#include "stored/timeline/walk.h"

namespace varve::mirror {

// As walk_timeline(), but it leaves out the spans and layers that `after`, an earlier state, had: closed
// spans only lose moments.
Task<> walk_since(Bucket bucket, const Timeline& timeline, const std::optional<Timeline>& after,
                  TimelineVisitor visitor);

}  // namespace varve::mirror
