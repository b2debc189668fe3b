// How often collections run, and what they may download. The store's bill follows from these.
#pragma once

#include <algorithm>

#include "base/util/bytes.h"
#include "base/util/time.h"
#include "config/prices.h"

namespace varve {

constexpr Duration kLongestCollectionPeriod = 1h;

// Collections come several times within the shortest `keep_all`.
constexpr Duration collection_period(Duration keep_all) {
  return std::min(kLongestCollectionPeriod, keep_all / 10);
}

// Thinning a group that has tiers verifies most packs of its working set, however few moments go. So routine
// collections let those gather for this long. See journal/thinning-once-a-day.md.
constexpr Duration thinning_period(Duration keep_all) { return std::clamp<Duration>(keep_all / 3, 1ns, 24h); }

// `all_since` is its timeline's. The periods are the calendar's, so that groups which share packs are thinned
// by the same collection.
constexpr bool is_thinning_due(Duration keep_all, Timestamp all_since, Timestamp time) {
  const Duration period = thinning_period(keep_all);
  return all_since.time_since_epoch() / period != (time - keep_all).time_since_epoch() / period;
}

// In bytes a second. `uplink` is zero if the config does not give it.
constexpr double link_speed(uint64_t uplink) { return uplink > 0 ? static_cast<double>(uplink) : 400e6; }

// Bytes a second that routine collections may fetch to look inside packs. The scrub may fetch as much.
constexpr double download_budget(uint64_t uplink, const Prices& prices) {
  return (prices.download > 0 ? 0.05 : 0.6) * link_speed(uplink);
}

constexpr Duration kScrubCycle = 30 * 24h;

// The scrub downloads one in so many of the packs that the store has verified itself.
constexpr uint64_t kPacksForOneSampled = 32;

// What each of the two marks of one collection may fetch.
constexpr uint64_t kMaxOpenedBytes = 32 * kGiB;

}  // namespace varve
