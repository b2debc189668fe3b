#include "node/reduce/slice_file.h"

#include <spdlog/spdlog.h>

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "base/util/sealed.h"

namespace varve {
namespace {

constexpr size_t kMaxWaitingParcels = 256;
constexpr Duration kRestAfterFailure = 10s;

// Bounds the memory for a long row of small frames.
constexpr size_t kLeastMeanFrame = 256 * kKiB;
constexpr size_t kFewFrames = 4096;

// The log has room for twice the marks of the slices, so a mark outlasts its slice.
constexpr uint64_t kLogShare = kBytesPerMark / sizeof(CacheNote) / 2;

// The default size follows the disk's free space. Within a tenth, the last run's stands.
constexpr uint64_t kSizeTolerance = 10;

constexpr int kSizeBits = 10;
static_assert(kMaxSliceSize / kSliceAlignment < 1 << kSizeBits);
constexpr int kFrameBits = 8;

constexpr SealedKind kLayoutKind{"varve cache", kSliceVersion};
constexpr const char* kLayoutName = "cache.layout";

struct Layout {
  uint64_t size = 0;
  uint64_t seed = 0;  // Of the log's checksums. A new one empties the cache.
};

Task<Layout> load_layout(Disk& disk, uint64_t size) {
  try {
    if (const auto saved = co_await disk.load(kLayoutName)) {
      const auto layout = decode<Layout>(kLayoutKind.open(*saved));
      if (std::max(size, layout.size) - std::min(size, layout.size) <= size / kSizeTolerance)
        co_return layout;
    }
  } catch (const Error& error) {
    spdlog::info("the disk cache starts empty: {}", error.what());
  }
  const Layout layout{size, runtime().random()};
  try {
    co_await disk.save(kLayoutName, kLayoutKind.seal(encode(layout)));
  } catch (const Error& error) {
    spdlog::warn("the disk cache will not survive a restart: {}", error.what());
  }
  co_return layout;
}

}  // namespace

SliceFile::SliceFile(Disk& disk, uint64_t size) : disk_(disk), size_(size), marks_(size / kBytesPerMark) {
  tasks_.spawn(write_waiting());
}

bool SliceFile::is_behind() const { return waiting_.size() >= kMaxWaitingParcels; }

Task<> SliceFile::wait_until_open() {
  while (!is_open_) co_await opened_.wait();
}

Task<> SliceFile::catch_up() {
  while (is_behind()) co_await wrote_.wait();
}

void SliceFile::keep(std::vector<Parcel> parcels) {
  std::ranges::move(parcels, std::back_inserter(waiting_));
  has_work_.notify();
}

std::optional<SliceFile::Span> SliceFile::find(uint64_t key) const {
  const MarkTable::Entry* entry = marks_.find(key);
  if (entry == nullptr) return std::nullopt;
  const uint64_t age = (end_ / kSliceAlignment - entry->position) % MarkTable::kPositions * kSliceAlignment;
  if (age > std::min(end_, capacity())) return std::nullopt;
  return Span{end_ - age, end_ - age + entry->size * kSliceAlignment};
}

Task<> SliceFile::open() {
  const Layout layout = co_await load_layout(disk_, size_);
  const uint64_t log_size = layout.size / kLogShare;
  log_.emplace(disk_, log_size, layout.seed);
  file_.emplace(disk_, "cache",
                std::max((layout.size - log_size) / kMaxParcelSize, uint64_t{1}) * kMaxParcelSize);
  co_await log_->replay([this](std::span<const CacheNote> notes) { return apply(notes); });
  if (end_ > 0) co_await file_->reopen();
  is_open_ = true;
  opened_.notify();
}

Task<> SliceFile::write_waiting() {
  for (co_await open();;) {
    while (waiting_.empty()) co_await has_work_.wait();
    if (is_ready()) co_await write(waiting_.front());
    waiting_.pop_front();
    wrote_.notify();
    co_await log_->save(waiting_.empty());
  }
}

Task<> SliceFile::write(const Parcel& parcel) {
  const uint64_t begin = end_;
  if (!co_await file_->write(begin, parcel.stored)) {
    resting_until_ = now() + kRestAfterFailure;
    co_return;
  }
  std::vector<CacheNote> notes;
  for (const FrameId id : parcel.frames)
    notes.push_back({id.pack.writer, (uint64_t{id.pack.serial} << kFrameBits) | id.frame, CacheNote::kFrame});
  notes.push_back({begin + parcel.stored.size(), 0, CacheNote::kEnd});
  for (const SliceMark& mark : parcel.marks) {
    const uint64_t position = (begin + mark.offset) / kSliceAlignment % MarkTable::kPositions;
    notes.push_back({mark.key, (position << kSizeBits) | (mark.size / kSliceAlignment), CacheNote::kMark});
  }
  for (const CacheNote& note : notes) log_->add(note);
  co_await apply(notes);
}

Task<> SliceFile::apply(std::span<const CacheNote> notes) {
  const auto turn = co_await using_marks_.acquire();
  for (const CacheNote& note : notes) {
    if (note.kind == CacheNote::kEnd) {
      end_ = note.first;
    } else if (note.kind == CacheNote::kFrame) {
      const FrameId id{{note.first, static_cast<uint32_t>(note.second >> kFrameBits)},
                       static_cast<uint8_t>(note.second)};
      if (frames_.insert(id).second) by_age_.emplace_back(end_, id);
    }
  }
  while (!by_age_.empty() && (by_age_.front().first + capacity() < end_ ||
                              by_age_.size() > kFewFrames + capacity() / kLeastMeanFrame)) {
    frames_.erase(by_age_.front().second);
    by_age_.pop_front();
  }
  co_await offload(Pool::kCompute, [&] {
    for (const CacheNote& note : notes) marks_.prefetch(note.first);
    for (const CacheNote& note : notes) {
      if (note.kind == CacheNote::kMark)
        marks_.put(note.first, note.second >> kSizeBits, note.second % (1 << kSizeBits));
    }
  });
}

}  // namespace varve
