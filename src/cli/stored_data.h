// Whether the bucket has a moment's data, which its catalogue and timeline do not show.
#pragma once

#include "history/moment.h"

namespace varve::cli {

// Opens each pack that the moment's volumes name, up to about `most_packs`, and reads a piece from some of
// them. Throws kDamaged.
Task<> require_packs(Moment& moment, Shapes volumes, size_t most_packs = SIZE_MAX);

}  // namespace varve::cli
