// A record can take back moments from before it, as when a host reports that the log has lost its writes.
// Behind a backlog those moments are shipped long before that record is. A reader of the store alone must
// refuse them meanwhile, and for good if the site is lost.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// Adds to `shipped` what `log`, of which it is a prefix, has since found about its moments.
void add_later_verdicts(GroupState& shipped, const GroupState& log);

}  // namespace varve
