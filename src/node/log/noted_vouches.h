// A splitter may go alone only once its vouch is saved. If the log cannot take that, the placement does. From
// then on no note of the open epoch counts (log_notes.h), and the next epoch begins with the vouch.
#pragma once

#include "node/log/context.h"
#include "protocol/vouch_messages.h"

namespace varve {

void serve_vouches(LogContext& context, RpcServer& server);

// If so, the open epoch does not know that a host may be writing alone, and has to end.
bool has_new_vouches(const Placement& placement);

// Makes `state` know of the vouches that its epoch did not. `from` is the position at which it left the log.
void add_vouches(GroupState& state, const Placement& placement, Position from);

// For a placement whose open epoch has begun with them.
void take_up_vouches(Placement& placement, Position released);

}  // namespace varve
