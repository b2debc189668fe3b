// Keeps nodes from doing one job at the same time, which is safe but wasteful.
#pragma once

#include "base/util/ids.h"
#include "clients/etcd/table.h"

namespace varve {

// One node's view of one job's turn. Its calls must not overlap.
class Turn {
 public:
  // How long a holder may be silent. A person who waits takes a dead node's turn before the other nodes do.
  static constexpr Duration kLapses = 8s;
  static constexpr Duration kLapsesForPeople = 3s;

  Turn(Kv& kv, std::string key, NodeName self) : kv_(kv), key_(std::move(key)), self_(std::move(self)) {}

  Task<bool> try_to_take(Duration lapses = kLapses);
  Task<> take(Duration lapses = kLapses);

  // Each runs `work` in a turn that has been taken, and gives that back. The second cancels it, and returns
  // false, once another node has taken the turn.
  Task<> use(std::function<Task<>()> work);
  Task<bool> use_until_lost(std::function<Task<>()> work);

 private:
  Task<> renew();

  Kv& kv_;
  std::string key_;
  NodeName self_;
  Revision seen_;
  Instant seen_since_;
  Signal lost_;
};

}  // namespace varve
