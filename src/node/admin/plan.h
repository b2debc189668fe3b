// Sizes a cluster for a workload with one burst a day. Writes are treated as a fluid, shipped oldest first.
#pragma once

#include "node/admin/node_shape.h"
#include "node/admin/store_plan.h"

namespace varve {

struct Plan {
  double uplink_rate = 0;      // Host bytes a second that the uplink carries,
  double nodes_rate = 0;       // that the nodes' cores ship while one node is dead,
  double drain_rate = 0;       // and the lesser of the two.
  double least_reduction = 0;  // At which a day's writes ship in a day.
  double burst_reduction = 0;  // At which the burst leaves no backlog.

  // The rest is set only if both keep up.
  bool keeps_up = false;
  uint64_t backlog = 0;
  Duration peak_lag{};
  Duration drain_time{};      // From the end of the burst.
  uint64_t journal_size = 0;  // For each node, so that no host is slowed even with one node dead.
  Duration first_copy_time{};
  uint64_t disk_cache = 0;  // For each node. Zero without a working set.
  uint64_t disk_cache_memory = 0;
  StorePlan store;
  double download_rate = 0;  // Bytes a second, for upkeep.
  bool downloads_fit = false;
};

// Fills in what is zero: the nodes and groups, and what such nodes were measured to do.
Workload with_defaults(const Workload& given, const NodeShape& shape);

// The fewest that ship a day's writes in a day, while one is dead.
uint32_t least_nodes(const Workload& workload);

// Throws kUsage for a workload that makes no sense.
Plan make_plan(const Workload& workload);

}  // namespace varve
