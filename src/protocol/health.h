// What a node says of itself, to its peers and to `varve status`.
#pragma once

#include <optional>
#include <string_view>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

// A limit on a group's bytes a second that holds nobody back.
constexpr double kNoGroupLimit = 1e12;

// Whether a node gets through to etcd, or to the store. Both verdicts take many seconds of evidence, so that
// the start or the end of an outage that all nodes share sets none of them against another.
enum class Contact : uint8_t { kUnknown, kWorks, kFails };

// How long each part of a node keeps writes waiting, at its worst in a second.
struct Delays {
  Duration processor{};
  Duration disk{};  // Zero if it has written too little to tell.
  Duration link{};
};

enum class NodePart : uint8_t { kProcessor, kDisk, kLink };

// One that was found far slower than those of the other nodes.
struct SlowPart {
  NodePart part{};
  Duration delay{};
  Duration usual{};

  std::string_view name() const;
  std::string describe(const NodeName& node) const;
};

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
  bool disk_full = false;
  Contact etcd = Contact::kUnknown;
  Contact store = Contact::kUnknown;
  std::optional<Duration> last_release_age;  // Of any log that it has a copy of.
  Duration steady_time{};                    // Its monotonic clock, which holds for one `life`.
  Delays delays;
  std::optional<SlowPart> slow_part;  // While it is set, the node keeps only copies that no other can take.

  // What it leads counts twice, since it also has to ship that.
  double load() const { return write_rate + led_rate; }

  // To keep a copy, and to lead, which takes shipping too.
  bool is_fit() const { return !disk_failed && !disk_slow && !disk_full && !loses_packets; }
  bool is_fit_to_lead() const { return is_fit() && etcd != Contact::kFails && store != Contact::kFails; }

  double fullness() const {
    return journal_capacity == 0 ? 0
                                 : static_cast<double>(journal_used) / static_cast<double>(journal_capacity);
  }
};

// Any role may ask.
struct HealthRequest {
  static constexpr std::string_view kMethod = "log.health";
  using Reply = NodeHealth;
  bool try_store = false;  // From a node: for a while, find out whether the store works even if idle.
  bool try_disk = false;   // The same for how quick the journal's disk is.
  Duration waited{};       // The longest that its logs have waited for this node since it last asked.
  uint64_t life = 0;       // These two are the asking node's, as in NodeHealth.
  Duration steady_time{};
};

}  // namespace varve
