#include "host/splitter/early_ranges.h"

#include "host/splitter/slot.h"

namespace varve::splitter {
namespace {

constexpr SealedKind kEarlyBatch{"varve early", 1};

struct EarlyBatch {
  WriteId last;
  std::vector<Range> ranges;
};

}  // namespace

Task<std::vector<Range>> EarlyRanges::open(Disk& disk, std::string name, WriteId acknowledged) {
  shared_->file = co_await disk.open(std::move(name));
  std::vector<Range> ranges;
  for (size_t slot = 0; slot < kMostBatches; ++slot) {
    const auto batch =
        read_slot<EarlyBatch>(kEarlyBatch, co_await shared_->file->read(slot * kSlotSize, kSlotSize));
    if (batch && batch->last > acknowledged) std::ranges::copy(batch->ranges, std::back_inserter(ranges));
  }
  co_return ranges;
}

std::function<void()> EarlyRanges::write_of(uint64_t place, WriteId last, std::span<const Edit> edits) const {
  EarlyBatch batch{last};
  for (const Edit& edit : edits) batch.ranges.push_back(changed_by(edit.record));
  return [shared = shared_, place, batch = std::move(batch)] {
    const std::lock_guard lock(shared->mutex);
    shared->file->write_now(place % kMostBatches * kSlotSize, fill_slot(kEarlyBatch, batch));
  };
}

}  // namespace varve::splitter
