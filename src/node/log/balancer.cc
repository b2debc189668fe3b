#include "node/log/balancer.h"

#include <spdlog/spdlog.h>

#include "node/log/shedding.h"

namespace varve {
namespace {

constexpr size_t kNodesToCompare = 12;
constexpr Duration kMeanInterval = 4s;

// A log's rate means little until it has been measured for this long.
constexpr Duration kSettling = 15s;

// Nor while it is this many times what it was, or what it is becoming.
constexpr double kSteady = 1.4;

// Below these, in bytes a second and as a share of the mean, a move costs more than it gains.
constexpr double kLeastLoad = 1e6;
constexpr double kOverloaded = 1.08;
constexpr double kLeastRelief = 0.03;
constexpr double kToll = 0.12;

// A new leader ships again what the old one had under way, and starts with cold caches.
constexpr double kNewLeaderDiscount = 0.5;

// A journal that is fuller than this takes a copy only from one that is clearly fuller still.
constexpr double kFilling = 0.5;
constexpr double kClearlyFuller = 0.08;

// One kind of load. Both kinds are evened out, each against its own mean.
class Measure {
 public:
  Measure(const std::map<NodeName, NodeLoad>& nodes, double NodeLoad::* load) : load_(load) {
    for (const auto& [name, node] : nodes) mean_ += node.*load / static_cast<double>(nodes.size());
  }

  bool is_relieved(const NodeLoad& from, const NodeLoad& to, double moved) const {
    const double before = from.*load_;
    const double after = std::max(before - moved, to.*load_ + moved);
    return before > std::max(kLeastLoad, kOverloaded * mean_) && before - after > kLeastRelief * mean_;
  }

  // The fall in the sum of the squared loads, less a toll. Every move lowers the sum by more than the noise
  // in the rates could, so moves come to an end.
  double gain(const NodeLoad& from, const NodeLoad& to, double moved) const {
    return (moved / mean_) * (((from.*load_ - to.*load_ - moved) / mean_) - kToll);
  }

 private:
  double NodeLoad::* load_;
  double mean_ = 1;
};

Task<std::map<NodeName, NodeLoad>> measure(LogContext& context, const std::vector<GroupLoad>& groups) {
  const std::vector<NodeName> sample = context.directory.sample(kNodesToCompare);
  std::set<NodeName> names(sample.begin(), sample.end());
  for (const GroupLoad& group : groups) names.insert(group.copies.begin(), group.copies.end());
  std::map<NodeName, NodeLoad> nodes;
  for (const NodeHealth& health : co_await context.peers.probe({names.begin(), names.end()}, names.size())) {
    nodes[health.name] = {health.write_rate, health.led_rate, context.zone_of(health.name),
                          health.is_fit_to_lead() && !context.is_draining(health.name), health.fullness()};
  }
  co_return nodes;
}

}  // namespace

bool are_all_among(const std::vector<NodeName>& copies, const std::map<NodeName, NodeLoad>& nodes) {
  return std::ranges::all_of(copies, [&](const NodeName& node) { return nodes.contains(node); });
}

size_t zones_of(const std::vector<NodeName>& copies, const std::map<NodeName, NodeLoad>& nodes) {
  std::set<std::string> zones;
  for (const NodeName& node : copies) zones.insert(nodes.at(node).zone);
  return zones.size();
}

std::vector<NodeName> with_copy_on(std::vector<NodeName> copies, size_t place, const NodeName& node) {
  if (const auto held = std::ranges::find(copies, node); held != copies.end()) *held = copies[place];
  copies[place] = node;
  return copies;
}

std::optional<GroupLoad> best_move(const std::vector<GroupLoad>& groups,
                                   const std::map<NodeName, NodeLoad>& nodes) {
  const Measure journalled(nodes, &NodeLoad::journalled);
  const Measure led(nodes, &NodeLoad::led);
  std::optional<GroupLoad> best;
  double best_gain = 0;
  for (const GroupLoad& group : groups) {
    if (!are_all_among(group.copies, nodes)) continue;
    for (size_t place = 0; place < group.copies.size(); ++place) {
      const NodeLoad& from = nodes.at(group.copies[place]);
      for (const auto& [name, to] : nodes) {
        // Either the copy moves to that node, or the leader swaps with it.
        const bool swaps = std::ranges::count(group.copies, name) > 0;
        const bool has_room = to.fullness < std::max(kFilling, swaps ? 0 : from.fullness - kClearlyFuller);
        if (!to.takes_more || !has_room || (swaps && place != 0)) continue;
        std::vector<NodeName> copies = with_copy_on(group.copies, place, name);

        const double copy_moved = swaps ? 0 : group.rate;
        const double lead_moved = place == 0 ? group.rate : 0;
        if (!journalled.is_relieved(from, to, copy_moved) && !led.is_relieved(from, to, lead_moved)) continue;
        const double gain = (journalled.gain(from, to, copy_moved) + led.gain(from, to, lead_moved)) *
                            (place == 0 ? kNewLeaderDiscount : 1);
        if (gain <= best_gain || zones_of(copies, nodes) < zones_of(group.copies, nodes)) continue;
        best_gain = gain;
        best = {group.id, group.rate, std::move(copies)};
      }
    }
  }
  return best;
}

Task<> keep_balanced(LogContext& context, Supervisor& supervisor) {
  Shedding shedding(context.self);
  co_await repeat("balancing load", kMeanInterval / 2, [&]() -> Task<> {
    co_await sleep_for(Duration(runtime().random() % kMeanInterval.count()));
    std::vector<GroupLoad> groups;
    std::vector<GroupLoad> steady;
    for (const auto& leader : supervisor.leaders()) {
      if (leader->epoch_age() < kSettling || leader->write_rate() < kLeastLoad * kLeastRelief) continue;
      groups.push_back({leader->group().id, leader->write_rate(), leader->placement().open.nodes()});
      const double recent = leader->recent_write_rate();
      if (recent < leader->write_rate() / kSteady || recent > leader->write_rate() * kSteady) continue;
      steady.push_back(groups.back());
    }
    if (groups.empty()) co_return;
    std::map<NodeName, NodeLoad> nodes = co_await measure(context, groups);
    shedding.observe(nodes);
    const std::optional<GroupLoad> shed = shedding.next_move(groups, nodes);
    const std::optional<GroupLoad> move = shed ? shed : best_move(steady, nodes);
    if (!move) co_return;
    const auto leader = supervisor.find(move->id).leader;
    spdlog::info("{}: moving to {} {}", leader->group().name, fmt::join(move->copies, ", "),
                 shed ? "since this journal fills ahead of the others" : "to even out the load");
    co_await supervisor.move(leader, move->copies);
  });
}

}  // namespace varve
