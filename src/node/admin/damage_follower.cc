#include "node/admin/damage_follower.h"

#include <spdlog/spdlog.h>

#include "node/collect/jobs.h"
#include "node/collect/messages.h"

namespace varve {

void DamageFollower::follow_up(const std::string& group, PackId pack) {
  if (checking_.insert(group).second) tasks_.spawn(check(group, pack));
}

Task<> DamageFollower::check(std::string group, PackId pack) {
  try {
    co_await await_job(cluster_, CheckRequest{.group = group, .suspects = {pack}}, 1min);
  } catch (const Error& error) {
    spdlog::warn("cannot check pack {} of {}: {}", pack, group, error.what());
  }
  checking_.erase(group);
}

}  // namespace varve
