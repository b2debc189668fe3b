// A silent copy may return to a volume that is in an open gap, so that its writes cannot follow the log's
// last. The splitter's new copy will bring them, unless that host is lost. Then they are salvaged: the volume
// is taken back to where the logs parted, gets them, and the gap is parted for that one moment.
#pragma once

#include "node/log/leader.h"

namespace varve {

// Where each volume stands in a log that ends with `state`.
Parting parting_at(const GroupState& state);

// It may be cut short at any step. The next try takes back what this one has appended.
Task<> salvage_into_gap(LogContext& context, Leader& leader);

}  // namespace varve
