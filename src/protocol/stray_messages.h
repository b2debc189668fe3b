// A group's strays, through the cluster. Any node answers these.
#pragma once

#include "base/util/ids.h"
#include "clients/net/rpc.h"
#include "clients/s3/object_store.h"

namespace varve {

struct ListStraysRequest {
  static constexpr std::string_view kMethod = "strays.list";
  using Reply = std::vector<ListedObject>;
  GroupId group;
};

// Deletes those of the group's. No node stores other strays from the times that they cover.
struct DropStraysRequest {
  static constexpr std::string_view kMethod = "strays.drop";
  using Reply = Done;
  GroupId group;
  std::vector<std::string> keys;
};

}  // namespace varve
