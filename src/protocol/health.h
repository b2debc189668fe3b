// What a node says of itself, to its peers and to `varve status`.
#pragma once

#include <string_view>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

// A limit on a group's bytes a second that holds nobody back.
constexpr double kNoGroupLimit = 1e12;

struct NodeHealth {
  NodeName name;
  Timestamp wall_time;
  Duration clock_error{};  // Its wall clock, less the cluster's.
  uint64_t journal_used = 0;
  uint64_t journal_capacity = 0;
  bool disk_failed = false;
  uint32_t groups_led = 0;
  uint32_t streams_held = 0;  // A draining node can be removed once this is zero.
  double write_rate = 0;      // Bytes a second into its journal.
  bool disk_slow = false;
  uint64_t life = 0;  // Changes with every restart.
  uint32_t groups_followed = 0;
  double led_rate = 0;  // The part of write_rate that it leads, and so has to ship.
  double group_limit = kNoGroupLimit;
  bool loses_packets = false;
  double journal_laps = 0;  // How many times its size the journal has taken in this life.

  bool is_fit() const { return !disk_failed && !disk_slow && !loses_packets; }

  double fullness() const {
    return journal_capacity == 0 ? 0
                                 : static_cast<double>(journal_used) / static_cast<double>(journal_capacity);
  }
};

// Any role may ask.
struct HealthRequest {
  static constexpr std::string_view kMethod = "log.health";
  using Reply = NodeHealth;
};

}  // namespace varve
