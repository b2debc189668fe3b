#include "node/log/lost_labels.h"

#include "stored/format/clock_readings.h"

namespace varve {

// A leader that was paused with its host labels too early until a copy answers. So a write that it left in
// flight was sent at some time from its label to `recovered`. If a copy stored it, the error is at most the
// allowance, and is harmless once the write has been in flight for as long again.
void doubt_labels(GroupState& state, const LogEnd& end, Timestamp recovered) {
  for (const auto& [position, label] : end.in_flight) {
    if (position > end.witnessed || recovered - label < 2 * kLongestAllowance)
      return leave_unconfirmed(state, label - 1ns, recovered);
  }
}

// Copies that are paused together confirm each other's labels, until their leader next reads the other nodes.
// If it was lost first, a copy that still runs finds out instead. If none does, nobody can.
Task<std::optional<Timestamp>> find_unconfirmed(LogContext& context, const LogEnd& end, size_t copies) {
  if (context.are_most_nodes(copies)) co_return std::nullopt;
  Timestamp written;
  for (const auto& [id, volume] : end.tail.committed.volumes) written = std::max(written, volume.written_at);
  for (const Record& record : end.tail.records) {
    if (record.changes_content()) written = record.time;
  }
  if (written == Timestamp{}) co_return std::nullopt;
  std::optional<Timestamp> since = end.tail.committed.time - context.clock.time_to_notice();
  const UnconfirmedSinceRequest request{std::max(written, *since)};
  since = std::min(*since, end.tail.committed.borne_out_until.value_or(*since));
  try {
    if (end.survivor == context.self) {
      since = co_await with_timeout(2s, "reading the clocks", context.clock.unconfirmed_since(request.label));
    } else if (end.survivor) {
      since = co_await context.call(*end.survivor, request, 2s, Lane::kControl);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): then it is lost too.
  }
  co_return since < written ? since : std::nullopt;
}

}  // namespace varve
