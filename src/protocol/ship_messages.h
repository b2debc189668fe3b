// What commands ask of shippers. Requests with a `group` go to its leader, and all are safe to repeat.
#pragma once

#include <set>

#include "clients/net/rpc.h"
#include "protocol/warrant.h"
#include "stored/catalogue/catalogue.h"
#include "stored/timeline/retention.h"

namespace varve {

// In host bytes. The rates are of about the last half minute.
struct Flow {
  uint64_t backlog_bytes = 0;
  double write_rate = 0;
  double drain_rate = 0;

  void add(const Flow& other) {
    backlog_bytes += other.backlog_bytes;
    write_rate += other.write_rate;
    drain_rate += other.drain_rate;
  }
};

struct ShipStatus {
  std::optional<Duration> lag;             // Not set if it is unknown.
  std::optional<Timestamp> shipped_until;  // The newest moment that the store alone can restore.
  uint64_t backlog_bytes = 0;              // Host bytes that are saved and not yet in the store.
  double write_rate = 0;                   // Host bytes a second, over about the last half minute,
  double drain_rate = 0;                   // and those that reached the store.
  std::string trouble;                     // Why shipping is held up, if it is.
  std::optional<Flow> queue;               // Of all groups that queue for the uplink, if this one does.
};

// It commits a tick first, so a leader that has been deposed cannot answer. No answer means unknown lag.
struct ShipStatusRequest {
  static constexpr std::string_view kMethod = "ship.status";
  using Reply = ShipStatus;
  GroupId group;
};

// Since the node started. Host bytes per uploaded byte is best taken from the store client's count.
struct ShipCounters {
  uint64_t host_bytes = 0;  // Reduced, and uploaded as
  uint64_t pack_bytes = 0;  // this much.
  uint64_t packs = 0;
  uint64_t commits = 0;
  uint64_t retries = 0;  // Times that a group went back to its last commit.
  uint64_t backlog_bytes = 0;
  double drain_rate = 0;
  std::string trouble;          // Why the bucket cannot be used, if it cannot.
  bool uplink_is_full = false;  // Batches wait for uploads.
  uint64_t mistakes = 0;        // See base/util/mistakes.h.
};

// To any node, about itself.
struct ShipCountersRequest {
  static constexpr std::string_view kMethod = "ship.counters";
  using Reply = ShipCounters;
};

// Ships at once. Returns when the store alone can restore a point at or after `until`, and has today's
// bookmarks. Without `until` it is the time of the call. Throws kUnavailable after `patience`, saying why.
// Returns that point.
struct WaitShippedRequest {
  static constexpr std::string_view kMethod = "ship.wait";
  using Reply = Timestamp;
  GroupId group;
  Duration patience = 60s;
  std::optional<Timestamp> until;
};

// Of the bookmark that a rollback makes.
constexpr std::string_view kUndoNameBegins = "before-rollback-";

// Names the present moment, after every write acknowledged before the call. Throws kExists if the name
// is taken by a request with another `token`, and kInGap or kNotRetained if the present cannot be restored.
struct CreateBookmarkRequest {
  static constexpr std::string_view kMethod = "ship.create_bookmark";
  using Reply = Bookmark;
  GroupId group;
  std::string name;
  bool pinned = false;
  uint64_t token = 0;             // Random, and the same for each repeat.
  bool scheduled = false;         // It is then named for its time, and none is made if its period has one.
  std::optional<Timestamp> time;  // An earlier moment to name instead.
  bool is_for_origin = false;     // It is read for one volume, so the first copy of another does not matter.
  bool is_frozen = false;
};

struct ListBookmarksRequest {
  static constexpr std::string_view kMethod = "ship.list_bookmarks";
  using Reply = std::vector<Bookmark>;
  GroupId group;
};

// Throws kNotFound, and kNotRetained for pinning a point that has expired.
struct PinBookmarkRequest {
  static constexpr std::string_view kMethod = "ship.pin_bookmark";
  using Reply = Bookmark;
  GroupId group;
  std::string name;
  bool pinned = true;
  Warrant warrant;
};

// Throws kFailed if another cluster has adopted the bucket, or it is ahead of etcd: a pin then keeps nothing.
// It is a call of its own, so that no frozen host waits for the store. One that is down is no obstacle.
struct ConfirmBucketRequest {
  static constexpr std::string_view kMethod = "ship.confirm_bucket";
  using Reply = Done;
};

// Throws kNotFound, unless this `token` is the one that deleted it. A pinned one must be unpinned first.
struct DeleteBookmarkRequest {
  static constexpr std::string_view kMethod = "ship.delete_bookmark";
  using Reply = Done;
  GroupId group;
  std::string name;
  uint64_t token = 0;
  Warrant warrant;
};

struct Thinned {
  std::optional<Timeline> timeline;  // What is left.
  std::string trouble;               // Or why it could not be done.
  Retention plan;
};

// Applies the group's retention. A dry run commits nothing.
struct ThinRequest {
  static constexpr std::string_view kMethod = "ship.thin";
  using Reply = Thinned;
  GroupId group;
  bool dry_run = false;
  bool only_plans = false;               // With `dry_run`: the reply has no timeline.
  Retention at_least{Timestamp::max()};  // An earlier plan, whose moments all stay.
};

using RangesByVolume = std::map<std::string, std::vector<Range>>;

struct Mended {
  Timestamp shipped;
  RangesByVolume unknown;                // Copy these to history again, and ask again once that is shipped.
  std::optional<ObjectId> refused_list;  // Of points. It stays, since the store only refuses it or its copy.
};

// Frees the group's present from timeline objects that are lost, as stored/timeline/mend.h says.
struct MendRequest {
  static constexpr std::string_view kMethod = "ship.mend";
  using Reply = Mended;
  GroupId group;
  std::vector<Timestamp> unlinked;  // Checkpoints to give fallbacks: see stored/timeline/fallbacks.h.
};

// For a bucket that was emptied: no moment so far is a point any more, and every volume is copied again.
// Returns the state that the log goes on from. See node/collect/start_over.h.
struct ForgetHistoryRequest {
  static constexpr std::string_view kMethod = "ship.forget_history";
  using Reply = GroupState;
  GroupId group;
};

// What a node may yet commit, so that a collector does not take it for an orphan.
struct OpenObjects {
  PackId first;               // This one, and all later ones of its writer,
  std::set<ObjectId> others;  // and these.

  bool contains(PackId id) const {
    return (id.writer == first.writer && id.serial >= first.serial) || others.contains(id);
  }
};

struct OpenObjectsRequest {
  static constexpr std::string_view kMethod = "ship.open_objects";
  using Reply = OpenObjects;
};

}  // namespace varve
