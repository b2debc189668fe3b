// The results of test restores, which the cluster keeps for `status` and for alerts. Any node answers.
#pragma once

#include "clients/net/rpc.h"
#include "protocol/directory.h"
#include "protocol/warrant.h"

namespace varve {

struct Drill {
  GroupId group;    // A request of a release up to 0.4.0 has none.
  Timestamp ended;  // By the cluster's time.
  bool passed = false;
  std::string message;  // Why it failed.
  std::optional<Timestamp> point;
  Duration took{};   // Of the last scheduled one, while there is a schedule.
  Duration every{};  // Zero if no other is scheduled.

  bool is_overdue(Timestamp time) const { return every > 0s && time > ended + (2 * every) + took; }
};

// Replaces the group's last result. For administrators and operators.
struct RecordDrillRequest {
  static constexpr std::string_view kMethod = "history.record_drill";
  using Reply = Done;
  std::string group;
  Drill drill;
  Warrant warrant;
  bool ends_schedule = false;  // Otherwise a drill that has no schedule keeps the recorded one.
};

// The last of each group that has had one, by the group's name. Viewers may ask too.
struct DrillsRequest {
  static constexpr std::string_view kMethod = "history.drills";
  using Reply = std::map<std::string, Drill>;
};

class DrillService {
 public:
  DrillService(Kv& kv, Directory& directory, RpcServer& server, std::function<Timestamp()> cluster_time);

 private:
  Task<Done> record(RecordDrillRequest request);
  Task<DrillsRequest::Reply> list();

  Kv& kv_;
  Directory& directory_;
  std::function<Timestamp()> cluster_time_;
};

}  // namespace varve
