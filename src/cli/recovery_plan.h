// The file that `varve recover` follows. See docs/plans.md.
#pragma once

#include "cli/reading.h"

namespace varve::cli {

struct PlannedGroup {
  std::string name;
  std::optional<Point> point;
  VolumePaths disks;  // To be filled, or beside a standby those that it lacks.
  std::string start;  // These three are for a shell, and may be empty.
  std::string health;
  std::string stop;
  bool accepts_unproven = false;  // As in ReadingOptions.
  Duration timeout = 5min;
};

// Its paths are absolute.
struct RecoveryPlan {
  std::filesystem::path folder;
  std::filesystem::path kit;
  std::filesystem::path standby;
  std::filesystem::path socket = "/run/varve/nbd.sock";
  std::string protect =
      R"(mkdir -p "${VARVE_SOCKET%/*}" && )"
      R"(exec varve protect --state /var/lib/varve/splitter --listen "unix:$VARVE_SOCKET" "$@")";
  std::vector<PlannedGroup> groups;
};

// Throws kUsage, with the line.
RecoveryPlan load_recovery_plan(const std::filesystem::path& file);

}  // namespace varve::cli
