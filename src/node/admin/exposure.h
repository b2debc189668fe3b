// Which losses of two nodes at once would cost some group its unshipped writes.
#pragma once

#include "node/admin/report.h"
#include "node/admin/workload.h"

namespace varve {

struct Exposure {
  uint64_t node_pairs = 0;
  uint64_t exposed_pairs = 0;  // Those that have all the copies of some group's new writes.
  uint64_t most_groups = 0;    // On one of them.

  std::string text() const;
};

Exposure exposure_of(const ClusterReport& cluster);

// With racks of equal size, and groups of equal load.
Exposure exposure_of(const Workload& workload);

}  // namespace varve
