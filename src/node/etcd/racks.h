// etcd stops when half of its members do, so no rack should hold that many. A zone is a rack.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace varve {

struct RackedHost {
  std::string host;
  std::string zone;  // Empty if it is not known.
};

// The machines for etcd, in the order of `nodes`: five if there are that many, and otherwise three. It is
// also three where only that keeps every rack under half.
std::vector<std::string> choose_etcd_hosts(const std::vector<RackedHost>& nodes);

// Says which rack holds half of the members on `hosts`, if one does. A member is in the rack of the node on
// its machine. Nothing is said of nodes that are all in one rack.
std::optional<std::string> describe_crowded_rack(const std::vector<std::string>& hosts,
                                                 const std::vector<RackedHost>& nodes);

}  // namespace varve
