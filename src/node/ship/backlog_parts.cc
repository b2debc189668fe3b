#include "node/ship/backlog_parts.h"

#include <algorithm>
#include <boost/range/irange.hpp>
#include <numeric>

#include "base/util/bytes.h"

namespace varve {
namespace {

// Lag rises by up to this.
constexpr Duration kLongestLead = 3s;

// In one batch. More of a well compressed file would unfold to more text than a batch may hold.
constexpr uint64_t kLongestTurn = 32 * kMiB;

uint64_t turn_in(uint64_t total) { return std::min(total / 2, kLongestTurn); }

uint64_t sum_of(const std::vector<uint64_t>& parts) { return std::reduce(parts.begin(), parts.end()); }

std::vector<uint64_t> parts_older_than(std::span<const GroupBacklog> backlogs, Duration cut) {
  std::vector<uint64_t> parts;
  for (const GroupBacklog& backlog : backlogs) {
    const double older = 1 - std::min(1.0, to_seconds(cut) / to_seconds(backlog.age + 1ms));
    parts.push_back(static_cast<uint64_t>(older * static_cast<double>(backlog.bytes)));
  }
  return parts;
}

std::vector<uint64_t> oldest_parts(std::span<const GroupBacklog> backlogs, uint64_t total, Duration oldest) {
  const auto is_too_much = [&](int64_t microseconds) {
    return sum_of(parts_older_than(backlogs, 1us * microseconds)) > total;
  };
  const auto cuts = boost::irange<int64_t>(0, (oldest + 2ms) / 1us);
  return parts_older_than(backlogs, 1us * *std::partition_point(cuts.begin(), cuts.end(), is_too_much));
}

}  // namespace

// A turn takes at most the older half of a backlog.
bool should_grow(std::span<const GroupBacklog> backlogs, uint64_t total, uint64_t most_ahead) {
  uint64_t all = 0;
  uint64_t in_long_turns = 0;
  for (const GroupBacklog& backlog : backlogs) {
    if (backlog.age >= kLongestLead) return false;
    all += backlog.bytes;
    if (backlog.bytes / 2 >= turn_in(total)) in_long_turns += backlog.bytes;
  }
  return in_long_turns < all / 2 && all / 2 < most_ahead;
}

std::vector<uint64_t> next_parts(std::span<const GroupBacklog> backlogs, uint64_t total,
                                 uint64_t most_ahead) {
  Duration oldest{};
  double bytes = 1;
  for (const GroupBacklog& backlog : backlogs) {
    oldest = std::max(oldest, backlog.age);
    bytes += static_cast<double>(backlog.bytes);
  }
  std::vector<uint64_t> even = oldest_parts(backlogs, total, oldest);
  const double share_ahead = std::min(0.5, static_cast<double>(most_ahead) / bytes);
  const Duration lead = std::min(kLongestLead, from_seconds(share_ahead * to_seconds(oldest)));
  const std::vector<uint64_t> allowed = parts_older_than(backlogs, oldest - lead);
  if (sum_of(allowed) <= total) return even;

  std::vector<size_t> order(backlogs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{},
                           [&](size_t i) { return std::pair(backlogs[i].has_turn, backlogs[i].age); });
  std::vector<uint64_t> parts(backlogs.size());
  const uint64_t turn = turn_in(total);
  for (const size_t i : order) {
    parts[i] = std::min({allowed[i], std::max(turn, even[i]), total});
    total -= parts[i];
  }
  return parts;
}

}  // namespace varve
