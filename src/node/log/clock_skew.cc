// The part of ClusterClock that tells skew from faults. Time services leave clocks some milliseconds apart,
// and slew them. So a clock that is near the cluster's time counts as showing it, unless it is seen to step,
// or its monotonic clock to part from ours. Such a change counts in full, from where that clock stood before.
#include <algorithm>
#include <ranges>

#include "node/log/cluster_clock.h"
#include "node/log/middle_clock.h"
#include "stored/format/clock_readings.h"

namespace varve {
namespace {

// Two monotonic clocks part by less than one part in this many, even while they are slewed.
constexpr int kSlewBound = 1000;

// So the log is never ahead of the clock by enough to cost a time.
constexpr Duration kLongestMoveBack = 2ms;

// A small change that most nodes have not shared for this long is that clock's skew.
constexpr Duration kChangeCounts = 1min;

}  // namespace

// The bounds of all earlier round trips count, so that a slow answer hides no change from the next.
void ClusterClock::Peer::follow(const Peer& before) {
  const Duration drift = (read_at - before.read_at) / kSlewBound;
  const LeadBounds both{std::max(steady.least, before.steady.least - drift),
                        std::min(steady.most, before.steady.most + drift)};
  if (both.least <= both.most) steady = both;
  const bool has_changed =
      std::max(both.least - both.most, abs(over_steady - before.over_steady)) > kTimeTolerance;
  changed_at = has_changed ? read_at : before.changed_at;
  skew = before.skew;
}

ClusterClock::Peer ClusterClock::Peer::without_skew(Duration time) const {
  const Duration lead = offset - time;
  Duration discount = abs(lead) <= kOrdinarySkew ? lead : 0s;
  if (changed_at) {
    const bool is_back = possible.least <= time + skew && time + skew <= possible.most;
    discount = is_back ? lead : abs(lead) <= kTimeTolerance ? 0s : skew;
  }
  Peer peer = *this;
  peer.offset -= discount;
  peer.possible = {possible.least - discount, possible.most - discount};
  return peer;
}

// The time follows the middle of the clocks as far as most of them prove, which is no step.
void ClusterClock::follow_skew(Round& round, size_t listed) {
  // A change that one clock proves is no skew in another, which has restarted or was long unheard.
  for (const auto& [node, read] : round) {
    const Duration change = read.offset - offset_;
    if (!read.changed_at || abs(change) <= kTimeTolerance || abs(change) > 2 * kOrdinarySkew) continue;
    for (const NodeName& other : round | std::views::keys) {
      Peer& peer = peers_.at(other);
      const Duration before = offset_ + peer.skew;
      const LeadBounds moved{peer.possible.least - before, peer.possible.most - before};
      if (!peer.changed_at && rules_out(moved, 0s) && !rules_out(moved, change)) peer.changed_at = now();
    }
  }
  std::vector<Duration> leads;
  std::vector<LeadBounds> clocks;
  for (const auto& [node, read] : round) {
    if (read.is_undecided) return;
    const Peer& peer = peers_.at(node);
    const auto [least, most] = peer.changed_at ? LeadBounds{offset_, offset_} : peer.possible;
    clocks.push_back({least - offset_, most - offset_});
    leads.push_back(std::clamp(offset_, least, most) - offset_);
  }
  leads.resize(has_time_ ? listed : leads.size());
  clocks.resize(leads.size());
  const auto [lower, upper] = medians_of(leads);
  const Duration middle = nearest_that_most_allow(std::clamp<Duration>(0s, lower, upper), leads, clocks);
  if (has_time_ && abs(middle) <= kOrdinarySkew)
    offset_ += std::max(middle, -std::max(kLongestMoveBack, margin_));
  for (auto& [node, read] : round)
    read = peers_.at(node).without_skew(has_time_ ? offset_ : offset_ + middle);
}

// After the round's verdict.
void ClusterClock::note_skews(const Round& round, bool is_borne_out) {
  for (const auto& [node, read] : round) {
    Peer& peer = peers_.at(node);
    const bool agrees = !read.is_undecided && abs(read.offset - offset_) <= kTimeTolerance + margin_;
    if (agrees || (is_borne_out && peer.changed_at && now() - *peer.changed_at > kChangeCounts))
      peer.changed_at.reset();
    if (!peer.changed_at)
      peer.skew = abs(peer.offset - offset_) <= kOrdinarySkew ? peer.offset - offset_ : 0s;
  }
}

Duration ClusterClock::widest_skew() const {
  Duration widest{};
  for (const Peer& peer : peers_ | std::views::values) widest = std::max(widest, abs(peer.skew));
  return widest;
}

}  // namespace varve
