// What a bypass excuses. Until the log hears of one, it serves its moments as the group was when that began.
// They must still be one moment of all the volumes, and must end up inside a gap.
#include "simulator/auditor.h"

namespace varve::sim {

bool Auditor::may_fall_to_a_bypass(Timestamp label) const {
  return std::ranges::any_of(estate_.excuses.bypasses, [&](const Excuses::Bypass& bypass) {
    return bypass.group == group_.name && at(label).window.to > bypass.kept_until &&
           at(label).window.from < bypass.ended;
  });
}

Window Auditor::reach_back_over_bypass(Window moment, Timestamp label) const {
  const std::vector<Outage> gaps = final_.gaps_and_withheld();
  if (final_.position != Position{} && find_outage(gaps, label) == nullptr) return moment;
  for (const Excuses::Bypass& bypass : estate_.excuses.bypasses) {
    if (bypass.group == group_.name) moment.from = std::min(moment.from, bypass.order.from);
  }
  return moment;
}

}  // namespace varve::sim
