#include "history/standby/rereading.h"

namespace varve::standby {
namespace {

constexpr uint64_t kSlice = kGiB;  // The group's next step waits for it.

std::optional<SpotRange> slice_from(Spot from, const Shapes& volumes) {
  for (const auto& [id, volume] : volumes) {
    const uint64_t offset = id == from.volume ? from.offset : 0;
    if (id >= from.volume && offset < volume.size)
      return range_of(id, offset, std::min(volume.size, offset + kSlice));
  }
  return std::nullopt;
}

double share_before(Spot spot, const Shapes& volumes) {
  uint64_t before = spot.offset;
  uint64_t all = 0;
  for (const auto& [id, volume] : volumes) {
    if (id < spot.volume) before += volume.size;
    all += volume.size;
  }
  return static_cast<double>(before) / static_cast<double>(all);
}

}  // namespace

std::optional<SpotRange> due_slice(const StandbyNote& note, Duration within, Timestamp present) {
  if (!note.held) return std::nullopt;
  const Held& held = *note.held;
  const std::optional<SpotRange> slice = slice_from(note.pass ? note.pass->next : Spot(), held.volumes);
  if (!slice) {  // What was left of a pass may have been cut off. An empty slice ends it.
    return note.pass ? std::optional(SpotRange{note.pass->next, note.pass->next}) : std::nullopt;
  }
  if (!held.verified || *held.verified > runtime().wall_time()) return slice;
  const bool is_due = present - *held.verified > within * ((1 + share_before(slice->from, held.volumes)) / 2);
  return is_due ? slice : std::nullopt;
}

void note_slice(StandbyNote& note, SpotRange slice, Timestamp began) {
  const Pass pass{note.pass ? note.pass->began : began, slice.to};
  note.pass = pass;
  if (!note.held || slice_from(slice.to, note.held->volumes)) return;
  note.held->verified = pass.began;
  note.pass.reset();
}

}  // namespace varve::standby
