// Compares a live primary with its history, while the host writes.
#pragma once

#include "hosts/messages.h"
#include "splitter/protection.h"

namespace varve::splitter {

// Fills in `status` as it goes. What differs, or cannot be read from history, is copied again on `repair`.
Task<> verify(Replica& replica, Protection& protection, bool repair, OrderStatus& status);

}  // namespace varve::splitter
