// The changes to an estate. The command line and the HTTP API both make them through these requests, so each
// rule is written once, on the nodes. See docs/design/control.md.
//
// An operation names its `group`, and the right() that it needs there. Planning it changes nothing: it throws
// what would refuse it, and otherwise gives its `losses`, and the `Basis` that those rest on. Acting takes
// that basis, and refuses if it no longer holds. Any node answers both, and both are safe to repeat.
#pragma once

#include "node/access/rights.h"
#include "node/control/job_record.h"
#include "protocol/warrant.h"
#include "stored/catalogue/catalogue.h"

namespace varve::control {

struct CreateGroup {
  static constexpr std::string_view kName = "create_group";
  using Basis = Done;
  using Result = Done;
  static Right right() { return Right::kManage; }
  std::string subject() const { return group; }

  std::string group;
  GroupId id;  // Random.
  GroupPolicy policy;
  Warrant warrant;  // On the subject().
};

struct SetPolicy {
  static constexpr std::string_view kName = "set_policy";
  using Basis = Done;
  using Result = Done;
  static Right right() { return Right::kManage; }
  static Right right_to_plan() { return Right::kSee; }  // For `varve apply --dry-run`.
  std::string subject() const { return group; }

  std::string group;
  GroupId id;
  GroupPolicy was;  // It fails if someone else has changed that.
  GroupPolicy policy;
  Warrant warrant;
};

struct DeleteGroup {
  static constexpr std::string_view kName = "delete_group";
  struct Basis {
    GroupId group;
    std::optional<uint64_t> volumes;  // A checksum of their names, if a leader answered.
  };
  using Result = Done;
  static Right right() { return Right::kManage; }

  std::string group;
};

struct CreateBookmark {
  static constexpr std::string_view kName = "create_bookmark";
  using Basis = std::optional<Timestamp>;  // Not set for the present.
  using Result = Bookmark;
  Right right() const;

  std::string group;
  std::string name;
  bool pinned = false;
  std::string at;  // A POINT, in which a time has its zone. Empty for the present.
  bool accepts_unproven = false;
  uint64_t token = 0;  // The same for each repeat.
};

struct SetPin {
  static constexpr std::string_view kName = "set_pin";
  using Basis = std::optional<Timestamp>;  // Of the bookmark that is to be unpinned.
  using Result = Bookmark;
  Right right() const { return pinned ? Right::kBookmark : Right::kManage; }
  std::string subject() const { return bookmark_subject(group, name); }

  std::string group;
  std::string name;
  bool pinned = true;
  Warrant warrant;
};

struct DeleteBookmark {
  static constexpr std::string_view kName = "delete_bookmark";
  using Basis = Done;
  using Result = Done;
  static Right right() { return Right::kManage; }
  std::string subject() const { return bookmark_subject(group, name); }

  std::string group;
  std::string name;
  uint64_t token = 0;
  Warrant warrant;
};

// An operation that has one is long: acting only starts its job, once for each `id`.
struct JobTicket {
  uint64_t id = 0;
  uint64_t fingerprint = 0;  // As in JobRecord.
  Timestamp issued;          // By the cluster's time. A request that was held up for long starts nothing.
};

struct RollBackGroup {
  static constexpr std::string_view kName = "roll_back";
  using Basis = RollbackBasis;
  using Result = JobRecord;
  static Right right() { return Right::kRollBack; }

  std::string group;
  std::string at;  // As in CreateBookmark.
  bool or_earlier = false;
  bool accepts_unproven = false;
  bool skips_undo_check = false;
  JobTicket ticket;
};

// Keeps a planned rollback's moment from expiring for some minutes, while its user makes up their mind.
struct HoldMoment {
  static constexpr std::string_view kName = "hold_moment";
  using Basis = Timestamp;
  using Result = Done;
  static Right right() { return Right::kRollBack; }

  std::string group;
};

struct GrowVolume {
  static constexpr std::string_view kName = "grow_volume";
  using Basis = Done;
  using Result = Done;
  static Right right() { return Right::kManage; }

  std::string group;
  std::string volume;
  uint64_t size = 0;
};

struct ShrinkVolume {
  static constexpr std::string_view kName = "shrink_volume";
  using Basis = ShrinkBasis;
  using Result = JobRecord;
  static Right right() { return Right::kManage; }

  std::string group;
  std::string volume;
  uint64_t size = 0;
  JobTicket ticket;
};

// Acting throws kExists if the volume's splitter has started, stopped or spoken since the plan.
struct ReassignVolume {
  static constexpr std::string_view kName = "reassign_volume";
  struct Basis {
    Session session;
    WriteId last_write;
    bool is_running = false;
  };
  using Result = Done;
  static Right right() { return Right::kManage; }

  std::string group;
  std::string volume;
  std::optional<std::string> host;  // None to retire it.
};

struct DismissAlert {
  static constexpr std::string_view kName = "dismiss_alert";
  struct Basis {
    Timestamp raised;
    Timestamp last_clean;
  };
  using Result = Done;
  static Right right() { return Right::kManage; }

  std::string group;
  std::string volume;
};

template <class Op>
struct Plan {
  std::vector<std::string> losses;  // The user must agree to each.
  typename Op::Basis basis{};
};

template <class Value>
struct Answer {
  std::optional<Value> value;
  // Or else what the node could not reach. Thrown as kUnavailable, it would be taken to be about the node.
  std::string unreachable;
  std::vector<std::string> warnings;
};

template <class Op>
struct PlanRequest {
  static inline const std::string kMethod = "control.plan." + std::string(Op::kName);
  using Reply = Answer<Plan<Op>>;
  Op op;
};

template <class Op>
struct ActRequest {
  static inline const std::string kMethod = "control.act." + std::string(Op::kName);
  using Reply = Answer<typename Op::Result>;
  Op op;
  typename Op::Basis basis{};
};

struct ClusterTimeRequest {
  static constexpr std::string_view kMethod = "control.time";
  using Reply = Timestamp;
};

// These three know only the jobs of groups that the caller may see. The first two throw kNotFound.
struct GetJobRequest {
  static constexpr std::string_view kMethod = "control.get_job";
  using Reply = JobRecord;
  uint64_t id = 0;
  bool waits = false;  // For a moment, if it is running.
};

// Throws kFailed if the job is decided, or has succeeded or failed. It ends soon after.
struct CancelJobRequest {
  static constexpr std::string_view kMethod = "control.cancel_job";
  using Reply = JobRecord;
  uint64_t id = 0;
};

// Oldest first.
struct ListJobsRequest {
  static constexpr std::string_view kMethod = "control.list_jobs";
  using Reply = std::vector<JobRecord>;
};

}  // namespace varve::control
