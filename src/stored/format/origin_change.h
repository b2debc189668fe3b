// `protect --from` puts several volumes on other disks in one step, though their splitters start one by one.
// The first to attach names the others. Until each has been heard, no moment of the whole group is a point.
#pragma once

#include <string>
#include <vector>

#include "base/util/ids.h"
#include "base/util/time.h"

namespace varve {

struct Attach;
struct GroupState;

struct OriginChange {
  std::string from;   // GROUP@POINT, as the operator gave it.
  Position position;  // What that was resolved to.

  // Volumes that were written later do not hold the point. Zero if it is of other volumes.
  Timestamp time;

  std::vector<std::string> volumes;  // Those that this splitter was given for it.
  bool is_of_group = false;          // The operator named the group, so other splitters may follow.
};

// A volume that has a part in such a step, until a splitter of it is heard.
struct AwaitedDisk {
  std::string from;  // These two are as in OriginChange.
  Position position;
  std::string named_with;    // The volume whose splitter was given this one too, or empty.
  bool is_behind = false;    // Its history is not that point's, so it keeps the gap open.
  bool must_follow = false;  // Others have gone back, so its old disk does not end the wait.
};

// Throws kUsage unless a splitter may ask for it.
void check_origin_change(const GroupState& state, const OriginChange& change);

// Before the attachment itself is applied.
void note_origin_change(GroupState& state, const Attach& attach);

// A splitter of the volume has been heard. Returns whether it was awaited.
bool stop_awaiting(GroupState& state, const std::string& volume);

// For a volume that is retired. Those that were named with it, and never joined the group, go too.
void forget_named_with(GroupState& state, const std::string& volume);

// Whether history has some volumes from before a change of origin, and some from after it.
bool is_between_origins(const GroupState& state);

// The awaited volumes that the group does not have yet. Each counts as in its first copy.
std::vector<std::string_view> volumes_to_come(const GroupState& state);

// For a group that awaits a disk: which one, and how to go on.
std::string explain_awaited_disk(const GroupState& state);

}  // namespace varve
