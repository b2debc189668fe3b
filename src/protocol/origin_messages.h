// What a splitter asks about its disk's origin: the point that `protect --from` names. Any node answers.
#pragma once

#include <set>

#include "base/util/ids.h"
#include "base/util/range.h"
#include "clients/net/rpc.h"

namespace varve {

// One volume at one point. Splitters store it.
struct Origin {
  std::string group;
  GroupId group_id;
  VolumeId volume;
  Position position;
  uint64_t size = 0;

  // The rest is set only by PinOriginRequest.
  Timestamp time;        // Zero if the position is in a gap, and so has no pin.
  std::string bookmark;  // The pin.
  Bytes grant;           // Lets the host that asked read this point, whatever becomes of the volume.
  std::string host;      // That one. The grant also holds for a host that `user` has been moved to.
  std::string user;      // As in the request.
};

// A group with such a pin cannot be deleted: it has the only copy of part of a live volume.
constexpr std::string_view kFillPinBegins = "fill-";

// A host may fill from its own volumes, and from any volume at a bookmark of this name.
inline std::string bookmark_for_host(std::string_view host) { return "for-host-" + std::string(host); }

struct PinnedOrigin {
  Origin origin;
  std::set<std::string> volumes;  // All that the point has.
};

// Resolves a point, waits until it is shipped, and pins it. Throws as resolve_point(), and kUsage if the host
// may not read it. A point that lacks the volume gives none.
struct PinOriginRequest {
  static constexpr std::string_view kMethod = "history.pin_origin";
  using Reply = PinnedOrigin;
  std::string group;
  std::string volume;
  std::string point;
  std::string user;  // GROUP/VOLUME.
  Timestamp asked;   // By the log of `user`, so that a request that was held up replaces no later pin.
  bool is_for_fill = false;
  bool may_be_in_gap = false;  // If it is a position.

  // Set for a point that moves on: the volumes that will share this answer. They must be all that the point
  // has, and `latest` must have all of their saved writes.
  std::vector<std::string> shared_by;
  bool accepts_unproven = false;
};

enum class Unpinning : uint8_t {
  kEnded,     // The fill or the check is over. The pins of its user's earlier disks go too.
  kUnused,    // The disk was refused, so only this pin goes.
  kReplaces,  // The disk is served, so only those earlier ones go.
};

struct UnpinOriginRequest {
  static constexpr std::string_view kMethod = "history.unpin_origin";
  using Reply = Done;
  Origin origin;
  Unpinning why = Unpinning::kEnded;
};

// For a host's own volume: returns once the store has all that the log has now.
struct AwaitCommitRequest {
  static constexpr std::string_view kMethod = "history.await_commit";
  using Reply = Done;
  std::string group;
  VolumeId volume;
};

constexpr size_t kMostOriginRanges = 1024;
constexpr uint64_t kMostOriginBytes = 8 * kMiB;

struct OriginBytes {
  Bytes content;  // Of the ranges, end to end.
  uint64_t checksum = 0;
};

// Use Lane::kBulk. For much of a volume, DigestVolumeRequest downloads less.
struct ReadOriginRequest {
  static constexpr std::string_view kMethod = "history.read_origin";
  using Reply = OriginBytes;
  Origin origin;
  std::vector<Range> ranges;  // In order, and disjoint.
};

struct ChangedRanges {
  std::vector<Range> ranges;
  uint64_t next = 0;  // They cover the request's range up to here.
};

// Where a host's own volume may differ between two committed positions. It reads no data.
struct ListChangesRequest {
  static constexpr std::string_view kMethod = "history.list_changes";
  using Reply = ChangedRanges;
  std::string group;
  VolumeId volume;
  Position since;
  Position until;
  Range range;
};

}  // namespace varve
