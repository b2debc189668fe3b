// The moments that an alert of encryption pins beside its last clean one.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

struct AlertPins {
  std::vector<Timestamp> other_attacks;  // The last clean moment of each.
  std::vector<Timestamp> earlier;  // Harm may begin before any sign of it. They may have expired by then.
};

// Exact points, the oldest first. Empty unless that volume has an alert.
AlertPins pins_of_alert(const GroupState& state, const std::string& volume);

}  // namespace varve
