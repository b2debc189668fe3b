#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// To any node: the stretches of a group's history in which known damage spoils some or all points.
struct SpoiledRequest {
  static constexpr std::string_view kMethod = "collect.spoiled";
  using Reply = std::vector<Outage>;
  std::string group;
};

}  // namespace varve
