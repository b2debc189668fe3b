#include "log/fresh_records.h"

#include <algorithm>

#include "base/trial.h"

namespace varve {
namespace {

// Nearly empty records take more memory than their footprint.
size_t memory_of(const Record& record) { return record.footprint() + 2 * sizeof record; }

}  // namespace

void FreshRecords::offer(const Record& record) {
  if (node_bytes_ + memory_of(record) > TRIAL(FRESH, 0) * kMiB) return;
  node_bytes_ += memory_of(record);
  records_.push_back(record);
}

std::vector<Record> FreshRecords::peek(Position from, size_t max_bytes) const {
  std::vector<Record> found;
  auto next = std::ranges::lower_bound(records_, from, {}, &Record::position);
  for (size_t bytes = 0; next != records_.end() && next->position == from + found.size(); ++next) {
    bytes += found.emplace_back(*next).expanded_footprint();
    if (bytes >= max_bytes) break;
  }
  return found;
}

void FreshRecords::forget(Position first, Position last) {
  const auto begin = std::ranges::lower_bound(records_, first, {}, &Record::position);
  const auto end = std::ranges::upper_bound(begin, records_.end(), last, {}, &Record::position);
  std::for_each(begin, end, [this](const Record& record) { node_bytes_ -= memory_of(record); });
  records_.erase(begin, end);
}

void FreshRecords::clear() {
  if (!records_.empty()) forget(records_.front().position, records_.back().position);
}

}  // namespace varve
