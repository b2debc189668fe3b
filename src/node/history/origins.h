// A node's answer to protocol/fill_messages.h.
#pragma once

#include "protocol/cluster_client.h"
#include "protocol/fill_messages.h"

namespace varve {

Task<FillPin> find_fill_pin(ClusterClient& cluster, Identity caller, FindFillPinRequest request);

}  // namespace varve
