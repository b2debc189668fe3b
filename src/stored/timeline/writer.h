// Makes a group's next Timeline from its last.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/runtime/sync.h"
#include "stored/format/recipe.h"
#include "stored/timeline/retention.h"

namespace varve {

// One for each node. It bounds the memory that all its writers use in the background.
struct TimelineBudget {
  // A span is closed once it has this many segments, or this weight.
  size_t span_segments = 48;
  uint64_t span_weight = 256 * kKiB;
  size_t block_entries = 1024;

  // An open span grows while it has lost an object. From here on, a checkpoint does not wait for the unknown
  // ranges to be written again, or for the object to come back.
  bool is_overlong(const Span& open) const {
    return open.segments.size() >= 4 * span_segments || open.base.layers.size() >= 64;
  }

  Semaphore checkpoints{600 * kKiB};  // Counts extents, as does the next.
  Semaphore small_merges{600 * kKiB};
  Semaphore large_merges{1};
};

// All that extend() needs of a record. A write no longer holds its data. Any thread may call it.
Record slim(Record record);

// A call stores the objects that its result names, and changes nothing that any other timeline names. So a
// result may be dropped, and a call may be repeated, or made on a result that is not committed yet. The
// writer keeps no history in memory: it makes checkpoints in the background, and a later call adopts them.
// One call at a time.
class TimelineWriter {
 public:
  TimelineWriter(Bucket bucket, std::function<ObjectId()> next_id, TimelineBudget& budget);
  ~TimelineWriter();

  // Adds `records`, of all kinds, which follow `before`, the state at `timeline.end`. `recipes` has one
  // for each kWrite among them, in order; their packs need not be stored yet.
  // Records that change no volume cost no request.
  Task<Timeline> extend(Timeline timeline, const GroupState& before, std::span<const Record> records,
                        std::span<const Recipe> recipes);

  // Keeps only the moments that both `timeline` and `keep` retain, and the fallbacks that those need.
  Task<Timeline> thin(Timeline timeline, Retention keep);

  // The first id drawn by background work that the next call may adopt. It and later ones are no orphans,
  // so ask before that call, and hold the answer until its result is committed or dropped.
  std::optional<ObjectId> first_pending() const;

 private:
  class Work;
  std::unique_ptr<Work> work_;
};

}  // namespace varve
