// A mirror keeps a group's strays for as long as it has the group, even if the first bucket drops them.
#pragma once

#include "node/mirror/claim.h"
#include "node/mirror/copier.h"

namespace varve::mirror {

// Those of Route::groups that the first bucket lists, and the mirror lacks.
Task<> copy_strays(Route& route, Claim& claim);

// Those of groups that are not in Route::groups. Returns how many objects that were.
Task<uint64_t> delete_strays(Route& route, Claim& claim);

}  // namespace varve::mirror
