#include "node/etcd/racks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

namespace varve {
namespace {

// Each turn takes the next machine of every rack.
std::vector<std::string> spread(const std::vector<RackedHost>& machines, size_t count) {
  std::map<std::string, size_t> turns;
  std::set<std::pair<size_t, size_t>> by_turn;
  for (size_t i = 0; i < machines.size(); ++i) by_turn.emplace(turns[machines[i].zone]++, i);
  std::set<size_t> chosen;
  for (const auto& [turn, index] : by_turn) {
    if (chosen.size() < count) chosen.insert(index);
  }
  std::vector<std::string> hosts;
  hosts.reserve(chosen.size());
  for (const size_t index : chosen) hosts.push_back(machines[index].host);
  return hosts;
}

}  // namespace

std::vector<std::string> choose_etcd_hosts(const std::vector<RackedHost>& nodes) {
  std::vector<RackedHost> machines;
  for (const RackedHost& node : nodes) {
    if (std::ranges::count(machines, node.host, &RackedHost::host) == 0) machines.push_back(node);
  }
  const auto three = spread(machines, 3);
  const auto five = spread(machines, 5);
  const bool is_five_worse = describe_crowded_rack(five, nodes) && !describe_crowded_rack(three, nodes);
  return five.size() < 5 || is_five_worse ? three : five;
}

std::optional<std::string> describe_crowded_rack(const std::vector<std::string>& hosts,
                                                 const std::vector<RackedHost>& nodes) {
  std::map<std::string, size_t> held;
  for (const std::string& host : hosts) {
    const auto node = std::ranges::find(nodes, host, &RackedHost::host);
    if (node == nodes.end() || node->zone.empty()) continue;
    // Nodes of one machine that claim different racks say nothing of where it is.
    if (std::ranges::none_of(nodes,
                             [&](const RackedHost& n) { return n.host == host && n.zone != node->zone; }))
      ++held[node->zone];
  }
  for (const auto& [zone, count] : held) {
    if (2 * count >= hosts.size() && std::ranges::count(nodes, zone, &RackedHost::zone) < std::ssize(nodes))
      return fmt::format("{} holds {} of etcd's {} members, so etcd stops if it fails", zone, count,
                         hosts.size());
  }
  return std::nullopt;
}

}  // namespace varve
