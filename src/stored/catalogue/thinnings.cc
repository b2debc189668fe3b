#include "stored/catalogue/thinnings.h"

namespace varve {

void note_thinning(std::vector<Thinning>& thinnings, const GroupPolicy& policy, Timestamp time,
                   const Retention& left) {
  if (!thinnings.empty() && thinnings.back().keep_all == policy.keep_all &&
      thinnings.back().keep == policy.keep)
    thinnings.pop_back();
  // Of those that have left nothing, only the newest is needed, to say so.
  const Timestamp oldest = left.points.empty() ? left.all_since : left.points.front();
  const auto alive = std::ranges::upper_bound(thinnings, oldest, {}, &Thinning::all_since);
  if (alive != thinnings.begin()) {
    const auto spent = thinnings.erase(thinnings.begin(), std::prev(alive));
    *spent = {.at = spent->at, .all_since = spent->all_since};
  }
  thinnings.push_back({policy.keep_all, policy.keep, time, left.all_since});
}

std::vector<Timestamp> replay_thinnings(const std::vector<Thinning>& thinnings, const GroupState& state,
                                        const std::vector<Timestamp>& pinned, const Calendar& calendar) {
  Retention kept;
  for (const Thinning& thinning : thinnings) {
    std::vector<Timestamp> wanted = pinned;
    wanted.insert(wanted.end(), std::ranges::lower_bound(kept.points, thinning.at - thinning.keep_all),
                  kept.points.end());
    const GroupPolicy policy{.keep_all = thinning.at - thinning.all_since, .keep = thinning.keep};
    kept = plan_retention(policy, state, kept, thinning.at, wanted, {}, calendar);
  }
  return kept.points;
}

}  // namespace varve
