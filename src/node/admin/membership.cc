#include "node/admin/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/util/names.h"
#include "node/admin/cluster_protocol.h"
#include "protocol/health.h"

namespace varve {
namespace {

constexpr size_t kFewestNodes = 2;

std::string removed_key(std::string_view node) { return fmt::format("removed-nodes/{}", node); }

Task<bool> is_running(Network& network, NodeInfo node) {
  RpcClient rpc(network);
  try {
    co_await rpc.call({node.address, node.name}, HealthRequest{}, 2s);
  } catch (const Error&) {
    co_return false;  // If it does run, it stops when it sees another address listed.
  }
  co_return true;
}

Task<bool> try_to_register(Kv& kv, Network& network, NodeInfo self) {
  if (const ClusterProtocol cluster = co_await load_protocol(kv); !cluster.is_switched()) {
    if (!cluster.nodes.empty()) throw Error(ErrorCode::kDenied, "the cluster runs an older release");
    if (!co_await try_to_switch(kv, cluster)) co_return false;
  }
  const auto removal = co_await kv.get(removed_key(self.name));
  co_await require_not_removed(kv, self.name);
  const auto listed = co_await load<NodeInfo>(kv, node_key(self.name));
  if (listed.exists() && listed.value.address != self.address && co_await is_running(network, listed.value))
    throw namesake_at(listed.value);
  self.draining = listed.value.draining;
  if (encode(self) == encode(listed.value)) co_return true;
  const Revision admitted = removal ? removal->revision : Revision{};
  const auto committed = co_await kv.commit(
      {.expect = {{node_key(self.name), listed.revision}, {removed_key(self.name), admitted}},
       .changes = {{node_key(self.name), encode(self)}}});
  co_return committed.has_value();
}

// A drain never leaves a group with fewer copies, so it would not end.
Task<> require_room_for_copies(Kv& kv, NodeName leaving, size_t others) {
  constexpr size_t kGroupsToName = 10;
  std::vector<std::string> groups;
  for (const GroupInfo& group : co_await load_all<GroupInfo>(kv, group_key(""))) {
    if (group.policy.copies > others) groups.push_back(group.name);
  }
  if (groups.empty()) co_return;
  const bool has_more = groups.size() > kGroupsToName;
  groups.resize(std::min(groups.size(), kGroupsToName));
  throw Error(ErrorCode::kFailed,
              "without {} there would be {} nodes, too few for the copies of {}{}: add one first, or use "
              "`varve group set GROUP --copies {}`",
              leaving, others, fmt::join(groups, ", "), has_more ? " and more" : "", others);
}

// Two changes at once must not each count on the node that the other takes away.
Task<KvTransaction> require_enough_others(Kv& kv, NodeName leaving, NodeChange change) {
  constexpr auto kTurnKey = "node-changes";
  const auto turn = co_await load<uint64_t>(kv, kTurnKey);
  const auto nodes = co_await load_all<NodeInfo>(kv, node_key(""));
  const size_t others = std::ranges::count_if(
      nodes, [&](const NodeInfo& node) { return node.name != leaving && !node.draining; });
  if (others < kFewestNodes) {
    throw Error(ErrorCode::kFailed,
                "every write needs {} nodes, and without {} there would be {}: add one first", kFewestNodes,
                leaving, others);
  }
  if (change == NodeChange::kDrain) co_await require_room_for_copies(kv, leaving, others);
  co_return KvTransaction{.expect = {{kTurnKey, turn.revision}},
                          .changes = {{kTurnKey, encode(turn.value + 1)}}};
}

Task<bool> try_to_change(Kv& kv, NodeName node, NodeChange change, Warrant warrant) {
  auto listed = co_await load<NodeInfo>(kv, node_key(node));
  if (!listed.exists() && change != NodeChange::kAdmit) {
    if (change == NodeChange::kRemove && co_await is_removed(kv, node)) co_return true;
    throw Error(ErrorCode::kNotFound, "there is no node {}: see `varve node list`", node);
  }
  KvTransaction transaction;
  if (change != NodeChange::kAdmit) transaction = co_await require_enough_others(kv, node, change);
  transaction.expect.emplace_back(node_key(node), listed.revision);
  if (change == NodeChange::kRemove) {
    transaction.changes.push_back({node_key(node), std::nullopt});
    transaction.changes.push_back({removed_key(node), encode(listed.value)});
  } else {
    listed.value.draining = change == NodeChange::kDrain;
    if (listed.exists()) transaction.changes.push_back({node_key(node), encode(listed.value)});
    transaction.changes.push_back({removed_key(node), std::nullopt});
  }
  co_return co_await commit_under(kv, warrant, transaction);
}

}  // namespace

Error namesake_at(const NodeInfo& other) {
  return {
      ErrorCode::kExists,
      "another {} has joined the cluster, at {}: stop one of the two for good, or give it a name of its own "
      "with `varve node add`",
      other.name, other.address};
}

Task<> insist_on_etcd(std::function<Task<bool>()> step) {
  for (Instant complain_at = now();; co_await sleep_for(100ms)) {
    try {
      if (co_await step()) co_return;
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kUnavailable) throw;
      if (now() < complain_at) continue;
      spdlog::info("waiting for etcd: {}", error.what());
      complain_at = now() + 10s;
    }
  }
}

Task<> register_node(Kv& kv, Network& network, NodeInfo self) {
  co_await insist_on_etcd([&] { return try_to_register(kv, network, self); });
}

Task<> require_not_removed(Kv& kv, NodeName node) {
  if (co_await is_removed(kv, node))
    throw Error(ErrorCode::kDenied, "{0} was removed from the cluster; `varve node add {0}` lets it back in",
                node);
}

Task<bool> is_removed(Kv& kv, NodeName node) {
  const auto removal = co_await kv.get(removed_key(node));
  co_return removal && !removal->value.empty();
}

Task<> change_node(Kv& kv, NodeName node, NodeChange change, Warrant warrant) {
  check_name("node", node);
  while (!co_await try_to_change(kv, node, change, warrant)) co_await sleep_for(10ms);
}

}  // namespace varve
