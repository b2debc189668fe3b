// Gathers a ClusterReport. What the answers mean is in report.cc and diagnosis.cc.
#include <algorithm>
#include <set>

#include "node/access/rights.h"
#include "node/admin/diagnosis.h"
#include "node/admin/keepers.h"
#include "node/admin/visibility.h"
#include "node/log/each_log.h"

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

// What is overdue must not depend on who asks. So the report takes the nodes' time, if this machine's is off.
Duration lead_of_cluster(std::vector<Duration> leads) {
  if (leads.empty()) return 0s;
  std::ranges::sort(leads);
  const Duration lead = std::clamp<Duration>(0s, leads[(leads.size() - 1) / 2], leads[leads.size() / 2]);
  return abs(lead) > kNodePatience ? lead : 0s;
}

Task<> ask_node(RpcClient& rpc, NodeReport& node, bool is_keeper, FirstSeen& seen,
                std::vector<Duration>& leads) {
  const Address& address = node.info.address;
  const NodeHealth health = co_await rpc.call(address, HealthRequest{}, kNodePatience);
  if (health.name != node.info.name) co_return;
  node.health = health;
  leads.push_back(health.wall_time - runtime().wall_time());
  node.shipped = co_await rpc.call(address, ShipCountersRequest{}, kNodePatience);
  node.store = co_await rpc.call(address, StoreNewsRequest{}, kNodePatience);
  if (!is_keeper) co_return;
  const FirstSeen remembered = co_await rpc.call(address, FirstSeenRequest{}, kNodePatience);
  for (const auto& [symptom, since] : remembered) {
    Timestamp& earliest = seen.try_emplace(symptom, since).first->second;
    earliest = std::min(earliest, since);
  }
}

using Groups = std::map<GroupId, GroupReport*>;

Groups groups_where(ClusterReport& report, const std::function<bool(const GroupReport&)>& is_wanted) {
  Groups groups;
  for (GroupReport& group : report.groups) {
    if (is_wanted(group)) groups[group.group.id] = &group;
  }
  return groups;
}

// Puts a question to the leaders of many groups.
class Leaders {
 public:
  Leaders(ClusterClient& cluster, const std::vector<NodeInfo>& nodes) : cluster_(cluster), nodes_(nodes) {}

  // Each node is asked once, if that takes fewer calls. The groups that are left, as in a failover, are
  // looked for one by one.
  template <class Request, class Answer>
  Task<> ask(Groups groups, Answer GroupReport::* answer, Duration patience) {
    if (groups.size() > nodes_.size()) co_await ask_nodes<Request>(groups, answer);
    const std::vector<Groups::value_type> left(groups.begin(), groups.end());
    const auto ask_one = [&](GroupReport& group) -> Task<> {
      group.*answer = co_await cluster_.call_leader(group.group.name, Request{}, patience);
    };
    co_await parallel_for(left.size(), kCallsAtOnce, [&](size_t index) {
      return unless_unavailable(ask_one(*left[index].second), left[index].second->ship.trouble);
    });
  }

 private:
  // Takes those that answer out of `groups`. Once none is left, no silent node is waited for.
  template <class Request, class Answer>
  Task<> ask_nodes(Groups& groups, Answer GroupReport::* answer) {
    const Promise<> all_answered;
    const auto ask_one = [&](const NodeInfo& node) -> Task<> {
      auto replies = co_await cluster_.rpc().call({node.address, node.name}, ForEachLog<Request>{},
                                                  kEachLogPatience + kNodePatience);
      for (auto& [id, reply] : replies) {
        const auto found = groups.find(id);
        if (found == groups.end() || !may_lead(node, *found->second)) continue;
        found->second->*answer = std::move(reply);
        groups.erase(found);
      }
      if (groups.empty()) all_answered.set();
    };
    std::string ignored;
    co_await race(
        all_answered.get(), parallel_for(nodes_.size(), kCallsAtOnce, [&](size_t index) -> Task<> {
          const NodeInfo& node = nodes_[index];
          if (std::ranges::any_of(groups, [&](const auto& entry) { return may_lead(node, *entry.second); }))
            co_await unless_unavailable(ask_one(node), ignored);
        }));
  }

  // A deposed leader may not know it, but it cannot give a LogStatus: that takes a tick.
  static bool may_lead(const NodeInfo& node, const GroupReport& group) {
    return !group.log || group.log->leader == node.name;
  }

  ClusterClient& cluster_;
  const std::vector<NodeInfo>& nodes_;
};

bool has_leader(const GroupReport& group) { return group.log.has_value(); }
bool has_schedule(const GroupReport& group) {
  return group.splitters && group.group.policy.bookmark_every > 0s;
}

Task<> ask_history(ClusterClient& cluster, GroupReport& report) {
  report.stored = co_await cluster.call_any(StoredHistoryRequest{report.group.name}, kGroupPatience);
}

Task<> ask_drills_and_collector(ClusterClient& cluster, ClusterReport& report) {
  report.drills = co_await cluster.call_any(DrillsRequest{}, kGroupPatience);
  report.collector = co_await cluster.call_any(CollectorStatusRequest{}, kGroupPatience);
}

Task<> ask_hosts(ClusterClient& cluster, ClusterReport& report) {
  report.hosts = co_await cluster.call_any(ListHostsRequest{}, kGroupPatience);
}

Task<> ask_etcd(ClusterClient& cluster, ClusterReport& report) {
  report.silent_etcd_members = co_await cluster.call_any(SilentEtcdMembersRequest{}, kGroupPatience);
}

// The nodes may refuse an etcd that answers. A node that does not answer is reported apart.
Task<> ask_why_etcd_is_unused(ClusterClient& cluster, ClusterReport& report) {
  try {
    co_await cluster.call_any(SilentEtcdMembersRequest{}, kNodePatience);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kFailed) report.unanswered["etcd"] = error.what();
  }
}

// A group that has failed to answer may have been deleted since it was listed.
Task<> leave_out_deleted(ClusterClient& cluster, std::string only_group, ClusterReport& report) {
  const auto is_silent = [](const GroupReport& group) { return !group.log || !group.ship.trouble.empty(); };
  if (!report.etcd_answered || std::ranges::none_of(report.groups, is_silent)) co_return;
  try {
    const Inventory inventory = co_await cluster.call_any(InventoryRequest{only_group}, kNodePatience);
    if (!inventory.etcd_answered) co_return;
    std::set<GroupId> listed;
    for (const GroupInfo& group : inventory.groups) listed.insert(group.id);
    if (only_group.empty())
      std::erase_if(report.groups,
                    [&](const GroupReport& group) { return !listed.contains(group.group.id); });
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
}

void hide_rest_from(const Identity& who, ClusterReport& report) {
  hide_from(who, report.drills);
  hide_from(who, report.hosts);
  if (report.collector) hide_from(who, *report.collector);
  for (NodeReport& node : report.nodes) {
    hide_from(who, node.shipped);
    if (node.store) hide_from(who, *node.store);
  }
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
  if (!options.group.empty()) require_right(options.who, Right::kSee, options.group);
  Inventory inventory = co_await take_inventory(cluster, options);
  hide_from(options.who, inventory);
  ClusterReport report{.etcd_answered = inventory.etcd_answered,
                       .bucket_trouble = inventory.bucket_trouble,
                       .failed_volumes = inventory.failed_volumes,
                       .doubt_of_revocations = inventory.doubt_of_revocations,
                       .strays = inventory.strays,
                       .expiries = inventory.expiries,
                       .webhook_fails_since = inventory.webhook_fails_since};
  if (options.with_groups) {
    for (const GroupInfo& group : inventory.groups) report.groups.push_back({group});
  } else {
    report.failed_volumes.clear();
  }
  if (options.with_history) {
    co_await parallel_for(report.groups.size(), kCallsAtOnce, [&](size_t index) {
      return unless_unavailable(ask_history(cluster, report.groups[index]),
                                report.groups[index].ship.trouble);
    });
  }
  Leaders leaders(cluster, inventory.nodes);
  co_await leaders.ask<LogStatusRequest>(groups_where(report, std::not_fn(has_leader)), &GroupReport::log,
                                         kGroupPatience);
  co_await leaders.ask<SplitterNewsRequest>(groups_where(report, has_leader), &GroupReport::splitters,
                                            kGroupPatience + kSplitterFindsLeader);
  co_await leaders.ask<ScheduleNewsRequest>(groups_where(report, has_schedule), &GroupReport::schedule,
                                            kGroupPatience);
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
  std::vector<Duration> leads;
  if (options.with_groups && report.etcd_answered) {
    questions.push_back(
        or_unanswered(ask_drills_and_collector(cluster, report), "drills and collection", report));
    if (options.group.empty()) {
      questions.push_back(or_unanswered(ask_etcd(cluster, report), "etcd", report));
      questions.push_back(or_unanswered(ask_hosts(cluster, report), "the enrolled hosts", report));
    }
  }
  if (!report.etcd_answered) questions.push_back(ask_why_etcd_is_unused(cluster, report));
  for (size_t index = 0; index < report.nodes.size(); ++index) {
    NodeReport& node = report.nodes[index];
    questions.push_back(unless_unavailable(ask_node(cluster.rpc(), node, index < kKeepers, seen, leads),
                                           node.shipped.trouble));
  }
  report.time = runtime().wall_time();
  co_await parallel_for(questions.size(), kCallsAtOnce,
                        [&](size_t index) { return std::move(questions[index]); });
  report.time += lead_of_cluster(std::move(leads));
  // Last, so that no wait for a silent node makes the lag older than it says.
  co_await leaders.ask<ShipStatusRequest>(groups_where(report, has_leader), &GroupReport::ship,
                                          kGroupPatience);
  co_await leave_out_deleted(cluster, options.group, report);
  hide_rest_from(options.who, report);
  diagnose(report);
  date_symptoms(report, seen);
  co_return report;
}

}  // namespace varve
