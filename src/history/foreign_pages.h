// Answers a JudgePagesRequest: whether a primary's pages can be what a power cut has left of the log's
// writes.
#pragma once

#include "history/group_reader.h"
#include "protocol/history_messages.h"

namespace varve {

// Throws kUsage for a malformed request. It gives up within seconds if `store` is down.
Task<PagesVerdict> judge_pages(GroupReader& group, ObjectStore& store, JudgePagesRequest request);

}  // namespace varve
