// Seals a log's open epoch, and decides where it ends.
//
//   Who answers the seal                              The end                  Doubt
//   all copies, believable; one has not restarted     the furthest             none
//   not all of them, but one that has not restarted   the furthest             see unheard_copies.h
//   all copies, restarted; two or more believable     the furthest             slight
//   all copies, restarted, wiped or removed           the furthest             strong
//   this node, restarted, and every splitter agrees   the furthest             none
//   anything else                                     not known yet: wait
//
// A machine can go back to a snapshot with its memory, and a leader then puts other records at the same
// positions. So a copy that is short of etcd's note counts as restarted, and one whose hashes differ from
// that note's, or from a follower's, counts as wiped.
#pragma once

#include "node/log/context.h"
#include "protocol/log_messages.h"

namespace varve {

struct LogEnd {
  LogTail tail;
  bool from_disks = false;  // No copy was live, so records past the end may have been committed.
  Doubt doubt = Doubt::kNone;
  size_t believable = 0;   // Copies that answered with their own sound journal.
  bool cut_short = false;  // A later record is known to have existed, and every copy is damaged or gone.
  Timestamp served_until;  // No later record may have a time before it.
  Position noted;          // Nor a position up to this.

  // Set if no journal reaches etcd's note, so nothing shows that the records after this time are the log's.
  std::optional<Timestamp> verified_until;

  // If a live copy gave the end: the others that gave no believable answer.
  std::vector<UnheardCopy> unheard;

  // What the end was compared with, if the epoch's leader may yet note more.
  std::optional<Versioned<LogNote>> rests_on;

  // The labels of the last writes, which their leader is not known to have confirmed.
  std::map<Position, Timestamp> in_flight;
  Position witnessed;        // Another copy than the leader's took the records up to here from that leader.
  Timestamp harmless_after;  // The latest that such a copy has named: see SealReply.
  bool is_leader_live = false;
  std::map<NodeName, HeardClock> clocks;  // Of the copies that answered.
  std::optional<NodeName> survivor;       // A copy that has not restarted. This node, if it is one.
};

// What splitters have told this process, by host and volume. Only a volume's own host is believed.
using Testimonies = std::map<std::string, std::map<VolumeId, Testimony>>;

// What is known of the open epoch before it is sealed.
struct Foreknowledge {
  Versioned<LogNote> note;
  std::optional<LogTail> own;  // If this node has led it until now.
  Testimonies testimonies;
};

// A splitter may then attach without a word to etcd, so a log that ends here may lack acknowledged writes.
inline bool may_have_a_splitter(const VolumeState& volume) { return volume.attached || volume.is_replaced; }

// Throws kUnavailable if the end cannot be known yet.
Task<LogEnd> find_log_end(LogContext& context, GroupId group, const Placement& placement,
                          const GroupState& released, Foreknowledge known);

// The state after the tail.
GroupState state_at_end(const LogTail& tail);

}  // namespace varve
