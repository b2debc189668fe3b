// Which times no longer say when a write was made, after the cluster's clock has stepped or was in dispute.
//
// A step, or a restart of every copy, may put the clock wrong, and may mend it. Nothing tells which. So each
// refuses, for good, the times back to every such upset of the last day that it could have mended.
//
// A step back also refuses the times that it went back over. Only those of them become usable again that the
// clock has not shown since, or a minute in 1970 would cost all of history. All that it takes to judge this
// is in the log, so it outlasts restarts and changes of leader.
//
// The store's clock shows longer spells, and those that no step ended. That it differs proves nothing. But if
// the cluster's clock then comes over to it, all since they parted is refused. A step shows which of the two
// has moved. Across a new epoch it takes a host whose clock sided with the store's, and a change of leader
// that could have hidden the step.
#pragma once

#include <span>

#include "stored/format/group_state.h"

namespace varve {

// A smaller step leaves times less exact, but usable.
constexpr Duration kLargeClockStep = 1s;

// Readings of the store's clock may be two seconds apart, so neither verdict comes and goes.
constexpr Duration kAgreesWithStore = 2s;
constexpr Duration kDiffersFromStore = 4s;

// What the clock read just before, and just after.
struct ClockStep {
  Timestamp from;
  Timestamp to;
};

// What a leader knows of the clock when it adds a record.
struct ClockReading {
  Timestamp time;
  std::optional<ClockStep> step;  // A large one since the log's last record.
  bool is_disputed = false;       // The nodes' clocks disagree, and no majority backs any.
  // This node's clocks stood still within each, so what it labelled there may be from any time up to its end.
  std::span<const Outage> standstills;
  std::optional<Duration> store_lead;        // The store's clock less `time`, to within a second.
  std::optional<Timestamp> store_agreed_at;  // When this node last heard that it did not differ.
  std::optional<Timestamp> doubted_from;     // The dispute may reach back this far.
  std::optional<Timestamp> steady_from;      // This node has run since, with no step. Only for a new epoch.
};

// Whether note_clock() may have anything to do.
bool is_clock_news(const GroupState& log, const ClockReading& clock);

// Brings `log.mistimed` up to date for a record at `clock.time`.
void note_clock(GroupState& log, const ClockReading& clock);

// The same for the snapshot that opens an epoch. After a restart of every copy, nobody saw what the clocks
// did.
void note_clock_of_new_epoch(GroupState& log, ClockReading clock, bool after_restart);

}  // namespace varve
