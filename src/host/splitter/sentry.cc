#include "host/splitter/sentry.h"

namespace varve::splitter {

void Sentry::before_edits(std::span<const Edit> edits) {
  ++begun_;
  pages_.before_edits(edits);
}

void Sentry::after_edits(std::span<const Edit> edits, bool were_made) {
  ++ended_;
  pages_.after_edits(edits, were_made);
}

Task<Sentry::Reading> Sentry::read_traces() {
  const auto turn = co_await reading_.acquire();
  const uint64_t ended = ended_;
  Reading reading{co_await primary_.traces()};
  const Traces& traces = reading.traces;
  const bool is_steady = begun_ == ended;
  reading.was_idle = baseline_ && baseline_->edits == begun_;
  if (reading.was_idle) {
    const Traces& before = baseline_->traces;
    reading.change = change_between(before, traces);
    if (!traces.modified && (traces.counter.empty() || before.counter != traces.counter))
      reading.change = Change::kNone;  // Nothing counts, which is no news.
  }
  reading.is_alarm = std::exchange(alarms_, traces.alarms) != traces.alarms;
  if (reading.is_alarm) reading.change = Change::kWritten;
  if (is_steady) baseline_ = {traces, begun_};
  co_return reading;
}

}  // namespace varve::splitter
