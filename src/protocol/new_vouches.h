#pragma once

#include <map>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

// The vouches in etcd that the log did not know of at `position`. After its time, a volume may have been
// written alone. kUnavailable from a node without etcd.
struct NewVouchesRequest {
  static constexpr std::string_view kMethod = "log.new_vouches";
  using Reply = std::map<VolumeId, Timestamp>;
  GroupId group;
  Position position;
};

}  // namespace varve
