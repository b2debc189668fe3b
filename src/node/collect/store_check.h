// A check with nothing but the bucket. It heals nothing, and nothing pins what it reads.
#pragma once

#include "node/collect/messages.h"

namespace varve {

// All groups, if `group` is empty. Damage counts only if a collection cannot explain it. Throws kFailed if
// collections keep overtaking it. `doing` is kept up to date.
Task<CheckReport> check_store(Bucket plain, std::string group, bool read_data, size_t memory,
                              std::string& doing);

}  // namespace varve
