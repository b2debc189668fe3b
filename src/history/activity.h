// How much each volume was written over time, and when one began to fill with what looks encrypted.
#pragma once

#include "history/source.h"

namespace varve {

struct Suspicion {
  Timestamp last_before;  // The last point before the first such write.
  uint64_t bytes = 0;     // By which they then outnumbered the others.
  std::string point;      // As commands take it. Empty if no point is left from before.
};

struct VolumeActivity {
  std::string name;
  std::vector<Activity> steps;
  std::vector<Suspicion> suspicions;
};

struct GroupActivity {
  Timestamp from;  // Where the first step begins.
  Timestamp to;    // The end of what has been shipped.
  Duration step{};
  std::map<VolumeId, VolumeActivity> volumes;
};

constexpr size_t kMostActivitySteps = 10'000;

// Covers what is shipped and not thinned, from `since` on. Without a `step` it chooses a round one.
// Suspicions follow the rule of stored/format/encryption_watch.h.
Task<GroupActivity> read_activity(Source& source, Timestamp since, std::optional<Duration> step);

}  // namespace varve
