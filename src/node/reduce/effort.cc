#include "node/reduce/effort.h"

#include <array>

#include "base/util/error.h"
#include "node/reduce/load_meter.h"
#include "stored/pack/column.h"

namespace varve {
namespace {

constexpr std::array<int, kHighestEffort> kLevels{-5, 1, 4, 6, 16};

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

// Shares of the cores.
constexpr double kMostForSorting = 0.5;
constexpr double kSortingStep = 0.125;
constexpr double kSortedInSecond = 10e6;  // By one core.
constexpr double kLongestSaving = 3;      // In seconds.

// A database's pages gain little by sorting, and are read one by one. They have more bytes that are not text.
constexpr double kLeastShareOfText = 0.9;
constexpr size_t kLeastToSort = 64 * kKiB;
constexpr size_t kTextSamples = 512;

bool is_plain_text(ByteView literals) {
  if (literals.size() < kLeastToSort) return false;
  const size_t stride = (literals.size() / kTextSamples) | 1;
  double balance = 0;
  for (size_t at = 0; at < literals.size(); at += stride) {
    const uint8_t byte = literals[at];
    const bool is_text = (byte >= ' ' && byte <= '~') || (byte >= '\t' && byte <= '\r');
    balance += (is_text ? 1 : 0) - kLeastShareOfText;
  }
  return balance >= 0;
}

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
      unfolding_cores_(cores_),
      sortable_bytes_(0, 0) {
  if (effort_ < kLowestEffort || effort_ > kHighestEffort) {
    throw Error(ErrorCode::kUsage, "the effort must be {} to {}, not {}", kLowestEffort, kHighestEffort,
                effort_);
  }
}

void EffortDial::follow(const Load& load) {
  const bool queues = load.batches > kQueueing;
  is_pressed_ = queues && !load.uplink_is_full && (load.is_behind || load.cores_full > kCoresToSpare);
  has_cpu_to_spare_ = load.uplink_is_full && load.cores_full <= kShortOfCores;
  if (is_fixed_) return;
  if (is_pressed_) {
    spend_less(load);
  } else {
    spend_more(load);
  }
  has_sorted_ = false;
  if (!is_pressed_) {
    effort_ = std::max(effort_, std::min(effort_ + 1, kThriftyEffort));
    unfolding_cores_ = std::min(unfolding_cores_ * kUnfoldingStep, cores_);
  }
  // These save under 1 MB for a CPU second, and sorting also slows every read.
  if (!load.uplink_is_full || load.lag < kBacklog) {
    effort_ = std::min(effort_, kUsualEffort);
    sorting_cores_ = 0;
  }
}

void EffortDial::spend_less(const Load& load) {
  if (has_sorted_) return;  // It stops sorting first.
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
  sorting_cores_ = std::min(sorting_cores_ + (kSortingStep * cores_), kMostForSorting * cores_);
}

bool EffortDial::refines(bool is_much_unfolded) const {
  return (is_much_unfolded && !is_fixed_) || effort_ >= kThriftyEffort;
}

std::optional<double> EffortDial::cores_for_unfolding() const {
  if (is_fixed_) return std::nullopt;
  return unfolding_cores_;
}

bool EffortDial::sorts(ByteView literals, Instant moment) {
  if (is_fixed_) return effort_ == kHighestEffort && is_plain_text(literals);
  if (sorting_cores_ == 0 || effort_ < kUsualEffort || !is_plain_text(literals)) return false;
  const double rate = sorting_cores_ * kSortedInSecond;
  sortable_bytes_.set_limits(rate, rate * kLongestSaving);
  if (sortable_bytes_.refill(moment) <= 0) return false;
  sortable_bytes_.take(static_cast<double>(literals.size()));
  return has_sorted_ = true;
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
