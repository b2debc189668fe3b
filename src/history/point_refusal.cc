#include "history/point_refusal.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/util/units.h"
#include "history/last_change.h"
#include "stored/format/doubts.h"

namespace varve {
namespace {

constexpr Duration kWaitForPositions = 2s;  // For a refusal, which names its nearest points by time anyway.

constexpr std::string_view kWayOn = "To have it all the same, name it with `--unproven`";

// Says whose word `time` waits for, and how to go on.
std::string explain_unsettled(const GroupState& state, Timestamp time) {
  std::vector<std::string> volumes;
  std::set<std::string> hosts;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.settled_until(state.time) >= time) continue;
    volumes.push_back(fmt::format("{} on {}", volume.name, volume.awaited_host()));
    hosts.insert(volume.awaited_host());
  }
  return fmt::format(
      "it may be inside a gap, since no splitter has vouched for {}. Start the splitter, or if the host is "
      "gone for good, run `varve give-up {}`. {}",
      fmt::join(volumes, ", "), fmt::join(hosts, " "), kWayOn);
}

std::set<std::string> hosts_withholding(const GroupState& state, Timestamp time) {
  std::set<std::string> hosts;
  for (const auto& [host, stretches] : state.withheld) {
    if (!host.empty() && find_outage(stretches, time) != nullptr) hosts.insert(host);
  }
  return hosts;
}

// Nothing unless the first copies of some volumes are why `time` is no point of the others.
std::string explain_copying(const GroupState& state, Timestamp time) {
  std::set<std::string> copied;
  for (const FirstCopy& copy : state.copying) {
    if (copy.when.contains(time)) copied.insert(copy.volume);
  }
  if (copied.empty()) return {};
  std::vector<std::string> others;
  for (const auto& [id, volume] : state.volumes) {
    if (!copied.contains(volume.name)) others.push_back(volume.name);
  }
  constexpr size_t kMostNamed = 8;
  others.resize(std::min(others.size(), kMostNamed));
  return fmt::format("the first copy of {} had not ended{}", fmt::join(copied, ", "),
                     others.empty()
                         ? ""
                         : fmt::format(". To have other volumes at that moment, name them to `varve "
                                       "restore`, as with `--volume {}`",
                                       fmt::join(others, " --volume ")));
}

std::string explain_open_gap(const GroupState& state, const Outage& gap) {
  std::vector<std::string> volumes;
  for (const auto& [id, volume] : state.volumes) {
    if (volume.phase == VolumePhase::kResync)
      volumes.push_back(fmt::format("{} on {}", volume.name, volume.host));
  }
  if (volumes.empty() && is_between_origins(state)) return explain_awaited_disk(state);
  return fmt::format(
      "protection has lapsed since {}, until a splitter has copied {}, or `varve volume retire` has "
      "taken it out",
      format_time(gap.from), fmt::join(volumes, ", "));
}

}  // namespace

std::string nearest_points(Timestamp time, const GroupState& state, const Retention& kept) {
  const auto before = point_at_or_before(time, state, kept, Naming::kByTime);
  const auto after = point_at_or_after(time, state, kept, Naming::kByTime);
  if (before && after)
    return fmt::format("The nearest points are {} and {}.", format_time(*before), format_time(*after));
  if (before || after) return fmt::format("The nearest point is {}.", format_time(before ? *before : *after));
  return "The group has no point to restore yet.";
}

Task<> refuse(Source& source, Error refusal, Timestamp time, const GroupState& state, const Retention& kept) {
  std::vector<std::string> positions;
  std::vector<std::string> untimed;
  const auto look_up = [&]() -> Task<> {
    std::vector<std::string> found;
    for (const auto point : {point_at_or_before(time, state, kept, Naming::kByTime),
                             point_at_or_after(time, state, kept, Naming::kByTime)}) {
      if (point)
        found.push_back(
            fmt::format("{}{}", kPositionLabel, (co_await last_change(source, {*point})).position));
    }
    positions = std::move(found);
    for (const auto point : {point_at_or_before(time, state, kept), point_at_or_after(time, state, kept)}) {
      if (point && point != time && point_at_or_before(*point, state, kept, Naming::kByTime) != point)
        untimed.push_back(
            fmt::format("{}{}", kPositionLabel, (co_await last_change(source, {*point})).position));
    }
  };
  try {
    co_await with_timeout(kWaitForPositions, "looking positions up", look_up());
  } catch (const Error& error) {
    spdlog::debug("the nearest points have no positions: {}", error.what());
  }
  std::string text = refusal.what();
  if (!positions.empty()) text += fmt::format(" In the log: {}.", fmt::join(positions, " and "));
  if (!untimed.empty())
    text += fmt::format(" Nearer, but named by no time: {}.", fmt::join(untimed, " and "));
  throw Error(refusal.code(), "{}", text);
}

bool is_in_gap_or_withheld(const GroupState& state, Timestamp time) {
  return time <= state.time &&
         (find_outage(state.gaps, time) != nullptr || !hosts_withholding(state, time).empty());
}

std::pair<ErrorCode, std::string> explain(Timestamp time, const GroupState& state, bool is_shipped) {
  const Outage* gap = find_outage(state.gaps, time);
  if (time > state.time && (!is_shipped || time > runtime().wall_time()))
    return {ErrorCode::kNotRetained, "it is in the future"};
  if (gap != nullptr && gap->to) {
    return {ErrorCode::kInGap,
            fmt::format("protection lapsed from {} to {}", format_time(gap->from), format_time(*gap->to))};
  }
  if (gap != nullptr) return {ErrorCode::kInGap, explain_open_gap(state, *gap)};
  if (time > state.time) return {ErrorCode::kNotRetained, "it has not reached the store"};
  if (!state.first_point || time < *state.first_point)
    return {ErrorCode::kNotRetained, "it is before the end of the first copy"};
  if (std::string why = explain_copying(state, time); !why.empty()) return {ErrorCode::kNotRetained, why};
  if (const Outage* unfinished = find_outage(state.first_copies, time)) {
    return {ErrorCode::kNotRetained,
            !unfinished->to && state.is_rolling_back()
                ? "a rollback has begun, and has not ended on every volume"
                : "a start after a crash, a rollback, or a new volume's first copy, had not ended"};
  }
  if (time > state.settled_until()) return {ErrorCode::kInGap, explain_unsettled(state, time)};
  if (const auto hosts = hosts_withholding(state, time); !hosts.empty()) {
    return {ErrorCode::kInGap, fmt::format("it may lack writes of {}, which never vouched for it. {}",
                                           fmt::join(hosts, ", "), kWayOn)};
  }
  if (state.outage_at(time) != nullptr)
    return {ErrorCode::kInGap, fmt::format("{}. {}", explain_doubt(state, time), kWayOn)};
  return {ErrorCode::kNotRetained, "retention has thinned it away"};
}

Error refusal_of_doubt(std::string_view group, Timestamp time, std::string_view cause,
                       const GroupState& state, const Retention& kept) {
  return {ErrorCode::kInGap,
          "{}@{} cannot be restored: {}. {}. {}",
          group,
          format_time(time),
          cause,
          kWayOn,
          nearest_points(time, state, kept)};
}

Error refusal_of(std::string_view group, Timestamp time, const GroupState& state, const Retention& kept,
                 bool is_shipped) {
  if (state.volumes.empty() && !state.first_point)
    return {ErrorCode::kNotRetained, "group {} has no volume {}yet", group,
            is_shipped ? "in the store " : ""};
  const auto [code, reason] = explain(time, state, is_shipped);
  return {code,   "{}@{} cannot be restored: {}. {}", group, format_time(time),
          reason, nearest_points(time, state, kept)};
}

}  // namespace varve
