// What a new leader can tell about the last labels that its predecessor gave. See docs/design/time.md.
#pragma once

#include "node/log/log_end.h"

namespace varve {

void doubt_labels(GroupState& state, const LogEnd& end, Timestamp recovered);

Task<std::optional<Timestamp>> find_unconfirmed(LogContext& context, const LogEnd& end, size_t copies);

}  // namespace varve
