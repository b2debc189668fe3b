#include "stored/format/alert_pins.h"

#include "stored/format/doubts.h"

namespace varve {

AlertPins pins_of_alert(const GroupState& state, const std::string& volume) {
  const auto found = state.alerts.find(volume);
  if (found == state.alerts.end() || !state.first_point) return {};
  const EncryptionAlert& alert = found->second;
  const GroupState exact = exact_view(state);
  const auto add = [&](std::vector<Timestamp>& points, Timestamp time) {
    points.push_back(std::max(exact.before_outages(time), *state.first_point));
    points.erase(std::ranges::unique(points).begin(), points.end());
  };
  AlertPins pins;
  Timestamp first = alert.last_clean;
  for (const Timestamp clean : alert.other_attacks) {
    add(pins.other_attacks, clean);
    first = std::min(first, clean);
  }
  for (const Duration back : std::initializer_list<Duration>{24h, 1h, 10min}) {
    if (first - back >= *state.first_point) add(pins.earlier, first - back);
  }
  return pins;
}

}  // namespace varve
