#include "stored/format/doubts.h"

#include "stored/format/bypass_rule.h"
#include "stored/format/clock_readings.h"
#include "stored/format/outages.h"

namespace varve {

std::vector<Outage> unproven_for_good(const GroupState& state) {
  std::vector<Outage> all = state.unproven;
  for (const auto& [volume, stretches] : state.unproven_volumes) {
    for (const Outage& stretch : stretches) insert_stretch(all, stretch);
  }
  return all;
}

std::vector<Outage> doubtful_stretches(const GroupState& state) {
  std::vector<Outage> stretches = state.unproven_stretches();
  for (const Silence& silence : silences(state)) insert_stretch(stretches, {silence.whole_until()});
  return stretches;
}

GroupState exact_view(GroupState state) {
  state.withheld[""] = doubtful_stretches(state);
  for (const Outage& stretch : unconfirmed_times(state)) insert_stretch(state.mistimed, stretch);
  for (const Silence& silence : silences(state)) {
    if (silence.since < silence.written_at)
      insert_stretch(state.mistimed, {silence.since, silence.written_at + 1ns});
  }
  return state;
}

GroupState view_without_bypasses(GroupState state) {
  for (auto& [id, volume] : state.volumes) volume.may_bypass = false;
  return exact_view(std::move(state));
}

GroupState unproven_view(GroupState state) {
  for (auto& [id, volume] : state.volumes) volume.given_up = true;
  state.withheld.clear();
  state.mistimed.clear();
  state.clock_readings.clear();
  return state;
}

Timestamp date_of_latest(Timestamp time, const GroupState& state) {
  const auto began_by_then = [&](const Silence& silence) { return silence.since < time; };
  if (std::ranges::none_of(silences(state), began_by_then) || time > state.settled_until() ||
      view_without_bypasses(state).outage_at(time) != nullptr)
    return time;
  Timestamp heard = state.first_point.value_or(time);
  for (const auto& [id, volume] : state.volumes) heard = std::max(heard, volume.clean_at);
  for (const auto& [name, retired] : state.retired) heard = std::max(heard, retired);
  return state.outage_at(heard) == nullptr ? std::min(time, heard) : time;
}

bool awaits_proof(const VolumeState& volume, Timestamp moment) {
  return !volume.given_up &&
         ((volume.doubt != Doubt::kNone && volume.doubted_since < moment) ||
          volume.rechecked_since.value_or(moment) < moment || volume.checked_until() < moment);
}

std::string explain_doubt(const GroupState& state, Timestamp moment) {
  if (find_outage(state.unproven, moment) == nullptr) {
    for (const auto& [volume, stretches] : state.unproven_volumes) {
      if (find_outage(stretches, moment) == nullptr) continue;
      return fmt::format(
          "it has every write that the journals kept, but the host of {} was away and may have acknowledged "
          "more, and none can say any more{}",
          volume, state.one_splitter_since ? "" : ". `--volume` restores other hosts' volumes");
    }
    for (const auto& [id, volume] : state.volumes) {
      if (volume.checked_until() < moment) {
        return fmt::format(
            "the disk of {} is not yet shown to have held its `--from`. `varve wait --checked` waits for "
            "that",
            volume.name);
      }
      if (volume.rechecked_since.value_or(moment) < moment) {
        return fmt::format(
            "it may lack writes that a crash has lost. The splitter on {} is still comparing {} "
            "with its history",
            volume.host, volume.name);
      }
      if (volume.doubt != Doubt::kNone && volume.doubted_since < moment) {
        return fmt::format("it may lack acknowledged writes, since no splitter has vouched for {} on {}",
                           volume.name, volume.awaited_host());
      }
    }
    for (const Silence& silence : silences(state)) {
      if (silence.since < moment)
        return fmt::format("the host {} is silent, and may have acknowledged writes in a bypass",
                           silence.host);
    }
  }
  return "it has every write that the journals kept, but a host may have acknowledged more, and none can say "
         "any more";
}

}  // namespace varve
