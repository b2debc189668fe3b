// Points for a command that relates several moments of one source.
#pragma once

#include "base/util/units.h"
#include "history/point.h"

namespace varve {

// As resolve_point(), but it refuses a moment that only a mirror's older catalogue retains. That catalogue
// knows nothing of what came later, so no one timeline leads from such a moment to the others.
inline Task<Timestamp> resolve_listed_point(Source& source, Point point) {
  if (source.has_cluster()) co_return co_await resolve_point(source, std::move(point));
  const uint64_t newest = (co_await source.catalogue())->sequence;
  const Timestamp time = co_await resolve_point(source, std::move(point));
  if ((co_await source.catalogue())->sequence < newest) {
    throw Error(
        ErrorCode::kNotRetained,
        "{}@{} has expired, and the mirror keeps it only to be read by itself: use `varve restore` or "
        "`varve serve`",
        source.group(), format_time(time));
  }
  co_return time;
}

}  // namespace varve
