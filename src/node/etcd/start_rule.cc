#include "node/etcd/start_rule.h"

#include <algorithm>
#include <tuple>
#include <utility>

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

// The voters, and those of the others whose bit in `chosen` is set.
struct Lineup {
  Lineup(const std::vector<EtcdPeerView>& listed, size_t listed_self, uint32_t chosen) {
    for (size_t index = 0; index < listed.size(); ++index) {
      bool is_in = listed[index].is_voter || index == listed_self;
      if (!is_in) is_in = (std::exchange(chosen, chosen >> 1) & 1) != 0;
      if (index == listed_self) self = members.size();
      if (is_in) members.push_back(listed[index]);
    }
  }

  std::vector<EtcdPeerView> members;
  size_t self = 0;
};

}  // namespace

// A paused leader or candidate may hold a vote that has been forgotten, and use this member before it has
// caught up. With three members the barrier leaves no such rival.
EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited) {
  if (facts.log.empty() || !facts.is_member || facts.log.term > facts.term) return EtcdReturn::kJoinAsNew;
  if (!facts.may_have_rival) return EtcdReturn::kKeepIdentity;
  return waited < kWaitForSilent ? EtcdReturn::kWait : EtcdReturn::kJoinAsNew;
}

EtcdMove choose_etcd_move(const std::vector<EtcdPeerView>& members, size_t self, Duration unchanged_for) {
  const EtcdPeerView& own = members[self];
  if (own.is_voter) {
    const Lineup voters(members, self, 0);
    const EtcdMove move = choose_among(voters.members, voters.self, unchanged_for);
    if (move != EtcdMove::kResume) return move;
  } else if (own.log.empty() || unchanged_for < kWaitForSilent ||
             std::ranges::count(members, State::kRunning, &EtcdPeerView::state) == 0) {
    return EtcdMove::kWait;  // It starts only for a quorum that the voters have failed to make.
  }
  const auto unsure = std::ranges::count(members, false, &EtcdPeerView::is_voter) - (own.is_voter ? 0 : 1);
  bool is_safe = !own.has_unlisted_member;
  for (uint32_t chosen = 0; is_safe && chosen < (1U << unsure); ++chosen) {
    const Lineup lineup(members, self, chosen);
    is_safe = lineup.members.size() % 2 == 0 ||
              choose_among(lineup.members, lineup.self, unchanged_for) == EtcdMove::kResume;
  }
  if (is_safe) return EtcdMove::kResume;
  return unchanged_for < kWaitForSilent ? EtcdMove::kWait : EtcdMove::kWaitForOperator;
}

}  // namespace varve
