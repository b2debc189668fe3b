#include "node/admin/upgrade_steps.h"

#include <spdlog/spdlog.h>

#include "node/admin/host_register.h"
#include "node/admin/upgrade_readiness.h"
#include "node/log/log_end.h"

namespace varve {
namespace {

// Failovers follow each other while the nodes come back, and would use up a short `max_stall`.
constexpr Duration kTimeToSettle = 5s;

std::string held_key(const std::string& group) { return upgrade_key("groups/" + group); }

// Until the switch the old release reads the groups, and it refuses fields that it does not know. Only a
// policy that was changed since has a use for them. A pair is encoded as a struct is.
Bytes encode_for_old_release(const GroupInfo& group) {
  struct OldPolicy {
    Duration keep_all;
    std::vector<std::pair<Duration, Duration>> keep;
    OverloadPolicy on_overload;
    Duration max_stall;
    uint32_t copies;
    Duration bookmark_every;
    bool bookmark_freezes;
  };
  struct OldGroup {
    GroupId id;
    std::string name;
    OldPolicy policy;
  };
  const GroupPolicy& policy = group.policy;
  std::vector<std::pair<Duration, Duration>> keep;
  keep.reserve(policy.keep.size());
  for (const RetentionTier& tier : policy.keep) keep.emplace_back(tier.every, tier.span);
  const Bytes old = encode(OldGroup{group.id,
                                    group.name,
                                    {policy.keep_all, keep, policy.on_overload, policy.max_stall,
                                     policy.copies, policy.bookmark_every, policy.bookmark_freezes}});
  return decode<GroupInfo>(old).policy == policy ? old : encode(group);
}

struct Logs {
  VolumesByHost running;
  VolumesByHost may_start_alone;
  std::set<std::string> hosts;
  std::set<NodeName> holders;      // Of the open epochs.
  std::set<std::string> stranded;  // Hosts with a splitter whose log has no copy on a node that works.
};

// The released state lags behind the log, but every attachment since is announced in the placement. So in
// this order none is missed.
Task<Logs> load_logs(Kv& kv, std::set<NodeName> absent = {}) {
  constexpr size_t kGroupsAtOnce = 16;
  Logs logs;
  const auto groups = co_await load_all<GroupInfo>(kv, group_key(""));
  co_await parallel_for(groups.size(), kGroupsAtOnce, [&](size_t index) -> Task<> {
    const GroupInfo& group = groups[index];
    const Placement placement = (co_await load<Placement>(kv, placement_key(group.id))).value;
    const GroupState state = (co_await load<GroupState>(kv, released_key(group.id))).value;
    for (const Holder& holder : placement.open.holders) logs.holders.insert(holder.node);
    const bool is_stranded = !placement.open.holders.empty() &&
                             std::ranges::all_of(placement.open.holders, [&](const Holder& holder) {
                               return absent.contains(holder.node);
                             });
    const auto add_running = [&](const std::string& host, const std::string& volume) {
      logs.running[host].insert(group.name + "/" + volume);
      if (is_stranded) logs.stranded.insert(host);
    };
    for (const auto& [id, attach] : placement.announced) {
      if (attach.attachments <= state.attachments) continue;
      logs.hosts.insert(attach.host);
      add_running(attach.host, attach.volume);
    }
    for (const auto& [id, volume] : state.volumes) {
      logs.hosts.insert(volume.host);
      if (may_have_a_splitter(volume)) {
        add_running(volume.host, volume.name);
      } else if (volume.may_start_alone) {
        logs.may_start_alone[volume.host].insert(group.name + "/" + volume.name);
      }
    }
  });
  co_return logs;
}

// A last old node has no other to take its second copy.
std::set<NodeName> unable_to_serve(const std::vector<NodeInfo>& nodes, std::set<NodeName> absent) {
  const auto is_left = [&](const NodeInfo& node) { return !absent.contains(node.name); };
  if (std::ranges::count_if(nodes, is_left) == 1) absent.insert(std::ranges::find_if(nodes, is_left)->name);
  return absent;
}

std::string install_and(std::string_view release, std::string_view command) {
  return fmt::format("install {}, and run `systemctl {}`", release, command);
}

Task<std::map<std::string, std::string>> load_host_releases(Kv& kv) {
  std::map<std::string, std::string> releases;
  for (const HostRecord& host : co_await load_host_records(kv))
    releases[host.name] = host.announcement.version;
  co_return releases;
}

Task<> list_leftovers(Kv& kv, UpgradeReport& report) {
  for (const NodeInfo& node : co_await load_all<NodeInfo>(kv, node_key(""))) {
    const bool is_done = node.release == report.release;
    report.nodes.push_back(
        {node.name, node.release, is_done ? "" : install_and(report.release, "restart varve-node")});
  }
  const auto releases = co_await load_host_releases(kv);
  const auto is_done = [&](const auto& entry) { return entry.second == report.release; };
  // A host that has given its volumes up stays in the register, with the release that it had then.
  const Logs logs = std::ranges::all_of(releases, is_done) ? Logs{} : co_await load_logs(kv);
  for (const auto& entry : releases) {
    if (is_done(entry)) {
      report.hosts.push_back({entry.first, entry.second});
    } else if (logs.hosts.contains(entry.first)) {
      report.hosts.push_back(
          {entry.first, entry.second, install_and(report.release, "reload-or-restart varve-protect")});
      report.hosts.back().has_stopped =
          !logs.running.contains(entry.first) && !logs.may_start_alone.contains(entry.first);
    }
  }
}

Task<> release_gap_groups(Kv& kv) {
  for (KvListing held; !(held = co_await kv.list(held_key(""))).entries.empty();) {
    for (const KvEntry& entry : held.entries) {
      const std::string key = group_key(entry.key.substr(held_key("").size()));
      auto [group, revision] = co_await load<GroupInfo>(kv, key);
      KvTransaction release{.expect = {{key, revision}, {entry.key, entry.revision}},
                            .changes = {{entry.key, std::nullopt}}};
      group.policy.on_overload = OverloadPolicy::kGap;
      if (group.id == decode<GroupId>(entry.value))
        release.changes.push_back({key, encode_for_old_release(group)});
      co_await kv.commit(std::move(release));
    }
  }
}

}  // namespace

Task<bool> hold_gap_groups(Kv& kv) {
  bool has_changed = false;
  for (const GroupInfo& listed : co_await load_all<GroupInfo>(kv, group_key(""))) {
    if (listed.policy.on_overload != OverloadPolicy::kGap) continue;
    has_changed = true;  // If the group changes meanwhile, the next call has it.
    auto [group, revision] = co_await load<GroupInfo>(kv, group_key(listed.name));
    if (std::exchange(group.policy.on_overload, OverloadPolicy::kSlow) != OverloadPolicy::kGap) continue;
    co_await kv.commit({.expect = {{group_key(group.name), revision}},
                        .changes = {{group_key(group.name), encode_for_old_release(group)},
                                    {held_key(group.name), encode(group.id)}}});
  }
  co_return has_changed;
}

Task<> finish_upgrade(Kv& kv) {
  co_await dismiss_witnesses(kv);
  co_await release_gap_groups(kv);
}

Task<UpgradeSurvey> survey_upgrade(Kv& kv, std::string release, VolumesByHost standing_by,
                                   std::set<std::string> without, std::set<NodeName> waiting) {
  const ClusterProtocol cluster = co_await load_protocol(kv);
  UpgradeSurvey survey{{.release = release, .is_switched = cluster.is_switched()}};
  UpgradeReport& report = survey.report;
  for (const KvEntry& entry : (co_await kv.list(held_key(""))).entries)
    report.held_groups.push_back(entry.key.substr(held_key("").size()));
  if (report.is_switched) {
    co_await list_leftovers(kv, report);
    co_return survey;
  }
  waiting.insert(without.begin(), without.end());
  Logs logs = co_await load_logs(kv, unable_to_serve(cluster.nodes, waiting));
  std::set<NodeName> needed;
  for (const NodeInfo& node : cluster.nodes) {
    if (!without.contains(node.name) || logs.holders.contains(node.name)) needed.insert(node.name);
  }
  const std::set<NodeName> ready = co_await ask_witnesses(kv, release, std::move(needed));
  for (const NodeInfo& node : cluster.nodes) {
    std::string& to_do = report.nodes.emplace_back(ProcessRelease{node.name, node.release}).to_do;
    if (ready.contains(node.name)) continue;
    if (!without.contains(node.name)) {
      to_do = install_and(release, "reload varve-node");
    } else if (logs.holders.contains(node.name)) {
      to_do = "stop it, so that its logs move: their groups would wait for it";
    }
  }
  auto releases = co_await load_host_releases(kv);
  for (const std::string& host : logs.hosts) {
    std::string& to_do = report.hosts.emplace_back(ProcessRelease{host, releases[host]}).to_do;
    if (without.contains(host)) continue;
    std::set<std::string>& awaited = survey.awaited[host] = logs.running[host];
    if (!std::ranges::includes(standing_by[host], awaited)) {
      to_do = install_and(release, "reload varve-protect");
    } else if (!std::ranges::includes(standing_by[host], logs.may_start_alone[host])) {
      to_do = "start its old splitter, which has stopped and could otherwise start alone, inside a gap";
    }
    awaited.merge(logs.may_start_alone[host]);
    report.hosts.back().has_stopped = awaited.empty() && standing_by[host].empty();
    if (!logs.stranded.contains(host)) continue;
    // Its old splitter hands nothing over without its log, and the switch takes nothing from it.
    awaited.clear();
    if (!to_do.empty()) to_do += ". Its writes wait for the switch, since too few old nodes run";
  }
  co_return survey;
}

UpgradeService::UpgradeService(Kv& kv, const std::string& release, RpcServer& server) {
  const auto describe = [&kv, release](auto, auto) -> Task<UpgradeReport> {
    co_return (co_await survey_upgrade(kv, release)).report;
  };
  server.handle<DescribeUpgradeRequest>(kViewersAndUp, describe);
  server.handle<UpgradeRequest>({Role::kAdmin}, describe);
  server.handle<StandByRequest>(
      {Role::kHost}, [](auto, auto) -> Task<UpgradeOrder> { co_return UpgradeOrder{.is_switched = true}; });
  finishing_.spawn([&kv]() -> Task<> {
    while (true) {
      co_await sleep_for(kTimeToSettle);
      try {
        co_return co_await finish_upgrade(kv);
      } catch (const Error& error) {
        spdlog::debug("finishing an upgrade: {}", error.what());
      }
    }
  });
}

}  // namespace varve
