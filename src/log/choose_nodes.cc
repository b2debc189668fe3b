#include "log/choose_nodes.h"

#include <tuple>

namespace varve {
namespace {

// The best of a few at random spreads load nearly as well as the best of all, at a cost that stays flat.
constexpr size_t kNodesToConsider = 12;
constexpr double kNearlyFull = 0.95;

// What a group counts for before it has written anything, in bytes a second.
constexpr double kIdleGroupRate = 1e6;

double load_of(const NodeHealth& health, bool to_lead) {
  if (to_lead) return health.led_rate + (kIdleGroupRate * health.groups_led);
  return health.write_rate + (kIdleGroupRate * (health.groups_led + health.groups_followed));
}

bool contains(const std::vector<NodeName>& nodes, const NodeName& node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

}  // namespace

Task<std::vector<NodeName>> choose_nodes(LogContext& context, NodeWishes wishes) {
  std::vector<NodeName> chosen = wishes.given;
  std::vector<NodeName> candidates = wishes.current;
  for (const NodeName& node : context.directory.sample(kNodesToConsider)) {
    if (!contains(candidates, node)) candidates.push_back(node);
  }
  std::erase_if(candidates, [&](const NodeName& node) { return contains(chosen, node); });
  std::vector<NodeHealth> alive = co_await context.peers.probe(candidates, wishes.count - chosen.size());
  std::erase_if(alive, [](const NodeHealth& health) { return health.disk_failed; });

  const auto rank = [&](const NodeHealth& health) {
    const bool unfit =
        wishes.avoid.contains(health.name) || health.disk_slow || health.fullness() > kNearlyFull;
    const bool shares_zone = std::ranges::any_of(
        chosen, [&](const NodeName& node) { return context.zone_of(node) == context.zone_of(health.name); });
    return std::tuple(unfit, context.is_draining(health.name), shares_zone,
                      !contains(wishes.current, health.name), load_of(health, chosen.empty()));
  };
  while (chosen.size() < wishes.count && !alive.empty()) {
    const auto best = std::ranges::min_element(alive, {}, rank);
    chosen.push_back(best->name);
    alive.erase(best);
  }
  co_return chosen;
}

}  // namespace varve
