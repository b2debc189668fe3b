// Marks are rounded to cells, so a trace may reach a pack that no read does. This asks the reads themselves.
#pragma once

#include "stored/catalogue/object_set.h"
#include "stored/format/bucket.h"
#include "stored/timeline/timeline.h"

namespace varve {

// Whether every retained piece of `timelines` that may lean on `packs` can be read without them, even if they
// come back meanwhile. Any other damage in its way makes that false too.
Task<bool> are_dispensable(Bucket bucket, size_t memory, std::vector<Timeline> timelines, ObjectSet packs);

}  // namespace varve
