// `varve bypass`: frees the writes of each group whose log does not answer. See docs/overload.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/runtime/task.h"

namespace varve::splitter {

struct Host;
class Volume;

struct BypassOutcome {
  enum class Kind : uint8_t { kBypassed, kNotNeeded, kRefused };
  Kind kind = Kind::kRefused;
  std::string reason;  // Of a refusal.
};
using BypassOutcomes = std::map<std::string, BypassOutcome>;  // By group.

// Throws if the state directory cannot record it, and then frees nothing.
Task<BypassOutcomes> bypass_logs(Host& host, std::vector<Volume*> volumes, std::string user);

}  // namespace varve::splitter
