#include "node/log/echoes.h"

#include <algorithm>

namespace varve {
namespace {

// Over a minute's worth on a busy node, and an hour's on an idle one.
constexpr size_t kMostGiven = 65'536;

// Pings give twenty a second, and each round of readings fetches them.
constexpr size_t kMostHeard = 512;

}  // namespace

Duration Echoes::date_message() {
  const Duration date = now().time_since_epoch();
  const auto rounded = std::chrono::floor<std::chrono::milliseconds>(date);
  if (given_.empty() || given_.back() < rounded) given_.push_back(rounded);
  if (given_.size() > kMostGiven) given_.pop_front();
  return date;
}

std::optional<Instant> Echoes::forgotten_after(Duration date) const {
  if (given_.empty() || date < given_.front()) return std::nullopt;
  const auto rounded = std::chrono::floor<std::chrono::milliseconds>(date);
  if (rounded == given_.back()) return std::nullopt;  // As for most of a busy host's frames.
  const auto before = *std::prev(std::ranges::upper_bound(given_, rounded));
  return before == rounded ? std::nullopt : std::optional(Instant(before));
}

void Echoes::hear(const NodeName& node, uint64_t life, Duration date) {
  std::deque<Heard>& heard = heard_[node];
  heard.push_back({life, date});
  if (heard.size() > kMostHeard) heard.pop_front();
}

// Those of another life stay, since a snapshot may bring that one back.
std::vector<Duration> Echoes::echo(const NodeName& node, uint64_t life, Duration checked) {
  std::deque<Heard>& heard = heard_[node];
  std::erase_if(heard, [&](const Heard& one) { return one.life == life && one.date <= checked; });
  std::vector<Duration> dates;
  for (const Heard& one : heard) {
    if (one.life == life) dates.push_back(one.date);
  }
  return dates;
}

}  // namespace varve
