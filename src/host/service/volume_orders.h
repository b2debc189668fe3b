// Adds volumes to a splitter that runs, and removes them, while its others go on.
//
// A volume is in the saved list from before it starts until after it has stopped. So whatever a client has
// been served is served again after a crash.
#pragma once

#include "host/service/station.h"

namespace varve::service {

// Runs until it is cancelled, which must be before the station stops.
Task<> take_volume_orders(Station& station);

// Sets AddedVolume::is_held of these.
Task<> hold_volumes(Station& station, AddedVolumes volumes, bool is_held);

}  // namespace varve::service
