// How often collections run, and what they may download. The store's bill follows from these.
#pragma once

#include <algorithm>

#include "base/util/bytes.h"
#include "base/util/time.h"

namespace varve {

constexpr Duration kLongestCollectionPeriod = 1h;

// Collections come several times within the shortest `keep_all`.
constexpr Duration collection_period(Duration keep_all) {
  return std::min(kLongestCollectionPeriod, keep_all / 10);
}

// In bytes a second. `uplink` is zero if the config does not give it.
constexpr double link_speed(uint64_t uplink) { return uplink > 0 ? static_cast<double>(uplink) : 400e6; }

// What routine collections may fetch to look inside packs: in all, and in each of the two marks of one.
constexpr double kShareOfDownlink = 0.6;
constexpr uint64_t kMaxOpenedBytes = 32 * kGiB;

}  // namespace varve
