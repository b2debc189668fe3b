// Tells a running splitter's own edits of its primary from anyone else's.
#pragma once

#include "base/runtime/sync.h"
#include "host/splitter/known_pages.h"
#include "host/splitter/own_count.h"
#include "host/splitter/own_pages.h"

namespace varve::splitter {

class Sentry {
 public:
  struct Reading {
    Traces traces;
    Change change = Change::kNone;  // By others, since the last reading.
    bool is_alarm = false;          // The kernel has reported it, so it is no older than that reading.
    bool was_idle = false;          // No edit of ours since then, so the traces are of others alone.
    bool is_steady = false;         // They show all of our edits, and will not move until the next.
  };

  explicit Sentry(Primary& primary) : primary_(primary) {}

  // Around each batch of edits, one at a time.
  void before_edits(std::span<const Edit> edits);
  void after_edits(bool were_made);

  // Counts of batches. Pass what edits_ended() was before a sync to note_synced() after it.
  uint64_t edits_begun() const { return begun_; }
  uint64_t edits_ended() const { return ended_; }
  void note_synced(uint64_t ended);

  // It is cheap. The first reading finds no change but by an alarm.
  Task<Reading> read_traces();

  KnownPages& pages() { return pages_; }
  const KnownPages& pages() const { return pages_; }
  OwnCount& own_count() { return own_count_; }
  const OwnCount& own_count() const { return own_count_; }
  OwnPages& own_pages() { return own_pages_; }
  const OwnPages& own_pages() const { return own_pages_; }

 private:
  struct Baseline {
    Traces traces;
    uint64_t edits = 0;
  };

  Primary& primary_;
  KnownPages pages_;
  OwnCount own_count_;
  OwnPages own_pages_;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  uint64_t synced_ = 0;
  uint64_t alarms_ = 0;
  std::optional<Baseline> baseline_;  // The last steady reading.
  Semaphore reading_{1};
};

}  // namespace varve::splitter
