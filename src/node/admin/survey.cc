// Gathers a ClusterReport. What the answers mean is in report.cc and diagnosis.cc.
#include <algorithm>

#include "node/admin/diagnosis.h"
#include "node/admin/keepers.h"

namespace varve {
namespace {

constexpr size_t kCallsAtOnce = 512;
constexpr Duration kNodePatience = 1500ms;
constexpr Duration kGroupPatience = 4s;  // Longer than a failover.

// A part that cannot answer is left out of the report. A caller who may not ask is told so.
Task<> unless_unavailable(Task<> question, std::string& trouble) {
  try {
    co_await question;
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kDenied) throw;
    if (trouble.empty()) trouble = error.what();
  }
}

// The same for a part whose absence would look like good news.
Task<> or_unanswered(Task<> question, std::string subject, ClusterReport& report) {
  std::string trouble;
  co_await unless_unavailable(std::move(question), trouble);
  if (!trouble.empty()) report.unanswered[subject] = trouble;
}

Task<> ask_node(RpcClient& rpc, NodeReport& node, bool is_keeper, FirstSeen& seen) {
  const Address& address = node.info.address;
  const NodeHealth health = co_await rpc.call(address, HealthRequest{}, kNodePatience);
  if (health.name != node.info.name) co_return;
  node.health = health;
  node.shipped = co_await rpc.call(address, ShipCountersRequest{}, kNodePatience);
  node.store = co_await rpc.call(address, StoreNewsRequest{}, kNodePatience);
  if (!is_keeper) co_return;
  const FirstSeen remembered = co_await rpc.call(address, FirstSeenRequest{}, kNodePatience);
  for (const auto& [symptom, since] : remembered) {
    Timestamp& earliest = seen.try_emplace(symptom, since).first->second;
    earliest = std::min(earliest, since);
  }
}

Task<> ask_leader(ClusterClient& cluster, GroupReport& report) {
  const std::string& name = report.group.name;
  report.log = co_await cluster.call_leader(name, LogStatusRequest{}, kGroupPatience);
  report.splitters =
      co_await cluster.call_leader(name, SplitterNewsRequest{}, kGroupPatience + kSplitterFindsLeader);
  if (report.group.policy.bookmark_every > 0s)
    report.schedule = co_await cluster.call_leader(name, ScheduleNewsRequest{}, kGroupPatience);
}

Task<> ask_shipper(ClusterClient& cluster, GroupReport& report) {
  if (report.log)
    report.ship = co_await cluster.call_leader(report.group.name, ShipStatusRequest{}, kGroupPatience);
}

Task<> ask_history(ClusterClient& cluster, GroupReport& report) {
  report.stored = co_await cluster.call_any(StoredHistoryRequest{report.group.name}, kGroupPatience);
}

Task<> ask_drills_and_collector(ClusterClient& cluster, ClusterReport& report) {
  report.drills = co_await cluster.call_any(DrillsRequest{}, kGroupPatience);
  report.collector = co_await cluster.call_any(CollectorStatusRequest{}, kGroupPatience);
}

Task<> ask_etcd(ClusterClient& cluster, ClusterReport& report) {
  report.silent_etcd_members = co_await cluster.call_any(SilentEtcdMembersRequest{}, kGroupPatience);
}

}  // namespace

Task<Inventory> take_inventory(ClusterClient& cluster, SurveyOptions options) {
  const InventoryRequest request{options.group};
  Inventory best = co_await cluster.call_any(request, options.patience);
  if (best.etcd_answered) co_return best;
  const std::vector<NodeInfo> nodes = best.nodes;
  const auto ask = [&](Address node) -> Task<> {
    Inventory other = co_await cluster.rpc().call(node, request, kNodePatience);
    if (!other.etcd_answered) co_return;
    cluster.prefer(node);
    best = std::move(other);
  };
  std::string ignored;  // A survey reports the nodes that are silent.
  co_await parallel_for(nodes.size(), kCallsAtOnce,
                        [&](size_t index) { return unless_unavailable(ask(nodes[index].address), ignored); });
  co_return best;
}

Task<ClusterReport> survey(ClusterClient& cluster, SurveyOptions options) {
  const Inventory inventory = co_await take_inventory(cluster, options);
  ClusterReport report{.etcd_answered = inventory.etcd_answered,
                       .bucket_trouble = inventory.bucket_trouble,
                       .failed_volumes = inventory.failed_volumes};
  if (options.with_groups) {
    for (const GroupInfo& group : inventory.groups) report.groups.push_back({group});
  } else {
    report.failed_volumes.clear();
  }
  co_await parallel_for(report.groups.size(), kCallsAtOnce, [&](size_t index) -> Task<> {
    GroupReport& group = report.groups[index];
    if (options.with_history) co_await unless_unavailable(ask_history(cluster, group), group.ship.trouble);
    co_await unless_unavailable(ask_leader(cluster, group), group.ship.trouble);
  });
  for (const NodeInfo& node : inventory.nodes) {
    const auto may_hold_copy = [&](const GroupReport& group) {
      return !group.log || std::ranges::count(group.log->copies, node.name) > 0;
    };
    if (options.group.empty() || report.nodes.size() < kKeepers ||
        std::ranges::any_of(report.groups, may_hold_copy))
      report.nodes.push_back({node});
  }
  std::vector<Task<>> questions;
  FirstSeen seen;
  if (options.with_groups && report.etcd_answered) {
    questions.push_back(
        or_unanswered(ask_drills_and_collector(cluster, report), "drills and collection", report));
    if (options.group.empty()) questions.push_back(or_unanswered(ask_etcd(cluster, report), "etcd", report));
  }
  for (size_t index = 0; index < report.nodes.size(); ++index) {
    NodeReport& node = report.nodes[index];
    questions.push_back(
        unless_unavailable(ask_node(cluster.rpc(), node, index < kKeepers, seen), node.shipped.trouble));
  }
  report.time = runtime().wall_time();
  co_await parallel_for(questions.size(), kCallsAtOnce,
                        [&](size_t index) { return std::move(questions[index]); });
  // Last, so that no wait for a silent node makes the lag older than it says.
  co_await parallel_for(report.groups.size(), kCallsAtOnce, [&](size_t index) {
    return unless_unavailable(ask_shipper(cluster, report.groups[index]), report.groups[index].ship.trouble);
  });
  diagnose(report);
  date_symptoms(report, seen);
  co_return report;
}

}  // namespace varve
