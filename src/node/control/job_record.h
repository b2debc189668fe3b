// A job as etcd keeps it: all that another node needs to go on with it.
#pragma once

#include "base/util/error.h"
#include "clients/net/network.h"
#include "stored/format/record.h"

namespace varve::control {

// What the plan of a rollback found. Its job does exactly this, or nothing.
struct RollbackBasis {
  GroupId group;
  Timestamp time;
  uint64_t follows = 0;  // GroupState::last_rollback.
  uint64_t scope = 0;    // A checksum of which volumes go back, and which do not.
  bool is_unproven = false;
  bool is_earlier = false;
  std::vector<std::string> warnings;
};

struct RollbackJob {
  RollbackBasis basis;
  bool accepts_unproven = false;
  bool skips_undo_check = false;

  Position position;
  std::vector<std::string> volumes;  // As in RollbackScope.
  std::vector<std::string> added;
  std::vector<std::string> retired;

  // These three are set with JobRecord::is_decided.
  std::string undo;
  RollBack decision;
  Timestamp deadline;

  uint64_t changed_bytes = 0;
};

struct ShrinkBasis {
  GroupId group;
  VolumeId volume;
  uint64_t size = 0;
};

struct ShrinkJob {
  ShrinkBasis basis;
  std::string volume;
  uint64_t size = 0;
};

enum class JobPhase : uint8_t { kRunning, kSucceeded, kFailed, kCancelled };

struct JobRecord {
  uint64_t id = 0;
  uint64_t fingerprint = 0;  // Of its request, to tell a repeat from another use of the id.
  Identity who;
  std::string group;
  std::optional<RollbackJob> rollback;  // Exactly one of these two is set.
  std::optional<ShrinkJob> shrink;

  JobPhase phase = JobPhase::kRunning;
  NodeName node;
  uint32_t attempt = 0;  // Rises when another node takes over, which fences the last one.
  uint64_t saves = 0;    // Rises for as long as its node lives.
  Timestamp started;
  Timestamp updated;
  bool is_decided = false;  // It may have changed a volume, so it can no longer be cancelled.
  std::string cancelled_by;

  std::string step;
  uint64_t done = 0;  // Bytes of that step.
  uint64_t total = 0;
  std::vector<std::string> notes;  // For its user. They are only added to.
  ErrorCode error = ErrorCode::kFailed;
  std::string message;  // Of the error. While it runs: what has held it up since its decision.
};

}  // namespace varve::control
