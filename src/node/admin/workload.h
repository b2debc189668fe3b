// What `varve plan` sizes a cluster for. It has one burst a day.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>

#include "config/prices.h"
#include "stored/format/group.h"

namespace varve {

struct Workload {
  uint64_t rate = 0;        // Host bytes a second, outside the burst,
  uint64_t burst_rate = 0;  // and in it.
  Duration burst{};
  double reduction = 0;  // Host bytes for each uploaded byte.
  uint64_t uplink = 0;
  uint64_t data = 0;  // What the volumes hold. Zero if it is not known.
  uint32_t nodes = 0;
  GroupPolicy policy;
  double data_reduction = 0;  // Of `data`, which has no earlier versions to lean on.
  uint32_t groups = 0;
  uint64_t working_set = 0;  // The part of `data` that is rewritten again and again.
  Prices prices;
  Duration lock{};                // The period of Object Lock.
  uint64_t node_rate = 0;         // Host bytes a second that one node ships.
  uint64_t downlink = 0;          // Zero if it is as fast as the uplink.
  uint64_t node_copy_rate = 0;    // As `node_rate`, for a first copy. Zero if it is the same.
  uint64_t background_reads = 0;  // As the setting. Zero for no cap.
  bool has_upkeep_node = false;
  std::map<Duration, uint64_t> changes;  // How much of `data` differs after so long, as far as that is known.

  double download_limit() const { return static_cast<double>(downlink == 0 ? uplink : downlink); }
  double peak_rate() const { return static_cast<double>(std::max(rate, burst_rate)); }
  double mean_rate() const {
    return std::lerp(static_cast<double>(rate), peak_rate(), to_seconds(burst) / to_seconds(24h));
  }
};

inline uint64_t as_count(double count) { return static_cast<uint64_t>(std::min(count, 1e19)); }

}  // namespace varve
