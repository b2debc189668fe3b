// The longest delay in each of the last few seconds. It tells a delay that keeps coming from a single one.
#pragma once

#include <algorithm>
#include <array>

#include "base/runtime/runtime.h"

namespace varve {

class DelayMeter {
 public:
  void note(Duration delay) {
    const int64_t second = this_second();
    Peak& peak = peaks_.at(second % kSeconds);
    peak = {second, peak.second == second ? std::max(peak.delay, delay) : delay};
  }

  // What two of those seconds have reached, and what three have. A node holds its own lasting delays against
  // the others' repeated ones, so trouble that all share shows in theirs first.
  Duration repeated() const { return reached_in(2); }
  Duration lasting() const { return reached_in(3); }

 private:
  static constexpr int64_t kSeconds = 5;  // With the one that has only begun.

  struct Peak {
    int64_t second = 0;
    Duration delay{};
  };

  static int64_t this_second() { return now().time_since_epoch() / 1s; }

  Duration reached_in(size_t seconds) const {
    std::array<Duration, kSeconds> delays{};
    std::ranges::transform(peaks_, delays.begin(), [oldest = this_second() - kSeconds + 1](const Peak& peak) {
      return peak.second >= oldest ? peak.delay : Duration{};
    });
    std::ranges::sort(delays, std::greater());
    return delays.at(seconds - 1);
  }

  std::array<Peak, kSeconds> peaks_;
};

}  // namespace varve
