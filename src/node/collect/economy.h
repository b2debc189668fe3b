// Whether storing a pack again costs less than keeping its dead bytes. See journal/upkeep.md.
#pragma once

#include <algorithm>

#include "config/prices.h"
#include "stored/format/group.h"

namespace varve {

constexpr double kWritesInRewrite = 4;  // A note, the new version, a listing, and deleting the old.
constexpr double kReadsInRewrite = 16;

struct Economy {
  Prices prices = kFreeStore;
  Duration retention = kBillingPeriod;  // The longest. The present outlasts any, so it is never less.

  void allow_for(const GroupPolicy& policy) {
    retention = std::max(retention, policy.keep_all);
    for (const RetentionTier& tier : policy.keep) retention = std::max(retention, tier.span);
  }

  // Of a pack of which `share` is needed. Nobody knows when its last byte will be overwritten. But what
  // has outlived the rest is cold, so the pack is taken to stay for the retention divided by that share.
  bool pays(double share, double size) const {
    if (share <= 0) return true;
    const double least = to_seconds(prices.minimum) / to_seconds(kBillingPeriod);
    const double life = std::max(least, to_seconds(retention) / to_seconds(kBillingPeriod) / share);
    const double gain_of_gb = (prices.storage * (((1 - share) * life) - least)) - prices.download;
    return gain_of_gb * size / 1e9 >=
           ((kWritesInRewrite * prices.writes) + (kReadsInRewrite * prices.reads)) / 1000;
  }

  // The most that may be needed of a large pack that pays.
  double highest_share() const {
    int percent = 100;
    while (!pays(percent / 100.0, 1e9)) --percent;
    return percent / 100.0;
  }
};

}  // namespace varve
