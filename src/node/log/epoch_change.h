// Makes this node the leader of a log's next epoch. Failover, live moves and the first epoch are all this:
//
//   1. Read the placement, and choose the new copies.
//   2. End the open epoch (log_end.h).
//   3. Sync its uncommitted tail, and the next epoch's opening snapshot, on every new copy.
//   4. Swap the placement by compare-and-set. Of several rivals, one succeeds.
#pragma once

#include "node/log/log_end.h"

namespace varve {

// Every copy of the record at `first` is gone. The record before it was made at `after`.
struct LostTail {
  Position first;
  Timestamp after;
  uint64_t hash = 0;  // Of that one.
};

struct EpochChange {
  Epoch from;                    // It is called off if the log has moved on from this.
  std::vector<NodeName> copies;  // This node first. Chosen by load if empty.
  std::set<NodeName> avoid;
  std::set<NodeName>
      stuck;              // Those of `avoid` that hold writes up. Two copies are better than three with them.
  bool optional = false;  // It is called off unless it finds other copies, and no fewer but for those.
  bool is_for_zones = false;  // Or unless those are in more zones.
  std::optional<LostTail> loss;
  Testimonies testimonies;

  // Set by a node that leads `from`: it stops committing.
  std::function<LogTail()> stop_leading;
  Epoch term;
};

struct NewEpoch {
  Placement placement;
  GroupState state;  // At the opening snapshot, which is committed.
  GroupState released;
  std::map<NodeName, uint64_t> lives;  // Of the copies.
  bool continues = false;              // Every record of stop_leading() kept its place.
};

// Throws kNotLeader if the log has moved on, and kUnavailable if it should be tried again.
// Returns nothing if an optional change was called off.
Task<std::optional<NewEpoch>> change_epoch(LogContext& context, GroupInfo group, EpochChange change);

}  // namespace varve
