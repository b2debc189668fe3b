// The hosts' wall clocks, as their frames show them. Each is kept as an offset from this node's monotonic
// clock. A frame's way only makes a clock look slow, so the greatest recent offset is the truest.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/runtime/runtime.h"
#include "base/util/time.h"

namespace varve {

class HostClocks {
 public:
  // Returns how far `offset` is beyond what that host has shown lately. `own` stands in for a host that is
  // new.
  Duration hear(const std::string& host, Duration offset, Duration own);

  // The median, less `own`, of those that have been heard for a while since `since`.
  std::optional<Duration> lead(Duration own, Instant since);

  void forget() { hosts_.clear(); }

 private:
  struct Host {
    Duration greatest{};  // In this window,
    Duration before{};    // and in the last.
    Duration expected{};  // A greater offset is a gain.
    Instant first_heard;
    Instant window_began;
    Instant heard;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace varve
