#include "node/log/host_clocks.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace varve {
namespace {

constexpr Duration kWindow = 3s;
constexpr Duration kSilentHost = 10s;

// Frames that waited through a stall arrive together, and all look slow.
constexpr Duration kLeastHeardFor = 900ms;

// A host that seems less than this behind may be right, and on a slow network.
constexpr Duration kSlowNetwork = 50ms;

}  // namespace

Duration HostClocks::hear(const std::string& host, Duration offset, Duration own) {
  const Instant instant = now();
  const auto [entry, is_new] = hosts_.try_emplace(host, Host{offset, offset, instant, instant});
  Host& clock = entry->second;
  const Duration shown = std::max(clock.greatest, clock.before);
  if (instant - clock.window_began > kWindow) {
    clock.before = std::exchange(clock.greatest, offset);
    clock.window_began = instant;
  }
  clock.greatest = std::max(clock.greatest, offset);
  clock.heard = instant;
  const Duration expected = is_new || (shown < own && shown > own - kSlowNetwork) ? own : shown;
  // A frame that seems later than a network makes it may be of a clock that has stepped back.
  const Duration gain = offset - expected;
  clock.blindness = expected - (gain < -kSlowNetwork ? offset : std::max(shown, offset));
  return gain;
}

Duration HostClocks::blindness(Instant since) const {
  Duration longest{};
  for (const auto& [name, clock] : hosts_) {
    if (clock.heard >= since) longest = std::max(longest, clock.blindness);
  }
  return longest;
}

std::optional<Duration> HostClocks::lead(Duration own, Instant since) {
  std::erase_if(hosts_, [](const auto& entry) { return now() - entry.second.heard > kSilentHost; });
  std::vector<Duration> leads;
  for (const auto& [name, clock] : hosts_) {
    if (clock.heard > std::max(since, clock.first_heard) + kLeastHeardFor)
      leads.push_back(std::max(clock.greatest, clock.before) - own);
  }
  if (leads.empty()) return std::nullopt;
  std::ranges::sort(leads);
  return std::clamp<Duration>(0s, leads[(leads.size() - 1) / 2], leads[leads.size() / 2]);
}

}  // namespace varve
