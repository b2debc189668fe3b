#include "node/log/shedding.h"

#include "node/log/intake.h"

namespace varve {
namespace {

// A journal is ahead once it has been this much fuller than the median for this long. Space is freed in
// lumps.
constexpr double kAhead = 0.15;
constexpr double kLeastFullness = 0.25;
constexpr Duration kLasting = 10s;

// A backlog outlasts its cause. So one more group goes only if the journal has drawn further ahead, or has
// stayed so full that its hosts are held to what it drains.
constexpr double kFurther = 0.05;
constexpr Duration kStaysFull = 30s;

constexpr Duration kSparedFor = 30min;

// Of what the node leads. A group that is most of it would only take the trouble along.
constexpr double kBestShare = 0.2;
constexpr double kLargestShare = 0.6;

// How much fuller its journal is than the median of the others.
double excess_of(const NodeName& node, const std::map<NodeName, NodeLoad>& nodes) {
  std::vector<double> others;
  for (const auto& [name, other] : nodes) {
    if (name != node) others.push_back(other.fullness);
  }
  std::ranges::sort(others);
  return others.empty() ? 0 : nodes.at(node).fullness - others[(others.size() - 1) / 2];
}

}  // namespace

void Shedding::observe(std::map<NodeName, NodeLoad>& nodes) {
  std::erase_if(spared_until_, [](const auto& entry) { return entry.second < now(); });
  for (auto& [name, node] : nodes) {
    if (node.fullness < kLeastFullness || excess_of(name, nodes) < kAhead) {
      ahead_since_.erase(name);
    } else if (now() - ahead_since_.try_emplace(name, now()).first->second >= kLasting) {
      spared_until_[name] = now() + kSparedFor;
    }
    if (spared_until_.contains(name)) node.takes_more = false;
  }
  if (!ahead_since_.contains(self_)) excess_at_move_ = 0;
}

bool Shedding::is_due(const std::map<NodeName, NodeLoad>& nodes) const {
  const auto since = ahead_since_.find(self_);
  if (!nodes.contains(self_) || since == ahead_since_.end() || now() - since->second < kLasting) return false;
  return excess_of(self_, nodes) > excess_at_move_ + kFurther ||
         (nodes.at(self_).fullness > Intake::kSettlesAt - kFurther && now() - moved_at_ > kStaysFull);
}

std::optional<GroupLoad> Shedding::next_move(const std::vector<GroupLoad>& groups,
                                             const std::map<NodeName, NodeLoad>& nodes) {
  if (!is_due(nodes)) return std::nullopt;
  const NodeLoad& from = nodes.at(self_);
  std::optional<GroupLoad> best;
  std::pair<double, double> best_rank;
  for (const GroupLoad& group : groups) {
    if (group.rate > kLargestShare * from.led || !are_all_among(group.copies, nodes)) continue;
    for (const auto& [name, to] : nodes) {
      if (!to.takes_more || to.fullness > from.fullness - kAhead) continue;
      std::vector<NodeName> copies = with_copy_on(group.copies, 0, name);
      const std::pair rank(std::abs(group.rate - (kBestShare * from.led)), to.led);
      if ((best && rank >= best_rank) || zones_of(copies, nodes) < zones_of(group.copies, nodes)) continue;
      best_rank = rank;
      best = {group.id, group.rate, std::move(copies)};
    }
  }
  if (best) {
    excess_at_move_ = excess_of(self_, nodes);
    moved_at_ = now();
  }
  return best;
}

}  // namespace varve
