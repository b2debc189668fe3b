// Tells a running splitter's own edits of its primary from anyone else's.
#pragma once

#include "base/runtime/sync.h"
#include "host/splitter/known_pages.h"

namespace varve::splitter {

class Sentry {
 public:
  struct Reading {
    Traces traces;
    Change change = Change::kNone;  // By others, since the last reading.
    bool is_alarm = false;          // The kernel has reported it, so it is no older than that reading.
    bool was_idle = false;          // No edit of ours since then, so the traces are of others alone.
  };

  explicit Sentry(Primary& primary) : primary_(primary) {}

  // As KnownPages'.
  void before_edits(std::span<const Edit> edits);
  void after_edits(std::span<const Edit> edits, bool were_made);

  // It is cheap. The first reading finds no change but by an alarm.
  Task<Reading> read_traces();

  KnownPages& pages() { return pages_; }
  const KnownPages& pages() const { return pages_; }

 private:
  struct Baseline {
    Traces traces;
    uint64_t edits = 0;
  };

  Primary& primary_;
  KnownPages pages_;
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  uint64_t alarms_ = 0;
  std::optional<Baseline> baseline_;  // The last steady reading.
  Semaphore reading_{1};
};

}  // namespace varve::splitter
