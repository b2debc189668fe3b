// What a group's log is told about rollbacks and comparisons. All go to its leader, are safe to repeat, and
// are answered once they are committed.
#pragma once

#include "clients/net/rpc.h"
#include "stored/format/group_state.h"

namespace varve {

// Decides a rollback that every one of its volumes has promised. It takes the place of an unfinished one.
// Throws kFailed, and then never begins, if the log has passed `deadline`, if another rollback has begun
// since the one that it `follows`, or if a volume has left. A host may name only its own volumes.
struct BeginRollbackRequest {
  static constexpr std::string_view kMethod = "log.begin_rollback";
  using Reply = Done;
  GroupId group;
  RollBack rollback;
  Timestamp deadline;
  uint64_t follows = 0;  // GroupState::last_rollback, from before the promises.
};

struct RollbackView {
  GroupId group;
  Timestamp time;  // Of a committed record, at which the rest holds.
  std::optional<RollbackPart> part;
  uint64_t last_rollback = 0;
  bool is_under_way = false;    // For any of the group's volumes.
  Timestamp withdrawn_until;    // As in VolumeState.
  bool is_target_lost = false;  // The time of the part's target is in a gap, or before the first point.
};

// As in LogStatusRequest, a `quick` answer may be stale.
struct DescribeRollbackRequest {
  static constexpr std::string_view kMethod = "log.describe_rollback";
  using Reply = RollbackView;
  GroupId group;
  VolumeId volume;
  bool quick = false;
};

// The next two throw kUnavailable unless `session` is the volume's.

// It does nothing unless the volume still has a part in that rollback.
struct RolledBackRequest {
  static constexpr std::string_view kMethod = "log.rolled_back";
  using Reply = Done;
  GroupId group;
  VolumeId volume;
  Session session;
  uint64_t token = 0;
};

struct ReportComparedRequest {
  static constexpr std::string_view kMethod = "log.report_compared";
  using Reply = Done;
  GroupId group;
  VolumeId volume;
  Session session;
  Compared compared;
};

}  // namespace varve
