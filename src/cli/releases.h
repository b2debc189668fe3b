// Which release each node and host runs, for `varve upgrade` and `varve status`.
#pragma once

#include "cli/output.h"
#include "protocol/cluster_client.h"
#include "protocol/upgrade_messages.h"

namespace varve::cli {

struct Releases {
  Address node;  // That gave the report.
  UpgradeReport report;
};

// Asks every node once. Throws kUnavailable if none runs this program's release, or waits to.
Task<Releases> ask_for_releases(ClusterClient& cluster);

Json describe(const UpgradeReport& report);

// One line, and then a table if anything is left to do.
std::string format_releases(const UpgradeReport& report);

}  // namespace varve::cli
