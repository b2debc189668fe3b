// Bytes are sorted by what follows them (the Burrows-Wheeler transform), which brings equal ones together,
// and the runs are coded with odds that adapt. See docs/format/text.md.
#pragma once

#include "stored/text/suffix_sort.h"

namespace varve::text {

// `bytes` are 1 to kMaxSorted.
Bytes sort_into_runs(ByteView bytes);

// Throws kDamaged if there would be more than `limit` bytes. Other damage may give wrong bytes.
Bytes unsort_runs(ByteView stored, size_t limit);

}  // namespace varve::text
