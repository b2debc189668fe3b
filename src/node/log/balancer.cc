#include "node/log/balancer.h"

#include <spdlog/spdlog.h>

#include "node/log/choose_nodes.h"
#include "node/log/levelling.h"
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

// As shares of the mean: a log leaves the copysets only for a node that is over the first, and returns only
// to one that stays under the second.
constexpr double kWorthStraying = 1.25;
constexpr double kRoomForStrays = 1.2;
constexpr double kStrayingDiscount = 0.01;
constexpr Duration kWaitToStray = 3 * kMeanInterval;  // Another leader may relieve that node within them.
constexpr double kSpareGroups = 2;
constexpr size_t kReturnsAtOnce = 32;
constexpr Duration kStraysFor = 30s;  // A node that is only restarted is back by then.

// One kind of load. Both kinds are evened out, each against its own mean.
class Measure {
 public:
  Measure(const std::map<NodeName, NodeLoad>& nodes, double NodeLoad::* load) : load_(load) {
    for (const auto& [name, node] : nodes) mean_ += node.*load / static_cast<double>(nodes.size());
  }

  double mean() const { return mean_; }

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

// A sample, and all the nodes that these logs could move to within the copysets.
Task<std::map<NodeName, NodeLoad>> measure(LogContext& context, const Copysets& sets,
                                           const std::vector<GroupLoad>& groups,
                                           bool (NodeHealth::*is_fit)() const = &NodeHealth::is_fit_to_lead) {
  std::set<NodeName> names;
  for (const GroupLoad& group : groups) names.insert(group.copies.begin(), group.copies.end());
  for (const NodeName& holder : std::set(names)) names.merge(sets.partners_of(holder));
  for (const NodeName& node : context.directory.sample(kNodesToCompare)) names.insert(node);
  std::map<NodeName, NodeLoad> nodes;
  for (const NodeHealth& health : co_await context.peers.probe({names.begin(), names.end()}, names.size())) {
    nodes[health.name] = {
        .journalled = health.write_rate,
        .led = health.led_rate,
        .zone = context.zone_of(health.name),
        .takes_more = (health.*is_fit)() && !health.slow_part && !context.is_draining(health.name),
        .fullness = health.fullness(),
        .groups = health.groups_led + health.groups_followed,
        .partners = sets.partners_of(health.name)};
  }
  co_return nodes;
}

// A failover takes whichever node has room, so as to be quick and even. Few groups use few pairs wherever
// they are.
Task<> bring_strays_back(LogContext& context, Supervisor& supervisor, const Copysets& sets) {
  const bool is_overloaded = context.peers.stretched(kPingTimeout) > kPingTimeout;
  const size_t pairs = Copysets::pairs_for(context.directory.nodes().all().size());
  if (is_overloaded || context.directory.groups().all().size() <= pairs) co_return;
  const std::set<NodeName> partners = sets.partners_of(context.self);
  std::vector<GroupLoad> strays;
  for (const auto& leader : supervisor.leaders()) {
    GroupLoad group{leader->group().id, leader->write_rate(), leader->placement().open.nodes()};
    if (is_stray(group.copies, partners) && leader->epoch_age() >= kStraysFor &&
        !supervisor.is_placed_by_hand(group.id))
      strays.push_back(std::move(group));
  }
  if (strays.empty()) co_return;
  std::map<NodeName, NodeLoad> nodes = co_await measure(context, sets, strays);
  std::ranges::sort(strays, std::greater(), &GroupLoad::rate);  // The small ones find room anywhere.
  size_t moves = 0;
  for (const GroupLoad& stray : strays) {
    const auto leader = supervisor.led(stray.id).leader;
    if (!leader || leader->epoch_age() < kStraysFor) continue;
    const std::optional<NodeName> partner = find_partner(stray, nodes);
    if (!partner) continue;
    spdlog::info("{}: moving to {}, {} so that fewer pairs of nodes share groups", leader->group().name,
                 context.self, *partner);
    co_await supervisor.move(leader, {context.self, *partner});
    if (++moves == kReturnsAtOnce) break;
  }
}

Task<> spread_backlog(LogContext& context, Supervisor& supervisor, const Copysets& sets) {
  std::vector<GroupLoad> groups;
  for (const auto& leader : supervisor.leaders()) {
    if (leader->epoch_age() >= kMeanInterval && !supervisor.is_placed_by_hand(leader->group().id))
      groups.push_back({leader->group().id, leader->write_rate(), leader->placement().open.nodes()});
  }
  const auto nodes = co_await measure(context, sets, groups, &NodeHealth::is_fit);  // None could ship.
  for (const GroupLoad& move : level_journals(groups, nodes)) {
    const auto leader = supervisor.led(move.id).leader;
    if (!leader || leader->epoch_age() < kMeanInterval) continue;
    spdlog::info("{}: moving to {} so that all journals fill together", leader->group().name,
                 fmt::join(move.copies, ", "));
    co_await supervisor.move(leader, move.copies);
  }
}

}  // namespace

bool is_stray(const std::vector<NodeName>& copies, const std::set<NodeName>& leaders_partners) {
  return copies.size() == kLeastCopies && !leaders_partners.contains(copies.back());
}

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
    const bool was_stray = is_stray(group.copies, nodes.at(group.copies.front()).partners);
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
        const bool strays = is_stray(copies, nodes.at(copies.front()).partners);
        if (strays && !was_stray && from.journalled <= kWorthStraying * journalled.mean()) continue;
        const double gain = (strays ? kStrayingDiscount : 1) *
                            (journalled.gain(from, to, copy_moved) + led.gain(from, to, lead_moved)) *
                            (place == 0 ? kNewLeaderDiscount : 1);
        if (gain <= best_gain || zones_of(copies, nodes) < zones_of(group.copies, nodes)) continue;
        best_gain = gain;
        best = {group.id, group.rate, std::move(copies)};
      }
    }
  }
  return best;
}

std::optional<NodeName> find_partner(const GroupLoad& stray, std::map<NodeName, NodeLoad>& nodes) {
  if (!are_all_among(stray.copies, nodes)) return std::nullopt;
  NodeLoad& from = nodes.at(stray.copies.back());
  const double mean = Measure(nodes, &NodeLoad::journalled).mean();
  const double most_load =
      std::max({kLeastLoad, kRoomForStrays * mean, from.journalled + (kLeastRelief * mean)});
  // Idle groups may all wake at once.
  double most_groups = kSpareGroups;
  for (const auto& [name, node] : nodes)
    most_groups += kRoomForStrays * node.groups / static_cast<double>(nodes.size());
  const bool is_idle = mean < kLeastLoad;

  std::optional<NodeName> best;
  const auto load_of = [&](const NodeLoad& node) { return is_idle ? node.groups : node.journalled; };
  for (const auto& [name, to] : nodes) {
    const bool has_room = to.takes_more && to.fullness < std::max(kFilling, from.fullness) &&
                          to.journalled + stray.rate <= most_load &&
                          (!is_idle || to.groups < std::max<double>(most_groups, from.groups));
    if (has_room && to.partners.contains(stray.copies.front()) &&
        (!best || load_of(to) < load_of(nodes.at(*best))))
      best = name;
  }
  if (!best) return std::nullopt;
  from.journalled -= stray.rate;
  nodes.at(*best).journalled += stray.rate;
  from.groups -= std::min(from.groups, 1U);
  ++nodes.at(*best).groups;
  return best;
}

Task<> keep_balanced(LogContext& context, Supervisor& supervisor) {
  Shedding shedding(context.self);
  std::optional<Instant> tempted_since;
  co_await repeat("balancing load", kMeanInterval / 2, [&]() -> Task<> {
    co_await sleep_for(Duration(runtime().random() % kMeanInterval.count()));
    if (supervisor.groups_led() == 0) co_return;
    const Copysets sets = copysets_of(context);
    if (context.store_contact() == Contact::kFails) co_await spread_backlog(context, supervisor, sets);
    co_await bring_strays_back(context, supervisor, sets);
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
    std::map<NodeName, NodeLoad> nodes = co_await measure(context, sets, groups);
    shedding.observe(nodes);
    const std::optional<GroupLoad> shed = shedding.next_move(groups, nodes);
    const std::optional<GroupLoad> move = shed ? shed : best_move(steady, nodes);
    const auto strays = [&](const GroupLoad& group) {
      return is_stray(group.copies, sets.partners_of(group.copies.front()));
    };
    const bool leaves_sets =
        move && !shed && strays(*move) && !strays(*std::ranges::find(groups, move->id, &GroupLoad::id));
    tempted_since = leaves_sets ? std::optional(tempted_since.value_or(now())) : std::nullopt;
    if (!move || (tempted_since && now() - *tempted_since < kWaitToStray)) co_return;
    const auto leader = supervisor.find(move->id).leader;
    spdlog::info("{}: moving to {} {}", leader->group().name, fmt::join(move->copies, ", "),
                 shed ? "since this journal fills ahead of the others" : "to even out the load");
    co_await supervisor.move(leader, move->copies);
  });
}

}  // namespace varve
