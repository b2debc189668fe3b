// For a group whose leader does not answer: states with the gaps that the store may not know of.
#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// The newest committed state that the node has in memory: as a copy, as a leader that may have been replaced,
// or because a leader has told it.
struct RecallRequest {
  static constexpr std::string_view kMethod = "log.recall";
  using Reply = std::optional<GroupState>;
  GroupId group;
};

// Any node answers, from etcd and the group's copies too.
struct NotedRefusalsRequest {
  static constexpr std::string_view kMethod = "log.noted_refusals";
  using Reply = std::optional<GroupState>;
  GroupId group;
  Duration etcd_patience{};
};

}  // namespace varve
