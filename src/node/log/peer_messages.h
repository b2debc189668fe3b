// What nodes ask of each other about logs.
#pragma once

#include "clients/net/rpc.h"
#include "node/journal/journal.h"
#include "node/log/intake.h"
#include "node/log/placement.h"

namespace varve {

// A copy stores no unconfirmed record whose label its own clock shows may be too early by more than this.
constexpr Duration kLongestAllowance = 100ms;

struct OpenReply {
  uint64_t journal = 0;
  uint64_t life = 0;
  double fullness = 0;
  Timestamp wall_time;
};

// Makes the node a copy of a new epoch, once it has synced the old epoch's tail and the opening snapshot.
struct OpenRequest {
  static constexpr std::string_view kMethod = "copy.open";
  using Reply = OpenReply;
  StreamId stream;
  Record snapshot;
  Epoch tail_epoch;
  std::vector<Record> tail;
};

// The end of a log as one copy knows it.
struct LogTail {
  GroupState committed;
  std::vector<Record> records;  // Those after `committed`. Any of them may have been acknowledged.

  LogMark end() const { return records.empty() ? committed.mark() : records.back().mark(); }
  void commit_through(Position position) {
    auto record = records.begin();
    for (; record != records.end() && record->position <= position; ++record) committed.apply(*record);
    records.erase(records.begin(), record);
  }
};

inline Position last_committed_before(const Record& record) {
  return record.position - record.uncommitted - 1;
}

// What a node's clock says for the labels that it has given or confirmed.
struct ClockWord {
  Timestamp time;     // The cluster's, as it knows it,
  Duration margin{};  // and how far round trips and skew may have left that off.
  Timestamp wall_time;
  Timestamp started;
  Timestamp borne_out;  // When most nodes last agreed with it.
  std::optional<Outage> last_pause;
  std::optional<Outage> standstill;  // Until it was noticed. See ClusterClock::standstill_since().
};

struct SealReply {
  std::optional<LogTail> live;  // Set if the node has neither restarted nor gone back in this epoch.
  std::optional<StreamExtent> extent;
  uint64_t journal = 0;
  Timestamp later_until;       // If the log ends before this time, the placement has forgotten a later epoch.
  bool has_gone_back = false;  // To a snapshot with its memory.
  bool has_later_try = false;  // So `extent` may end with a tail that a successor has sent.

  // The latest label that it stored unconfirmed, plus twice what that record seemed late by. See
  // lost_labels.cc.
  Timestamp harmless_after = Timestamp::max();
  ClockWord clock;  // Only in an answer to another node.
};

// The node takes no more appends in this epoch, so its leader can commit nothing that the reply lacks.
struct SealRequest {
  static constexpr std::string_view kMethod = "copy.seal";
  using Reply = SealReply;
  StreamId stream;
  Position opened;
  bool has_hashes = false;
  Position noted;                      // etcd knew of this commit while the epoch was open.
  std::optional<GroupState> released;  // Set if it has no hashes.
};

// For each host that the node hears: whether its clock shows this lead, or rules it out. Others are left out.
struct HostVotesRequest {
  static constexpr std::string_view kMethod = "clock.host_votes";
  using Reply = std::map<std::string, bool>;
  Duration lead{};
};

// Sent to a copy that has outlived its epoch. See ClusterClock::has_run_since().
struct HasRunSinceRequest {
  static constexpr std::string_view kMethod = "clock.has_run_since";
  using Reply = bool;
  Timestamp label;
};

// Whether the node still takes appends in this epoch.
struct IsOpenRequest {
  static constexpr std::string_view kMethod = "copy.is_open";
  using Reply = bool;
  StreamId stream;
};

// Keeps room for the epoch's next large record, in place of any that it had. See room_keeper.h.
struct KeepRoomRequest {
  static constexpr std::string_view kMethod = "copy.keep_room";
  using Reply = bool;
  StreamId stream;
  uint64_t bytes = 0;
};

struct FetchRequest {
  static constexpr std::string_view kMethod = "copy.fetch";
  using Reply = std::vector<Record>;
  StreamId stream;
  Position from;
  uint64_t max_bytes = 0;
  LogMark end;  // Of the span. A node that lacks it gives nothing.
};

// Another copy of committed records, or a replacement for damaged ones.
struct StoreRequest {
  static constexpr std::string_view kMethod = "copy.store";
  using Reply = uint64_t;  // The journal's identity.
  StreamId stream;
  std::vector<Record> records;
};

struct HoldsRequest {
  static constexpr std::string_view kMethod = "copy.holds";
  using Reply = bool;
  StreamId stream;
  Position first;
  LogMark end;
};

// Sent once etcd has recorded the release.
struct TrimRequest {
  static constexpr std::string_view kMethod = "copy.trim";
  using Reply = Done;
  GroupId group;
  Position released;
  std::map<Epoch, Position> through;  // Later records, and those of other epochs, may be strays.
};

// Sent before the group is deleted.
struct EndLogRequest {
  static constexpr std::string_view kMethod = "log.end";
  using Reply = Done;
  StreamId open;
};

// Asks a node to lead the epoch after `from`, on `copies` if they are given.
struct TakeOverRequest {
  static constexpr std::string_view kMethod = "log.take_over";
  using Reply = Done;
  GroupId group;
  Epoch from;
  std::vector<NodeName> copies;
  double rate = 0;
  bool is_by_hand = false;  // An operator chose the copies.
};

}  // namespace varve
