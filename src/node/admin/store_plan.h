// What a workload stores once its history is as old as its retention, and what the store bills for that.
// Each figure is on the high side: it takes the worst of the ways in which writes can overwrite each other.
#pragma once

#include "node/admin/workload.h"

namespace varve {

struct Bill {
  double storage = 0;
  double downloads = 0;
  double requests = 0;

  double total() const { return storage + downloads + requests; }
};

struct StorePlan {
  uint64_t stored_each_day = 0;
  uint64_t size = 0;
  uint64_t billed_size = 0;   // With what has been deleted, and is billed for the minimum storage time.
  uint64_t index_memory = 0;  // Of each node, to know every pack that is needed.

  // In a billing period, without restores.
  uint64_t writes = 0;  // Requests that put, list or delete.
  uint64_t reads = 0;
  uint64_t uploaded_bytes = 0;  // These two are on the site's link.
  uint64_t downloaded_bytes = 0;
  Bill bill;
};

// The uplink must keep up with it.
StorePlan plan_store(const Workload& workload);

}  // namespace varve
