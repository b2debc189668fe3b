#include "log/read_ahead.h"

namespace varve {
namespace {

// Its node in the map, and its share of the message that its payload lies in.
uint64_t cost_of(const Record& record) { return record.payload.size() + 320; }

}  // namespace

void ReadAhead::keep(const Record& record) {
  const size_t before = records_.size();
  records_.try_emplace(records_.end(), record.position, record);
  if (records_.size() > before) budget_.used += cost_of(record);
}

Record ReadAhead::remove(Records::iterator record) {
  budget_.used -= cost_of(record->second);
  return std::move(records_.extract(record).mapped());
}

void ReadAhead::offer(const Record& record) {
  if (budget_.used + cost_of(record) <= budget_.limit) keep(record);
}

void ReadAhead::put_back(std::span<const Record> records) {
  for (const Record& record : records) keep(record);
  while (budget_.used > budget_.limit && !records_.empty()) remove(std::prev(records_.end()));
}

std::vector<Record> ReadAhead::take(Position first, Position last, size_t max_bytes) {
  std::vector<Record> taken;
  size_t bytes = 0;
  for (auto next = records_.find(first); next != records_.end() && next->first == first && first <= last;
       ++first) {
    bytes += taken.emplace_back(remove(next++)).expanded_footprint();
    if (bytes >= max_bytes) break;
  }
  return taken;
}

void ReadAhead::forget_through(Position last) {
  while (!records_.empty() && records_.begin()->first <= last) remove(records_.begin());
}

}  // namespace varve
