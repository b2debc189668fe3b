#include "node/ship/outage_merge.h"

#include <algorithm>

namespace varve {
namespace {

// The protected time between two outages, both ends included.
struct Stretch {
  bool is_retained = false;
  bool has_thinned_point = false;  // It stands for a whole period, however short the stretch.
  Duration length{};
  size_t later_outage = 0;

  auto operator<=>(const Stretch&) const = default;  // The cheapest to give up comes first.
};

bool any_within(std::span<const Timestamp> times, Timestamp first, Timestamp last) {
  const auto found = std::ranges::lower_bound(times, first);
  return found != times.end() && *found <= last;
}

bool merge(std::vector<Outage>& outages, const Retention& kept, std::span<const Timestamp> named) {
  std::vector<Stretch> stretches;
  for (size_t later = 1; later < outages.size(); ++later) {
    const Timestamp first = outages[later - 1].to.value();
    const Timestamp last = outages[later].from;
    if (any_within(named, first, last)) continue;
    const bool has_point = any_within(kept.points, first, last);
    stretches.push_back({last >= kept.all_since || has_point, has_point, last - first, later});
  }
  std::ranges::sort(stretches);

  std::vector<bool> joins_previous(outages.size());
  size_t count = outages.size();
  for (const Stretch& stretch : stretches) {
    if (count <= (stretch.is_retained ? kOutagesWithoutLoss : kOutagesListedExactly)) break;
    joins_previous[stretch.later_outage] = true;
    --count;
  }
  if (count == outages.size()) return false;

  std::vector<Outage> merged;
  for (size_t i = 0; i < outages.size(); ++i) {
    if (!joins_previous[i]) merged.push_back(outages[i]);
    merged.back().to = outages[i].to;
  }
  outages = std::move(merged);
  return true;
}

}  // namespace

bool merge_outages(GroupState& state, const Retention& kept, std::span<const Timestamp> named) {
  bool has_merged = false;
  for (std::vector<Outage>* outages : {&state.gaps, &state.first_copies, &state.unproven, &state.suspect})
    has_merged |= merge(*outages, kept, named);
  if (!has_merged) return false;
  state.close_finished_outages();
  return true;
}

}  // namespace varve
