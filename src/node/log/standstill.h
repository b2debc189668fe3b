// If every copy of a log goes back to a snapshot with its memory, none knows of the writes that were saved
// since. All that shows is that their machines have stood still. So each splitter must then vouch.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// When `standstill` began, if it was noticed after `label`.
inline std::optional<Timestamp> began_if_after(const std::optional<Outage>& standstill, Timestamp label) {
  return standstill && label < standstill->to ? std::optional(standstill->from) : std::nullopt;
}

// For a log that has had no record since this machine's standstill, which began after `since`. Returns
// whether it has cast any doubt.
inline bool doubt_standstill(GroupState& state, Timestamp since) {
  bool has_cast_any = false;
  for (auto& [id, volume] : state.volumes) {
    if (!volume.attached || volume.phase != VolumePhase::kProtected || volume.doubt != Doubt::kNone) continue;
    if (volume.vouched_until) continue;  // Later moments wait for its splitter anyway.
    volume.doubt = Doubt::kSlight;
    volume.doubted_since = std::max(std::min(since, state.time), volume.clean_at);
    volume.doubt_expires = Timestamp{};
    has_cast_any = true;
  }
  return has_cast_any;
}

}  // namespace varve
