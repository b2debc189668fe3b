// When an etcd member may start on what its disk holds.
//
// A member cannot tell its own disk from an old copy, and Raft is unsafe with a member that forgets. So it
// first has the others commit an entry without it: the barrier. A majority that it is no part of then holds
// all that it ever acknowledged, and it is merely a member that lags. choose_etcd_return() goes on from
// there.
//
// Without a quorum there is no barrier, and some must use their disks. choose_etcd_move() starts a member
// only while another, which knows no more than it, stays out. A majority knew of each commit and each
// election, and one disk may have forgotten it. So those that do not know make a majority only all together,
// and the stalest of them never starts before the barrier. models/etcd_start.pml checks both rules.
//
// The one that stays out must have a vote. Varve's list cannot change in one step with Raft's, so it names as
// voters only those that Raft surely has. Raft may have any of those that are invited or leaving, so a start
// must be safe with each choice of them. An even number always is: any two of their majorities share two.
#pragma once

#include <vector>

#include "base/util/time.h"
#include "node/etcd/raft_log.h"

namespace varve {

// What a member finds after the barrier.
struct ReturnFacts {
  RaftLogEnd log;
  bool is_member = false;       // The id on its disk is the one that etcd lists at its address.
  uint64_t term = 0;            // Of the barrier, or later.
  bool may_have_rival = false;  // Another member has been seen neither to wait nor to follow the leader.
};

enum class EtcdReturn : uint8_t { kWait, kKeepIdentity, kJoinAsNew };

EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited);

struct EtcdPeerView {
  enum class State : uint8_t { kSilent, kWaiting, kRunning };
  State state = State::kSilent;
  RaftLogEnd log;  // While it is waiting.
  RaftBallot ballot;
  bool seen_empty = false;    // It has said that its disk is empty, since we began to wait.
  bool seen_waiting = false;  // At any time since then.
  bool is_voter = true;       // Otherwise it is invited or leaving.
  bool has_unlisted_member =
      false;  // Only of ourselves: the log has added one, and the list is too old for it.
  bool operator==(const EtcdPeerView&) const = default;
};

enum class EtcdMove : uint8_t { kWait, kFound, kResume, kWaitForOperator };

// `members` has us at `self`, waiting. `unchanged_for` is how long they have looked like this.
EtcdMove choose_etcd_move(const std::vector<EtcdPeerView>& members, size_t self, Duration unchanged_for);

}  // namespace varve
