// What splitters and commands ask of a group's log. All but LocateRequest go to its leader, and other
// nodes answer them with kNotLeader.
#pragma once

#include <set>

#include "clients/net/rpc.h"
#include "protocol/clock_sample.h"
#include "stored/format/group.h"
#include "stored/format/group_state.h"

namespace varve {

struct Location {
  GroupInfo group;
  Address leader;               // Empty while there is none.
  std::vector<Address> copies;  // The leader too.
  std::vector<Address> nodes;   // Some of the cluster's nodes, to ask next time.
  Epoch epoch;
  bool leads = false;  // The node that answered is the leader.
};

// What a splitter that has not restarted knows. It lets a restarted node end the log on its own.
struct Testimony {
  VolumeId volume;
  Session session;
  WriteId acknowledged;
};

struct LocateRequest {
  static constexpr std::string_view kMethod = "log.locate";
  using Reply = Location;
  std::string group;
  std::vector<Testimony> testimony;
  Address unreachable;  // A leader that the caller has long been unable to reach.
};

struct LogStatus {
  GroupInfo group;
  NodeName leader;
  std::vector<NodeName> copies;  // The leader too.
  Epoch epoch;
  bool degraded = false;  // Some unshipped record, or the open epoch, has fewer copies than the policy asks.
  GroupState state;       // As of the last committed record.
  Position released;
  uint64_t backlog_bytes = 0;
  std::optional<double> write_limit;  // Bytes a second, while its hosts are being slowed.
  bool is_noted = false;  // If asked `to_read`: no recovery can end the log before `state` without a gap.
  std::optional<Timestamp> unjudged_after;  // Later times await the store's clock, and may yet be refused.
};

// Commits a tick first, which proves that the leader is current and puts `state.time` after the call began.
// With `quick` it answers from memory, and may be stale.
struct LogStatusRequest {
  static constexpr std::string_view kMethod = "log.status";
  using Reply = LogStatus;
  GroupId group;
  bool quick = false;
  bool to_read = false;  // A point will be served from the answer, so it has etcd note the log if it can.
  std::optional<VolumeId> only;  // Leave the other volumes out of the state.
  bool confirmed = false;  // With `quick`: it first makes sure, without a commit, that it has no successor.
};

// Committed records from `from`, as GroupLog::read() gives them.
struct ReadLogRequest {
  static constexpr std::string_view kMethod = "log.read";
  using Reply = std::vector<Record>;
  GroupId group;
  Position from;
  uint64_t max_bytes = 0;
  bool without_writes = false;  // Leave out the payload of each kWrite.
};

struct VolumeView {
  GroupInfo group;
  VolumeId id;  // Zero if the group has no such volume.
  VolumeState state;
  Position position;  // A committed record at which `state` holds.
  Timestamp time;
  Timestamp retired_at;       // When a volume of this name was last retired, if ever.
  uint32_t bypass_needs = 0;  // As in WriteReply.
  uint64_t volumes_in_group = 0;
  std::optional<AwaitedDisk> awaited;   // If it has a part in a change of origin.
  std::vector<std::string> named_with;  // The awaited volumes whose `named_with` is this one.
  bool awaits_disks = false;            // The group awaits some volume,
  bool awaits_other_splitters = false;  // or one that no splitter is known to have been given.
};

// Throws kDenied if the volume belongs to another host.
struct DescribeVolumeRequest {
  static constexpr std::string_view kMethod = "log.describe";
  using Reply = VolumeView;
  GroupId group;
  std::string volume;
  bool needs_etcd = false;  // It fails unless etcd answers, as an attachment after a detach would.
};

// Makes `session` the volume's only writer. Throws kExists unless its session is `replaces` or `session`.
struct AttachRequest {
  static constexpr std::string_view kMethod = "log.attach";
  using Reply = VolumeView;
  GroupId group;
  std::string volume;
  uint64_t size = 0;
  Session session;
  Session replaces;
  uint64_t lineage = 0;  // As in Attach.
  std::optional<WriteId>
      last_write;       // If set, it also throws kExists unless that is the volume's last record.
  Timestamp last_seen;  // The rest is as in Attach.
  uint64_t state_id = 0;
  std::optional<OriginChange> origin_change;
  std::vector<std::string> no_longer_named;
  bool was_not_bypassed = false;
};

// The leader's answer to a volume's frames: see frames.h.
struct WriteReply {
  WriteId saved;      // All up to this one are committed,
  Position position;  // at or before this position, where the volume has no later record.
  Timestamp time;     // The log has passed this time.
  bool doubted = false;
  OverloadPolicy on_overload = OverloadPolicy::kSlow;
  Duration max_stall{};
  double journal_pressure = 0;  // The share in use of the fullest journal. Copying should yield above a half.
  Position released;            // The store has the log up to here.
  bool in_first_copy = false;
  uint64_t write_hash = 0;    // Of the record `saved`: see write_chain.h.
  uint32_t bypass_needs = 0;  // How many volumes the group has, if one splitter has them all. Otherwise zero.

  // A write with a later label must not be acknowledged yet: see bypass_rule.h.
  Timestamp promised_until = Timestamp::max();

  ClockSample clock;  // When it was sent.
};

// Retires the volume or, if `host` is set, lets that host attach it instead.
struct ReassignVolumeRequest {
  static constexpr std::string_view kMethod = "log.reassign";
  using Reply = Done;
  GroupId group;
  std::string volume;
  std::optional<std::string> host;
  Session keeps_serving;  // A retired volume's session that was live, and may go on without protection.

  // What the caller has gone by. If the volume's differ by now, the call throws kExists and changes nothing.
  std::optional<Session> session;
  std::optional<WriteId> last_write;  // Of a splitter that was taken for silent, or stopped.
};

// These two ask whether an administrator has ended the protection of a volume, and left it to this host.
// False means only that there is no such record. Any node answers the first.
struct WasGroupDeletedRequest {
  static constexpr std::string_view kMethod = "log.was_deleted";
  using Reply = bool;
  GroupId group;
  std::string volume;
};

struct WasVolumeRetiredRequest {
  static constexpr std::string_view kMethod = "log.was_retired";
  using Reply = bool;
  GroupId group;
  Session session;
};

// Stops waiting for the splitters on `host` to vouch. Returns the volumes that are now given up.
struct GiveUpRequest {
  static constexpr std::string_view kMethod = "log.give_up";
  using Reply = std::vector<std::string>;
  GroupId group;
  std::string host;
};

// Ends a volume's alert of suspected encryption, and its pin, if it is still the one that was `raised` then.
struct DismissAlertRequest {
  static constexpr std::string_view kMethod = "log.dismiss_alert";
  using Reply = Done;
  GroupId group;
  std::string volume;
  Timestamp raised;
};

// Gives up a record that no disk can read, with the group's later ones: a gap opens. Any node answers.
struct AcceptLossRequest {
  static constexpr std::string_view kMethod = "log.accept_loss";
  using Reply = Done;
  GroupId group;
  Position record;
};

// Moves the log to these nodes while hosts write. The first becomes the leader.
struct MoveLogRequest {
  static constexpr std::string_view kMethod = "log.move";
  using Reply = Done;
  GroupId group;
  std::vector<NodeName> copies;
};

}  // namespace varve
