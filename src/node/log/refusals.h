// The gaps of a group whose leader does not answer as one. Whatever was committed once is still true, so they
// come from etcd's note and from the memory of the group's copies.
#pragma once

#include "node/log/supervisor.h"

namespace varve {

// The newest committed state that the node has in memory, also as a leader that may have been replaced.
struct RecallRequest {
  static constexpr std::string_view kMethod = "log.recall";
  using Reply = std::optional<GroupState>;
  GroupId group;
};

std::optional<GroupState> recall(const LogContext& context, const Supervisor& supervisor, GroupId group);

// Throws kUnavailable if neither etcd nor a copy can tell.
Task<std::optional<GroupState>> gather_refusals(LogContext& context, const Supervisor& supervisor,
                                                GroupId group);

}  // namespace varve
