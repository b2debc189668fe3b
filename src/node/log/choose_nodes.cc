#include "node/log/choose_nodes.h"

#include <cmath>
#include <tuple>

namespace varve {
namespace {

// The best of a few at random spreads load nearly as well as the best of all, at a cost that stays flat.
constexpr size_t kNodesToConsider = 12;
constexpr double kNearlyFull = 0.95;

// What a group counts for before it has written anything, in bytes a second.
constexpr double kIdleGroupRate = 1e6;

constexpr double kLeastRoom = 1e-6;

// The logs of a lost node share answers that are this old. A new log needs to see the one before it.
constexpr Duration kSharedAnswerAge = 50ms;

double load_of(const NodeHealth& health, bool to_lead) {
  if (to_lead) return health.led_rate + (kIdleGroupRate * health.groups_led);
  return health.write_rate + (kIdleGroupRate * (health.groups_led + health.groups_followed));
}

// Where each node comes, lowest first. A lost node's logs all choose at the same moment and see the same
// loads, so each draws a node in proportion to its room below the level that all would then share, and in its
// journal.
std::map<NodeName, double> draw_places(const std::vector<NodeHealth>& nodes) {
  double total = 1;
  for (const NodeHealth& health : nodes) total += load_of(health, false);
  const double level = total / std::max(1.0, static_cast<double>(nodes.size()) - 1);
  std::map<NodeName, double> places;
  for (const NodeHealth& health : nodes) {
    const double room = std::max(level - load_of(health, false), kLeastRoom * level) *
                        std::max(1 - health.fullness(), kLeastRoom);
    // The least of exponential draws falls to each in proportion to its rate.
    places[health.name] = -std::log(std::ldexp((runtime().random() >> 32) + 1, -32)) / room;
  }
  return places;
}

bool contains(const std::vector<NodeName>& nodes, const NodeName& node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

}  // namespace

Copysets copysets_of(const LogContext& context) {
  std::map<NodeName, std::string> zones;
  for (const auto& [name, node] : context.directory.nodes().all()) zones[name] = context.zone_of(name);
  return Copysets(zones);
}

Task<std::vector<NodeName>> choose_nodes(LogContext& context, NodeWishes wishes) {
  std::vector<NodeName> chosen = wishes.given;
  std::vector<NodeName> candidates = wishes.current;
  for (const NodeName& node : context.directory.sample(kNodesToConsider)) {
    if (!contains(candidates, node)) candidates.push_back(node);
  }
  std::erase_if(candidates, [&](const NodeName& node) { return contains(chosen, node); });
  const Duration max_age = wishes.current.empty() ? Duration{} : kSharedAnswerAge;
  std::vector<NodeHealth> alive =
      co_await context.peers.probe(candidates, wishes.count - chosen.size(), max_age);
  std::erase_if(alive, [](const NodeHealth& health) { return health.disk_failed; });

  const std::map<NodeName, double> places = draw_places(alive);
  std::set<NodeName> partners;  // Of a new log's leader.
  const auto rank = [&](const NodeHealth& health) {
    const bool unfit = wishes.avoid.contains(health.name) || health.fullness() > kNearlyFull ||
                       !(chosen.empty() ? health.is_fit_to_lead() : health.is_fit());
    const bool shares_zone = std::ranges::any_of(
        chosen, [&](const NodeName& node) { return context.zone_of(node) == context.zone_of(health.name); });
    const bool replaces = !wishes.current.empty() && !chosen.empty();
    return std::tuple(unfit, context.is_draining(health.name), health.slow_part.has_value(), shares_zone,
                      !contains(wishes.current, health.name), !partners.contains(health.name),
                      replaces ? places.at(health.name) : load_of(health, chosen.empty()));
  };
  const auto holds_up = [&](const NodeHealth& health) {
    return !health.is_fit() || wishes.stuck.contains(health.name);
  };
  for (bool all_are_fit = true; chosen.size() < wishes.count;) {
    if (all_are_fit && chosen.size() >= kLeastCopies) std::erase_if(alive, holds_up);
    if (alive.empty()) break;
    const auto best = std::ranges::min_element(alive, {}, rank);
    all_are_fit = all_are_fit && !holds_up(*best);
    chosen.push_back(best->name);
    alive.erase(best);
    if (!wishes.current.empty() || wishes.count != kLeastCopies || chosen.size() != 1) continue;
    partners = copysets_of(context).partners_of(chosen.front());
    std::vector<NodeName> unasked(partners.begin(), partners.end());
    std::erase_if(unasked, [&](const NodeName& node) { return contains(candidates, node); });
    for (const NodeHealth& health : co_await context.peers.probe(unasked, 1)) {
      if (!health.disk_failed) alive.push_back(health);
    }
  }
  co_return chosen;
}

}  // namespace varve
