// What `varve wait --filled` asks once a group's fills have ended.
#pragma once

#include "protocol/origin_messages.h"

namespace varve {

struct FillPin {
  std::string user;  // As in PinOriginRequest.
  Origin origin;     // Only its group, time and bookmark.
};

// Finds the pins that those volumes' fills still have. A clone's is in another group. Any node answers.
struct FindFillPinsRequest {
  static constexpr std::string_view kMethod = "history.find_fill_pins";
  using Reply = std::vector<FillPin>;
  std::map<std::string, std::string> hosts;  // By user.
};

}  // namespace varve
