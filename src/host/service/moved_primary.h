// A replacement that gives a served volume another disk has that disk judged first, while the running
// splitter can still serve on.
#pragma once

#include "host/service/station.h"

namespace varve::service {

// Throws what a start on that disk would, and changes nothing. It may read all of the disk. One that `--from`
// speaks of passes, since that is checked while it is served.
Task<> judge_moved_primary(Station& station, std::string name, std::shared_ptr<Descriptor> file);

}  // namespace varve::service
