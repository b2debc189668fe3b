#include "node/journal/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/runtime/scope.h"

namespace varve::journal {
namespace {

constexpr uint64_t kSegmentsInJournal = 32;
constexpr uint64_t kMaxSegmentSize = 128 * kMiB;
constexpr uint64_t kLeastSegmentSize = 32 * kKiB;

// On a full disk another program takes whatever a restart gives back. So two files stay large enough to be
// segments again: one for this start, and one for the next.
constexpr uint64_t kReusableSize = 4 * kLeastSegmentSize;
constexpr size_t kLeastReusableFiles = 2;

// Released segments may fill a journal of up to 8 GiB, and 8 GiB or a quarter of a larger one. Each costs two
// descriptors, a read at a start, and a longer search when a pack is healed.
size_t most_released(uint64_t segments) { return std::max(2 * kSegmentsInJournal, segments / 4); }
constexpr size_t kTablesInFlight = 16;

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

Task<> SegmentPool::open_files(Manifest manifest) {
  std::set<uint32_t> unlisted;
  for (const std::string& name : co_await disk_.list()) {
    if (const auto number = SegmentFiles::number_of(name)) unlisted.insert(*number);
  }
  for (const SegmentInfo& info : manifest.segments) {
    segments_.emplace_back(info, co_await SegmentFiles::open(disk_, info.file));
    unlisted.erase(info.file);
    next_file_ = std::max(next_file_, info.file + 1);
  }
  for (const SegmentInfo& info : manifest.released) {
    if (unlisted.erase(info.file) == 0) continue;
    released_.emplace_back(info, co_await SegmentFiles::open(disk_, info.file));
    next_file_ = std::max(next_file_, info.file + 1);
  }
  for (const uint32_t number : unlisted) {
    free_.push_back(co_await SegmentFiles::open(disk_, number));
    next_file_ = std::max(next_file_, number + 1);
  }
}

// One without its table shows no records, and waits for its turn to be reused.
Task<> SegmentPool::load_released() {
  co_await parallel_for(released_.size(), kTablesInFlight, [&](size_t i) -> Task<> {
    Segment& segment = *std::next(released_.begin(), static_cast<ptrdiff_t>(i));
    try {
      co_await segment.load_table();
    } catch (const Error& error) {
      spdlog::warn("released journal segment {}: {}", segment.info().file, error.what());
    }
  });
}

Task<std::vector<Pin>> SegmentPool::open() {
  const std::optional<Manifest> manifest = co_await manifest_files_.load(disk_);
  co_await open_files(manifest.value_or(Manifest{}));
  co_await load_released();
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
  const auto is_reusable = [](const Segment& segment) { return segment.file().size() >= kReusableSize; };
  std::vector<Pin> pins;
  for (Segment& segment : segments_) {
    const uint64_t length = segment.info().length;
    if (length > 0 && segment.needs_table() && segment.file().size() > length) {
      const size_t reusable = std::ranges::count_if(segments_, is_reusable);
      const uint64_t kept = reusable > kLeastReusableFiles ? length : std::max(length, kReusableSize);
      co_await segment.file().resize(std::min(kept, segment.file().size()));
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

// Unlike a pin, it lets the segment be released, and takes nothing from the room for new records.
std::shared_ptr<Segment> SegmentPool::keep_file(Segment& segment) {
  return {&segment, [this, entry = kept_.insert(&segment)](const Segment*) {
            kept_.erase(entry);
            wake();
          }};
}

// Frees the file of the segment that was released first. False if there is none to free.
bool SegmentPool::reclaim() {
  const auto oldest =
      std::ranges::find_if(released_, [&](const Segment& one) { return !kept_.contains(&one); });
  if (oldest == released_.end()) return false;
  free_.push_back(oldest->give_up_files());
  released_.erase(oldest);
  return true;
}

// Of two records at one position, the one that was written later is likelier to have been committed.
std::pair<std::shared_ptr<Segment>, Stretch> SegmentPool::find_any(GroupId group, Position from) {
  Segment* holder = nullptr;
  Stretch best;
  const auto search = [&](Segment& segment) {
    for (Stretch stretch : segment.stretches()) {
      if (stretch.stream.group != group || stretch.last < from) continue;
      stretch.first = std::max(stretch.first, from);
      if (holder == nullptr || stretch.first < best.first ||
          (stretch.first == best.first && segment.info().sequence >= holder->info().sequence)) {
        holder = &segment;
        best = stretch;
      }
    }
  };
  std::ranges::for_each(released_, search);
  std::ranges::for_each(segments_, search);
  return {holder == nullptr ? nullptr : keep_file(*holder), best};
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
    if (!reclaim()) note_full_disk();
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
  for (const Segment& segment : released_) bytes += segment.file().size();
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
    co_await release_unpinned();
    // Tables and manifests take room too, so released segments give way before the last one is allocated.
    if (spare_ == nullptr && free_.empty() && allocated() + 2 * segment_size_ > capacity_) reclaim();
    const bool may_grow = allocated() + segment_size_ <= capacity_;
    if (spare_ == nullptr && (!free_.empty() || may_grow || reclaim() || writer_waits_)) {
      if (!co_await found_room_for_spare()) note_full_disk();
      // Nothing is freed until an epoch has opened, so the writer must get whatever room there is.
      const bool is_needed = writer_waits_ || !has_given_any_;
      for (uint64_t size = segment_size_ / 4; spare_ == nullptr && is_needed && size >= kLeastSegmentSize;
           size /= 4) {
        if (co_await had_space(prepare_spare(size))) note_full_disk();
      }
    }
    if (allocated() > capacity_ && (!free_.empty() || reclaim())) {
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
  for (const Segment& segment : released_) manifest.released.push_back(segment.info());
  co_await manifest_files_.save(std::move(manifest));
}

// The manifest calls a segment released before anything in its file changes, or a restart would take that for
// damage.
Task<> SegmentPool::release_unpinned() {
  if (unpinned_.empty()) co_return;
  std::vector<std::shared_ptr<Segment>> leaving;
  size_t empty = 0;
  for (const uint64_t sequence : std::exchange(unpinned_, {})) {
    const auto segment =
        std::ranges::find(segments_, sequence, [](const Segment& one) { return one.info().sequence; });
    const bool is_empty = segment->stretches().empty();
    if (!is_empty && segment->needs_table()) co_await had_space(segment->save_table());
    leaving.push_back(keep_file(*segment));
    released_.splice(is_empty ? released_.begin() : released_.end(), segments_, segment);
    empty += is_empty ? 1 : 0;
  }
  co_await save_manifest();
  leaving.clear();
  for (; empty > 0; --empty) reclaim();
  while (released_.size() > most_released(capacity_ / segment_size_) && reclaim()) {
  }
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
      if (reclaim()) break;
      if (is_first) spdlog::warn("the journal cannot grow yet: {}", error.what());
    }
    co_await sleep_for(kFullDiskRetry);
    co_await release_unpinned();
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

// The disk counts as full only once no released segment is left to give way.
Task<bool> SegmentPool::found_room_for_spare() {
  while (!co_await had_space(prepare_spare(segment_size_))) {
    if (!reclaim()) co_return false;
  }
  co_return true;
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
