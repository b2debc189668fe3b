#include "stored/format/divergence.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/util/units.h"

namespace varve {

std::string Divergence::describe(std::string_view group, std::string_view volume) const {
  return fmt::format(
      "the primary of {0}/{1} differed from its history, and was kept as it is. The moment before is pinned "
      "until {3}. To go back to it: `varve rollback {0}@{2}`",
      group, volume, format_time(moment_before), format_time(found + kPinnedFor));
}

void add_way_back(std::vector<WayBack>& ways_back, WayBack newest) {
  constexpr size_t kMost = 1000;
  const auto moment_of = [](const WayBack& way) { return way.divergence.moment_before; };
  if (std::ranges::count(ways_back, moment_of(newest), moment_of) > 0) return;
  if (ways_back.size() >= kMost) ways_back.pop_back();
  ways_back.push_back(std::move(newest));
}

void add_divergence(std::vector<Divergence>& divergences, Divergence newest) {
  constexpr size_t kMost = 8;
  std::erase_if(divergences, [&](const Divergence& earlier) {
    return !earlier.is_pinned_at(newest.found) || earlier.moment_before >= newest.moment_before;
  });
  if (divergences.size() >= kMost) divergences.pop_back();
  divergences.push_back(newest);
}

}  // namespace varve
