// What Varve is about to store is checked while its source still exists. A check that fails has found a bug,
// or a faulty machine. The work is refused or done again, so nothing is lost, but someone must hear of it.
#pragma once

#include "base/util/error.h"

namespace varve {

// Logs and counts it. Returns a kFailed, for a caller that cannot go on. Any thread may call these.
Error report_mistake(std::string_view what);

// In this process.
uint64_t mistakes_reported();

}  // namespace varve
