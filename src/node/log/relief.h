// A node that cannot reach etcd or the store answers pings, and ships nothing. This finds the nodes that can
// take its logs. In an outage that all share there are none, and nothing moves.
#pragma once

#include "node/log/context.h"

namespace varve {

class Relief {
 public:
  explicit Relief(LogContext& context);

  // A node that is known to reach what this one cannot: one of `preferred` if possible.
  std::optional<NodeName> find(const std::vector<NodeName>& preferred) const;

 private:
  Task<> survey();

  LogContext& context_;
  std::vector<NodeName> fitter_;
  Scope tasks_;
};

}  // namespace varve
