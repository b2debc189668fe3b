// Which times say when a write was made. The log keeps what the clocks read, and readers judge that. So later
// readings can lift a refusal, and the store alone gives the same answer. See docs/design/time.md.
#pragma once

#include "stored/format/group_state.h"

namespace varve {

// A time is served only if the clocks place it this well.
constexpr Duration kTimeTolerance = 3ms;

// The store's clock and the hosts' cannot tell two times apart that are closer than this.
constexpr Duration kStoreResolution = 2s;
constexpr Duration kHostResolution = 500ms;

// Whether the outside clocks decide a dispute for this lead, against that one. It takes the store: a host may
// share a machine with the node that is wrong, so its clock can only object.
bool decide_for(const OutsideLeads& outside, Duration lead, Duration other);

// The times that name no position. They hold points, but only a bookmark, a position or `latest` names those.
// In order, and disjoint.
std::vector<Outage> unplaced_times(const GroupState& log);

// If only a small difference between the nodes' clocks leaves `time` unplaced: how far a label may be off.
std::optional<Duration> skew_at(const GroupState& log, Timestamp time);

// The times whose labels no independent clock has borne out. They are refused too. In order, and disjoint.
std::vector<Outage> unconfirmed_times(const GroupState& log);

// Nothing can bear out the labels between these two any more.
void leave_unconfirmed(GroupState& log, Timestamp from, Timestamp to);

// Where the log's last leaders ended, once the process `life` leads it.
std::vector<LastLabel> labels_before(const GroupState& log, uint64_t life);

// Appends `reading`, and drops those that no longer tell anything.
void add_reading(GroupState& log, ClockReading reading);

// One node labelled both, and its time ran evenly from the one to the other.
bool runs_on(const ClockReading& earlier, const ClockReading& later);

// The clocks have stepped back, so the log's time measures no silence until they have caught up.
bool time_stands_still(const GroupState& log);

// The log's time before the first step back since `since`, or nothing.
std::optional<Timestamp> first_step_back(const GroupState& log, Timestamp since);

}  // namespace varve
