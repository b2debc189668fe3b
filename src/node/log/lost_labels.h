// What a new leader can tell about the last labels that its predecessor gave. A write that was under way may
// be on either side of a time, so they stand unless a clock that gave or confirmed them proves wrong. Silence
// and slowness prove nothing. See docs/design/time.md.
#pragma once

#include "node/log/log_end.h"

namespace varve {

// `copies` are the ended epoch's, its leader first. Returns after which time its labels may be wrong, if any.
Task<std::optional<Timestamp>> find_unconfirmed(LogContext& context, const LogEnd& end,
                                                std::vector<NodeName> copies);

}  // namespace varve
