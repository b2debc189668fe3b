// Whom a change of origin would leave behind: see origin_change.h.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// The volumes of other splitters that would have to go back too. None of those splitters may be running.
std::vector<const VolumeState*> volumes_to_follow(const GroupState& state, const Attach& attach);

}  // namespace varve
