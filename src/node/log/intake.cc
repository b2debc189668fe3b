#include "node/log/intake.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/runtime/runtime.h"

namespace varve {
namespace {

constexpr Duration kPeriod = 50ms;

// Journals are freed in steps of a whole shipped batch. The drain is the mean of the last minute, or of the
// last journalful if that takes less.
constexpr double kDrainSeconds = 60;

constexpr double kLevelSeconds = 10;
constexpr double kFurthestBelow = 0.05;  // Of a journal, for the level from the fullness.
constexpr double kFurthestAbove = 0.15;
constexpr double kFillSeconds = 25;  // To use up the room that is left below kSettlesAt.
constexpr double kRateSeconds = 0.5;
constexpr double kPeakSeconds = 30;

// So many may all write at the floor.
constexpr ptrdiff_t kFewGroups = 4;
constexpr double kLeastFloor = 1e3;  // Bytes a second.

double weight_of(double seconds, double memory) { return -std::expm1(-seconds / memory); }

}  // namespace

double fair_limit(std::vector<double> rates, double total) {
  if (rates.empty()) return total;
  std::ranges::sort(rates);
  double left = total;
  for (size_t i = 0; i < rates.size(); ++i) {
    const double even = left / static_cast<double>(rates.size() - i);
    if (rates[i] > even) return even;
    left -= rates[i];
  }
  const auto highest = std::ranges::count_if(rates, [&](double rate) { return rate >= 0.7 * rates.back(); });
  return rates.back() + (left / static_cast<double>(highest));
}

Pressure Intake::pressure(uint64_t used, uint64_t capacity) {
  const auto size = static_cast<double>(capacity);
  if (now() - updated_ >= kPeriod) {
    const double seconds = to_seconds(now() - std::exchange(updated_, now()));
    follow_drain(seconds, static_cast<double>(used), size);
    std::vector<double> rates = follow_groups(seconds);
    limit_ = level_ <= kSlowFrom ? kNoGroupLimit
                                 : std::min(fair_limit(std::move(rates), allowance(size)), kNoGroupLimit);
    highest_floor_ =
        level_ <= kSlowFrom ? kNoGroupLimit : share_of_rest((kAllStopAt * size) - static_cast<double>(used));
  }
  return {static_cast<double>(used) / size, limit_, highest_floor_};
}

// At this rate the groups approach the end of `room` ever more slowly, and a small write never waits long.
double Intake::share_of_rest(double room) const {
  std::vector<double> peaks;
  for (const auto& [id, group] : groups_) peaks.push_back(group.peak);
  const double share = std::max(fair_limit(peaks, std::max(room, 0.0) / kFillSeconds), kLeastFloor);
  const auto held = std::ranges::count_if(peaks, [&](double peak) { return peak > share; });
  return held > kFewGroups ? share : kNoGroupLimit;
}

void Intake::follow_drain(double seconds, double used, double capacity) {
  const auto stored = static_cast<double>(std::exchange(stored_, 0));
  const std::optional<double> before = std::exchange(used_, used);
  const double fullness = used / capacity;
  if (!before) {
    level_ = fullness;
    return;
  }
  const double freed = stored - (used - *before);
  const double kept = std::exp(-(seconds / kDrainSeconds) - (std::max(freed, 0.0) / capacity));
  freed_ = (freed_ * kept) + freed;
  freed_in_ = (freed_in_ * kept) + std::min(seconds, kDrainSeconds);

  // Unlike a mean of the fullness, this does not trail behind a journal that is filling.
  level_ += (stored - (drain() * seconds)) / capacity;
  level_ += (fullness - level_) * weight_of(seconds, kLevelSeconds);
  level_ = std::clamp(level_, fullness - kFurthestBelow, fullness + kFurthestAbove);
}

std::vector<double> Intake::follow_groups(double seconds) {
  std::vector<double> rates;
  for (auto& [id, group] : groups_) {
    const double rate = static_cast<double>(std::exchange(group.unseen, 0)) / seconds;
    group.rate += (rate - group.rate) * weight_of(seconds, kRateSeconds);
    group.peak = std::max(group.rate, group.peak * (1 - weight_of(seconds, kPeakSeconds)));
    if (group.rate >= 1) rates.push_back(group.rate);
  }
  std::erase_if(groups_, [](const auto& entry) { return entry.second.peak < 1; });
  return rates;
}

double Intake::allowance(double capacity) const {
  if (level_ >= kSettlesAt) {
    const double over = (level_ - kSettlesAt) / (kTakesNothingAt - kSettlesAt);
    return drain() * std::max(0.0, 1 - (over * over));
  }
  // The last factor lifts the limit altogether at kSlowFrom.
  const double room = (kSettlesAt - level_) * capacity;
  return drain() + (room / kFillSeconds * (kSettlesAt - kSlowFrom) / (level_ - kSlowFrom));
}

}  // namespace varve
