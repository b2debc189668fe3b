// A node's clients of the cluster that have a user's rights, and no more. Each is kept for a while, so that a
// run of requests shares its connections.
#pragma once

#include "protocol/cluster_client.h"

namespace varve::control {

class Delegates {
 public:
  // `own` is the node's. Its first address is asked first.
  explicit Delegates(ClusterClient& own) : own_(own) {}

  std::shared_ptr<ClusterClient> of(const Identity& who);

 private:
  struct Delegate;

  ClusterClient& own_;
  std::map<std::string, std::shared_ptr<Delegate>> delegates_;
};

}  // namespace varve::control
