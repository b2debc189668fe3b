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
  if (const auto same = std::ranges::find(ways_back, moment_of(newest), moment_of); same != ways_back.end()) {
    if (same->is_of_crash && !newest.is_of_crash) *same = std::move(newest);
    return;
  }
  if (ways_back.size() >= kMost) {
    const auto spare = std::ranges::find(ways_back, true, &WayBack::is_of_crash);
    if (spare == ways_back.end() && newest.is_of_crash) return;
    ways_back.erase(spare == ways_back.end() ? spare - 1 : spare);
  }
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
