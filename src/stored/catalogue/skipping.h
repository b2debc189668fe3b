// Publishes a version of a series without those just before it.
#pragma once

#include "stored/catalogue/series.h"

namespace varve {

// `last` is a version that a search reaches, or zero. The content also stands in for the later ones that a
// search needs and the bucket lacks. Wherever this stops, a reader finds either `last` or the new one, whole.
Task<> publish_skipping(Bucket bucket, Series series, uint64_t last, uint64_t sequence, Bytes content);

}  // namespace varve
