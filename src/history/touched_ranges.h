// Which ranges may differ between two moments of a group.
#pragma once

#include "history/source.h"
#include "timeline/touched.h"

namespace varve {

// As Touched, over shipped history and the journals, and finished.
Task<Touched> find_touched(Source& source, SpotRange bounds, Mark after, Mark until, bool with_copies);

}  // namespace varve
