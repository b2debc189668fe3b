#include "node/journal/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

namespace varve::journal {
namespace {

constexpr uint64_t kSegmentsInJournal = 32;
constexpr uint64_t kMaxSegmentSize = 128 * kMiB;
constexpr uint64_t kLeastSegmentSize = 32 * kKiB;

constexpr Duration kFullDiskRetry = 200ms;
constexpr Duration kFullDiskMemory = 10s;

// False if `task` met a full disk.
Task<bool> had_space(Task<> task) {
  try {
    co_await task;
    co_return true;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNoSpace) throw;
    co_return false;
  }
}

}  // namespace

SegmentPool::SegmentPool(Disk& disk, uint64_t capacity)
    : disk_(disk),
      capacity_(capacity),
      segment_size_(std::min(std::bit_floor(capacity / kSegmentsInJournal), kMaxSegmentSize)) {}

Task<> SegmentPool::open_files(std::vector<SegmentInfo> listed) {
  std::set<uint32_t> unlisted;
  for (const std::string& name : co_await disk_.list()) {
    if (const auto number = SegmentFiles::number_of(name)) unlisted.insert(*number);
  }
  for (const SegmentInfo& info : listed) {
    segments_.emplace_back(info, co_await SegmentFiles::open(disk_, info.file));
    unlisted.erase(info.file);
    next_file_ = std::max(next_file_, info.file + 1);
  }
  for (const uint32_t number : unlisted) {
    free_.push_back(co_await SegmentFiles::open(disk_, number));
    next_file_ = std::max(next_file_, number + 1);
  }
}

Task<std::vector<Pin>> SegmentPool::open() {
  const std::optional<Manifest> manifest = co_await manifest_files_.load(disk_);
  co_await open_files(manifest.value_or(Manifest{}).segments);
  if (!manifest && !free_.empty())
    spdlog::error("both copies of the journal's manifest are damaged: its records are lost");
  identity_ = manifest ? manifest->identity : runtime().random();
  if (manifest) {
    next_sequence_ = manifest->next_sequence;
    other_identities_ = manifest->other_identities;
  }
  disown(co_await recover(segments_));

  // No segment is written again after a restart, so nothing beyond a torn tail can ever come to life.
  co_await save_manifest();
  std::vector<Pin> pins;
  for (Segment& segment : segments_) {
    const uint64_t length = segment.info().length;
    if (length > 0 && segment.needs_table() && segment.file().size() > length) {
      co_await segment.file().resize(length);
      co_await segment.file().sync();  // Once it has a table, it is not cut again.
    }
    sealed_bytes_ += segment.file().size();
    pins.push_back(pin(segment));
  }
  excess_ = sealed_bytes_ - std::min(sealed_bytes_, capacity_);
  co_return pins;
}

uint64_t SegmentPool::identity(StreamId stream) const {
  const auto other = other_identities_.find(stream);
  return other == other_identities_.end() ? identity_ : other->second;
}

// Gives those streams a new identity, and keeps that of the others.
void SegmentPool::disown(const HiddenEnds& hidden) {
  std::map<StreamId, uint64_t> others = hidden.of_unlisted ? decltype(others){} : other_identities_;
  for (const auto& [stream, is_hidden] : hidden.of_stream) {
    if (is_hidden != hidden.of_unlisted) others[stream] = is_hidden ? runtime().random() : identity(stream);
  }
  other_identities_ = std::move(others);
  if (hidden.of_unlisted) identity_ = runtime().random();
}

Pin SegmentPool::pin(Segment& segment) {
  return {&segment, [this](const Segment* unpinned) {
            if (!unpinned->info().sealed) return;  // The journal is closing.
            sealed_bytes_ -= unpinned->file().size();
            excess_ = std::min(excess_, sealed_bytes_ - std::min(sealed_bytes_, capacity_));
            unpinned_.insert(unpinned->info().sequence);
            wake();
          }};
}

void SegmentPool::wake() {
  has_work_ = true;
  work_.notify();
}

Task<Pin> SegmentPool::take_empty() {
  writer_waits_ = true;
  wake();
  while (spare_ == nullptr) co_await spare_ready_.wait();
  writer_waits_ = false;
  has_given_any_ = true;
  wake();
  co_return pin(*std::exchange(spare_, nullptr));
}

Task<> SegmentPool::extend(Segment& segment, uint64_t size) {
  while (!co_await had_space(segment.file().resize(size))) {
    note_full_disk();
    co_await (free_.empty() ? sleep_for(kFullDiskRetry) : remove_free_file());
  }
}

void SegmentPool::seal(Segment& segment, uint64_t length) {
  primer_.drop(segment);
  segment.seal(length);
  sealed_bytes_ += segment.file().size();
  wake();
}

uint64_t SegmentPool::allocated() const {
  uint64_t bytes = 0;
  for (const Segment& segment : segments_) bytes += segment.file().size();
  for (const SegmentFiles& files : free_) bytes += files.batches->size();
  return bytes;
}

void SegmentPool::note_full_disk() {
  if (!ceiling_) {
    spdlog::warn("the journal's disk is full at {} of {} bytes", allocated(), capacity_);
    wake();
  }
  ceiling_ = std::max(allocated(), kBlock);
  ceiling_expires_ = now() + kFullDiskMemory;
}

Task<> SegmentPool::maintain() {
  while (true) {
    if (!has_work_ && ceiling_) co_await work_.wait_for(kFullDiskRetry);
    if (!has_work_ && !ceiling_) co_await work_.wait();
    has_work_ = false;
    if (ceiling_ && now() > ceiling_expires_) ceiling_.reset();
    co_await free_unpinned();
    if (spare_ == nullptr && (writer_waits_ || !free_.empty() || allocated() + segment_size_ <= capacity_)) {
      if (!co_await had_space(prepare_spare(segment_size_))) note_full_disk();
      // Nothing is freed until an epoch has opened, so the writer must get whatever room there is.
      const bool is_needed = writer_waits_ || !has_given_any_;
      for (uint64_t size = segment_size_ / 4; spare_ == nullptr && is_needed && size >= kLeastSegmentSize;
           size /= 4) {
        if (co_await had_space(prepare_spare(size))) note_full_disk();
      }
    }
    if (!free_.empty() && allocated() > capacity_) {
      co_await remove_free_file();
      has_work_ = true;
    }
    co_await save_next_table();
    co_await prime();
  }
}

Task<> SegmentPool::save_manifest() {
  Manifest manifest{
      .identity = identity_, .next_sequence = next_sequence_, .other_identities = other_identities_};
  for (const Segment& segment : segments_) manifest.segments.push_back(segment.info());
  co_await manifest_files_.save(std::move(manifest));
}

// A file leaves the manifest before anything in it changes, or a restart would take that for damage.
Task<> SegmentPool::free_unpinned() {
  if (unpinned_.empty()) co_return;
  std::vector<SegmentFiles> freed;
  std::erase_if(segments_, [&](Segment& segment) {
    if (!unpinned_.contains(segment.info().sequence)) return false;
    freed.push_back(segment.give_up_files());
    return true;
  });
  unpinned_.clear();
  co_await save_manifest();
  std::ranges::move(freed, std::back_inserter(free_));
}

// Unlike a failed write, a failure to open leaves nothing in doubt: the process may only be out of
// descriptors.
Task<SegmentFiles> SegmentPool::take_files() {
  for (bool is_first = true; free_.empty(); is_first = false) {
    try {
      free_.push_back(co_await SegmentFiles::open(disk_, next_file_));
      ++next_file_;
      break;
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kNoSpace) throw;
      if (is_first) spdlog::warn("the journal cannot grow yet: {}", error.what());
    }
    co_await sleep_for(kFullDiskRetry);
    co_await free_unpinned();
  }
  SegmentFiles files = std::move(free_.back());
  free_.pop_back();
  co_return files;
}

Task<> SegmentPool::prepare_spare(uint64_t size) {
  SegmentFiles files = co_await take_files();
  File& file = *files.batches;
  const bool was_smaller = file.size() < size;
  const SegmentInfo info{
      .file = files.number, .sequence = next_sequence_++, .salt = runtime().random(), .length = size};
  Segment& spare = segments_.emplace_back(info, std::move(files));
  try {
    if (file.size() != size) co_await file.resize(size);
    co_await file.sync();
    co_await save_manifest();
  } catch (const Error&) {
    free_.insert(free_.begin(), spare.give_up_files());
    segments_.pop_back();
    throw;
  }
  if (was_smaller) {
    ceiling_.reset();
    primer_.add(spare);
  }
  spare_ = &spare;
  spare_ready_.notify();
}

Task<> SegmentPool::prime() {
  if (!primer_.has_work() || writer_waits_) co_return;
  const Duration rest = co_await primer_.step();
  if (!has_work_) co_await work_.wait_for(rest);
  has_work_ = true;
}

Task<> SegmentPool::remove_free_file() {
  const uint32_t number = free_.back().number;
  free_.pop_back();
  co_await SegmentFiles::remove(disk_, number);
}

// One at a time, so that the writer's next segment never waits behind many. On a full disk, a table
// stays in memory.
Task<> SegmentPool::save_next_table() {
  const auto segment = std::ranges::find_if(segments_, &Segment::needs_table);
  if (segment == segments_.end()) co_return;
  co_await had_space(segment->save_table());
  has_work_ = true;
}

}  // namespace varve::journal
