#include "ship/window_queue.h"

#include "base/defer.h"

namespace varve {
namespace {

constexpr uint64_t kReadSize = 4 * kMiB;

}  // namespace

void WindowQueue::continue_from(const GroupState& shipped) {
  while (!windows_.empty() && windows_.front()->last <= shipped.position) windows_.pop_front();
  const Position next = windows_.empty() ? taken_ : windows_.front()->after;
  if (!started_ || next != shipped.position) rewind(shipped);
}

void WindowQueue::rewind(const GroupState& shipped) {
  const bool knows_age =
      started_ && (windows_.empty() ? taken_ : windows_.front()->after) <= shipped.position;
  if (!knows_age) {
    untaken_since_ = shipped.time;
  } else if (!windows_.empty()) {
    untaken_since_ = windows_.front()->since;
  }
  windows_.clear();
  taken_ = shipped.position;
  taken_bytes_ = shipped.bytes;
  started_ = true;
  ++rewinds_;
}

void WindowQueue::observe(Timestamp cluster_time) {
  if (started_ && !has_untaken_news()) untaken_since_ = cluster_time;
}

uint64_t WindowQueue::untaken_bytes() const {
  return std::max(log_.committed().bytes, taken_bytes_) - taken_bytes_;
}

Task<std::shared_ptr<Window>> WindowQueue::take(uint64_t max_bytes, Position until) {
  taking_ = true;
  const Defer done([this] { taking_ = false; });
  const uint64_t rewinds = rewinds_;
  auto window = std::make_shared<Window>(Window{.group = log_.group().id, .after = taken_, .last = taken_});
  uint64_t log_bytes = taken_bytes_;
  for (uint64_t size = 0; size < max_bytes && window->last < until;) {
    std::vector<Record> records = co_await log_.read(window->last + 1, std::min(kReadSize, max_bytes - size));
    if (records.empty()) break;
    for (Record& record : records) {
      if (record.position > until) {
        until = window->last;
        break;
      }
      if (record.changes_content()) {
        if (!window->first_change) window->first_change = record.time;
        window->last_change = record.time;
      }
      if (record.kind == RecordKind::kWrite) {
        window->write_bytes += record.length;
        log_bytes += record.length;
      } else {
        if (record.kind == RecordKind::kSnapshot) log_bytes = decode<GroupState>(record.payload).bytes;
        record.payload = Bytes::copy_of(record.payload);  // Or it would keep a whole read alive.
      }
      size += record.payload.size() + kRecordMemory;
      window->last = record.position;
      window->records.push_back(std::move(record));
    }
  }
  if (rewinds != rewinds_ || window->records.empty()) co_return nullptr;
  window->since = window->first_change.value_or(window->records.back().time);
  untaken_since_ = window->records.back().time;
  taken_ = window->last;
  taken_bytes_ = log_bytes;
  windows_.push_back(window);
  co_return window;
}

std::optional<Timestamp> WindowQueue::oldest_change() const {
  for (const auto& window : windows_) {
    if (window->first_change) return window->first_change;
  }
  return has_untaken_news() ? std::optional(untaken_since_) : std::nullopt;
}

uint64_t WindowQueue::memory() const {
  uint64_t memory = 0;
  for (const auto& window : windows_) memory += (window->records.size() + 16) * kRecordMemory;
  return memory;
}

}  // namespace varve
