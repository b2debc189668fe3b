// Takes several volumes back together, or none of them.
//
// Each splitter first promises to keep its clients away, and to obey the log. One record of the log then
// decides. From there on the splitters finish by themselves, whoever dies.
#pragma once

#include "protocol/orders.h"

namespace varve {

struct BeginRollbackRequest;

// For a caller that records the rollback, so that another can finish it.
struct RollbackTerms {
  uint64_t token = 0;               // Odd, and never used before. Zero to draw one.
  std::optional<uint64_t> follows;  // It does not begin unless this is GroupState::last_rollback.
  std::function<Task<>(const BeginRollbackRequest&)> before_beginning;  // If it throws, it does not begin.
  std::function<Task<>()> before_withdrawing;  // It was refused. If this throws, nothing is given back.
};

struct RollbackOptions {
  Timestamp target_time;  // The caller pins it until the rollback has begun.
  std::function<Task<>()>
      on_promised;  // Nothing changes any more. If it throws, the rollback does not begin.
  OrderProgress on_progress;
  std::function<Task<>()> on_refused;  // It will never begin, and the volumes have been released.
  RollbackTerms terms;
};

// Throws what would refuse that rollback now. It has the splitters promise it, and releases them. One that
// has cause to doubt its primary first compares it with history, which may take hours, and `on_comparing`
// follows.
Task<> rehearse_rollback(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                         Position target, OrderProgress on_comparing, uint64_t token = 0);

// Returns the bytes that it changed, once the volumes are served again. It changes none unless all of them
// are protected and free of clients.
Task<uint64_t> roll_volumes_back(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                                 Position target, RollbackOptions options = {});

// The part of that which follows `before_beginning`. It is safe to repeat.
Task<uint64_t> begin_rollback(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                              const BeginRollbackRequest& begin, RollbackOptions options);

// Of the rollback with that token, which must never begin, and of its rehearsal.
Task<> release_promises(ClusterClient& cluster, std::string group, std::vector<std::string> volumes,
                        uint64_t token);

}  // namespace varve
