#include "stored/format/outages.h"

namespace varve {

void insert_stretch(std::vector<Outage>& stretches, Outage added) {
  const auto end_of = [](const Outage& stretch) { return stretch.to.value_or(Timestamp::max()); };
  const auto first = std::ranges::upper_bound(stretches, added.from, {}, end_of);
  const auto last = std::ranges::lower_bound(first, stretches.end(), end_of(added), {}, &Outage::from);
  if (first != last) {
    added.from = std::min(added.from, first->from);
    if (end_of(added) < end_of(*std::prev(last))) added.to = std::prev(last)->to;
  }
  stretches.insert(stretches.erase(first, last), added);
}

}  // namespace varve
