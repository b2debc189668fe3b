#include "node/etcd/start_rule.h"

#include <algorithm>

namespace varve {

// A silent member may be about to start, with the freshest disk.
constexpr Duration kWaitForSilent = 5s;
// A member that seems to run may be frozen, and then the majority that it is counted in never forms.
constexpr Duration kWaitForQuorum = 15s;

// One may share its machine, and so its old disk, with a member.
constexpr size_t kLeastWitnesses = 2;

namespace {

uint64_t furthest_of(const std::vector<EtcdPeerView>& members) {
  uint64_t furthest = 0;
  for (const EtcdPeerView& member : members) furthest = std::max(furthest, member.log.index);
  return furthest;
}

// How far the running members reach at least, whichever of those that do not answer is the frozen one.
uint64_t reach_without_frozen(std::vector<EtcdPeerView> members) {
  std::erase_if(members, [](const EtcdPeerView& one) { return one.state != EtcdPeerView::State::kRunning; });
  uint64_t least = UINT64_MAX;
  for (const EtcdPeerView& member : members) least = std::min(least, member.log.index);
  std::erase_if(members, [](const EtcdPeerView& one) { return !one.answers; });
  return std::max(least, furthest_of(members));
}

}  // namespace

// A disk from before the leader's term may have forgotten that term, and its vote in it. A rival that is
// still leader or candidate of such a term could use that. With three members the barrier leaves no rival.
EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited) {
  if (facts.log.empty() || !facts.is_member || facts.log.term > facts.term) return EtcdReturn::kJoinAsNew;
  if (facts.log.term == facts.term || !facts.may_have_rival) return EtcdReturn::kKeepIdentity;
  return waited < kWaitForSilent ? EtcdReturn::kWait : EtcdReturn::kJoinAsNew;
}

bool keeps_failing(const EtcdPeerView& member) { return member.failed_starts >= 2; }

EtcdMove choose_etcd_move(std::vector<EtcdPeerView> members, size_t self, Duration unchanged_for,
                          const std::vector<uint64_t>& seen_by_nodes) {
  using State = EtcdPeerView::State;
  if (std::ranges::all_of(members, &EtcdPeerView::seen_empty)) return EtcdMove::kFound;
  const RaftLogEnd& own = members[self].log;
  if (own.empty()) return EtcdMove::kWait;

  // Not if it takes that one to make a majority: it may only have been restarted.
  const auto is_sound = [](const EtcdPeerView& member) {
    return member.state != State::kSilent && !keeps_failing(member);
  };
  if (static_cast<size_t>(std::ranges::count_if(members, is_sound)) > members.size() / 2)
    std::ranges::replace_if(members, keeps_failing, EtcdPeerView{});

  const size_t majority = members.size() / 2 + 1;
  const size_t silent = std::ranges::count(members, State::kSilent, &EtcdPeerView::state);
  const size_t running = std::ranges::count(members, State::kRunning, &EtcdPeerView::state);
  if (members.size() - silent < majority) return EtcdMove::kWait;
  if (silent > 0 && unchanged_for < kWaitForSilent) return EtcdMove::kWait;

  size_t fresher = 0;
  for (size_t other = 0; other < members.size(); ++other) {
    const RaftLogEnd& log = members[other].log;
    if (members[other].state == State::kWaiting && (log > own || (log == own && other < self))) ++fresher;
  }
  const bool replaces_frozen = running + fresher >= majority;
  if (replaces_frozen && (fresher > 0 || unchanged_for <= kWaitForQuorum)) return EtcdMove::kWait;
  if (silent == 0 && !replaces_frozen) return EtcdMove::kResume;

  const uint64_t furthest =
      replaces_frozen ? std::max(own.index, reach_without_frozen(members)) : furthest_of(members);
  if (std::ranges::any_of(seen_by_nodes, [&](uint64_t seen) { return seen > furthest; }))
    return EtcdMove::kWaitForFresher;
  return seen_by_nodes.size() < kLeastWitnesses ? EtcdMove::kWaitForNodes : EtcdMove::kResume;
}

}  // namespace varve
