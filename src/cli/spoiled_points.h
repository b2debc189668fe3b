// The points that some damage may spoil, in words.
#pragma once

#include "base/util/units.h"
#include "node/collect/messages.h"

namespace varve::cli {

inline std::string describe_points(const SpoiledPoints& spoiled) {
  return fmt::format("points of {}{}{}", spoiled.group,
                     spoiled.from == Timestamp{} ? "" : " from " + format_time(spoiled.from),
                     spoiled.until ? " to " + format_time(*spoiled.until) : "");
}

}  // namespace varve::cli
