#include "host/splitter/replaced_bytes.h"

namespace varve::splitter {

// The sum of zeros is compared with no download.
void ReplacedBytes::keep(uint64_t offset, const Bytes& content) {
  if (content.size() > room_ || is_all_zero(content) || !ranges_in({offset, content.size()}).empty()) return;
  parts_[offset + content.size()] = content;
  room_ -= content.size();
}

std::vector<Range> ReplacedBytes::ranges_in(Range bounds) const {
  std::vector<Range> ranges;
  for (auto part = parts_.upper_bound(bounds.offset); part != parts_.end(); ++part) {
    const Range range = range_of(*part).within(bounds);
    if (range.empty()) break;
    ranges.push_back(range);
  }
  return ranges;
}

Bytes ReplacedBytes::put_back(uint64_t offset, Bytes content) const {
  const std::vector<Range> ranges = ranges_in({offset, content.size()});
  if (ranges.empty()) return content;
  std::vector<uint8_t> before(content.view().begin(), content.view().end());
  for (const Range& range : ranges) {
    const auto& part = *parts_.upper_bound(range.offset);
    copy_bytes(part.second.slice(range.offset - range_of(part).offset, range.length),
               &before[range.offset - offset]);
  }
  return Bytes(std::move(before));
}

void ReplacedBytes::note_equal(Range range) {
  for (const Range& kept : ranges_in(range)) equal_.add(kept);
  drop(range, true);
}

void ReplacedBytes::forget(Range range) {
  equal_.remove(range);
  drop(range, false);
}

void ReplacedBytes::drop(Range range, bool only_if_equal) {
  for (const Range& kept : ranges_in(range)) {
    const auto part = parts_.upper_bound(kept.offset);
    if (only_if_equal && !were_equal(range_of(*part))) continue;
    room_ += part->second.size();
    parts_.erase(part);
  }
}

}  // namespace varve::splitter
