// What a bypass excuses: its gap, and a `latest` that is dated before it.
#include "simulator/auditor.h"

namespace varve::sim {

bool Auditor::may_fall_to_a_bypass(Timestamp label) const {
  return std::ranges::any_of(estate_.excuses.bypasses, [&](const Excuses::Bypass& bypass) {
    return bypass.group == group_.name && at(label).window.to > bypass.kept_until &&
           at(label).window.from < bypass.ended;
  });
}

// The label says when the host was last heard. Only a bypass can have acknowledged a write since.
void Auditor::date_by_last_word(Target& target, const RestoredPoint& point) const {
  // A silence that ends with a reboot stays unproven, and so dates `latest` as it did while it lasted.
  const auto has_rebooted_since = [&](const Application* volume) {
    return !intersect(volume->reboots, {{target.window.from}}).empty();
  };
  const bool was_silent = point.caveats.is_held_back && std::ranges::any_of(volumes_, has_rebooted_since);
  if (!std::holds_alternative<Latest>(target.point) || !(point.has_silent_host || was_silent)) return;
  target.saved_by = target.window.from;
  for (const Excuses::Bypass& bypass : estate_.excuses.bypasses) {
    if (bypass.group != group_.name || bypass.ended <= point.label) continue;
    target.saved_by = std::min(target.saved_by, bypass.order.from);
  }
  target.window.from = std::min(target.window.from, at(point.label).window.from);
}

}  // namespace varve::sim
