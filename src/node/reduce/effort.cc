#include "node/reduce/effort.h"

#include <array>

#include "base/util/error.h"
#include "node/reduce/load_meter.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

constexpr std::array<int, kHighestEffort> kLevels{-5, 1, 4, 6, 16};

static_assert(kLevels[kHighestEffort - 2] < kSortingLevel && kSortingLevel <= kLevels.back(),
              "the highest effort sorts all text, and the others what the dial chooses");

int level_of(int effort) { return kLevels.at(effort - kLowestEffort); }

// Up to the thrifty effort, a CPU second saves 5 MB or more. The step to the usual one saves 1 or 2.
constexpr int kThriftyEffort = 3;
constexpr int kUsualEffort = 4;

// What costs much, in bytes or in CPU, waits for this much lag.
constexpr Duration kBacklog = 30s;

// Of Load::batches. The highest effort makes a batch several times as long.
constexpr double kQueueing = 1.5;
constexpr double kMostlyIdle = 0.25;

// Of Load::cores_full.
constexpr double kShortOfCores = 0.6;
constexpr double kCoresToSpare = 0.35;

constexpr double kLeastUnfoldingCores = 0.25;
constexpr double kUnfoldingStep = 1.25;

// With less than this waiting for it, the uplink has idle moments.
constexpr Duration kUplinkReserve = 1s;

constexpr size_t kLeastToSort = 256 * kKiB;
constexpr double kLeastSecondsForSortedByte = 30e-9;

// A sort is followed by reading it back, and holds up other work meanwhile.
constexpr double kSortingMargin = 2;

// A slow sort counts for half after so long, so that sorting is tried again.
constexpr Duration kHalfLife = 15s;

constexpr size_t kSamples = 4;
constexpr size_t kSampleSize = 32 * kKiB;
constexpr int kSure = 30;

bool repays_work(ByteView literals) {
  Buffer sample(kSamples * kSampleSize);
  for (size_t i = 0; i < kSamples; ++i) {
    std::ranges::copy(literals.subspan(literals.size() / kSamples * i, kSampleSize),
                      &sample.span()[i * kSampleSize]);
  }
  const auto size_at = [&](int level) { return compress_column(sample.share(), level).stored.size(); };
  return size_at(level_of(kUsualEffort)) < size_at(LevelChooser::kFastLevel) * 98 / 100;
}

}  // namespace

EffortDial::EffortDial(std::optional<int> fixed, size_t cores)
    : is_fixed_(fixed.has_value()),
      effort_(fixed.value_or(kUsualEffort)),
      cores_(static_cast<double>(cores)),
      unfolding_cores_(cores_) {
  if (effort_ < kLowestEffort || effort_ > kHighestEffort) {
    throw Error(ErrorCode::kUsage, "the effort must be {} to {}, not {}", kLowestEffort, kHighestEffort,
                effort_);
  }
}

void EffortDial::follow(Load load) {
  // Sorting keeps the uplink's queue short. It saves least for its time, so nothing else is given up for it.
  load.uplink_is_full |= std::exchange(has_sorted_for_uplink_, false);
  const bool queues = load.batches > kQueueing;
  is_pressed_ = queues && !load.uplink_is_full && (load.is_behind || load.cores_full > kCoresToSpare);
  has_cpu_to_spare_ = load.uplink_is_full && load.cores_full <= kShortOfCores;
  if (is_fixed_) return;
  if (is_pressed_) {
    spend_less(load);
  } else {
    spend_more(load);
  }
  if (!is_pressed_) {
    effort_ = std::max(effort_, std::min(effort_ + 1, kThriftyEffort));
    unfolding_cores_ = std::min(unfolding_cores_ * kUnfoldingStep, cores_);
  }
  // The highest saves under 1 MB for a CPU second.
  if (!load.uplink_is_full || load.lag < kBacklog) effort_ = std::min(effort_, kUsualEffort);
}

void EffortDial::spend_less(const Load& load) {
  if (effort_ > kThriftyEffort) {
    --effort_;
  } else if (load.is_behind && load.cores_full > kShortOfCores) {
    if (!load.unfolds || unfolding_cores_ <= kLeastUnfoldingCores) {
      effort_ = std::max(effort_ - 1, kLowestEffort);
    } else if (load.lag >= kBacklog) {
      unfolding_cores_ = std::max(unfolding_cores_ / kUnfoldingStep, kLeastUnfoldingCores);
    }
  }
}

// While packs queue for the uplink, the cores keep up with it, however full they are.
void EffortDial::spend_more(const Load& load) {
  if (!load.uplink_is_full && load.cores_full > kCoresToSpare && load.batches > 1) return;
  if (effort_ == kThriftyEffort || (effort_ == kUsualEffort && load.batches < kMostlyIdle)) ++effort_;
}

bool EffortDial::refines(bool is_much_unfolded) const {
  return (is_much_unfolded && !is_fixed_) || effort_ >= kThriftyEffort;
}

std::optional<double> EffortDial::cores_for_unfolding() const {
  if (is_fixed_) return std::nullopt;
  return unfolding_cores_;
}

double EffortDial::seconds_to_sort(size_t size, Instant moment) const {
  const int64_t halvings = std::clamp<int64_t>((moment - sorted_at_) / kHalfLife, 0, 32);
  const double lately = seconds_for_sorted_byte_ / static_cast<double>(uint64_t{1} << halvings);
  return std::max(lately, kLeastSecondsForSortedByte) * static_cast<double>(size);
}

bool EffortDial::sorts(size_t size, Duration queue, Duration leisure, Instant moment) {
  if (is_fixed_ || effort_ < kThriftyEffort || size < kLeastToSort) return false;
  const Duration needed = from_seconds(kSortingMargin * seconds_to_sort(size, moment));
  if (needed <= queue - kUplinkReserve) return has_sorted_for_uplink_ = true;
  return needed <= leisure && !is_pressed_;
}

void EffortDial::sorted(size_t size, Duration elapsed, Instant moment) {
  const double before = seconds_to_sort(1, moment);
  seconds_for_sorted_byte_ = before + (((to_seconds(elapsed) / static_cast<double>(size)) - before) / 4);
  sorted_at_ = moment;
}

int LevelChooser::level_for(int effort, ByteView literals) {
  const int level = level_of(effort);
  if (level <= kFastLevel || literals.size() < 4 * kSamples * kSampleSize) return level;
  std::unique_lock lock(mutex_);
  if (to_skip_ > 0) {
    --to_skip_;
    return pays_ ? level : kFastLevel;
  }
  lock.unlock();
  const bool pays = repays_work(literals);
  lock.lock();
  agreeing_ = std::exchange(pays_, pays) == pays ? std::min(agreeing_ + 1, kSure) : 0;
  to_skip_ = agreeing_ / 2;
  return pays ? level : kFastLevel;
}

}  // namespace varve
