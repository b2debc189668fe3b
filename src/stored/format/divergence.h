// A primary was found to differ from its history, other than by writes that were never acknowledged. History
// then follows the primary inside a gap, and the moment before stays, since it may be the better of the two.
#pragma once

#include <string>
#include <vector>

#include "base/util/time.h"

namespace varve {

struct Divergence {
  static constexpr Duration kPinnedFor = std::chrono::days(7);

  Timestamp moment_before;
  Timestamp found;

  bool is_pinned_at(Timestamp time) const { return time - found < kPinnedFor; }

  // For an operator, with the way back.
  std::string describe(std::string_view group, std::string_view volume) const;
};

// The group's pin of such a moment. It outlives its volume, and ends by the clock that history ages by.
struct WayBack {
  std::string volume;
  Divergence divergence;
  bool is_of_crash = false;  // History has followed the primary only where it was being written, with no gap.
};

// One for each moment. Past a limit the newest takes the place of the last.
void add_way_back(std::vector<WayBack>& ways_back, WayBack newest);

// Keeps the newest, and the first few that are still pinned, so that later ones cannot push a pin along.
void add_divergence(std::vector<Divergence>& divergences, Divergence newest);

}  // namespace varve
