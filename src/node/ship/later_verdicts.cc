#include "node/ship/later_verdicts.h"

#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

// Those of `found` that `known` lacks, up to `last`. None is left open, since no record would close it.
std::vector<Outage> news_until(Timestamp last, const std::vector<Outage>& found,
                               const std::vector<Outage>& known) {
  std::vector<Outage> news;
  for (const Outage& stretch : found) {
    const Timestamp to = std::min(stretch.to.value_or(Timestamp::max()), last + 1ns);
    if (stretch.from + 1ns >= to) continue;
    const Outage* old = find_outage(known, stretch.from + 1ns);
    if (old == nullptr || old->to.value_or(to) < to) news.push_back({stretch.from, to});
  }
  return news;
}

// After which moment a recovery has left the volume in doubt, if that has not ended.
std::optional<Timestamp> in_doubt_since(const VolumeState& volume) {
  return volume.doubt != Doubt::kNone ? std::optional(volume.doubted_since) : volume.rechecked_since;
}

}  // namespace

void add_later_verdicts(GroupState& shipped, const GroupState& log) {
  for (const auto list : {&GroupState::gaps, &GroupState::unproven, &GroupState::suspect}) {
    for (const Outage& stretch : news_until(shipped.time, log.*list, shipped.*list))
      insert_stretch(shipped.*list, stretch);
  }
  // That recovery's snapshot is still to be shipped, and will take the place of this verdict.
  for (const auto& [id, volume] : shipped.volumes) {
    const auto later = log.volumes.find(id);
    if (in_doubt_since(volume) || later == log.volumes.end()) continue;
    if (const auto since = in_doubt_since(later->second); since && *since < shipped.time)
      insert_stretch(shipped.unproven, {*since, shipped.time + 1ns});
  }
  for (const auto& [host, stretches] : log.withheld) {
    for (const Outage& stretch : news_until(shipped.time, stretches, {}))
      insert_stretch(shipped.withheld[host], stretch);
  }
  for (const auto& [volume, stretches] : log.unproven_volumes) {
    for (const Outage& stretch : news_until(shipped.time, stretches, {}))
      insert_stretch(shipped.unproven_volumes[volume], stretch);
  }
  for (const Outage& stretch : news_until(shipped.time, unplaced_times(log), unplaced_times(shipped)))
    insert_stretch(shipped.mistimed, stretch);
  for (const Outage& stretch : news_until(shipped.time, unconfirmed_times(log), unconfirmed_times(shipped)))
    insert_stretch(shipped.unconfirmed, stretch);
}

}  // namespace varve
