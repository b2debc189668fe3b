#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// For a group whose leader does not answer: its state at the last gap that the store may not know of. Any
// node answers, from etcd.
struct NotedRefusalsRequest {
  static constexpr std::string_view kMethod = "log.noted_refusals";
  using Reply = std::optional<GroupState>;
  GroupId group;
};

}  // namespace varve
