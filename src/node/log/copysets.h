// The few pairs of nodes that should hold logs with two copies, so that the loss of any other two nodes costs
// no write. Every node works them out from the list of nodes. See docs/design/placement.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/util/ids.h"

namespace varve {

class Copysets {
 public:
  // Fewer would leave a dead node's logs to too few, and balancing too little choice.
  static constexpr size_t kPartners = 3;

  // At most, if the zones are equal.
  static size_t pairs_for(size_t nodes) { return nodes * kPartners / 2; }

  // From each node's zone. A node more or less changes only a few pairs.
  explicit Copysets(const std::map<NodeName, std::string>& zones);

  std::set<NodeName> partners_of(const NodeName& node) const;

 private:
  std::map<NodeName, std::set<NodeName>> partners_;
};

}  // namespace varve
