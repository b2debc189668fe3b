#include "stored/format/origin_change.h"

#include <set>

#include "base/util/names.h"
#include "stored/format/bypass_rule.h"
#include "stored/format/left_behind.h"

namespace varve {
namespace {

constexpr size_t kLongestFrom = 300;

// One that keeps the gap open is still awaited, as another splitter's volume would be.
void take_off(GroupState& state, const auto& is_meant) {
  for (auto& [name, awaited] : state.awaited_disks) {
    if (is_meant(name, awaited)) awaited.named_with.clear();
  }
  std::erase_if(state.awaited_disks,
                [](const auto& entry) { return entry.second.named_with.empty() && !entry.second.is_behind; });
}

bool is_behind(const VolumeState& volume, const OriginChange& change) {
  return volume.phase != VolumePhase::kFirstCopy && volume.written_at > change.time;
}

// The log would not know yet. A splitter that is in touch vouches twice a second.
bool may_be_written_alone(const GroupState& state, const VolumeState& volume) {
  constexpr Duration kVouchesWithin = 3s;
  return volume.phase != VolumePhase::kFirstCopy && volume.vouched_until &&
         (volume.may_start_alone || *volume.vouched_until < state.time - kVouchesWithin);
}

// The point has a volume of that name, if it has a time. Of one that the state has forgotten, it may lack any
// write.
bool was_retired_behind(const GroupState& state, const std::string& name, const OriginChange& change) {
  if (change.time == Timestamp{}) return false;
  if (const auto written = state.retired_writes.find(name); written != state.retired_writes.end())
    return written->second > change.time;
  return !state.find_volume(name);
}

// If not, its volumes only go on from where they were, and nothing can mix.
bool takes_back(const GroupState& state, const OriginChange& change) {
  return std::ranges::any_of(change.volumes, [&](const std::string& name) {
    const std::optional<VolumeId> id = state.find_volume(name);
    return (id && is_behind(state.volumes.at(*id), change)) || was_retired_behind(state, name, change);
  });
}

// The volume's part in this very change, or null.
const AwaitedDisk* part_in(const GroupState& state, const OriginChange& change, const std::string& volume) {
  const auto known = state.awaited_disks.find(volume);
  return known != state.awaited_disks.end() && known->second.position == change.position ? &known->second
                                                                                         : nullptr;
}

uint64_t splitter_of(const Attach& attach) {
  VolumeState attaching;
  note_splitter(attaching, attach);
  return attaching.splitter;
}

// The volumes of other splitters that the attachment makes the log await.
std::vector<const VolumeState*> left_behind(const GroupState& state, const Attach& attach) {
  const OriginChange& change = attach.origin_change.value();
  const AwaitedDisk* own = part_in(state, change, attach.volume);
  // The splitter that it follows has seen to them, unless this is the first to take a volume back.
  const bool follows = own != nullptr && (own->must_follow || !takes_back(state, change));
  std::vector<const VolumeState*> found;
  if (!change.is_of_group || follows) return found;
  const uint64_t splitter = splitter_of(attach);
  // Then a volume that went back to the same point before is no part of this change.
  const bool is_new_step_back = own == nullptr && takes_back(state, change);
  for (const auto& [id, volume] : state.volumes) {
    const AwaitedDisk* part = part_in(state, change, volume.name);
    const bool has_gone_back =
        volume.disk.origin == change.position && !(is_new_step_back && volume.disk.is_written);
    const bool may_differ = (is_behind(volume, change) && !has_gone_back) ||
                            (is_new_step_back && may_be_written_alone(state, volume));
    if (may_differ && volume.splitter != splitter && (part == nullptr || part->named_with.empty()) &&
        std::ranges::count(change.volumes, volume.name) == 0)
      found.push_back(&volume);
  }
  return found;
}

void begin(GroupState& state, const Attach& attach, const OriginChange& change) {
  const std::string& first = attach.volume;
  if (const AwaitedDisk* own = part_in(state, change, first); own != nullptr && !own->named_with.empty())
    return;
  const bool must_follow = takes_back(state, change);
  for (const VolumeState* volume : left_behind(state, attach))
    state.awaited_disks[volume->name] = {change.from, change.position, "", true, must_follow};
  for (const std::string& name : change.volumes) {
    const std::optional<VolumeId> id = state.find_volume(name);
    const bool has_attached = id && state.volumes.at(*id).splitter == splitter_of(attach);
    const bool goes_back = id && is_behind(state.volumes.at(*id), change);
    state.awaited_disks[name] = {change.from, change.position, has_attached ? name : first, goes_back,
                                 goes_back};
  }
}

}  // namespace

std::vector<const VolumeState*> volumes_to_follow(const GroupState& state, const Attach& attach) {
  if (!attach.origin_change || !takes_back(state, *attach.origin_change)) return {};
  return left_behind(state, attach);
}

void check_origin_change(const GroupState& state, const OriginChange& change) {
  size_t awaited = state.awaited_disks.size();
  for (const std::string& name : change.volumes) {
    check_name("volume", name);
    if (!state.awaited_disks.contains(name)) ++awaited;
  }
  if (awaited > kMaxVolumesInGroup)
    throw Error(ErrorCode::kUsage, "a group holds at most {} volumes", kMaxVolumesInGroup);
  const auto is_plain = [](char letter) { return letter >= ' ' && letter <= '~'; };
  if (change.from.size() > kLongestFrom || !std::ranges::all_of(change.from, is_plain))
    throw Error(ErrorCode::kUsage, "that `--from` names no point");
}

void note_origin_change(GroupState& state, const Attach& attach) {
  if (!attach.no_longer_named.empty()) {
    take_off(state, [&](const std::string& name, const AwaitedDisk& awaited) {
      return awaited.named_with == attach.volume && std::ranges::count(attach.no_longer_named, name) > 0;
    });
  }
  if (attach.origin_change) begin(state, attach, *attach.origin_change);
  const auto own = state.awaited_disks.find(attach.volume);
  if (own == state.awaited_disks.end()) return;
  if (own->second.must_follow ? attach.origin_change.has_value() : !own->second.named_with.empty())
    own->second.named_with = attach.volume;
}

bool stop_awaiting(GroupState& state, const std::string& volume) {
  const auto entry = state.awaited_disks.find(volume);
  if (entry == state.awaited_disks.end()) return false;
  // A volume is named with itself once it has attached. Until then, this is the splitter that it is to leave.
  const AwaitedDisk& awaited = entry->second;
  const bool is_to_leave = awaited.must_follow || (awaited.is_behind && !awaited.named_with.empty());
  if (is_to_leave && awaited.named_with != volume) return false;
  state.awaited_disks.erase(entry);
  state.close_finished_outages();
  return true;
}

void forget_named_with(GroupState& state, const std::string& volume) {
  state.awaited_disks.erase(volume);
  take_off(state, [&](auto&, const AwaitedDisk& awaited) { return awaited.named_with == volume; });
}

bool is_between_origins(const GroupState& state) {
  return std::ranges::any_of(state.awaited_disks, [](const auto& entry) { return entry.second.is_behind; });
}

std::vector<std::string_view> volumes_to_come(const GroupState& state) {
  if (state.awaited_disks.empty()) return {};
  std::set<std::string_view> names;
  for (const auto& [name, awaited] : state.awaited_disks) names.insert(name);
  for (const auto& [id, volume] : state.volumes) names.erase(volume.name);
  return {names.begin(), names.end()};
}

std::string explain_awaited_disk(const GroupState& state) {
  const auto& [name, awaited] = *std::ranges::max_element(
      state.awaited_disks, {}, [](const auto& entry) { return entry.second.is_behind; });
  return fmt::format(
      "{} has yet to follow the volumes that were started from {}: start it{}", name, awaited.from,
      state.find_volume(name) ? " from that point too, or with `--supersede` to keep its disk, or retire it"
                              : ", or take it off its splitter's command line");
}

}  // namespace varve
