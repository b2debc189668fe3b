// What one node knows of the others. It decides when a failover is tried, never whether one is safe.
#pragma once

#include <deque>
#include <set>

#include "clients/net/rpc.h"
#include "node/log/intake.h"
#include "protocol/directory.h"
#include "protocol/health.h"

namespace varve {

class Peers {
 public:
  Peers(Directory& directory, RpcClient& rpc) : directory_(directory), rpc_(rpc) {}

  // Pings exactly these nodes from now on: those that this one shares an open epoch with, or a few others.
  void watch(const std::set<NodeName>& nodes);

  // A watched node that has refused two pings or has been silent for a second, or whose machine has been for
  // under half of that.
  bool is_down(const NodeName& node) const;

  // Pings any node, and throws kUnavailable once it is down by the same rule. It never returns.
  Task<> watch_alive(NodeName node);

  // Its pings to most others have lately needed resending, so the fault is likely at this end.
  bool self_loses_packets() const { return now() < lossy_until_; }

  // The last answer of a watched node, or null.
  const NodeHealth* health(const NodeName& node) const;

  Pressure pressure(const NodeName& node) const;
  void note_pressure(const NodeName& node, Pressure pressure);

  // Asks these nodes now. Returns soon after `enough` have answered, without waiting for a silent one.
  Task<std::vector<NodeHealth>> probe(std::vector<NodeName> nodes, size_t enough, HealthRequest request = {});

 private:
  struct Peer {
    std::optional<NodeHealth> health;
    Pressure pressure;
    bool is_down = false;
    uint32_t packets_resent = 0;  // Before the first ping that is unanswered.
    std::deque<Instant> losses;   // Of the last few seconds.
    Scope pinging;
  };

  Task<> ping(NodeName node, Peer& peer);
  Task<NodeHealth> ask_health(Callee callee);
  Task<NodeHealth> ask_twice(Callee callee);
  Task<NodeHealth> watch_machine(Address address);
  void note_loss(Peer& peer);

  Directory& directory_;
  RpcClient& rpc_;
  std::map<NodeName, Peer> watched_;
  Instant lossy_until_ = Instant::min();
};

}  // namespace varve
