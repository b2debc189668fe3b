// Asks libvirt, again and again, whether each protected guest still runs on its volumes and on nothing else.
// What is wrong becomes the trouble of its volumes, which `varve status` shows.
#pragma once

#include "host/service/station.h"

namespace varve::service {

// Runs until it is cancelled. It also makes a guest that has restarted reconnect: see vm/reconnection.h.
Task<> watch_machines(Station& station);

}  // namespace varve::service
