#include "node/etcd/start_rule.h"

#include <algorithm>

namespace varve {

// A silent member may be about to start, with the freshest disk.
constexpr Duration kWaitForSilent = 5s;
// A member that seems to run may be frozen, and then the majority that it is counted in never forms.
constexpr Duration kWaitForQuorum = 15s;

// One may share its machine, and so its old disk, with a member.
constexpr size_t kLeastWitnesses = 2;

// A disk from before the leader's term may have forgotten that term, and its vote in it. A rival that is
// still leader or candidate of such a term could use that. With three members the barrier leaves no rival.
EtcdReturn choose_etcd_return(const ReturnFacts& facts, Duration waited) {
  if (facts.log.empty() || !facts.is_member || facts.was_left_out || facts.log.term > facts.term)
    return EtcdReturn::kJoinAsNew;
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

  // Of those that wait, only the ones before us start.
  size_t fresher = 0;
  size_t current = 0;  // Disks that have all that the nodes have seen.
  size_t behind = 0;   // Members that may lack some of it, and may run.
  bool current_has_run_on = false;
  const uint64_t seen = seen_by_nodes.empty() ? 0 : std::ranges::max(seen_by_nodes);
  for (size_t other = 0; other < members.size(); ++other) {
    const EtcdPeerView& member = members[other];
    const bool waits = member.state == State::kWaiting && other != self;
    if (waits && (member.log < own || (member.log == own && other > self))) continue;
    if (waits) ++fresher;
    if (member.is_stopped) continue;
    ++(member.log.index >= seen ? current : behind);
    if (member.answers && member.log.index >= seen) current_has_run_on = true;
  }
  const bool replaces_frozen = running + fresher >= majority;
  if (replaces_frozen && (fresher > 0 || unchanged_for <= kWaitForQuorum)) return EtcdMove::kWait;
  if (silent == 0 && !replaces_frozen) return EtcdMove::kResume;

  if (current == 0) return EtcdMove::kWaitForFresher;
  if (seen_by_nodes.size() < kLeastWitnesses) return EtcdMove::kWaitForNodes;
  // While we were behind, the others committed what no node has noted yet, and one disk may have lost that.
  const bool is_covered = behind < majority && (current_has_run_on || current >= 2);
  return own.index >= seen || is_covered ? EtcdMove::kResume : EtcdMove::kWaitForOperator;
}

}  // namespace varve
