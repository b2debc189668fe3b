// When an etcd member may start on what its disk holds.
//
// A member cannot tell its own disk from an old copy, and Raft is unsafe with a member that forgets. So it
// first has the others commit an entry without it: the barrier. A majority that it is no part of then holds
// all that it ever acknowledged, and it is merely a member that lags. choose_etcd_return() goes on from
// there.
//
// Without a quorum there is no barrier, and some must use their disks. choose_etcd_move() picks a bare
// majority, with the freshest logs first: a leader then needs the vote of the freshest, and so has every
// committed entry that any of them has. While a member is silent or frozen, those may all be out of date, so
// no majority may form of disks that lack what the nodes have seen (witness.h). models/etcd_start.pml checks
// both.
#pragma once

#include <vector>

#include "base/util/time.h"
#include "node/etcd/raft_log.h"

namespace varve {

// What a member finds after the barrier.
struct ReturnFacts {
  RaftLogEnd log;
  bool is_member = false;     // The id on its disk is the one that etcd lists at its address.
  bool was_left_out = false;  // Others started without a quorum and without it, and may have reused its term.
  uint64_t term = 0;          // Of the barrier, or later.
  bool may_have_rival = false;  // Another member is neither stopped nor seen to follow the leader.
};

enum class EtcdReturn : uint8_t { kWait, kKeepIdentity, kJoinAsNew };

EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited);

struct EtcdPeerView {
  enum class State : uint8_t { kSilent, kWaiting, kRunning };
  State state = State::kSilent;
  RaftLogEnd log;           // While it is waiting. While it runs, how far it is known to reach at least.
  bool seen_empty = false;  // It has said that its disk is empty, since we began to wait.
  int failed_starts = 0;    // How often it has left, and come back to wait.
  bool answers = false;     // It runs, and has just told its index. If not, it may be starting, or frozen.
  bool is_stopped = false;  // Its machine refuses the connection. If it is only silent, it may be cut off.
  bool operator==(const EtcdPeerView&) const = default;
};

enum class EtcdMove : uint8_t { kWait, kFound, kResume, kWaitForNodes, kWaitForFresher, kWaitForOperator };

// `members` has us at `self`, waiting. `unchanged_for` is how long they have looked like this.
// `seen_by_nodes` has the committed index that each node last saw.
EtcdMove choose_etcd_move(std::vector<EtcdPeerView> members, size_t self, Duration unchanged_for,
                          const std::vector<uint64_t>& seen_by_nodes);

// Its etcd keeps dying on its disk, so it counts as silent.
bool keeps_failing(const EtcdPeerView& member);

}  // namespace varve
