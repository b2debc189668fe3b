#include "stored/format/divergence.h"

#include <fmt/format.h>

#include "base/util/units.h"

namespace varve {

std::string Divergence::describe(std::string_view group, std::string_view volume) const {
  return fmt::format(
      "the primary of {0}/{1} differed from its history, and was kept as it is. The moment before is pinned "
      "until {3}. To go back to it: `varve rollback {0}@{2}`",
      group, volume, format_time(moment_before), format_time(found + kPinnedFor));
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
