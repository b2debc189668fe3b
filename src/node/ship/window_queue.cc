#include "node/ship/window_queue.h"

#include "base/util/defer.h"
#include "node/reduce/gzip_run.h"

namespace varve {
namespace {

constexpr uint64_t kReadSize = 4 * kMiB;

// A window grows by up to this, and at most to twice its size, to take in the rest of a gzip file.
constexpr uint64_t kMostForGzip = 16 * kMiB;

void append(Window& window, Record record) {
  if (!record.may_follow(window.state.mark()))
    throw Error(ErrorCode::kUnavailable, "record {} is not of the log that the store has", record.position);
  window.state.apply(record);
  if (record.changes_content()) {
    if (!window.first_change) window.first_change = record.time;
    window.last_change = record.time;
  }
  if (record.kind == RecordKind::kWrite) {
    window.write_bytes += record.length;
    if (record.is_copy && window.state.volumes.at(record.volume).phase == VolumePhase::kProtected)
      window.refreshes.insert(record.position);
  } else {
    record.payload = Bytes::copy_of(record.payload);  // Or it would keep a whole read alive.
  }
  window.records.push_back(std::move(record));
}

// A window's end becomes the store's `latest`, and a part of a step is a disk that never was. So a step joins
// a window only once all of it has been read.
class WholeSteps {
 public:
  explicit WholeSteps(Window& window) : window_(window) {}

  bool is_in_step() const { return !held_.empty(); }
  Position last() const { return is_in_step() ? held_.back().position : window_.state.position; }

  void add(Record record) {
    if (record.kind == RecordKind::kStep) {
      missing_ = record.length;
      volume_ = record.volume;
    } else if (missing_ > 0 && record.kind != RecordKind::kSnapshot) {
      // Nothing else comes between a step's changes, unless a failover has cut it short.
      missing_ = record.changes_content() && record.volume == volume_ ? missing_ - 1 : 0;
    }
    held_.push_back(std::move(record));
    if (missing_ > 0) return;
    for (Record& whole : held_) append(window_, std::move(whole));
    held_.clear();
  }

 private:
  Window& window_;
  std::vector<Record> held_;
  VolumeId volume_;
  uint64_t missing_ = 0;
};

}  // namespace

void WindowQueue::continue_from(const GroupState& shipped) {
  while (!windows_.empty() && windows_.front()->state.position <= shipped.position) windows_.pop_front();
  const Position next = windows_.empty() ? taken() : windows_.front()->after;
  if (!started_ || next != shipped.position) rewind(shipped);
}

void WindowQueue::rewind(const GroupState& shipped) {
  const bool knows_age =
      started_ && (windows_.empty() ? taken() : windows_.front()->after) <= shipped.position;
  if (!knows_age) {
    untaken_since_ = shipped.time;
  } else if (!windows_.empty()) {
    untaken_since_ = windows_.front()->since;
  }
  windows_.clear();
  taken_ = shipped;
  started_ = true;
  ++rewinds_;
}

// A window has dated it already, and must not wait for later records: they may be lost.
Task<> WindowQueue::date_untaken() {
  if (!has_untaken_news() || !windows_.empty()) co_return;
  const Position from = taken() + 1;
  const std::vector<Record> records = co_await log_.read(from, kReadSize / 16);
  if (records.empty() || from != taken() + 1) co_return;
  const auto change = std::ranges::find_if(records, &Record::changes_content);
  untaken_since_ = change == records.end() ? records.back().time : change->time;
}

void WindowQueue::observe(Timestamp cluster_time) {
  if (started_ && !has_untaken_news()) untaken_since_ = cluster_time;
}

uint64_t WindowQueue::untaken_bytes() const {
  return std::max(log_.committed().bytes, taken_.bytes) - taken_.bytes;
}

Task<std::shared_ptr<Window>> WindowQueue::take(uint64_t max_bytes, Position until) {
  taking_ = true;
  const Defer done([this] { taking_ = false; });
  const uint64_t rewinds = rewinds_;
  auto window = std::make_shared<Window>(Window{.group = log_.group().id, .after = taken(), .state = taken_});
  WholeSteps steps(*window);
  GzipRun gzip;
  for (uint64_t size = 0; steps.last() < until;) {
    uint64_t wanted = 1;
    if (size < max_bytes) {
      wanted = std::min(kReadSize, max_bytes - size);
    } else if (gzip.is_open() && size - max_bytes < std::min(max_bytes, kMostForGzip)) {
      wanted = std::min(kReadSize, max_bytes) / 16 + 1;
    } else if (!steps.is_in_step()) {
      break;
    }
    std::vector<Record> records = co_await log_.read(steps.last() + 1, wanted);
    std::erase_if(records, [&](const Record& record) { return record.position > until; });
    if (records.empty()) break;
    for (Record& record : records) {
      size += record.payload.size() + kRecordMemory;
      if (record.kind == RecordKind::kWrite) gzip.add(record.payload);
      steps.add(std::move(record));
    }
    log_.note_taken(window->state.position);
    co_await yield();
  }
  if (rewinds != rewinds_ || window->records.empty()) co_return nullptr;
  window->since = window->first_change.value_or(window->state.time);
  untaken_since_ = window->state.time;
  taken_ = window->state;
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
