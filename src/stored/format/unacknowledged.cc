#include "stored/format/unacknowledged.h"

#include <ranges>

namespace varve {

void Unacknowledged::see(const Record& record, uint64_t size) {
  const Range range = record.kind == RecordKind::kResize ? Range::between(record.length, size)
                                                         : Range{record.offset, record.length};
  if (!range.within(reported.page).empty()) reported.page = {};
  if (record.is_copy || range.empty()) return;
  if (writes.size() >= kMostWrites) forgotten = std::exchange(writes, {}).back().id;
  writes.push_back({record.write, range});
}

void Unacknowledged::hear(const Acknowledged& report) {
  if (report.write <= reported.write) return;
  reported = report;
  writes.erase(writes.begin(), std::ranges::upper_bound(writes, report.write, {}, &Write::id));
  for (const Write& later : writes) {
    if (!later.range.within(reported.page).empty()) reported.page = {};
  }
}

std::vector<Range> Unacknowledged::ranges_after(WriteId write) const {
  std::vector<Range> ranges;
  for (const Write& later : writes | std::views::reverse) {
    if (later.id > write) ranges.push_back(later.range);
  }
  return ranges;
}

}  // namespace varve
