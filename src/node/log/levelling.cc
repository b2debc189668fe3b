#include "node/log/levelling.h"

namespace varve {
namespace {

// As shares of a journal. A short outage moves nothing.
constexpr double kLeastFullness = 0.5;
constexpr double kOverMean = 0.03;
constexpr double kEmptier = 0.06;

// Of what these logs write to one journal. If all left at once, the others would soon be as far ahead.
constexpr double kShareAtOnce = 0.4;
constexpr size_t kMovesAtOnce = 32;

// Within the copysets if it can. Every leader sees the same emptiest journal, so it is drawn.
std::optional<std::vector<NodeName>> move_copy(const std::vector<NodeName>& old, size_t place,
                                               const std::map<NodeName, NodeLoad>& nodes) {
  std::map<bool, std::vector<std::vector<NodeName>>> by_straying;
  for (const auto& [name, to] : nodes) {
    if (!to.takes_more || to.fullness > nodes.at(old[place]).fullness - kEmptier ||
        std::ranges::count(old, name) > 0)
      continue;
    std::vector<NodeName> copies = with_copy_on(old, place, name);
    if (zones_of(copies, nodes) >= zones_of(old, nodes))
      by_straying[is_stray(copies, nodes.at(copies.front()).partners)].push_back(std::move(copies));
  }
  if (by_straying.empty()) return std::nullopt;
  const auto& choices = by_straying.begin()->second;
  return choices[runtime().random() % choices.size()];
}

}  // namespace

std::vector<GroupLoad> level_journals(std::vector<GroupLoad> groups,
                                      const std::map<NodeName, NodeLoad>& nodes) {
  std::erase_if(groups, [&](const GroupLoad& group) { return !are_all_among(group.copies, nodes); });
  std::ranges::sort(groups, std::greater(), &GroupLoad::rate);
  double mean = 0;
  for (const auto& [name, node] : nodes) mean += node.fullness / static_cast<double>(nodes.size());
  const auto fullness = [&](const NodeName& node) { return nodes.at(node).fullness; };
  std::map<NodeName, double> to_shed;
  for (const GroupLoad& group : groups) {
    for (const NodeName& node : group.copies) {
      if (fullness(node) > std::max(kLeastFullness, mean + kOverMean))
        to_shed[node] += kShareAtOnce * group.rate;
    }
  }
  std::vector<GroupLoad> moves;
  for (const GroupLoad& group : groups) {
    const auto fullest = std::ranges::max_element(group.copies, {}, fullness);
    if (to_shed[*fullest] <= 0 || moves.size() == kMovesAtOnce) continue;
    if (auto copies = move_copy(group.copies, fullest - group.copies.begin(), nodes)) {
      to_shed[*fullest] -= group.rate;
      moves.push_back({group.id, group.rate, *std::move(copies)});
    }
  }
  return moves;
}

}  // namespace varve
