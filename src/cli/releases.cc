#include "cli/releases.h"

namespace varve::cli {
namespace {

constexpr Duration kAnswerLimit = 10s;

Json describe_each(const std::vector<ProcessRelease>& processes) {
  Json all = Json::array();
  for (const auto& [name, release, to_do, has_stopped] : processes) {
    all.push_back({{"name", name},
                   {"release", release.empty() ? Json() : Json(release)},
                   {"to_do", to_do.empty() ? Json() : Json(to_do)}});
  }
  return all;
}

}  // namespace

// Of the nodes that wait, the one that most hosts know of has the least left to do.
Task<Releases> ask_for_releases(ClusterClient& cluster) {
  const std::vector<Address> nodes = cluster.nodes();
  std::optional<Releases> best;
  std::optional<Error> failure;
  const Promise<> switched;
  const auto ask = [&](size_t index) -> Task<> {
    try {
      UpgradeReport report =
          co_await cluster.rpc().call(nodes[index], DescribeUpgradeRequest{}, kAnswerLimit);
      if (switched.settled()) co_return;
      if (report.is_switched) switched.set();
      if (!best || report.is_switched || report.steps_left() < best->report.steps_left())
        best = {nodes[index], std::move(report)};
    } catch (const Error& error) {
      if (!failure || failure->code() == ErrorCode::kUnavailable) failure = error;
    }
  };
  co_await race(switched.get(), parallel_for(nodes.size(), nodes.size(), ask));
  if (!best) throw Error(failure.value());
  co_return *best;
}

Json describe(const UpgradeReport& report) {
  return {{"release", report.release},
          {"switched", report.is_switched},
          {"steps_left", report.steps_left()},
          {"held_groups", report.held_groups},
          {"nodes", describe_each(report.nodes)},
          {"hosts", describe_each(report.hosts)}};
}

std::string format_releases(const UpgradeReport& report) {
  std::string text =
      !report.is_switched ? fmt::format(
                                "The cluster waits to be upgraded to {}. `varve upgrade` switches it, once "
                                "nothing is left to do.",
                                report.release)
      : report.steps_left() == 0 ? fmt::format("Every node and host runs {}.", report.release)
                                 : fmt::format("Not every node and host runs {}.", report.release);
  if (!report.held_groups.empty()) {
    text += fmt::format("\nUntil the upgrade is over, these `gap` groups are `slow`: {}.",
                        fmt::join(report.held_groups, ", "));
  }
  if (report.is_switched && report.steps_left() == 0) return text;
  Table rows = {{"", "NAME", "RELEASE", "TO DO"}};
  const auto add = [&](const char* kind, const std::vector<ProcessRelease>& processes) {
    for (const auto& [name, release, to_do, has_stopped] : processes)
      rows.push_back({kind, name, release.empty() ? "older" : release, to_do.empty() ? "nothing" : to_do});
  };
  add("node", report.nodes);
  add("host", report.hosts);
  return text + "\n" + format_table(rows);
}

}  // namespace varve::cli
