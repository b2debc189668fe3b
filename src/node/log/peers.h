// What one node knows of the others. It decides when a failover is tried, never whether one is safe. Each is
// asked one question at a time, whose answer serves the pings and every log that wants it.
#pragma once

#include <deque>
#include <set>

#include "clients/net/rpc.h"
#include "node/log/delay_meter.h"
#include "node/log/echoes.h"
#include "node/log/intake.h"
#include "protocol/directory.h"
#include "protocol/health.h"

namespace varve {

class Peers {
 public:
  Peers(Directory& directory, RpcClient& rpc, Echoes& echoes, uint64_t life)
      : directory_(directory), rpc_(rpc), echoes_(echoes), life_(life) {}

  // Pings exactly these nodes from now on: those that this one shares an open epoch with, or a few others.
  void watch(const std::set<NodeName>& nodes);

  // A watched node that has refused two pings or has been silent for a second, or whose machine has been for
  // under half of that.
  bool is_down(const NodeName& node) const;

  // It has just opened an epoch here. If it has restarted since the last ping, that epoch must not fail over.
  void note_alive(const NodeName& node) { peers_[node].failure.reset(); }

  // Down, or owing an answer for longer than a ping may usually take.
  bool is_silent(const NodeName& node) const;

  // A limit on how long another node may take, lengthened while nearly all of them are slow to answer. The
  // cluster or this node is then overloaded, and moving logs would only add to that.
  Duration stretched(Duration limit) const { return std::chrono::round<Duration>(limit * slowness_); }

  // Notified when a watched node is found down.
  Signal& lost() { return lost_; }

  // Pings any node, and throws kUnavailable once it is down by the same rule. It never returns.
  Task<> watch_alive(NodeName node);

  // Its pings to most others have lately needed resending, so the fault is likely at this end.
  bool self_loses_packets() const { return now() < lossy_until_; }

  // The last answer of a watched node, or null.
  const NodeHealth* health(const NodeName& node) const;

  Pressure pressure(const NodeName& node) const;
  void note_pressure(const NodeName& node, Pressure pressure);

  // What these nodes say now, or said within `max_age`. Returns soon after `enough` have answered, without
  // waiting for a silent one.
  Task<std::vector<NodeHealth>> probe(std::vector<NodeName> nodes, size_t enough, Duration max_age = {});

  // The next question asks that node to find out whether the store works, even if it is idle.
  void ask_to_try_store(const NodeName& node) { peers_[node].next_question.try_store = true; }
  void ask_to_try_disk(const NodeName& node) { peers_[node].next_question.try_disk = true; }

  // A log that is led here has waited for its copy on that node, or one that is led there for this node.
  void note_wait_for(const NodeName& node, Duration wait);
  void note_wait_of(const NodeName& node, Duration wait) { peers_[node].waits.note(wait); }

  // The watched nodes that answer, each with those waits and the times of its pings.
  void for_each_up(const std::function<void(const NodeHealth&, const DelayMeter&)>& visit) const;

 private:
  struct Peer {
    std::optional<NodeHealth> health;
    Pressure pressure;
    std::optional<Error> failure;       // Of the last question.
    Instant heard_at = Instant::min();  // Or found down.
    uint32_t packets_resent = 0;        // Before the first ping that is unanswered.
    std::deque<Instant> losses;         // Of the last few seconds.
    Instant asked_at;
    Duration delay{};  // Of its last few answers.
    DelayMeter waits;
    HealthRequest next_question;
    Signal heard;
    Scope asking;
    Scope pinging;

    bool is_watched() const { return pinging.size() > 0; }
  };

  const Peer* find_watched(const NodeName& node) const;
  Task<> refresh(NodeName node, Duration max_age);
  Task<> ping(NodeName node);
  Task<> ask(NodeName node, Peer& peer);
  Task<NodeHealth> ask_health(Callee callee, HealthRequest question);
  Task<NodeHealth> ask_twice(Callee callee, HealthRequest question);
  Task<NodeHealth> watch_machine(Address address);
  void measure_slowness();
  void note_loss(Peer& peer);

  Directory& directory_;
  RpcClient& rpc_;
  Echoes& echoes_;
  uint64_t life_;
  Signal lost_;
  double slowness_ = 1;
  Instant lossy_until_ = Instant::min();
  std::map<NodeName, Peer> peers_;  // Entries are never erased, so references to them stay good.
};

}  // namespace varve
