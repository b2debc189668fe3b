// The hosts' wall clocks, as their frames show them. Each is kept as an offset from this node's monotonic
// clock. A frame's way only makes a clock look slow, so the greatest recent offset is the truest. An
// answer's way only makes it look fast, which bounds it from the other side.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/runtime/runtime.h"
#include "protocol/clock_offset.h"

namespace varve {

// Clocks that are this close, and are not seen to step or stand still, agree.
constexpr Duration kOrdinarySkew = 25ms;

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

  // The same of all that have been heard lately, though only once.
  std::optional<LeadBounds> first_word(Duration own);

  // For each that shows about this lead over `own`, true. For each that rules it out, false.
  std::map<std::string, bool> votes(Duration own, Duration lead) const;

  std::optional<Instant> last_heard(const std::string& host) const;

  // Whether a frame may have changed that since it was last asked for.
  bool has_news() const { return has_news_; }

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
    LeadBounds told{};  // Its offset's bounds, when they last made news.

    LeadBounds bounds() const { return {std::max(greatest, before), std::min(limit, limit_before)}; }
  };

  std::optional<LeadBounds> median(Duration own, const std::function<bool(const Host&, LeadBounds)>& counts);

  std::map<std::string, Host> hosts_;
  bool has_news_ = false;
};

}  // namespace varve
