// Joins a cluster's timeline to the earlier state of it that a mirror has.
//
// Checkpoints and thinning list old points in new objects. If those were lost with the first bucket, only the
// mirror's own objects still lead to the points.
#pragma once

#include <functional>

#include "stored/timeline/retention.h"

namespace varve {

// The result reads only the objects of `mirrored` up to its end, and those of `ours` after that, lost or not.
// It keeps `points`, which `ours` retains or `mirrored` does, and the thinned points of `mirrored`.
Task<Timeline> graft(Bucket bucket, std::function<ObjectId()> next_id, Timeline mirrored, Timeline ours,
                     std::vector<Timestamp> points);

}  // namespace varve
