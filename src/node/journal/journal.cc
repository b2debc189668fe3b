#include "node/journal/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <list>

#include "base/runtime/scope.h"
#include "base/util/defer.h"
#include "node/journal/compactor.h"
#include "node/journal/entry_queue.h"
#include "node/journal/segment_pool.h"
#include "node/journal/stream_map.h"

namespace varve::journal {
namespace {

constexpr uint64_t kMaxBatchSize = 2 * kMiB;

// A second batch in flight spares a record the wait for another's sync. More pay only when they are large.
constexpr size_t kSmallBatchesInFlight = 2;
constexpr size_t kMaxBatchesInFlight = 6;
constexpr uint64_t kSmallBatchSize = 128 * kKiB;

// Of large appends. Whatever the disk has been given, a small append must wait for.
constexpr uint64_t kLargeBytesInBatch = 512 * kKiB;
constexpr uint64_t kLargeBytesInFlight = 1536 * kKiB;

// A record that does not fit goes to the next segment if that wastes at most this part of one.
// Otherwise the segment grows.
constexpr uint64_t kWastedPart = 8;

// After this long without appends, a mark is written to say that the last batch was synced.
constexpr Duration kIdleBeforeMark = 20ms;

class DiskJournal : public Journal {
 public:
  DiskJournal(Disk& disk, uint64_t capacity) : pool_(disk, capacity) {}

  Task<> start() {
    for (const Pin& segment : co_await pool_.open()) {
      for (const Stretch& stretch : segment->stretches()) map_.add(stretch, segment);
    }
    tasks_.spawn(until_failure(pool_.maintain()));
    tasks_.spawn(until_failure(write_queued()));
    tasks_.spawn(compactor_.run());
  }

  Task<> append(StreamId stream, std::vector<Record> records, Room room) override {
    return add(stream, std::move(records), room, false);
  }

  void queue(StreamId stream, std::span<const Record> records) override {
    enqueue(stream, records, Room::kOrdinary, false);
  }

  void on_synced(std::function<void(StreamId, Position)> watcher) override { watcher_ = std::move(watcher); }

  std::optional<Instant> waiting_since() const override {
    Instant oldest = std::min(queue_.oldest(), unended_.empty() ? Instant::max() : unended_.front());
    for (const Batch& batch : writing_) oldest = std::min(oldest, batch.oldest);
    return oldest == Instant::max() || failure_ ? std::nullopt : std::optional(oldest);
  }

  Duration take_longest_write() override {
    const Duration ended = std::exchange(longest_write_, {});
    return unended_.empty() ? ended : std::max(ended, now() - unended_.front());
  }

  void try_disk() override {
    if (is_idle()) work_.notify();
  }

  Task<> fill_in(StreamId stream, std::vector<Record> records, Room room) override {
    return add(stream, std::move(records), room, true);
  }

  Task<std::vector<Record>> read(StreamId stream, Position from, size_t max_bytes) override {
    std::vector<Record> records;
    for (size_t bytes = 0; records.empty() || bytes < max_bytes;) {
      const Position next = from + records.size();
      const auto run = map_.find(stream, next);
      if (!run || !run->segment) {
        if (!records.empty()) break;
        throw Error(run ? ErrorCode::kDamaged : ErrorCode::kNotFound,
                    "record {} of group {:x}, epoch {}, is {} this journal", next, stream.group, stream.epoch,
                    run ? "damaged in" : "not in");
      }
      std::vector<Record> more;
      try {
        more = co_await read_run(stream, next, *run, max_bytes - bytes);
      } catch (const Error&) {
        if (records.empty()) throw;
        break;
      }
      for (Record& record : more) {
        bytes += record.footprint();
        records.push_back(std::move(record));
      }
    }
    co_return records;
  }

  Task<std::vector<Record>> salvage(GroupId group, Position from, size_t max_bytes) override {
    while (true) {
      const auto [segment, stretch] = pool_.find_any(group, from);
      if (!segment) co_return std::vector<Record>{};
      try {
        auto records =
            co_await segment->read(stretch.stream, stretch.first, stretch.last, max_bytes, read_pace_);
        if (!records.empty()) co_return records;
      } catch (const Error& error) {
        spdlog::warn("journal segment {}: {}", segment->info().file, error.what());
      }
      from = stretch.last + 1;  // Damage must not hide the later segments.
    }
  }

  Task<bool> was_appended_after(StreamId stream, Position position, StreamId other,
                                Position earlier) override {
    const auto run = map_.find(other, earlier);
    const std::shared_ptr<Segment> segment = pool_.find_any(stream.group, position).first;
    if (!segment || !run || !run->segment || segment->info().sequence <= run->segment->info().sequence)
      co_return false;
    co_return co_await segment->has_appended(stream, position);
  }

  void trim(StreamId stream, Position through) override {
    map_.trim(stream, through);
    const auto mark = [&](Entry& entry) {
      entry.is_trimmed |= entry.label.stream == stream && entry.label.position <= through;
    };
    queue_.for_each(mark);
    for (Batch& batch : writing_) std::ranges::for_each(batch.entries, mark);
  }

  const std::map<StreamId, StreamExtent>& streams() const override { return map_.extents(); }
  bool holds(StreamId stream, Position first, Position last) const override {
    return map_.holds(stream, first, last);
  }
  bool failed() const override { return failure_.has_value(); }
  uint64_t identity(StreamId stream) const override { return pool_.identity(stream); }
  uint64_t capacity() const override { return pool_.capacity(); }
  bool lacks_disk_space() const override {
    return capacity() < pool_.full_capacity() &&
           (capacity() < pool_.full_capacity() / 2 || used() > capacity() / 2);
  }
  uint64_t used() const override { return pool_.sealed_bytes() + head_end_ + queue_.bytes(); }
  uint64_t taken() const override { return taken_before_head_ + head_end_; }

 private:
  struct Batch {
    uint64_t offset = 0;
    std::vector<Entry> entries;
    uint64_t large_bytes = 0;
    Instant oldest;
    EntryQueue::Count through;
    bool is_synced = false;
  };

  Task<> add(StreamId stream, std::vector<Record> records, Room room, bool fills_in) {
    enqueue(stream, records, room, fills_in);
    records.clear();
    for (const EntryQueue::Count ticket = queue_.added(); !entries_synced_.covers(ticket);) {
      throw_if_failed();
      co_await progress_.wait();
    }
  }

  void enqueue(StreamId stream, std::span<const Record> records, Room room, bool fills_in) {
    throw_if_failed();
    const Defer forget([this] { entering_.clear(); });
    uint64_t bytes = 0;
    for (const Record& record : records) bytes += entering_.emplace_back(stream, record, fills_in).size();
    const uint64_t limit = capacity() + (room == Room::kEmergency ? pool_.emergency_room() : 0);
    if (bytes > 0 && used() + bytes > limit) throw Error(ErrorCode::kNoSpace, "the journal is full");
    queue_.add(entering_);
    work_.notify();
  }

  // If it returns nothing, the map has changed. Throws kFailed if the disk does not give the first record.
  Task<std::vector<Record>> read_run(StreamId stream, Position first, StreamMap::Run run, size_t max_bytes) {
    std::vector<Record> records;
    try {
      records = co_await run.segment->read(stream, first, run.last, max_bytes, read_pace_);
    } catch (const Error& error) {
      if (run.last == first) {
        if (!run.is_unreadable)
          spdlog::error("record {} of group {:x}: {}", first, stream.group, error.what());
        map_.set_unreadable(stream, first, run.segment, true);
        throw Error(ErrorCode::kFailed, "{}", error.what());
      }
    }
    if (run.is_unreadable) map_.set_unreadable(stream, first, run.segment, false);
    if (!records.empty()) co_return records;
    // An unreadable sector must not condemn the records before it.
    if (run.last > first) co_return co_await read_run(stream, first, {first, run.segment}, max_bytes);
    if (const auto current = map_.find(stream, first); current && current->segment == run.segment) {
      spdlog::error("record {} of group {:x} is damaged in journal segment {}", first, stream.group,
                    run.segment->info().file);
      map_.add({stream, first, first}, nullptr);
    }
    co_return records;
  }

  Task<> write_queued() {
    while (true) {
      if (is_idle() && head_end_ > 0) {
        co_await work_.wait_for(kIdleBeforeMark);
        if (is_idle()) co_await write_at(head_end_, {});
        // On a disk with room for little else, appends stop before it is full, and only a sealed one is
        // freed.
        if (is_idle() && head_end_ > capacity() / 10 * 9) seal_head();
      }
      if (!wants_batch()) {
        co_await work_.wait();
        continue;
      }
      const uint64_t needed = round_to_blocks(kBatchHeaderSize + queue_.next().size());
      if (!head_ || room() < needed) {
        co_await make_room(needed);
        continue;
      }
      tasks_.spawn(until_failure(write(take_batch())));
    }
  }

  bool is_idle() const { return queue_.empty() && writing_.empty(); }

  bool wants_batch() const {
    if (writing_.size() >= kMaxBatchesInFlight) return false;
    if (queue_.has_large() && large_bytes_writing() < kLargeBytesInFlight) return true;
    const size_t small_batches = std::ranges::count(writing_, 0, &Batch::large_bytes);
    return queue_.small_bytes() >= (small_batches < kSmallBatchesInFlight ? 1 : kSmallBatchSize);
  }

  uint64_t large_bytes_writing() const {
    uint64_t bytes = 0;
    for (const Batch& batch : writing_) bytes += batch.large_bytes;
    return bytes;
  }

  uint64_t room() const { return head_->file().size() - head_end_; }

  Task<> make_room(uint64_t needed) {
    while (!writing_.empty()) co_await work_.wait();
    if (head_ && room() <= pool_.segment_size() / kWastedPart) seal_head();
    if (!head_) head_ = co_await pool_.take_empty();
    if (room() < needed) co_await pool_.extend(*head_, head_end_ + needed);
  }

  void seal_head() {
    taken_before_head_ += head_->file().size();
    pool_.seal(*head_, std::exchange(head_end_, 0));
    head_.reset();
  }

  Batch& take_batch() {
    const uint64_t most_large = large_bytes_writing() < kLargeBytesInFlight ? kLargeBytesInBatch : 0;
    Batch& batch = writing_.emplace_back(Batch{.offset = head_end_, .oldest = Instant::max()});
    batch.entries.swap(spare_entries_);
    uint64_t size = kBatchHeaderSize;
    do {
      const bool is_large = queue_.small_bytes() == 0;
      if (is_large && batch.large_bytes >= most_large) break;
      const Entry& entry = batch.entries.emplace_back(queue_.take_next());
      size += entry.size();
      batch.large_bytes += is_large ? entry.size() : 0;
      batch.oldest = std::min(batch.oldest, entry.queued);
    } while (!queue_.empty() && size + queue_.next().size() <= std::min(room(), kMaxBatchSize));
    batch.through = queue_.taken();
    head_end_ += round_to_blocks(size);
    return batch;
  }

  Task<> write_at(uint64_t offset, std::span<const Entry> entries) {
    throw_if_failed();
    Chain batch = build_batch(head_->info().salt, offset, synced_, entries);
    const Defer end([this, place = unended_.insert(unended_.end(), now())] { unended_.erase(place); });
    co_await pool_.primer().give_way(*head_, offset, size_of(batch));
    const Instant began = now();
    co_await head_->file().write_synced(offset, std::move(batch));
    longest_write_ = std::max(longest_write_, now() - began);
  }

  // Batches may end in any order, but each counts only once all before it do.
  Task<> write(Batch& batch) {
    co_await write_at(batch.offset, batch.entries);
    batch.is_synced = true;
    for (; !writing_.empty() && writing_.front().is_synced; writing_.pop_front()) publish(writing_.front());
    if (writing_.empty() && room() == 0) seal_head();
    progress_.notify();
    work_.notify();
  }

  void publish(Batch& batch) {
    uint64_t offset = batch.offset + kBatchHeaderSize;
    for (const Entry& entry : batch.entries) {
      const auto& [stream, position, is_snapshot, is_filled_in] = entry.label;
      head_->add(entry.label, {static_cast<uint32_t>(offset), static_cast<uint32_t>(entry.size())});
      if (!entry.is_trimmed)
        map_.add({stream, position, position, is_snapshot ? position : Position{}}, head_);
      offset += entry.size();
    }
    entries_synced_ = batch.through;
    synced_ = {head_->info().sequence, round_to_blocks(offset)};
    for (auto entry = batch.entries.begin(); watcher_ && entry != batch.entries.end(); ++entry) {
      const Label& label = entry->label;
      const auto next = std::next(entry);
      const bool is_followed =
          next != batch.entries.end() && next->label.stream == label.stream && !next->label.is_filled_in;
      if (!label.is_filled_in && !is_followed) watcher_(label.stream, label.position);
    }
    batch.entries.clear();
    spare_entries_.swap(batch.entries);
  }

  Task<> until_failure(Task<> task) {
    try {
      co_await task;
    } catch (const Error& error) {
      if (failure_) co_return;
      spdlog::error("the journal has failed, and takes no more records: {}", error.what());
      failure_ = error.what();
      progress_.notify();
    }
  }

  void throw_if_failed() const {
    if (failure_) throw Error(ErrorCode::kFailed, "the journal has failed: {}", *failure_);
  }

  SegmentPool pool_;
  StreamMap map_;
  Compactor compactor_{*this, map_};
  ReadPace read_pace_{[this] { return writing_.empty() ? 0 : head_end_ - writing_.front().offset; }};

  Pin head_;
  uint64_t head_end_ = 0;
  uint64_t taken_before_head_ = 0;
  SyncMark synced_;
  Duration longest_write_{};
  std::list<Instant> unended_;  // When each write that is under way began. On a hung disk none ends.

  EntryQueue queue_;
  std::deque<Batch> writing_;
  EntryQueue::Count entries_synced_;
  std::vector<Entry> entering_;  // These two are kept for their memory.
  std::vector<Entry> spare_entries_;
  std::function<void(StreamId, Position)> watcher_;
  std::optional<std::string> failure_;
  Signal work_;
  Signal progress_;
  Scope tasks_;
};

}  // namespace
}  // namespace varve::journal

namespace varve {

Task<std::unique_ptr<Journal>> Journal::open(Disk& disk, uint64_t capacity) {
  if (capacity < kMinCapacity)
    throw Error(ErrorCode::kUsage, "a journal needs at least {} MiB", kMinCapacity / kMiB);
  auto journal = std::make_unique<journal::DiskJournal>(disk, capacity);
  co_await journal->start();
  co_return journal;
}

}  // namespace varve
