#include "node/web/metrics.h"

#include "clients/net/role.h"
#include "node/access/credential_list.h"
#include "node/web/metrics_page.h"

namespace varve {
namespace {

using Page = MetricsPage;
using Labels = Page::Labels;

void add_node(Page& page, const NodeReport& node) {
  page.about({{"node", node.info.name}});
  page.add("node_up", "Whether the node answers.", node.health.has_value());
  page.add("node_draining", "Whether the node is handing over its logs.", node.info.draining);
  if (!node.health) return;
  const NodeHealth& health = *node.health;
  page.add("node_disk_failed", "Whether a write or sync of the journal has failed.", health.disk_failed);
  page.add("node_journal_used_bytes",
           "Journal space that holds writes which the store or a primary may lack.", health.journal_used);
  page.add("node_journal_size_bytes", "Journal space in all.", health.journal_capacity);
  page.add("node_clock_error_seconds", "The node's clock less the cluster's.", health.clock_error);
  page.add("node_groups_led", "Groups whose log the node leads.", health.groups_led);
  page.add("node_shipped_host_bytes_total", "Host bytes that the node has reduced.", node.shipped.host_bytes);
  page.add("node_shipped_pack_bytes_total", "Bytes of packs made from them.", node.shipped.pack_bytes);
  page.add("node_commits_total", "Catalogues that the node has committed.", node.shipped.commits);
  page.add("node_store_refused", "Whether the node cannot use the bucket.",
           !node.shipped.trouble.empty() || (node.store && node.store->failing_for));
}

void add_group(Page& page, const GroupReport& group, const ClusterReport& cluster) {
  page.about({{"group", group.group.name}, {"state", std::string(group.condition())}});
  page.add("group_state", "The group's state, as a label.", 1);
  page.about({{"group", group.group.name}});
  page.add("group_protected",
           "Whether its splitters are live, its writes ship, and the present can be restored.",
           group.is_protected());
  page.add("group_available", "Whether the group's log has a leader.", group.log.has_value());
  page.add("group_lag_known", "Whether the group's lag is known.", group.ship.lag.has_value());
  page.add("group_lag_seconds", "Age of the oldest saved write that the store alone could not restore.",
           group.ship.lag);
  if (group.ship.lag)
    page.add("group_backlog_bytes", "Host bytes that are saved and not yet in the store.",
             group.ship.backlog_bytes);
  if (!group.log) return;
  const LogStatus& log = *group.log;
  const Forecast forecast = cluster.forecast(group);
  page.add("group_written_bytes_total", "Host bytes that the group's log has taken.", log.state.bytes);
  page.add("group_volumes", "Volumes in the group.", log.state.volumes.size());
  page.add(
      "group_detached_volumes", "Volumes whose splitter has stopped cleanly.",
      std::ranges::count_if(log.state.volumes, [](const auto& entry) { return !entry.second.attached; }));
  const std::vector<Outage> gaps = group.gaps();
  page.add("group_in_gap", "Whether a gap is open now.", !gaps.empty() && !gaps.back().to);
  page.add("group_gaps", "Gaps in the group's history.", gaps.size());
  page.add("group_degraded", "Whether some writes have fewer copies than the policy asks.", log.degraded);
  page.add("group_slowed", "Whether the group's hosts are being slowed.", log.write_limit.has_value());
  page.add("group_drained_in_seconds", "When a backlog that is shrinking will be gone.", forecast.drained_in);
  page.add("group_full_in_seconds", "When a backlog that is growing will fill the journals.",
           forecast.full_in);
}

void add_attention(Page& page, const ClusterReport& cluster) {
  const auto labels_of = [](const CauseText& text) {
    return Labels{{"cause", std::string(text.name)}, {"severity", std::string(severity_name(text.severity))}};
  };
  const std::vector<Concern> concerns = cluster.attention();
  for (const CauseText& text : all_causes()) {
    const auto concern = std::ranges::find(concerns, text.cause, &Concern::cause);
    page.about(labels_of(text));
    page.add("attention", "Whether this cause needs attention.", concern != concerns.end());
    if (concern == concerns.end() || !concern->deadline) continue;
    page.add("attention_deadline_timestamp_seconds", "When it will have filled the journals.",
             concern->deadline->time_since_epoch());
  }
  for (const auto& [symptom, since] : cluster.first_seen()) {
    Labels labels = labels_of(text_of(symptom.first));
    labels.push_back({"subject", symptom.second});
    page.about(std::move(labels));
    page.add("attention_since_timestamp_seconds",
             "Since when a host, node, volume or group has had this cause.", since.time_since_epoch());
  }
}

void add_certificates(Page& page, const ClusterReport& cluster, const std::vector<Credential>& credentials) {
  std::vector<Expiry> expiries = cluster.expiries;
  std::erase_if(expiries, [](const Expiry& each) { return each.role == "node"; });
  for (const auto& [holder, expires] : certificate_expiries(credentials))
    expiries.push_back({std::string(role_name(holder.second)), holder.first, expires});
  for (const auto& [role, holder, expires] : expiries) {
    page.about({{"name", holder}, {"role", role}});
    page.add("certificate_expiry_timestamp_seconds",
             "When the certificate that the holder runs on expires, or else its newest.",
             expires.time_since_epoch());
  }
}

}  // namespace

std::string format_metrics(const ClusterReport& cluster, const std::vector<Credential>& credentials) {
  Page page;
  page.add("etcd_up", "Whether etcd has a quorum.", cluster.etcd_answered);
  if (cluster.etcd_answered)
    page.add("etcd_silent_members", "Members of etcd that do not answer.",
             cluster.silent_etcd_members.size());
  if (const auto& collector = cluster.collector) {
    page.add("damaged_objects", "Stored objects that retained points need, and that are damaged or missing.",
             collector->damage.size());
    page.add("collection_failing", "Whether the last garbage collection failed.",
             !collector->trouble.empty());
    page.add("stored_bytes", "What the store held at the last collection.",
             collector->last_report.stored_bytes);
  }
  for (const auto& [group, drill] : cluster.drills) {
    page.about({{"group", group}});
    page.add("drill_passed", "Whether the group's last test restore passed.", drill.passed);
    page.add("drill_overdue", "Whether its next one is overdue.", drill.is_overdue(cluster.time));
  }
  for (const NodeReport& node : cluster.nodes) add_node(page, node);
  for (const GroupReport& group : cluster.groups) add_group(page, group, cluster);
  add_attention(page, cluster);
  add_certificates(page, cluster, credentials);
  return page.text();
}

}  // namespace varve
