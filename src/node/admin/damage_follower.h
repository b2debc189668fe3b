// Has a pack checked once a reader has met damage in it. The check records what it spoils, so that it needs
// attention.
#pragma once

#include <set>

#include "protocol/cluster_client.h"
#include "stored/format/record.h"

namespace varve {

class DamageFollower {
 public:
  explicit DamageFollower(ClusterClient& cluster) : cluster_(cluster) {}

  // Does nothing while that group is being checked for an earlier call.
  void follow_up(const std::string& group, PackId pack);

 private:
  Task<> check(std::string group, PackId pack);

  ClusterClient& cluster_;
  std::set<std::string> checking_;
  Scope tasks_;
};

}  // namespace varve
