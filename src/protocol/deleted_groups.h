#pragma once

#include "clients/net/rpc.h"

namespace varve {

// The names, by id, of the groups that the node knows to be deleted. It answers from memory.
struct DeletedGroupsRequest {
  static constexpr std::string_view kMethod = "log.deleted_groups";
  using Reply = std::map<GroupId, std::string>;
};

}  // namespace varve
