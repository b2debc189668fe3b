#include "host/splitter/hot_ranges.h"

#include "base/util/bytes.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kRegion = 256 * kKiB;
constexpr size_t kMostRegions = 32;

// Writes that are spread evenly over a few hundred MiB hardly ever make a region hot.
constexpr size_t kRecentWrites = 256;
constexpr uint32_t kLeastWrites = 4;

}  // namespace

bool HotRanges::note(Range write, bool is_in_run) {
  const uint64_t region = recent_.push_back({write.offset / kRegion, now()}).region;
  if (++counts_[region] >= kLeastWrites && hot_.size() < kMostRegions) hot_.insert(region);
  forget_old();
  if (!is_in_run) return false;
  ran_at_ = now();
  const uint64_t end = ((write.end() / kMiB) + 2) * kMiB;
  return std::exchange(ahead_, Range::between(region * kRegion, end)).end() != end;
}

RangeSet HotRanges::current() {
  forget_old();
  RangeSet ranges;
  for (const uint64_t region : hot_) ranges.add({region * kRegion, kRegion});
  ranges.add(ahead_);
  return ranges;
}

void HotRanges::forget_old() {
  const Instant oldest = now() - kStaysHot;
  if (ran_at_ <= oldest) ahead_ = {};
  while (recent_.size() > kRecentWrites || (!recent_.empty() && recent_.front().at <= oldest)) {
    const uint64_t region = recent_.take_front().region;
    if (--counts_[region] > 0) continue;
    counts_.erase(region);
    hot_.erase(region);
  }
}

}  // namespace varve::splitter
