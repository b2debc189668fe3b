#include "node/log/epoch_ends.h"

#include <ranges>

#include "stored/format/doubts.h"

namespace varve {
namespace {

// A node that has missed more epochs may store strays that history has.
constexpr size_t kEndsKept = 32;

// As many older ends are kept for moments that may lack writes, since those date the strays.
std::set<Epoch> older_ends_of_losses(const std::map<Epoch, EpochEnd>& ends, const GroupState& state) {
  const std::vector<Outage> gaps = state.gaps_and_withheld();
  const std::vector<Outage> doubts = doubtful_stretches(state);
  std::set<Epoch> epochs;
  for (const auto& [epoch, end] : ends | std::views::reverse | std::views::drop(kEndsKept)) {
    if (epochs.size() < kEndsKept &&
        (find_outage(gaps, end.time) != nullptr || find_outage(doubts, end.time) != nullptr))
      epochs.insert(epoch);
  }
  return epochs;
}

}  // namespace

void note_end(Placement& next, const Placement& old, EpochEnd end, const GroupState& opened,
              Position released) {
  end.resumed = opened.position;
  end.time = opened.time;
  std::map<Epoch, EpochEnd>& ends = next.ends;
  for (const UnheardCopy& copy : old.unheard) ends.try_emplace(copy.epoch, EpochEnd{copy.released});
  if (old.open.epoch == Epoch{}) {
    for (const LogSpan& inherited : old.closed)
      ends[inherited.epoch] = {released, inherited.end(), end.resumed, end.time};
    // It stands for the other epochs from before an adoption.
    if (old.era > 0) ends[last_epoch(old)] = {.resumed = end.resumed, .time = end.time};
  } else {
    ends[old.open.epoch] = end;
  }
  for (auto& [epoch, earlier] : ends) {
    earlier.shared = std::min(earlier.shared, end.last.position);
    if (earlier.last.position > end.last.position) earlier.last = end.last;
  }
  const std::set<Epoch> of_losses = older_ends_of_losses(ends, opened);
  for (auto oldest = ends.begin(); oldest != ends.end() && ends.size() > kEndsKept + of_losses.size();) {
    const bool is_in_use = oldest->second.last.position == released ||  // See store_notes.h.
                           std::ranges::count(next.closed, oldest->first, &LogSpan::epoch) > 0 ||
                           std::ranges::count(next.unheard, oldest->first, &UnheardCopy::epoch) > 0;
    oldest = is_in_use || of_losses.contains(oldest->first) ? std::next(oldest) : ends.erase(oldest);
  }
}

std::optional<EpochEnd> find_end(const Placement& placement, Epoch epoch) {
  const std::map<Epoch, EpochEnd>& ends = placement.ends;
  if (const auto found = ends.find(epoch); found != ends.end()) return found->second;
  // Releases up to 0.5.0 noted no ends, and had given up whatever their spans lacked.
  const bool is_from_before = epoch > last_epoch({.era = placement.era}) && ends.size() < kEndsKept &&
                              epoch < (ends.empty() ? placement.open.epoch : ends.begin()->first);
  if (!is_from_before) return std::nullopt;
  EpochEnd end{kEveryPosition};
  for (const LogSpan& span : placement.closed) {
    if (span.epoch == epoch) end = {span.last, span.end()};
  }
  return end;
}

// Positions jump after a loss, so they also place the records of an epoch that etcd has forgotten.
Timestamp ended_by(const Placement& placement, Epoch epoch, Position position) {
  Timestamp passed = Timestamp::max();
  for (const auto& [other, end] : placement.ends) {
    if (other == epoch && end.time != Timestamp{}) return end.time;
    if (end.resumed > position) passed = std::min(passed, end.time);
  }
  return passed;
}

TrimRequest make_trim(GroupId group, const Placement& placement, Position released, const NodeName& node) {
  TrimRequest trim{group, released, {{placement.open.epoch, released}}};
  for (const auto& [epoch, end] : placement.ends) trim.through[epoch] = std::min(end.shared, released);
  // One shared record stays, to show how far the stream had come.
  for (const Epoch epoch : placement.unheard_epochs(node)) {
    if (Position& through = trim.through[epoch]; through != Position{}) through = through - 1;
  }
  return trim;
}

}  // namespace varve
