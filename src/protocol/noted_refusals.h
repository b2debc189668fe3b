#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// For a group whose leader does not answer: a state with the gaps that the store may not know of. Any
// node answers, from etcd and the group's copies.
struct NotedRefusalsRequest {
  static constexpr std::string_view kMethod = "log.noted_refusals";
  using Reply = std::optional<GroupState>;
  GroupId group;
};

}  // namespace varve
