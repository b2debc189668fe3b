// One restore, made the way the command makes it.
#pragma once

#include "history/point.h"
#include "simulator/estate.h"

namespace varve::sim {

using Images = std::map<std::string, Image>;  // By volume.

struct RestoredPoint {
  Timestamp label;
  Timestamp resolved;  // In true time.
  Images images;
  Caveats caveats;
  bool has_silent_host = false;
};

Task<RestoredPoint> restore_point(Estate& estate, std::string group, Point point, bool from_store);

}  // namespace varve::sim
