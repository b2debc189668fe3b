#include "history/older_bypass.h"

#include "history/last_change.h"
#include "stored/format/bypass_rule.h"
#include "stored/timeline/retention.h"

namespace varve {
namespace {

// The last moment that a silence around `time` would reach.
Timestamp end_of_silence(const GroupState& state, const Outage& stretch, Timestamp time) {
  Timestamp end = stretch.to ? *stretch.to - 1ns : state.time;
  const auto gap = std::ranges::lower_bound(state.gaps, time, {}, &Outage::from);
  if (gap != state.gaps.end()) end = std::min(end, gap->from);
  for (const auto& [name, retired] : state.retired) {
    if (retired >= time) end = std::min(end, retired);
  }
  return end;
}

}  // namespace

const Outage* find_older_suspect(const GroupState& state, Timestamp time) {
  return find_outage(state.older_suspect ? *state.older_suspect : state.suspect, time);
}

Task<std::optional<Outage>> find_older_silence(Source& source, const Catalogue& catalogue, GroupState state,
                                               Timestamp time) {
  const Outage* stretch = find_older_suspect(state, time);
  const auto is_way_back = [&](const WayBack& way) { return way.divergence.moment_before == time; };
  if (stretch == nullptr || std::ranges::any_of(state.pinned_ways_back(), is_way_back))
    co_return std::nullopt;
  const Timestamp end = end_of_silence(state, *stretch, time);
  const Retention kept = co_await load_retention(source.archive().bucket, catalogue.timeline);
  if (!kept.keeps(time)) co_return std::nullopt;  // It is refused for that.
  Timestamp heard = stretch->from;
  try {
    const Timestamp last_kept = std::max(time, point_at_or_before(end, state, kept).value_or(time));
    heard = std::max(heard, (co_await last_write(source, last_kept)).time);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNotRetained) throw;
  }
  // A bypass first waits for the log.
  if (time <= heard + kWaitBeforeBypass) co_return std::nullopt;
  co_return Outage{heard, end + 1ns};
}

}  // namespace varve
