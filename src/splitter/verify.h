// Compares a live primary with its history, while the host writes.
#pragma once

#include "hosts/messages.h"
#include "splitter/protection.h"

namespace varve::splitter {

// Fills in `status` as it goes. What differs, or cannot be read from history, is copied again on `repair`.
// It begins at `status.progress`, and stops early once it has read `budget` bytes. Returns how many it read.
Task<uint64_t> verify(Replica& replica, Protection& protection, bool repair, OrderStatus& status,
                      uint64_t budget = UINT64_MAX);

}  // namespace varve::splitter
