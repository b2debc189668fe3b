// How much of a group differs after some time, which is what a point that is kept that often adds to the
// store.
#pragma once

#include "history/source.h"

namespace varve {

// In the `period` before the newest shipped point, scaled up if history is shorter. It reads timelines and no
// data, so what was rewritten with the same bytes may count. Nothing if the group has no two points.
Task<std::optional<uint64_t>> measure_change(Source& source, Duration period);

}  // namespace varve
