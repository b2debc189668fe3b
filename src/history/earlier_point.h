// The way on from a refused point: the last exact one before it.
#pragma once

#include "history/point.h"

namespace varve {

struct EarlierPoint {
  Timestamp time;
  std::string warning;  // Says which point was taken.
};

struct EarlierOptions {
  bool is_allowed = false;
  std::optional<Timestamp> present;  // From which a while ago is counted, if not from now.
};

// Whether it says that a point is not given, and nothing about the way to the history.
bool refuses_point(const Error& error);

// Calls `open` with `point`, which must resolve it. If that is refused and an earlier point is allowed, calls
// it with the last exact point before, as Resolved, and returns that one. Otherwise the refusal is thrown,
// with advice if there is such a point.
Task<std::optional<EarlierPoint>> open_or_earlier(Source& source, Point point, EarlierOptions options,
                                                  std::function<Task<>(Point)> open);

// As the other one, for a `time` that open_or_earlier() has opened. An earlier point counts as held back.
Caveats caveats_of(const Source& source, const Point& point, Timestamp time,
                   const std::optional<EarlierPoint>& earlier);

}  // namespace varve
