#include "host/splitter/activity_log.h"

namespace varve::splitter {
namespace {

// A start after a crash sends them all before it serves the volume.
constexpr uint64_t kRegion = 4 * kMiB;
constexpr size_t kMostRegions = 6;

// A region is busy if it has so many of the writes between two choices, and such a part of them.
constexpr Duration kBetweenChoices = 200ms;
constexpr size_t kLeastWrites = 8;
constexpr size_t kLeastPart = 8;
constexpr Duration kKeptFor = 500ms;

Range range_of(uint64_t region) { return {region * kRegion, kRegion}; }

}  // namespace

ActivityLog::ActivityLog(Ledger& ledger, std::function<bool(Range)> is_needed)
    : ledger_(ledger), is_needed_(std::move(is_needed)) {
  chooser_.spawn(keep_choosing());
}

void ActivityLog::count(Range write) {
  if (writes_.empty()) wanted_.notify();
  ++writes_[write.offset / kRegion];
}

bool ActivityLog::covers(Range write) const {
  for (uint64_t number = write.offset / kRegion; number * kRegion < write.end(); ++number) {
    const auto region = regions_.find(number);
    if (region == regions_.end() || !region->second.is_saved) return false;
  }
  return true;
}

Task<> ActivityLog::keep_choosing() {
  while (true) {
    co_await wanted_.wait();
    while (!writes_.empty() || !ledger_.note().active.empty()) {
      co_await sleep_for(kBetweenChoices);
      choose();
      std::vector<Range> ranges;
      for (const auto& [number, region] : regions_) ranges.push_back(range_of(number));
      const bool are_saved = std::ranges::all_of(ranges, std::bind_front(&ActivityLog::covers, this));
      if (std::exchange(ledger_.note().active, ranges) == ranges && are_saved) continue;
      try {
        co_await ledger_.save();
        for (auto& [number, region] : regions_) region.is_saved = true;
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): checkpoints report it.
      }
    }
  }
}

// A database's log moves on, so the region after a busy one is noted too.
void ActivityLog::choose() {
  size_t total = 0;
  for (const auto& [number, writes] : writes_) total += writes;
  for (const auto& [number, writes] : std::exchange(writes_, {})) {
    if (writes < std::max(kLeastWrites, total / kLeastPart)) continue;
    for (const uint64_t wanted : {number, number + 1}) {
      if (regions_.contains(wanted) || regions_.size() < kMostRegions) regions_[wanted].busy_at = now();
    }
  }
  std::erase_if(regions_, [this](const auto& entry) {
    return now() - entry.second.busy_at > kKeptFor && !is_needed_(range_of(entry.first));
  });
}

}  // namespace varve::splitter
