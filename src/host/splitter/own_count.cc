#include "host/splitter/own_count.h"

#include <algorithm>

#include "host/splitter/known_pages.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kStretches = 1024;

uint64_t round_up(uint64_t bytes) { return (bytes + kKnownPage - 1) / kKnownPage * kKnownPage; }

}  // namespace

// A zeroing does not wait in the cache.
void OwnCount::before_edits(std::span<const Edit> edits, uint64_t batch, uint64_t size) {
  if (!sectors_) return;
  stretches_.resize(kStretches);
  const uint64_t length = round_up((size / kStretches) + 1);
  for (const Edit& edit : edits) {
    const Range range = changed_by(edit.record).within({0, size});
    if (range.empty()) continue;
    const Range pages = Range::between(range.offset / kKnownPage * kKnownPage, round_up(range.end()));
    under_way_ += pages.length;
    if (edit.record.kind != RecordKind::kWrite) continue;
    for (uint64_t i = pages.offset / length; i * length < pages.end(); ++i) {
      Stretch& stretch = stretches_.at(i);
      const uint64_t earlier = stretch.batch > synced_ ? stretch.cached : 0;
      stretch = {batch, std::min(length, earlier + pages.within({i * length, length}).length)};
    }
  }
  to_come_ += under_way_;
  unsynced_ += under_way_;
  unnoted_ += under_way_;
}

void OwnCount::before_reading() {
  unsynced_ = under_way_;
  for (const Stretch& stretch : stretches_) unsynced_ += stretch.batch > synced_ ? stretch.cached : 0;
}

void OwnCount::after_reading(const Traces& traces) {
  if (traces.counter.empty()) return;
  const uint64_t counted = traces.sectors - std::min(traces.sectors, sectors());
  to_come_ = std::min(unsynced_, to_come_ - std::min(to_come_, counted * kCountedSector));
  sectors_ = traces.sectors;
}

bool OwnCount::take_need_to_note(uint64_t size) {
  if (unnoted_ <= size / 4) return false;
  unnoted_ = 0;
  return true;
}

}  // namespace varve::splitter
