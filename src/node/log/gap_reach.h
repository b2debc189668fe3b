// How far back a host's word can turn settled moments into a gap.
//
// It may be right about older ones too, and nobody else can tell. So those are withheld: they are refused,
// but kept, and an operator can have them back.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// For a lapse of `volume` that follows `log`: see Lapse::spares_until.
Timestamp earliest_gap(const GroupState& log, const VolumeState& volume);

// Sets that in a splitter's record, if it is a lapse. The record has passed check_record().
void limit_reach(const GroupState& log, const VolumeState& volume, Record& record);

}  // namespace varve
