#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// What the logs still need of a node.
enum class NodeNeed : uint8_t { kNothing, kUnshippedRecords, kOpenEpoch };

// Any node answers, from etcd. It is for one that cannot reach etcd, and so cannot tell.
struct NodeNeedRequest {
  static constexpr std::string_view kMethod = "log.node_need";
  using Reply = NodeNeed;
  NodeName node;
};

}  // namespace varve
