// What `varve standby` says of its groups, to people, to scripts and to Prometheus.
#pragma once

#include "cli/command.h"
#include "history/standby/service.h"

namespace varve::cli {

using StandbyGroups = std::map<std::string, standby::GroupStatus>;

using RetiredVolumes = std::map<std::string, std::set<std::string>>;  // By group.

// With `is_final` the disks stay as they are, so it adds the command that protects them.
void print_standby(Invocation& invocation, const StandbyGroups& groups,
                   const std::filesystem::path& directory, bool is_final, RetiredVolumes retired = {});

// Replaces the file whole.
Task<> write_standby_metrics(const StandbyGroups& groups, const standby::Options& options,
                             std::filesystem::path file);

}  // namespace varve::cli
