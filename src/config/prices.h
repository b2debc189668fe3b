// What the store charges, in any currency. Upkeep goes by their ratios, and `varve plan` by their amounts.
#pragma once

#include <string>

#include "base/util/time.h"

namespace varve {

constexpr Duration kBillingPeriod = 30 * 24h;

// The defaults are a large provider's list prices, in dollars.
struct Prices {
  double storage = 0.023;  // A GB, for a billing period.
  double download = 0.09;  // A GB.
  double writes = 0.005;   // A thousand requests that put, copy, list or delete,
  double reads = 0.0004;   // and a thousand others.
  Duration minimum{};      // Each object is billed for this long at least.

  bool operator==(const Prices&) const = default;
};

constexpr Prices kFreeStore{0, 0, 0, 0};

// "free", or any of "storage=0.023,download=0.09,writes=0.005,reads=0.0004,minimum=30d". Throws kUsage.
Prices parse_prices(const std::string& text);
std::string format_prices(const Prices& prices);

}  // namespace varve
