// Frees a timeline's present from objects that are lost, so that later moments can be opened again.
//
// The spoiled moments keep the objects that they had, and work again if those are put back.
#pragma once

#include "base/util/range.h"
#include "stored/timeline/writer.h"

namespace varve {

struct Mending {
  std::optional<Timeline> timeline;                // With a fresh checkpoint, if one was made.
  std::map<VolumeId, std::vector<Range>> unknown;  // What must be written again, to make the present whole.
};

// `state` is the one at `timeline.end`. A checkpoint is made once nothing is unknown. It is made sooner if
// waiting would make the open span too long, and then has lost pieces for what is unknown: see fallbacks.h.
Task<Mending> mend_timeline(Bucket bucket, std::function<ObjectId()> next_id, const TimelineBudget& budget,
                            Timeline timeline, GroupState state);

// For a timeline whose list of points is lost: lists those of `wanted` that it still has the segments for.
Task<Timeline> relist_points(Bucket bucket, ObjectId id, Timeline timeline, std::vector<Timestamp> wanted);

}  // namespace varve
