#include "host/splitter/sentry.h"

namespace varve::splitter {

void Sentry::before_edits(std::span<const Edit> edits) {
  own_count_.before_edits(edits, ++begun_, primary_.size());
  own_pages_.before_edits(edits);
  pages_.before_edits(edits);
}

void Sentry::after_edits(bool were_made) {
  ++ended_;
  own_count_.after_edits();
  own_pages_.after_edits();
  pages_.after_edits(were_made);
}

void Sentry::note_synced(uint64_t ended) {
  synced_ = std::max(synced_, ended);
  own_count_.note_synced(synced_);
}

Task<Sentry::Reading> Sentry::read_traces() {
  const auto turn = co_await reading_.acquire();
  const uint64_t ended = ended_;
  const uint64_t synced = synced_;
  own_count_.before_reading();
  Reading reading{co_await primary_.traces()};
  const Traces& traces = reading.traces;
  own_count_.after_reading(traces);
  // A file's time moves with each edit, but a device counts one only when it leaves the cache.
  reading.is_steady = begun_ == (traces.modified ? ended : synced);
  reading.was_idle = baseline_ && baseline_->edits == begun_;
  if (reading.was_idle) {
    const Traces& before = baseline_->traces;
    reading.change = change_between(before, traces);
    if (!traces.modified && (traces.counter.empty() || before.counter != traces.counter))
      reading.change = Change::kNone;  // Nothing counts, which is no news.
  }
  reading.is_alarm = std::exchange(alarms_, traces.alarms) != traces.alarms;
  if (reading.is_alarm) reading.change = Change::kWritten;
  if (reading.is_steady) baseline_ = {traces, begun_};
  co_return reading;
}

}  // namespace varve::splitter
