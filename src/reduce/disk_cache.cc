#include "reduce/disk_cache.h"

#include <spdlog/spdlog.h>

#include "base/offload.h"
#include "reduce/slice.h"

namespace varve {
namespace {

constexpr const char* kFileName = "cache";
constexpr uint64_t kWaiting = UINT64_MAX;
constexpr size_t kMaxWaitingBytes = 256 * kMiB;
constexpr uint64_t kGrowth = 64 * kMiB;

// The journal shares the disk, and its syncs should not queue behind much.
constexpr size_t kSlicesInWrite = 32;
constexpr size_t kSlicesInRead = 16;
constexpr size_t kParallelReads = 8;
constexpr size_t kParallelLookups = 4;

// Bounds the memory for frames that fill only a few slices.
constexpr uint64_t kSlicesPerExtent = 16;
constexpr uint64_t kFewExtents = 4096;

constexpr Duration kPatience = 2s;
constexpr Duration kRestAfterFailure = 10s;

}  // namespace

DiskCache::DiskCache(Disk& disk, uint64_t size)
    : disk_(disk), capacity_(size / kSliceSize), marks_(size / kBytesPerMark) {
  tasks_.spawn(write_waiting());
}

uint64_t DiskCache::room() const { return (capacity_ - std::min(next_, capacity_)) * kSliceSize; }

void DiskCache::keep(std::shared_ptr<const CachedFrame> frame) {
  if (waiting_bytes_ >= kMaxWaitingBytes || now() < resting_until_) return;
  if (!held_.emplace(frame->name.id, kWaiting).second) return;
  waiting_bytes_ += frame->frame.memory();
  waiting_.push_back(std::move(frame));
  has_work_.notify();
}

void DiskCache::forget(PackId pack) {
  held_.erase(held_.lower_bound({pack, 0}), held_.upper_bound({pack, UINT8_MAX}));
}

Task<> DiskCache::write_waiting() {
  while (true) {
    while (waiting_.empty()) co_await has_work_.wait();
    const CachedFrame& frame = *waiting_.front();
    try {
      if (holds(frame.name.id) && now() >= resting_until_) co_await write(frame);
    } catch (const Error& error) {
      spdlog::log(resting_until_ == Instant() ? spdlog::level::warn : spdlog::level::debug,
                  "writing the disk cache: {}", error.what());
      resting_until_ = now() + kRestAfterFailure;
    }
    if (const auto held = held_.find(frame.name.id); held != held_.end() && held->second == kWaiting)
      held_.erase(held);
    waiting_bytes_ -= frame.frame.memory();
    waiting_.pop_front();
  }
}

Task<> DiskCache::make_room(size_t slices) {
  if (!file_) {
    co_await disk_.remove(kFileName);
    file_ = co_await disk_.open(kFileName);
  }
  const uint64_t needed = std::min(next_ + slices, capacity_) * kSliceSize;
  try {
    if (file_->size() < needed) co_await file_->resize(std::min(needed + kGrowth, capacity_ * kSliceSize));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNoSpace || next_ == 0) throw;
    spdlog::warn("the disk cache stays at {} bytes: {}", file_->size(), error.what());
    capacity_ = file_->size() / kSliceSize;
  }
  while (!extents_.empty() && (extents_.front().first + capacity_ < next_ + slices ||
                               extents_.size() > kFewExtents + capacity_ / kSlicesPerExtent)) {
    const auto held = held_.find(extents_.front().name.id);
    if (held != held_.end() && held->second == extents_.front().first) held_.erase(held);
    extents_.pop_front();
  }
}

Task<> DiskCache::write(const CachedFrame& frame) {
  const uint64_t first = next_;
  const Slices slices =
      co_await offload(Pool::kCompute, [&] { return cut_into_slices(frame.frame, seed_ + first); });
  if (slices.marks.empty() || slices.count() > capacity_) co_return;
  co_await make_room(slices.count());
  const uint64_t end = next_ += slices.count();
  for (uint64_t at = first, count = 0; at < end; at += count) {
    count = std::min({end - at, kSlicesInWrite, capacity_ - at % capacity_});
    co_await file_->write_synced(at % capacity_ * kSliceSize,
                                 {slices.stored.slice((at - first) * kSliceSize, count * kSliceSize)});
  }
  const auto turn = co_await using_marks_.acquire();
  co_await offload(Pool::kCompute, [&] {
    for (const Mark& mark : slices.marks) marks_.prefetch(mark.key);
    for (const Mark& mark : slices.marks) marks_.put(mark.key, static_cast<uint32_t>(first + mark.slice));
  });
  if (const auto held = held_.find(frame.name.id); held != held_.end()) {
    held->second = first;
    extents_.push_back({frame.name, first, end});
  }
}

// The low 32 bits of each slice's number.
std::vector<uint64_t> DiskCache::look_up(const Batch& batch, size_t share, const FrameCache& memory) const {
  static const int filter = knob("FILTER", 0);
  std::vector<uint64_t> slices;
  batch.for_each_block(share, [&](const Block& block) {
    if (!block.may_copy) return;
    for (const Anchor& anchor : block.anchors) marks_.prefetch(anchor.key);
    for (const Anchor& anchor : block.anchors) {
      const std::optional<uint32_t> slice = marks_.find(anchor.key);
      if (slice && (!filter || !memory.has_anchor(anchor.key))) slices.push_back(*slice);
    }
  });
  return slices;
}

const DiskCache::Extent* DiskCache::extent_of(uint64_t slice) const {
  const auto extent = std::ranges::upper_bound(extents_, slice, {}, &Extent::end);
  return extent != extents_.end() && extent->first <= slice && holds(extent->name.id) ? &*extent : nullptr;
}

Task<> DiskCache::read(Extent run, std::vector<OldFrame>& found) {
  try {
    const Bytes stored =
        co_await file_->read(run.first % capacity_ * kSliceSize, (run.end - run.first) * kSliceSize);
    std::vector<OldFrame> opened;
    co_await offload(Pool::kCompute, [&] {
      for (size_t i = 0; i < stored.size() / kSliceSize; ++i) {
        const ByteView slice = stored.view().subspan(i * kSliceSize, kSliceSize);
        if (auto old = open_slice(run.name, slice, seed_ + run.first + i)) {
          old->frame->slice = run.first + i;
          opened.push_back(*std::move(old));
        }
      }
    });
    std::ranges::move(opened, std::back_inserter(found));
  } catch (const Error& error) {
    spdlog::debug("reading the disk cache: {}", error.what());
  }
}

Task<std::vector<OldFrame>> DiskCache::recall(const Batch& batch, FrameCache& memory, size_t budget,
                                              std::function<bool(PackId)> is_condemned) {
  std::vector<OldFrame> found;
  if (extents_.empty() || now() < resting_until_) co_return found;
  std::vector<uint64_t> slices;
  {
    const auto turn = co_await using_marks_.acquire();
    co_await parallel_for(batch.shares(), kParallelLookups, [&](size_t share) -> Task<> {
      const auto some = co_await offload(Pool::kCompute, [&] { return look_up(batch, share, memory); });
      for (const uint64_t low : some) slices.push_back(next_ - static_cast<uint32_t>(next_ - low));
    });
  }
  co_await offload(Pool::kCompute, [&] {
    std::ranges::sort(slices);
    slices.erase(std::unique(slices.begin(), slices.end()), slices.end());
  });

  std::vector<Extent> runs;
  size_t bytes = 0;
  for (const uint64_t slice : slices) {
    const Extent* extent = extent_of(slice);
    if (extent == nullptr || memory.touch(extent->name.id, CachedFrame::kWhole) || memory.touch(extent->name.id, slice) ||
        is_condemned(extent->name.id.pack)) {
      continue;
    }
    if ((bytes += kSliceSize) > budget) break;
    if (runs.empty() || runs.back().end != slice || slice == extent->first || slice % capacity_ == 0 ||
        slice == runs.back().first + kSlicesInRead) {
      runs.push_back({extent->name, slice});
    }
    runs.back().end = slice + 1;
  }
  co_await race(parallel_for(runs.size(), kParallelReads, [&](size_t i) { return read(runs[i], found); }),
                sleep_for(kPatience));
  std::ranges::sort(found, {}, [](const OldFrame& old) { return old.frame->slice; });
  co_return found;
}

}  // namespace varve
