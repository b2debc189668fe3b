// A replacement that gives a served volume another disk has that disk judged first, while the running
// splitter can still serve on.
#pragma once

#include "host/service/station.h"

namespace varve::service {

// Throws what a start on that disk would, and changes nothing. It may read all of the disk. Returns the
// volume's last change.
Task<WriteId> judge_moved_primary(Station& station, std::string name, std::shared_ptr<Descriptor> file);

// Throws kFailed if a later one has voided that verdict.
Task<> require_unwritten(Station& station, std::string name, WriteId last_change);

}  // namespace varve::service
