// What is said during an upgrade. Only programs of the new release say it: see docs/design/upgrade.md.
#pragma once

#include <set>

#include "clients/net/rpc.h"

namespace varve {

// An old splitter serves on while it syncs and waits for a quiet moment. It refuses by itself after 30 s.
constexpr Duration kTimeToHandOver = 40s;

// Once one host holds its clients, their writes wait, so the others must follow within this time. An old
// splitter kills a successor that has held them for 15 s.
constexpr Duration kShortestHold = 4s;
constexpr Duration kLongestHold = 8s;

// A node answers a splitter at once if it has news for it, and otherwise after this.
constexpr Duration kStandByLasts = 1s;

struct UpgradeOrder {
  bool is_switched = false;  // The cluster runs this release.
  uint64_t attempt = 0;      // Hold the clients for it. Zero to leave them with the old splitter.
  Duration hold{};           // As in UpgradeRequest.
};

// From a splitter that waits for the cluster to run its release.
struct StandByRequest {
  static constexpr std::string_view kMethod = "upgrade.stand_by";
  using Reply = UpgradeOrder;
  uint64_t splitter = 0;          // Random. Zero only asks, and is answered at once.
  std::set<std::string> volumes;  // GROUP/VOLUME
  uint64_t attempt = 0;           // The last that it has heard from this node.
  bool holds = false;             // No old splitter serves these volumes.
  std::string trouble;            // Why it cannot hold them for that attempt.
};

struct ProcessRelease {
  std::string name;
  std::string release;       // Empty for an older one that did not say.
  std::string to_do;         // Empty if nothing is.
  bool has_stopped = false;  // A host that is not waited for, since no splitter runs there.
};

struct UpgradeReport {
  std::string release;  // The new one.
  bool is_switched = false;
  std::vector<ProcessRelease> nodes;
  std::vector<ProcessRelease> hosts;
  std::vector<std::string> held_groups;  // They are `slow` until the upgrade is over.
  std::string called_off;                // Why, if this request has made an attempt that failed.
  bool was_too_slow = false;             // Nothing else was wrong with that attempt.

  size_t steps_left() const {
    const auto is_left = [](const ProcessRelease& process) { return !process.to_do.empty(); };
    return std::ranges::count_if(nodes, is_left) + std::ranges::count_if(hosts, is_left);
  }
};

struct DescribeUpgradeRequest {
  static constexpr std::string_view kMethod = "upgrade.describe";
  using Reply = UpgradeReport;
};

// Holds the `gap` groups, and switches the cluster if nothing is left to do.
struct UpgradeRequest {
  static constexpr std::string_view kMethod = "upgrade.advance";
  using Reply = UpgradeReport;
  std::set<std::string> without;  // Nodes and hosts that are not waited for.
  bool cancels = false;           // As `varve upgrade --cancel`.
  Duration hold = kShortestHold;  // How long one host's writes may wait for the other hosts.
};

}  // namespace varve
