// After a crash, the log may have writes that the primary lacks, wholly or in part. None of them is known to
// be acknowledged, so the primary is right, and history follows it with no gap.
#pragma once

#include "host/splitter/replica.h"

namespace varve::splitter {

// Sends the primary's bytes in `ranges`, and its size if a resize was cut short, as one step. Returns once
// that is saved. If the log is about to have a gap anyway, or they cannot be read, they become dirty instead.
Task<> follow_primary(Replica& replica, Attachment& log, VolumeView& view, std::vector<Range> ranges);

// The start of `range`, as one write of at most a MiB or one zeroing.
Task<Record> read_as_record(Primary& primary, Range range);

}  // namespace varve::splitter
