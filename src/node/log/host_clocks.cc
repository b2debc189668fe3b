#include "node/log/host_clocks.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "stored/format/clock_readings.h"

namespace varve {
namespace {

constexpr Duration kWindow = 3s;
constexpr Duration kSilentHost = 10s;

// Frames that waited through a stall arrive together, and all look slow.
constexpr Duration kLeastHeardFor = 900ms;

// A host whose frames all seem later than this has a clock that has stepped back.
constexpr Duration kSlowNetwork = 50ms;

// A smaller change waits for the next round, so that no frame pays for a median.
constexpr Duration kLeastNews = 1ms;

// Two clocks part by less than one part in this many.
constexpr int kDriftBound = 5000;

// With an even count, both middle ones must show a lead.
Duration median_of(std::vector<Duration> leads) {
  std::ranges::sort(leads);
  return std::clamp<Duration>(0s, leads[(leads.size() - 1) / 2], leads[leads.size() / 2]);
}

}  // namespace

Duration HostClocks::hear(const std::string& host, Duration offset, Duration limit, Duration own) {
  const Instant instant = now();
  Host& clock = hosts_.try_emplace(host, Host{offset, offset, own, instant, instant, instant, limit, limit})
                    .first->second;
  const bool is_new = clock.window_began == clock.first_heard;
  const bool ends_window = instant - clock.window_began > kWindow;
  if (ends_window) {
    clock.before = std::exchange(clock.greatest, offset);
    clock.limit_before = std::exchange(clock.limit, limit);
    clock.window_began = instant;
  }
  clock.greatest = std::max(clock.greatest, offset);
  clock.limit = std::min(clock.limit, limit);
  const auto [shown, most] = clock.bounds();
  if (std::max(abs(shown - clock.told.least), abs(most - clock.told.most)) > kLeastNews) {
    clock.told = {shown, most};
    has_news_ = true;
  }
  // It falls slowly, or the end of each busy spell would look like a gain.
  clock.expected -= (instant - std::exchange(clock.heard, instant)) / kDriftBound;
  if ((is_new && ends_window) || shown < clock.expected - kSlowNetwork)
    clock.expected = std::min(clock.expected, shown);
  const Duration gain = offset - clock.expected;
  clock.expected = std::max(clock.expected, offset);
  return gain;
}

std::optional<LeadBounds> HostClocks::lead(Duration own, Instant since) {
  return median(own, [&](const Host& clock, LeadBounds lead) {
    const bool is_proven =
        lead.least > kTimeTolerance || (lead.least <= lead.most && lead.most < -kTimeTolerance);
    return clock.heard > (is_proven ? since : std::max(since, clock.first_heard) + kLeastHeardFor);
  });
}

std::optional<LeadBounds> HostClocks::first_word(Duration own) {
  has_news_ = false;
  return median(own, [](const Host&, LeadBounds) { return true; });
}

std::map<std::string, bool> HostClocks::votes(Duration own, Duration lead) const {
  std::map<std::string, bool> votes;
  for (const auto& [name, clock] : hosts_) {
    const auto [least, most] = clock.bounds();
    const auto is_near = [&](Duration guess) {
      return abs(std::clamp(guess, least, std::max(least, most)) - own - lead) < abs(lead) / 4;
    };
    if (is_near(own) || !is_near(own + lead)) votes[name] = is_near(own);
  }
  return votes;
}

std::optional<Instant> HostClocks::last_heard(const std::string& host) const {
  const auto found = hosts_.find(host);
  return found == hosts_.end() ? std::nullopt : std::optional(found->second.heard);
}

std::optional<LeadBounds> HostClocks::median(Duration own,
                                             const std::function<bool(const Host&, LeadBounds)>& counts) {
  std::erase_if(hosts_, [](const auto& entry) { return now() - entry.second.heard > kSilentHost; });
  std::vector<Duration> leads;
  std::vector<Duration> limits;
  for (const auto& [name, clock] : hosts_) {
    const LeadBounds lead{clock.bounds().least - own, clock.bounds().most - own};
    if (!counts(clock, lead)) continue;
    leads.push_back(lead.least);
    limits.push_back(std::max(lead.least, lead.most));
  }
  if (leads.empty()) return std::nullopt;
  return LeadBounds{median_of(std::move(leads)), median_of(std::move(limits))};
}

}  // namespace varve
