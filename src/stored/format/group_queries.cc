// What a GroupState says of its volumes and its moments.
#include <algorithm>

#include "stored/format/doubts.h"
#include "stored/format/group_state.h"
#include "stored/format/outages.h"

namespace varve {
namespace {

void remove_stretch(std::vector<Outage>& stretches, const Outage& cut) {
  std::vector<Outage> rest;
  const auto keep = [&](Timestamp from, std::optional<Timestamp> to) {
    if (!to || from + 1ns < *to) rest.push_back({from, to});
  };
  for (const auto& [from, to] : stretches) {
    keep(from, std::min(to.value_or(Timestamp::max()), cut.from + 1ns));
    if (cut.to) keep(std::max(from, *cut.to - 1ns), to);
  }
  stretches = std::move(rest);
}

}  // namespace

Timestamp VolumeState::settled_until(Timestamp time) const {
  if (given_up) return time;
  const Timestamp vouched = vouched_until.value_or(time);
  return is_held_at(time) ? std::min(vouched, held_since) : vouched;
}

Timestamp GroupState::settled_until() const {
  Timestamp settled = time;
  for (const auto& [id, volume] : volumes) settled = std::min(settled, volume.settled_until(time));
  return settled;
}

std::vector<Outage> GroupState::unproven_stretches() const {
  std::vector<Outage> stretches = unproven_for_good(*this);
  for (const auto& [id, volume] : volumes) {
    if (volume.doubt != Doubt::kNone) insert_stretch(stretches, {volume.doubted_since});
    if (volume.rechecked_since) insert_stretch(stretches, {*volume.rechecked_since});
    if (volume.checked_until() < time) insert_stretch(stretches, {volume.checked_until()});
    if (volume.may_start_alone) insert_stretch(stretches, {volume.clean_at});
  }
  return stretches;
}

bool GroupState::is_protected() const {
  if (std::max(gaps.size(), first_copies.size()) >= kMaxOutages || !awaited_disks.empty()) return false;
  return !volumes.empty() && std::ranges::all_of(volumes, [](const auto& entry) {
    const VolumeState& volume = entry.second;
    return volume.phase == VolumePhase::kProtected && !volume.must_vouch() && !volume.given_up &&
           !volume.rollback && !volume.is_in_step && !volume.mismatch &&
           !(volume.may_bypass && volume.vouched_until);
  });
}

std::map<std::string, EncryptionAlert> GroupState::live_alerts() const {
  std::map<std::string, EncryptionAlert> live;
  if (alerts.empty()) return live;
  const GroupState exact = exact_view(*this);
  for (const auto& [name, alert] : alerts)
    live[name] = {alert.raised,
                  std::max(exact.before_outages(alert.last_clean), first_point.value_or(Timestamp{}))};
  return live;
}

std::vector<WayBack> GroupState::pinned_ways_back() const {
  std::vector<WayBack> all = ways_back;
  for (const auto& [id, volume] : volumes) {
    for (const Divergence& divergence : volume.divergences) {
      const auto is_it = [&](const WayBack& way) {
        return way.divergence.moment_before == divergence.moment_before && way.volume == volume.name;
      };
      if (divergence.is_pinned_at(time) && std::ranges::none_of(ways_back, is_it))
        all.push_back({volume.name, divergence});
    }
  }
  return all;
}

std::vector<Outage> GroupState::gaps_and_withheld() const {
  std::vector<Outage> all = gaps;
  for (const auto& [host, stretches] : withheld) {
    for (const Outage& stretch : stretches) insert_stretch(all, stretch);
  }
  return all;
}

void GroupState::judge_only(std::span<const std::string> names) {
  // Another splitter's bypass would tear the group, but takes nothing from these volumes. Nor do its writes
  // that only a silent copy may have.
  const bool has_any =
      std::ranges::any_of(names, [&](const std::string& name) { return find_volume(name).has_value(); });
  for (auto& [id, volume] : volumes) {
    if (!has_any || std::ranges::count(names, volume.name) > 0) continue;
    if (volume.phase == VolumePhase::kFirstCopy) {  // It can open no gap, whatever its host may yet say.
      volume.end_doubt();
      volume.may_start_alone = false;
      volume.vouched_until.reset();
      volume.rechecked_since.reset();
    }
    if (volume.awaits_copies) volume.end_doubt();
    if (volume.may_bypass && volume.vouched_until) {
      volume.may_bypass = false;
      volume.vouched_until.reset();
    }
  }
  std::erase_if(unproven_volumes,
                [&](const auto& entry) { return has_any && std::ranges::count(names, entry.first) == 0; });
  std::vector<Outage> explained;
  for (const FirstCopy& copy : copying) insert_stretch(explained, copy.when);
  for (const Outage& stretch : explained) remove_stretch(first_copies, stretch);
  std::erase_if(copying, [&](const FirstCopy& copy) { return std::ranges::count(names, copy.volume) == 0; });
  for (const FirstCopy& copy : copying) insert_stretch(first_copies, copy.when);
}

const Outage* GroupState::outage_at(Timestamp moment) const {
  if (const Outage* gap = find_outage(gaps, moment)) return gap;
  for (const auto& [host, stretches] : withheld) {
    if (const Outage* stretch = find_outage(stretches, moment)) return stretch;
  }
  return find_outage(first_copies, moment);
}

Timestamp GroupState::before_outages(Timestamp moment) const {
  while (const Outage* outage = outage_at(moment)) moment = outage->from;
  return moment;
}

std::optional<VolumeId> GroupState::find_volume(std::string_view name) const {
  for (const auto& [id, volume] : volumes) {
    if (volume.name == name) return id;
  }
  return std::nullopt;
}

}  // namespace varve
