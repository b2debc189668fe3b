#include "config/suggestion.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace varve {
namespace {

size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (std::tolower(letter) == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, replaced}));
    }
  }
  return row.back();
}

}  // namespace

std::string suggestion(std::string_view typed, const std::vector<std::string>& candidates) {
  const auto last_part = [](std::string_view name) { return name.substr(name.rfind('.') + 1); };
  std::string best;
  size_t least = std::min<size_t>(4, (typed.size() / 2) + 1);
  for (const std::string& candidate : candidates) {
    // The right word under the wrong heading counts as two slips.
    const size_t distance =
        std::min(edit_distance(typed, candidate), 2 + edit_distance(last_part(typed), last_part(candidate)));
    if (distance < least) {
      least = distance;
      best = candidate;
    }
  }
  return best.empty() ? "" : fmt::format("; did you mean {}?", best);
}

}  // namespace varve
