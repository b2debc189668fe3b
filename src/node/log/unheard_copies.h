// A failover does not wait for a silent copy, though those that answer may have gone back and forgotten saved
// writes. So later moments are unproven until each splitter has vouched, or until that copy is heard here.
#pragma once

#include "node/log/write_admission.h"

namespace varve {

// Whether any volume's present is unproven. For so long the silent copies keep their records, and are asked.
bool may_lack_writes(const GroupState& state);

// For so long they keep them too.
bool has_open_gap(const GroupState& state);

// Nothing lies between the volume's last record and this one, but for checks and vouches.
bool is_next_of(const VolumeState& volume, const Record& record);

// Gives `take` the copy's records in `range`. Where it has a hole, or its disk fails, `stand_in` is asked.
Task<> read_copy(LogContext& context, GroupId group, const UnheardCopy& copy, StreamExtent range,
                 std::function<Task<>(Record)> take,
                 std::function<std::vector<Record>(Position, bool is_hole)> stand_in);

// Lets the copy drop its records, unless an open gap may still want them.
Task<> strike_off(Leader& leader, UnheardCopy copy, bool is_salvaged = false);

// Asks each of Placement::unheard. Writes that the log lacks are appended: after a gap, if that journal shows
// that they were committed.
Task<> hear_late_copies(LogContext& context, Leader& leader, WriteAdmission& admission);

}  // namespace varve
