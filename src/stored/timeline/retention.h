// Which moments of a timeline can still be opened, and which should be.
#pragma once

#include "stored/format/bucket.h"
#include "stored/format/group.h"
#include "stored/format/group_state.h"
#include "stored/timeline/timeline.h"

namespace varve {

struct Retention {
  Timestamp all_since;            // Every moment from here on,
  std::vector<Timestamp> points;  // and these earlier ones, in order.

  bool keeps(Timestamp time) const;
  bool operator==(const Retention&) const = default;
};

Task<Retention> load_retention(Bucket bucket, Timeline timeline);

// A bookmark or `latest` may name a moment that the clocks cannot place, but a time may not.
enum class Naming : uint8_t { kAny, kByTime };

// The nearest moments that are both retained and restorable: at or before `time`, and at or after it.
std::optional<Timestamp> point_at_or_before(Timestamp time, const GroupState& state, const Retention& kept,
                                            Naming naming = Naming::kAny);
std::optional<Timestamp> point_at_or_after(Timestamp time, const GroupState& state, const Retention& kept,
                                           Naming naming = Naming::kAny);

// What is left of `kept` at `now`: all of the last `keep_all`, the first point in each period of each tier
// or by the calendar the last, those of `pinned` that it still has, and always the newest point and the last
// proven one. `state` is the shipped one. A period whose point is `spoiled` by damage keeps a whole one too.
Retention plan_retention(const GroupPolicy& policy, const GroupState& state, const Retention& kept,
                         Timestamp now, const std::vector<Timestamp>& pinned,
                         std::span<const Outage> spoiled = {}, const Calendar& calendar = {});

// Those of the sorted `moments` that are the first retained one in a period of a tier, or by the calendar the
// last, while it is kept.
std::vector<Timestamp> one_of_each_period(const std::vector<Timestamp>& moments, const GroupPolicy& policy,
                                          const GroupState& state, const Retention& kept, Timestamp now,
                                          const Calendar& calendar = {});

// Adds what the log pins: the targets of unfinished rollbacks, and the last clean moments of volumes that
// are, or may soon be, suspected of being encrypted. Give it the end of the log, and after reading the other
// pins: a command's own pin may go as soon as its rollback is committed.
std::vector<Timestamp> with_pins_of_log(std::vector<Timestamp> pinned, const GroupState& newest);

}  // namespace varve
