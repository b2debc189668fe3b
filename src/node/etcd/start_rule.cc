#include "node/etcd/start_rule.h"

#include <algorithm>
#include <tuple>

namespace varve {
namespace {

using State = EtcdPeerView::State;

// A silent member may be about to start, with the freshest disk.
constexpr Duration kWaitForSilent = 5s;

EtcdMove choose_among(const std::vector<EtcdPeerView>& members, size_t self, Duration unchanged_for) {
  if (std::ranges::all_of(members, &EtcdPeerView::seen_empty)) return EtcdMove::kFound;
  const EtcdPeerView& own = members[self];
  if (own.log.empty()) return EtcdMove::kWait;

  size_t staler = 0;
  bool one_knows_no_more = false;
  for (size_t other = 0; other < members.size(); ++other) {
    const EtcdPeerView& member = members[other];
    if (member.state != State::kWaiting) continue;
    // Of equal disks, the first in the list counts as the fresher.
    if (std::tie(member.log, member.ballot, self) >= std::tie(own.log, own.ballot, other)) continue;
    ++staler;
    if (member.ballot <= own.ballot) one_knows_no_more = true;
  }
  const size_t spare = (members.size() - 1) / 2;
  // A candidate that has run on may hold the vote of one that stays out, and need only one that we forgot.
  const bool may_have_rival = spare > 1 && !std::ranges::all_of(members, &EtcdPeerView::seen_waiting);
  // A bare majority goes first. Its leader needs the vote of the freshest, however many disks are old.
  if (staler >= spare && (one_knows_no_more || !may_have_rival)) return EtcdMove::kResume;

  const size_t silent = std::ranges::count(members, State::kSilent, &EtcdPeerView::state);
  if (unchanged_for < kWaitForSilent || silent > spare) return EtcdMove::kWait;
  return one_knows_no_more ? EtcdMove::kResume : EtcdMove::kWaitForOperator;
}

// Only the last voter that waits, or such a member itself, goes by that word. Two that waited could have
// older lists on their disks than those that run, and make a majority by those.
bool counts(const std::vector<EtcdPeerView>& members, size_t self, size_t other, Duration unchanged_for) {
  if (members[other].is_voter) return true;
  if (unchanged_for < kWaitForSilent) return false;  // One that has just started is still replaying its log.
  bool is_named = false;
  for (size_t index = 0; index < members.size(); ++index) {
    const EtcdPeerView& voter = members[index];
    if (index == self || !voter.is_voter || (other == self && voter.state != State::kRunning)) continue;
    if (voter.state != State::kRunning || !voter.in_raft.contains(other)) return false;
    is_named = true;
  }
  return is_named;
}

}  // namespace

// A paused leader or candidate may hold a vote that has been forgotten, and use this member before it has
// caught up. With three members the barrier leaves no such rival.
EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited) {
  if (facts.log.empty() || !facts.is_member || facts.log.term > facts.term) return EtcdReturn::kJoinAsNew;
  if (!facts.may_have_rival) return EtcdReturn::kKeepIdentity;
  return waited < kWaitForSilent ? EtcdReturn::kWait : EtcdReturn::kJoinAsNew;
}

EtcdMove choose_etcd_move(const std::vector<EtcdPeerView>& members, size_t self, Duration unchanged_for) {
  if (!counts(members, self, self, unchanged_for)) return EtcdMove::kWait;
  std::vector<EtcdPeerView> counted;
  size_t place = 0;
  for (size_t other = 0; other < members.size(); ++other) {
    if (other == self) place = counted.size();
    if (counts(members, self, other, unchanged_for)) counted.push_back(members[other]);
  }
  return choose_among(counted, place, unchanged_for);
}

}  // namespace varve
