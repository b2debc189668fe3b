#include "node/admin/host_report.h"

#include "node/admin/report_json.h"

namespace varve {
namespace {

constexpr std::string_view kRunning = "running";
constexpr std::string_view kUnknown = "unknown";

std::optional<Timestamp> last_heard(const GroupReport& group, const VolumeState& volume, Timestamp time) {
  if (!group.splitters) return std::nullopt;
  const auto news = std::ranges::find(*group.splitters, volume.name, &SplitterNews::volume);
  if (news == group.splitters->end()) return time;
  // A leader that has never heard it has its last record. A volume that was moved here has none yet.
  return volume.former_host.empty() ? std::max(news->last_heard, std::optional(volume.clean_at))
                                    : news->last_heard;
}

}  // namespace

std::string_view HostReport::condition() const {
  if (enrolment.is_revoked) return "revoked";
  if (volumes.empty()) return last_heard ? "no-volumes" : "never-heard";
  const auto runs = [](const auto& entry) { return entry.second.state == kRunning; };
  if (std::ranges::all_of(volumes, runs)) return kRunning;
  return std::ranges::any_of(volumes, runs) ? "partly-running"
                                            : std::string_view(volumes.begin()->second.state);
}

std::vector<HostReport> report_hosts(const std::vector<EnrolledHost>& enrolled,
                                     const ClusterReport& cluster) {
  std::set<std::string> leaderless;
  for (const GroupReport& group : cluster.groups) {
    if (!group.log) leaderless.insert(group.group.name);
  }
  std::map<std::string, HostReport> hosts;
  for (const EnrolledHost& each : enrolled) {
    HostReport& host = hosts[each.record.name] = {each, each.record.announced};
    for (const auto& [name, failure] : each.record.announcement.volumes) {
      const std::string_view state =
          leaderless.contains(name.substr(0, name.find('/'))) ? kUnknown : "not-protected";
      host.volumes[name] = {std::string(failure.empty() ? state : "failed"), failure};
    }
  }
  for (const GroupReport& group : cluster.groups) {
    for (const auto& [id, volume] : group.state().volumes) {
      HostReport& host = hosts[volume.host];
      host.enrolment.record.name = volume.host;
      host.last_heard = std::max(host.last_heard, last_heard(group, volume, cluster.time));
      HostVolume& shown = host.volumes[group.group.name + "/" + volume.name];
      const std::string_view presence = presence_name(group, volume);
      if (shown.failure.empty() || presence == kRunning) shown = {std::string(presence)};
    }
  }
  std::vector<HostReport> all;
  for (auto& [name, host] : hosts) {
    // A leader that did not answer may have heard it a moment ago.
    const auto is_unknown = [](const auto& entry) { return entry.second.state == kUnknown; };
    if (host.last_heard < cluster.time && std::ranges::any_of(host.volumes, is_unknown))
      host.last_heard.reset();
    all.push_back(std::move(host));
  }
  std::ranges::stable_partition(all, [](const HostReport& host) { return host.condition() != kRunning; });
  return all;
}

nlohmann::json describe(const HostReport& host) {
  using nlohmann::json;
  const auto text_or_null = [](const std::string& text) { return text.empty() ? json() : json(text); };
  json volumes = json::array();
  for (const auto& [name, volume] : host.volumes)
    volumes.push_back({{"name", name}, {"state", volume.state}, {"failure", text_or_null(volume.failure)}});
  return {{"name", host.enrolment.record.name},
          {"state", host.condition()},
          {"last_heard", time_or_null(host.last_heard)},
          {"version", text_or_null(host.enrolment.record.announcement.version)},
          {"certificate_expires", time_or_null(host.enrolment.expires)},
          {"volumes", volumes}};
}

}  // namespace varve
