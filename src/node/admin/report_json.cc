#include "node/admin/report_json.h"

#include <array>

#include "base/util/units.h"
#include "clients/net/role.h"
#include "stored/format/alert_pins.h"
#include "stored/format/doubts.h"
#include "stored/timeline/calendar.h"

namespace varve {
namespace {

using nlohmann::json;

json seconds_or_null(const std::optional<Duration>& span) { return span ? json(to_seconds(*span)) : json(); }
json number_or_null(const std::optional<double>& number) { return number ? json(*number) : json(); }

json describe_ranges(const auto& ranges) {
  json list = json::array();
  for (const auto& range : ranges)
    list.push_back({{"from", format_time(range.from)}, {"to", time_or_null(range.to)}});
  return list;
}

// The lists that may lack something, so that an empty one does not mean none.
json unknown_lists(const GroupReport& group) {
  json names = json::array();
  if (!group.log && !group.from_store) names = {"volumes", "gaps", "suspect", "unproven"};
  if (!names.empty() || !group.stored || !group.stored->complete) names.push_back("restorable");
  if (!group.stored) names.push_back("spoiled");
  return names;
}

// Its phase, unless that would look better than it is.
std::string_view volume_condition(const GroupReport& group, const VolumeState& volume, bool has_alert) {
  const auto state_of = [](Cause cause) { return text_of(cause).state; };
  if (!group.splitters) return "unknown";
  if (has_alert) return text_of(Cause::kEncryption).name;
  if (volume.must_vouch()) return state_of(Cause::kDoubt);
  if (presence_name(group, volume) != "running") return state_of(Cause::kSplitterSilent);
  if (volume.mismatch) return state_of(Cause::kVerifyFailed);
  if (volume.rollback && !volume.rollback->is_done) return state_of(Cause::kRollingBack);
  if (volume.rechecked_since && volume.phase == VolumePhase::kProtected) return state_of(Cause::kComparing);
  return phase_name(volume.phase);
}

json describe_volumes(const GroupReport& group) {
  const GroupState& state = group.state();
  const auto alerts = state.live_alerts();
  json list = json::array();
  for (const auto& [id, volume] : state.volumes) {
    list.push_back({{"name", volume.name},
                    {"host", volume.host},
                    {"size", volume.size},
                    {"state", phase_name(volume.phase)},
                    {"condition", volume_condition(group, volume, alerts.contains(volume.name))},
                    {"attached", volume.attached},
                    {"filling", volume.is_filling},
                    {"checking", volume.unchecked_since.has_value()},
                    {"splitter", presence_name(group, volume)},
                    {"last_clean", last_clean_or_null(alerts, volume.name)}});
    list.back().update(describe_alert_pins(state, volume.name));
  }
  return list;
}

}  // namespace

json time_or_null(const std::optional<Timestamp>& time) { return time ? json(format_time(*time)) : json(); }

json last_clean_or_null(const std::map<std::string, EncryptionAlert>& alerts, const std::string& volume) {
  const auto alert = alerts.find(volume);
  return alert == alerts.end() ? json() : json(format_time(alert->second.last_clean));
}

json describe_alert_pins(const GroupState& state, const std::string& volume) {
  const auto describe_times = [](const std::vector<Timestamp>& times) {
    json list = json::array();
    for (const Timestamp time : times) list.push_back(format_time(time));
    return list;
  };
  const auto [other_attacks, earlier] = pins_of_alert(state, volume);
  return {{"other_attacks", describe_times(other_attacks)}, {"earlier_pins", describe_times(earlier)}};
}

std::string_view phase_name(VolumePhase phase) {
  if (phase == VolumePhase::kFirstCopy) return "first-copy";
  return phase == VolumePhase::kResync ? "resync" : "protected";
}

std::string_view presence_name(const GroupReport& group, const VolumeState& volume) {
  constexpr std::array<std::string_view, 4> kNames = {"running", "silent", "stopped", "revoked"};
  if (!group.splitters) return "unknown";
  const auto news = std::ranges::find(*group.splitters, volume.name, &SplitterNews::volume);
  return kNames.at(static_cast<size_t>(news == group.splitters->end() ? Presence::kLive : news->presence));
}

std::optional<double> reduction_of(const ClusterReport& cluster) {
  double host_bytes = 0;
  double pack_bytes = 0;
  for (const NodeReport& node : cluster.nodes) {
    host_bytes += node.shipped.host_bytes;
    pack_bytes += node.shipped.pack_bytes;
  }
  return pack_bytes > 0 ? std::optional(host_bytes / pack_bytes) : std::nullopt;
}

std::string format_policy(const GroupPolicy& policy) {
  std::string text = "every write for " + format_duration(policy.keep_all);
  for (const RetentionTier& tier : policy.keep) {
    text += tier.by_calendar ? fmt::format(", the last point of each {}", calendar_unit_of(tier))
                             : ", a point each " + format_duration(tier.every);
    text += " for " + format_duration(tier.span);
  }
  if (has_calendar_tiers(policy)) text += ", in " + policy.time_zone;
  if (policy.bookmark_every > 0s) {
    text += fmt::format("; a {}bookmark each {}", policy.bookmark_freezes ? "frozen " : "",
                        format_duration(policy.bookmark_every));
  }
  return fmt::format("{}; {} copies; on overload, {}", text, policy.copies,
                     policy.on_overload == OverloadPolicy::kGap
                         ? "a gap after " + format_duration(policy.max_stall)
                         : "slow the hosts");
}

json describe(const AuditEntry& entry) {
  return {{"time", format_time(entry.time)},
          {"name", entry.who.name},
          {"role", role_name(entry.who.role)},
          {"node", entry.node},
          {"action", entry.action},
          {"detail", entry.detail}};
}

json describe_attention(const std::vector<Concern>& concerns) {
  json list = json::array();
  for (const Concern& concern : concerns) {
    list.push_back({{"cause", concern.text().name},
                    {"severity", severity_name(concern.text().severity)},
                    {"fact", concern.fact()},
                    {"detail", concern.detail},
                    {"remedy", concern.text().remedy},
                    {"since", time_or_null(concern.since)},
                    {"deadline", time_or_null(concern.deadline)},
                    {"subjects", concern.subjects},
                    {"groups", concern.groups}});
  }
  return list;
}

json describe(const GroupPolicy& policy) {
  json keep = json::array();
  for (const RetentionTier& tier : policy.keep) {
    keep.push_back({{"every_seconds", to_seconds(tier.every)}, {"for_seconds", to_seconds(tier.span)}});
    if (tier.by_calendar)
      keep.back().update({{"calendar", calendar_unit_of(tier)}, {"for", format_duration(tier.span)}});
  }
  return {{"keep_all_seconds", to_seconds(policy.keep_all)},
          {"keep", keep},
          {"time_zone", policy.time_zone},
          {"on_overload", policy.on_overload == OverloadPolicy::kGap ? "gap" : "slow"},
          {"max_stall_seconds", to_seconds(policy.max_stall)},
          {"copies", policy.copies},
          {"bookmark_every_seconds", to_seconds(policy.bookmark_every)},
          {"bookmark_freeze", policy.bookmark_freezes}};
}

json describe(const Bookmark& bookmark) {
  return {{"name", bookmark.name},
          {"time", format_time(bookmark.time)},
          {"pinned", bookmark.pinned},
          {"scheduled", bookmark.scheduled}};
}

json describe(const NodeReport& node) {
  json result = {{"name", node.info.name},
                 {"address", node.info.address},
                 {"zone", node.info.zone},
                 {"state", node.condition()},
                 {"trouble", node.shipped.trouble}};
  if (const auto& health = node.health) {
    result.update({{"journal_used_bytes", health->journal_used},
                   {"journal_size_bytes", health->journal_capacity},
                   {"clock_error_seconds", to_seconds(health->clock_error)},
                   {"groups_led", health->groups_led},
                   {"groups_followed", health->groups_followed},
                   {"streams_held", health->streams_held},
                   {"write_rate", health->write_rate},
                   {"disk_slow", health->disk_slow},
                   {"loses_packets", health->loses_packets},
                   {"slow_part", health->slow_part ? json(health->slow_part->name()) : json()},
                   {"processor_delay_seconds", to_seconds(health->delays.processor)},
                   {"disk_delay_seconds", to_seconds(health->delays.disk)},
                   {"link_delay_seconds", to_seconds(health->delays.link)},
                   {"shipped_host_bytes", node.shipped.host_bytes},
                   {"shipped_pack_bytes", node.shipped.pack_bytes}});
  }
  return result;
}

json describe(const GroupReport& group, const ClusterReport& cluster) {
  const Forecast forecast = cluster.forecast(group);
  json result = {{"name", group.group.name},
                 {"state", group.condition()},
                 {"attention", describe_attention(group.attention())},
                 {"unknown", unknown_lists(group)},
                 {"policy", describe(group.group.policy)},
                 {"leader", nullptr},
                 {"journal_nodes", json::array()},
                 {"lag_seconds", seconds_or_null(group.ship.lag)},
                 {"shipped_until", time_or_null(group.ship.shipped_until)},
                 {"backlog_bytes", group.ship.lag ? json(group.ship.backlog_bytes) : json()},
                 {"write_rate", group.ship.write_rate},
                 {"drain_rate", group.ship.drain_rate},
                 {"drained_in_seconds", seconds_or_null(forecast.drained_in)},
                 {"full_in_seconds", seconds_or_null(forecast.full_in)},
                 {"trouble", group.ship.trouble},
                 {"gaps", describe_ranges(group.gaps())},
                 {"suspect", describe_ranges(group.state().suspect)},
                 {"unproven", describe_ranges(doubtful_stretches(group.state()))},
                 {"spoiled", describe_ranges(group.spoiled())},
                 {"unchecked_damage", group.stored && group.stored->has_unchecked_damage},
                 {"restorable", describe_ranges(group.restorable())},
                 {"volumes", describe_volumes(group)}};
  if (const auto& log = group.log) {
    result.update({{"leader", log->leader},
                   {"journal_nodes", log->copies},
                   {"epoch", log->epoch.value},
                   {"degraded", log->degraded},
                   {"time", format_time(log->state.time)},
                   {"written_bytes", log->state.bytes},
                   {"write_limit", number_or_null(log->write_limit)}});
  }
  return result;
}

json describe(const Exposure& exposure) {
  return {{"node_pairs", exposure.node_pairs},
          {"exposed_pairs", exposure.exposed_pairs},
          {"most_groups_on_a_pair", exposure.most_groups}};
}

json describe(const ClusterReport& cluster) {
  json result = {{"etcd", cluster.etcd_answered ? "up" : "down"},
                 {"silent_etcd_members", cluster.silent_etcd_members},
                 {"nodes", json::array()},
                 {"groups", json::array()},
                 {"exposure", describe(exposure_of(cluster))},
                 {"reduction", number_or_null(reduction_of(cluster))}};
  for (const NodeReport& node : cluster.nodes) result["nodes"].push_back(describe(node));
  for (const GroupReport& group : cluster.groups) result["groups"].push_back(describe(group, cluster));
  result["lag_seconds"] = seconds_or_null(cluster.lag());
  const std::vector<Concern> concerns = cluster.attention();
  result["attention"] = describe_attention(concerns);
  result["warnings"] = json::array();
  for (const Concern& concern : concerns) {
    result["warnings"].push_back(fmt::format("{} {}{}{}", concern.fact(), concern.text().remedy,
                                             concern.detail.empty() ? "" : " ", concern.detail));
  }
  result["drills"] = json::object();
  for (const auto& [group, drill] : cluster.drills) {
    result["drills"][group] = {{"passed", drill.passed},
                               {"time", format_time(drill.ended)},
                               {"message", drill.message},
                               {"point", time_or_null(drill.point)},
                               {"overdue", drill.is_overdue(cluster.time)}};
  }
  if (const auto& collector = cluster.collector) {
    result["last_collection"] = time_or_null(collector->last_collection);
    result["damaged_objects"] = collector->damage.size();
    result["scrub"] = {{"since", time_or_null(collector->scrubbing_since)},
                       {"verified_by_store_bytes", collector->scrubbed.in_place_bytes},
                       {"read_bytes", collector->scrubbed.read_bytes},
                       {"last_whole_pass", time_or_null(collector->last_whole_scrub)}};
    result["object_lock"] = nullptr;
    if (const auto& locks = collector->locks) {
      result["object_lock"] = {{"period_seconds", to_seconds(locks->period)},
                               {"renewed_at", time_or_null(locks->renewed_at)},
                               {"locked_garbage_bytes", locks->locked_garbage_bytes}};
    }
  }
  result["backlog_bytes"] = cluster.lag() ? json(cluster.backlog_bytes()) : json();
  return result;
}

}  // namespace varve
