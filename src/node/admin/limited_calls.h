// The remote calls that are open to someone who is limited to groups, and the right that each needs. Any
// other is refused, unless its own handler has opened it and asks node/access/rights.h.
#pragma once

#include "protocol/directory.h"

namespace varve {

// `directory` must outlive the server's calls.
void admit_limited_callers(RpcServer& server, Directory& directory);

}  // namespace varve
