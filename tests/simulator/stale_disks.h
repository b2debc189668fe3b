// An operator's mistake: a splitter is started on a disk that is not its volume's.
#pragma once

#include "simulator/host.h"

namespace varve::sim {

// Stops the host, and offers an old or an altered copy of one of its disks, with or without a false claim.
// That must be refused. No other fault may be under way.
Task<> offer_a_stale_disk(Estate& estate, HostMachine& host);

}  // namespace varve::sim
