// Both sides of protocol/fill_messages.h.
#pragma once

#include "clients/etcd/kv.h"
#include "history/moment.h"
#include "protocol/cluster_client.h"

namespace varve {

void serve_fill_pins(Kv& kv, RpcServer& server);

// Whether this pins the point of a fill that has ended, and no gap has opened over that point or ever can.
bool is_spent_pin(const Bookmark& bookmark, const GroupState& state);

// Removes what the ended fills of a deleted group's volumes still pin in other groups.
Task<> drop_pins_of_clone(Kv& kv, std::string group, std::map<std::string, std::string> hosts_by_volume);

// For a `--from` of `latest`. Throws kUsage if that lacks a write which `log` has of one of those volumes.
void require_saved_writes(const LogStatus& log, std::span<const std::string> volumes, Mark latest);

// Throws kInGap if a volume of `group` was filled from a point that has since been found to be in a gap,
// until an operator unpins that point.
Task<> require_sound_fills(ClusterClient& cluster, std::string group);

// The same, done by a node, since a host may not ask for a log's status.
struct JudgeFillsRequest {
  static constexpr std::string_view kMethod = "history.judge_fills";
  using Reply = Done;
  std::string group;
};

}  // namespace varve
