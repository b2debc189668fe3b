// For a group whose leader does not answer: the gaps that the store may not know of.
#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// What a log refuses that it did not when it was last released. A gap can reach back over shipped moments.
struct NewRefusals {
  Position as_of;
  std::vector<Outage> gaps;  // Only the oldest few. Later moments are not shipped, so they need a leader.
  std::optional<std::map<std::string, std::vector<Outage>>> withheld;

  bool operator==(const NewRefusals&) const = default;
};

// Any node answers: from etcd's note of the log if it is given time for that, and from its own copy.
struct NewRefusalsRequest {
  static constexpr std::string_view kMethod = "log.new_refusals";
  using Reply = NewRefusals;
  GroupId group;
  Duration etcd_patience{};
};

}  // namespace varve
