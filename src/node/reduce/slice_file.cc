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
constexpr size_t kFramesForSlot = 2;
constexpr size_t kFewFrames = 4096;

// A zone has up to two thirds as many marks, which leaves room for those that are only watched.
constexpr size_t kBytesForEntry = kKiB;

constexpr size_t kFewestSlots = 2;
constexpr size_t kPagesInRead = 64;

// The default size follows the disk's free space. Within a tenth, the last run's stands.
constexpr uint64_t kSizeTolerance = 10;

constexpr SealedKind kLayoutKind{"varve cache", kSliceVersion};
constexpr const char* kLayoutName = "cache.layout";

struct Layout {
  uint64_t size = 0;
  uint64_t seed = 0;  // Of the notes' checksums. A new one empties the cache.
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

uint32_t count_anchors(const ZoneNotes& notes) {
  return std::ranges::count(notes.marks, false, &SliceMark::is_page);
}

}  // namespace

SliceFile::SliceFile(Disk& disk, uint64_t size) : disk_(disk), size_(size), marks_(size / kBytesForEntry) {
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

bool SliceFile::holds(FrameId id) const {
  return is_open_ && frames_.contains(id) && zones_->slot_of(frames_.at(id));
}

uint64_t SliceFile::age_of(const MarkTable::Entry& entry) const {
  return (end_ / kSliceAlignment - entry.position) % MarkTable::kPositions * kSliceAlignment;
}

std::optional<SliceFile::Marked> SliceFile::slice_of(const MarkTable::Entry& entry) const {
  if (age_of(entry) > end_ - extent().begin) return std::nullopt;
  const uint64_t begin = end_ - age_of(entry);
  const bool is_held = zones_->slot_of(begin / kZoneSize).has_value();
  if (!is_held && entry.check % kMarksForWatched != 0) return std::nullopt;
  return Marked{{begin, std::min(begin + entry.size * MarkTable::kSizeUnit, end_)}, is_held};
}

std::optional<SliceFile::Marked> SliceFile::find_held_or_watched(uint64_t key) const {
  const MarkTable::Entry* entry = marks_.find(key);
  return entry == nullptr ? std::nullopt : slice_of(*entry);
}

std::optional<SliceFile::Span> SliceFile::find(uint64_t key) const {
  const auto marked = find_held_or_watched(key);
  if (!marked || !marked->is_held) return std::nullopt;
  return marked->slice;
}

SliceFile::Span SliceFile::held_from(uint64_t position, size_t most) const {
  const auto skip = [&](uint64_t at, uint64_t limit, bool held) {
    while (at < limit && zones_->slot_of(at / kZoneSize).has_value() == held)
      at += kZoneSize - at % kZoneSize;
    return std::min(at, limit);
  };
  const uint64_t begin = skip(std::max(position, extent().begin), end_, false);
  return {begin, skip(begin, std::min(begin + most, end_), true)};
}

Task<Bytes> SliceFile::read(Span span) {
  Chain parts;
  for (uint64_t at = span.begin; at < span.end; at += parts.back().size()) {
    const auto slot = zones_->slot_of(at / kZoneSize);
    if (!slot) break;
    const size_t size = std::min(span.end - at, kZoneSize - at % kZoneSize);
    parts.push_back(co_await file_->read({*slot * kZoneSize + at % kZoneSize, size}));
    if (parts.back().size() < size) break;
  }
  co_return parts.size() == 1 ? parts.front() : flatten(parts);
}

// `visit` runs off the loop.
Task<> SliceFile::for_each_saved(std::function<void(uint32_t slot, const ZoneNotes&)> visit) {
  constexpr size_t kPage = ZoneNotes::kPage;
  for (size_t first = 0; first < zones_->slots(); first += kPagesInRead) {
    const size_t count = std::min(kPagesInRead, zones_->slots() - first);
    const Bytes pages = co_await notes_file_->read({first * kPage, count * kPage});
    if (pages.empty()) break;
    co_await offload(Pool::kCompute, [&] {
      for (size_t i = 0; i < pages.size() / kPage; ++i) {
        if (const auto notes = ZoneNotes::from_page(pages.view().subspan(i * kPage), seed_))
          visit(first + i, *notes);
      }
    });
  }
}

Task<> SliceFile::open() {
  const Layout layout = co_await load_layout(disk_, size_);
  const size_t slots = std::max(layout.size / (kZoneSize + ZoneNotes::kPage), kFewestSlots);
  seed_ = layout.seed;
  zones_ = std::make_unique<Zones>(slots);
  file_ = std::make_unique<CircularFile>(disk_, "cache", slots * kZoneSize);
  notes_file_ = std::make_unique<CircularFile>(disk_, "cache.notes", slots * ZoneNotes::kPage);
  co_await notes_file_->reopen();
  co_await for_each_saved([&](uint32_t slot, const ZoneNotes& notes) {
    end_ = std::max(end_, (notes.number + 1) * kZoneSize);
    zones_->restore(notes.number, slot);
    zones_->describe(notes.number, notes.kind, count_anchors(notes));
    note_frames(notes.frames, notes.number);
    put_marks(notes.marks, notes.number * kZoneSize);
  });
  zones_->restored();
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
    if (waiting_.empty()) co_await save_notes();
  }
}

Task<> SliceFile::save_notes() {
  if (const auto slot = zones_->slot_of(notes_.number); slot && !filled_by_.empty())
    co_await notes_file_->write(*slot * ZoneNotes::kPage, notes_.to_page(seed_));
}

// `part` lies within one zone.
Task<bool> SliceFile::append(Bytes part) {
  const uint64_t number = end_ / kZoneSize;
  for (std::optional<uint32_t> slot; !slot;) {
    slot = zones_->slot_of(number);
    if (!slot) {
      const auto turn = co_await using_marks_.acquire();
      slot = zones_->add(number);
    }
    if (!co_await file_->write(*slot * kZoneSize + end_ % kZoneSize, part)) co_return false;
    const auto turn = co_await using_marks_.acquire();
    // A disk that has filled up may have had no room for this slot.
    if (const size_t slots = file_->capacity() / kZoneSize; slots < zones_->slots())
      zones_->shrink_to(std::max<size_t>(slots, 1));
    slot = zones_->slot_of(number);
    if (slot) end_ += part.size();
  }
  co_return true;
}

Task<> SliceFile::write(const Parcel& parcel) {
  const uint64_t begin = end_;
  auto mark = parcel.marks.begin();
  while (end_ < begin + parcel.stored.size()) {
    const uint64_t number = end_ / kZoneSize;
    if (number != notes_.number) {
      co_await save_notes();
      notes_ = {number};
      filled_by_.clear();
    }
    const size_t size = std::min(begin + parcel.stored.size(), (number + 1) * kZoneSize) - end_;
    if (!co_await append(parcel.stored.slice(end_ - begin, size))) {
      resting_until_ = now() + kRestAfterFailure;
      co_return;
    }
    for (; mark != parcel.marks.end() && begin + mark->offset < end_; ++mark)
      notes_.marks.emplace_back(*mark).offset = (begin + mark->offset) % kZoneSize;
    notes_.frames.insert(parcel.frames.begin(), parcel.frames.end());
    filled_by_[parcel.kind] += size;
    if (filled_by_[parcel.kind] > filled_by_[notes_.kind]) notes_.kind = parcel.kind;
    zones_->describe(number, notes_.kind, count_anchors(notes_));
  }
  note_frames(parcel.frames, notes_.number);
  const auto turn = co_await using_marks_.acquire();
  const auto losses = co_await offload(Pool::kCompute, [&] { return put_marks(parcel.marks, begin); });
  for (const auto& [zone, use] : losses) zones_->used(zone, use);
}

void SliceFile::note_frames(const std::set<FrameId>& frames, uint64_t zone) {
  for (const FrameId id : frames) {
    if (frames_.insert_or_assign(id, zone).second) by_age_.push_back(id);
  }
  for (; by_age_.size() > kFewFrames + kFramesForSlot * zones_->slots(); by_age_.pop_front())
    frames_.erase(by_age_.front());
}

// Returns what older zones have lost to them.
std::map<uint64_t, Zones::Use> SliceFile::put_marks(std::span<const SliceMark> marks, uint64_t origin) {
  const auto staleness = [&](const MarkTable::Entry& entry) {
    return slice_of(entry) ? age_of(entry) : UINT64_MAX;
  };
  std::map<uint64_t, Zones::Use> losses;
  for (const SliceMark& mark : marks) marks_.prefetch(mark.key);
  for (const SliceMark& mark : marks) {
    const uint64_t position = origin + mark.offset;
    MarkTable::Entry& entry = marks_.place_for(mark.key, staleness);
    if (const auto last = entry.check == MarkTable::check(mark.key) ? slice_of(entry) : std::nullopt) {
      if (last->slice.begin > position) continue;
      if (!mark.is_page) losses[last->slice.begin / kZoneSize].lost += last->is_held ? 1 : kMarksForWatched;
    }
    entry = {position / kSliceAlignment % MarkTable::kPositions, MarkTable::size_in_units(mark.size),
             MarkTable::check(mark.key)};
  }
  return losses;
}

}  // namespace varve
