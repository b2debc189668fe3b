// The hosts' wall clocks, as their frames show them. Each is kept as an offset from this node's monotonic
// clock. A frame's way only makes a clock look slow, so the greatest recent offset is the truest. An
// answer's way only makes it look fast, which bounds it from the other side.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/runtime/runtime.h"
#include "base/util/time.h"

namespace varve {

// How far a clock may be ahead of the cluster's time.
struct LeadBounds {
  Duration least{};
  Duration most{};
};

class HostClocks {
 public:
  // Returns how far `offset` is beyond what that host has shown lately. `own` stands in for a host that is
  // new. Its true offset is from `offset` to `limit`.
  Duration hear(const std::string& host, Duration offset, Duration limit, Duration own);

  // The median, less `own`, of those that have been heard since `since`: for a while, unless they
  // prove a lead.
  std::optional<LeadBounds> lead(Duration own, Instant since);

  void forget() { hosts_.clear(); }

 private:
  struct Host {
    Duration greatest{};  // In this window,
    Duration before{};    // and in the last.
    Duration expected{};  // A greater offset is a gain.
    Instant first_heard;
    Instant window_began;
    Instant heard;
    Duration limit{};  // The least, in the same two windows.
    Duration limit_before{};
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace varve
