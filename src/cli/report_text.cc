#include "cli/report_text.h"

#include "base/util/units.h"
#include "cli/output.h"
#include "node/admin/report_json.h"
#include "stored/format/doubts.h"

namespace varve::cli {
namespace {

std::string format_lag(const GroupReport& group) {
  return group.ship.lag ? format_rough_duration(*group.ship.lag) : "unknown";
}

std::string format_outlook(const GroupReport& group, const ClusterReport& cluster) {
  if (group.log && group.log->write_limit) return "hosts are held to " + format_rate(*group.log->write_limit);
  const Forecast forecast = cluster.forecast(group);
  if (forecast.drained_in) return "drained in " + format_rough_duration(*forecast.drained_in);
  if (forecast.full_in) return format_filling(*forecast.full_in);
  return "";
}

// The newest few.
void add_ranges(Table& rows, std::string title, const auto& ranges, bool is_complete = true,
                std::string_view cause = {}) {
  constexpr size_t kMostShown = 8;
  const size_t hidden = ranges.size() - std::min(ranges.size(), kMostShown);
  if (ranges.empty()) rows.push_back({title, is_complete ? "none" : "unknown"});
  if (hidden > 0) {
    rows.push_back({std::exchange(title, ""),
                    fmt::format("{} earlier, from {}: see --json", hidden, format_time(ranges[0].from))});
  }
  for (const auto& range : std::span(ranges).subspan(hidden)) {
    std::string text = format_time(range.from);
    if (range.to != range.from) text += " to " + (range.to ? format_time(*range.to) : "now");
    if (!cause.empty()) text += fmt::format(" ({})", cause);
    rows.push_back({std::exchange(title, ""), text});
  }
  if (!ranges.empty() && !is_complete) rows.push_back({"", "any others are unknown"});
}

std::string describe_way_back(std::string_view group, const WayBack& way) {
  if (!way.is_of_crash) return way.divergence.describe(group, way.volume);
  return fmt::format(
      "after a crash, history followed the primary of {0}/{1} where it was being written. If that host was "
      "cloned or went back, it may lack acknowledged writes. {0}@{2} has every saved one, and is pinned "
      "until {3}",
      group, way.volume, format_time(way.divergence.moment_before),
      format_time(way.divergence.found + Divergence::kPinnedFor));
}

}  // namespace

std::string format_attention(const std::vector<Concern>& concerns, Timestamp time) {
  if (concerns.empty()) return "";
  Table rows;
  for (const Concern& concern : concerns) {
    rows.push_back({std::string(severity_name(concern.text().severity)), concern.fact()});
    rows.push_back({"", concern.circumstances(time)});
    if (!concern.detail.empty()) rows.push_back({"", concern.detail});
    rows.push_back({"", std::string(concern.text().remedy)});
  }
  return "NEEDS ATTENTION\n" + format_table(rows) + "\n\n";
}

std::string format_nodes(const ClusterReport& cluster) {
  Table rows = {{"NODE", "STATE", "ADDRESS", "JOURNAL", "WRITES", "LEADS", "CLOCK ERROR"}};
  for (const NodeReport& node : cluster.nodes) {
    auto& row =
        rows.emplace_back(std::vector{node.info.name, std::string(node.condition()), node.info.address});
    if (const auto& health = node.health) {
      row.insert(row.end(), {fmt::format("{:.0f}% of {}", 100 * health->fullness(),
                                         format_size(health->journal_capacity)),
                             format_rate(health->write_rate), std::to_string(health->groups_led),
                             format_rough_duration(health->clock_error)});
    }
  }
  return format_table(rows);
}

std::string format_groups(const ClusterReport& cluster) {
  if (cluster.groups.empty())
    return "There are no groups. `varve group create` makes one; `varve adopt` takes over a lost cluster's.";
  Table rows = {{"GROUP", "STATE", "VOLUMES", "LEADER", "WRITES", "LAG", "BACKLOG", "GAPS", ""}};
  for (const GroupReport& group : cluster.groups) {
    if (!group.log) {
      rows.push_back(
          {group.group.name, std::string(group.condition()), "?", "none", "?", "unknown", "?", "?"});
      continue;
    }
    rows.push_back({group.group.name, std::string(group.condition()),
                    std::to_string(group.state().volumes.size()), group.log->leader,
                    format_rate(group.ship.write_rate), format_lag(group),
                    group.ship.lag ? format_size(group.ship.backlog_bytes) : "?",
                    std::to_string(group.gaps().size()), format_outlook(group, cluster)});
  }
  return format_table(rows);
}

std::string format_group(const GroupReport& group, const ClusterReport& cluster) {
  Table rows = {{"Group", group.group.name},
                {"State", std::string(group.condition())},
                {"Policy", format_policy(group.group.policy)}};
  if (group.log)
    rows.push_back(
        {"Journals", fmt::format("{} ({} leads)", fmt::join(group.log->copies, ", "), group.log->leader)});
  if (!group.from_store) rows.push_back({"Lag", format_lag(group)});
  if (group.ship.lag) {
    rows.push_back(
        {"Backlog", fmt::format("{}; {} in, {} out", format_size(group.ship.backlog_bytes),
                                format_rate(group.ship.write_rate), format_rate(group.ship.drain_rate))});
  }
  if (const std::string outlook = format_outlook(group, cluster); !outlook.empty())
    rows.push_back({"Outlook", outlook});
  if (!group.ship.trouble.empty()) rows.push_back({"Trouble", group.ship.trouble});
  const bool is_current = group.log || group.from_store;
  add_ranges(rows, "Restorable", group.restorable(), is_current && group.stored && group.stored->complete);
  add_ranges(rows, "Gaps", group.gaps(), is_current);
  if (const auto unproven = doubtful_stretches(group.state()); !unproven.empty())
    add_ranges(rows, "Unproven", unproven, is_current, "acknowledged writes may be missing");
  if (!group.state().suspect.empty())
    add_ranges(rows, "With a warning", group.state().suspect, is_current,
               "a primary may have held bytes that history lacks");
  for (const auto& [id, volume] : group.state().volumes) {
    if (volume.rechecked_since) rows.push_back({"Comparing", volume.name + ", after a crash"});
    if (volume.is_filling) rows.push_back({"Filling", volume.name});
    if (volume.unchecked_since) rows.push_back({"Checking", volume.name});
  }
  for (const WayBack& way : group.state().pinned_ways_back())
    rows.push_back({"Way back", describe_way_back(group.group.name, way)});
  if (!is_current) rows.push_back({"Volumes", group.stored ? "as last shipped" : "unknown"});
  if (!group.spoiled().empty()) add_ranges(rows, "May be spoiled", group.spoiled());
  if (group.stored && group.stored->has_unchecked_damage)
    rows.push_back(
        {"Damage", "a stored object is lost, and may spoil any of these points: run `varve check`"});

  Table volumes = {{"VOLUME", "SIZE", "HOST", "STATE", group.from_store ? "" : "SPLITTER"}};
  for (const auto& [id, volume] : group.state().volumes) {
    volumes.push_back({volume.name, format_size(volume.size), volume.host,
                       std::string(phase_name(volume.phase)),
                       group.from_store ? "" : std::string(presence_name(group, volume))});
  }
  sort_rows(volumes);
  return format_attention(group.attention(), cluster.time) + format_table(rows) +
         (volumes.size() > 1 ? "\n\n" + format_table(volumes) : "");
}

}  // namespace varve::cli
