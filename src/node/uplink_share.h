// Divides the cluster's cap on uploads among the nodes, so that the link stays full whichever hold the
// backlog.
//
// Each node tells the first node by name that answers what it has to send, and is told its rate. Nothing is
// stored, and nothing but speed depends on it.
#pragma once

#include "control/directory.h"
#include "net/rpc.h"

namespace varve {

struct UplinkCap {
  uint64_t total = 0;                      // Bytes a second, for the whole cluster. Zero for no cap.
  std::function<void(uint64_t)> set_rate;  // Caps this node.
  std::function<uint64_t()> queued_bytes;  // What this node has ready to upload.
};

struct UplinkDemand {
  uint64_t queued_bytes = 0;
  uint64_t backlog_bytes = 0;
};

// `heard` has the nodes that reported lately, `node` among them, out of `members` in all.
uint64_t uplink_share_of(const NodeName& node, const std::map<NodeName, UplinkDemand>& heard, size_t members,
                         uint64_t total);

class UplinkShare {
 public:
  UplinkShare(NodeName self, UplinkCap cap, std::function<uint64_t()> backlog_bytes, Directory& directory,
              RpcClient& rpc, RpcServer& server);

 private:
  Task<> follow();
  uint64_t allot(const NodeName& node, UplinkDemand demand, uint64_t total);

  NodeName self_;
  UplinkCap cap_;
  std::function<uint64_t()> backlog_bytes_;
  Directory& directory_;
  RpcClient& rpc_;
  std::map<NodeName, Instant> silent_at_;
  std::map<NodeName, UplinkDemand> heard_;
  std::map<NodeName, Instant> heard_at_;
  Scope tasks_;
};

}  // namespace varve
