#include "node/collect/scrub_pass.h"

#include <queue>

#include "node/collect/pace.h"

namespace varve {
namespace {

// They are in one value of etcd, at about two bytes each. It is an hour's share of 180 million.
constexpr uint64_t kMostAwaited = 250'000;

// Never zero, which is the place before all.
uint64_t place_of(PackId pack) {
  const std::array<uint64_t, 2> words = {pack.writer, pack.serial};
  return checksum({reinterpret_cast<const uint8_t*>(words.data()), sizeof words}) | 1;
}

}  // namespace

bool ScrubPass::awaits_earlier_pass() const {
  const ObjectSet packs = awaited();
  return std::ranges::any_of(packs.writers(), [&](uint64_t writer) {
    return std::ranges::any_of(packs.of_writer(writer),
                               [&](PackId pack) { return place_of(pack) > status_.scrub_place; });
  });
}

bool ScrubPass::hear(const ObjectSet& scrubbed) {
  const bool was_ending = awaits_earlier_pass();
  ObjectSet left = awaited();
  left &= packs_;
  left -= scrubbed;
  status_.being_scrubbed = left.encode();
  return was_ending && !awaits_earlier_pass();
}

// If all that lay ahead have died, it takes the last one again, so that a result ends this pass too.
void ScrubPass::take(uint64_t count) {
  ObjectSet taken = awaited();
  count = std::min(count, kMostAwaited - std::min(kMostAwaited, taken.size()));
  if (count == 0 || packs_.size() == 0) return;
  using Placed = std::pair<uint64_t, PackId>;
  std::priority_queue<Placed> nearest;
  Placed last;
  for (const uint64_t writer : packs_.writers()) {
    for (const PackId pack : packs_.of_writer(writer)) {
      const Placed placed(place_of(pack), pack);
      last = std::max(last, placed);
      if (placed.first <= status_.scrub_place || (nearest.size() == count && placed > nearest.top()))
        continue;
      nearest.push(placed);
      if (nearest.size() > count) nearest.pop();
    }
  }
  if (nearest.empty()) nearest.push(last);
  status_.scrub_place = nearest.top() == last ? 0 : nearest.top().first;
  for (; !nearest.empty(); nearest.pop()) taken.add(nearest.top().second);
  status_.being_scrubbed = taken.encode();
}

bool is_timelines_turn(GroupId group, Timestamp after, Timestamp until) {
  const Duration shift(checksum(encode(group)) % static_cast<uint64_t>(kScrubCycle.count()));
  const auto cycle_at = [&](Timestamp time) { return (time.time_since_epoch() + shift) / kScrubCycle; };
  return cycle_at(after) != cycle_at(until);
}

}  // namespace varve
