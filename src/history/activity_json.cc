#include "history/activity_json.h"

#include "base/util/units.h"

namespace varve {
namespace {

using Json = nlohmann::json;

Json describe_volume(const GroupActivity& activity, const VolumeActivity& volume) {
  Json steps = Json::array();
  for (const Activity& step : volume.steps) {
    steps.push_back({{"from", format_time(activity.from + (activity.step * steps.size()))},
                     {"writes", step.writes},
                     {"bytes", step.bytes},
                     {"incompressible_bytes", step.random_bytes},
                     {"zeroed_bytes", step.zeroed_bytes}});
  }
  Json suspicions = Json::array();
  for (const Suspicion& suspicion : volume.suspicions)
    suspicions.push_back({{"last_before", format_time(suspicion.last_before)},
                          {"point", suspicion.point.empty() ? Json() : Json(suspicion.point)},
                          {"bytes", suspicion.bytes}});
  return {{"name", volume.name}, {"steps", steps}, {"suspicious", suspicions}};
}

}  // namespace

Json describe(const GroupActivity& activity) {
  Json volumes = Json::array();
  for (const auto& [id, volume] : activity.volumes) volumes.push_back(describe_volume(activity, volume));
  return {{"from", format_time(activity.from)},
          {"to", format_time(activity.to)},
          {"step_seconds", to_seconds(activity.step)},
          {"volumes", volumes}};
}

}  // namespace varve
