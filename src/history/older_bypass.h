// Release 0.4.0 called the silence of a host that may have been bypassed suspect, as it did the time in which
// another program may have written. Only the timeline tells them apart: a silence has no write, and it ends
// with its stretch, at a gap, or where a volume is retired.
#pragma once

#include "history/source.h"

namespace varve {

constexpr std::string_view kOlderBypass =
    "release 0.4.0 noted either another program's write or a silent host there, which may have acknowledged "
    "writes in a bypass";

// The one of that release's suspect stretches that contains `time`, or null.
const Outage* find_older_suspect(const GroupState& state, Timestamp time);

// If `time` may be in such a silence: the moments from the last write until it had ended.
Task<std::optional<Outage>> find_older_silence(Source& source, const Catalogue& catalogue, GroupState state,
                                               Timestamp time);

}  // namespace varve
