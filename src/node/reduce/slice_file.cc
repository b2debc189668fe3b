#include "node/reduce/slice_file.h"

#include <spdlog/spdlog.h>

#include <bitset>

#include "base/runtime/offload.h"
#include "base/util/codec.h"
#include "base/util/sealed.h"
#include "node/reduce/cache_memory.h"

namespace varve {
namespace {

constexpr size_t kMaxWaitingParcels = 256;
constexpr Duration kRestAfterFailure = 10s;

// Bounds the memory for a long row of small frames.
constexpr size_t kFramesForSlot = 2;
constexpr size_t kFewFrames = 4096;

// In a full table, a slice's first mark lasts so many times as long as its others.
constexpr uint64_t kLifeOfFirstMark = 16;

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

// Tells each slice's first anchor from its other marks. They are those of one parcel, or of one zone.
class FirstMarks {
 public:
  bool is_first(const SliceMark& mark) {
    auto has_first = has_first_[mark.offset / kSliceAlignment % has_first_.size()];
    if (mark.is_page || has_first) return false;
    has_first = true;
    return true;
  }

 private:
  std::bitset<std::max(kMaxParcelSize, kZoneSize) / kSliceAlignment> has_first_;
};

uint32_t count_slices(std::span<const SliceMark> marks) {
  FirstMarks firsts;
  return std::ranges::count_if(marks, [&](const SliceMark& mark) { return firsts.is_first(mark); });
}

// What one zone has of a parcel.
struct ZonePart {
  uint64_t zone = 0;
  Range range;                       // In the parcel.
  std::span<const SliceMark> marks;  // Of the slices that begin there.
};

std::vector<ZonePart> parts_of(const Parcel& parcel, uint64_t position) {
  std::vector<ZonePart> parts;
  auto mark = parcel.marks.begin();
  for (uint64_t at = 0; at < parcel.stored.size(); at = parts.back().range.end()) {
    const Range range{at, std::min(parcel.stored.size() - at, kZoneSize - ((position + at) % kZoneSize))};
    const auto first = mark;
    while (mark != parcel.marks.end() && mark->offset < range.end()) ++mark;
    parts.push_back({(position + at) / kZoneSize, range, {first, mark}});
  }
  return parts;
}

}  // namespace

SliceFile::SliceFile(Disk& disk, uint64_t size)
    : disk_(disk), size_(size), marks_(memory_of_marks(size) / sizeof(MarkTable::Entry)) {
  tasks_.spawn(write_waiting());
}

bool SliceFile::is_behind() const { return waiting_.size() >= kMaxWaitingParcels; }

Task<> SliceFile::wait_until_open() {
  while (!is_open_) co_await opened_.wait();
}

Task<> SliceFile::catch_up() {
  while (is_behind()) co_await wrote_.wait();
}

void SliceFile::take_place(const Parcel& parcel) {
  for (const ZonePart& part : parts_of(parcel, end_)) {
    if (end_ % kZoneSize == 0) zones_->add(part.zone);
    end_ += part.range.length;
    OpenZone& zone = open_zones_.try_emplace(part.zone, OpenZone{{part.zone}}).first->second;
    ++zone.unwritten_parts;
    zone.slices += count_slices(part.marks);
    zone.filled_by[parcel.kind] += part.range.length;
    if (zone.filled_by[parcel.kind] > zone.filled_by[zone.written.kind]) zone.written.kind = parcel.kind;
    zones_->describe(part.zone, zone.written.kind, zone.slices);
    note_frames(parcel.frames, part.zone);
  }
}

Task<std::vector<uint64_t>> SliceFile::place(std::vector<Parcel> parcels) {
  std::vector<uint64_t> positions;
  if (parcels.empty()) co_return positions;
  const auto turn = co_await using_marks_.acquire();
  std::vector<const Parcel*> placed;
  for (Parcel& parcel : parcels) {
    positions.push_back(end_);
    take_place(parcel);
    unwritten_bytes_ += parcel.stored.size();
    placed.push_back(&(unwritten_[positions.back()] = std::move(parcel)));
  }
  const Defer unless_returned([&] { drop(positions); });
  std::map<uint64_t, Zones::Use> losses;
  co_await offload(Pool::kBrief, [&] {
    for (size_t i = 0; i < placed.size(); ++i) put_marks(placed[i]->marks, positions[i], losses);
  });
  for (const auto& [zone, use] : losses) zones_->used(zone, use);
  co_return std::exchange(positions, {});
}

void SliceFile::write(std::span<const uint64_t> positions) {
  waiting_.insert(waiting_.end(), positions.begin(), positions.end());
  has_work_.notify();
}

void SliceFile::drop(std::span<const uint64_t> positions) {
  for (const uint64_t position : positions) release(position);
}

void SliceFile::release(uint64_t position) {
  const auto entry = unwritten_.extract(position);
  unwritten_bytes_ -= entry.mapped().stored.size();
  for (const ZonePart& part : parts_of(entry.mapped(), position)) --open_zones_.at(part.zone).unwritten_parts;
}

// The rest of the parcel that lies there, if it is in memory.
Bytes SliceFile::unwritten_from(uint64_t position) const {
  const auto next = unwritten_.upper_bound(position);
  if (next == unwritten_.begin()) return {};
  const auto& [begin, parcel] = *std::prev(next);
  return position - begin < parcel.stored.size() ? parcel.stored.slice(position - begin) : Bytes();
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
  if (!is_held && (!entry.is_first || entry.check % kMarksForWatched != 0)) return std::nullopt;
  return Marked{
      {begin, std::min(begin + entry.size * MarkTable::kSizeUnit, end_)}, is_held, entry.is_first != 0};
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
  const uint64_t end = unwritten_.empty() ? end_ : unwritten_.begin()->first;
  const uint64_t begin = skip(std::max(position, extent().begin), end, false);
  return {begin, skip(begin, std::min(begin + most, end), true)};
}

Task<Bytes> SliceFile::read(Span span) {
  Chain parts;
  for (uint64_t at = span.begin; at < span.end; at += parts.back().size()) {
    if (const Bytes rest = unwritten_from(at); !rest.empty()) {
      parts.push_back(rest.slice(0, std::min(rest.size(), span.end - at)));
      continue;
    }
    const auto slot = zones_->slot_of(at / kZoneSize);
    if (!slot) break;
    const auto next = unwritten_.upper_bound(at);
    const uint64_t end = next == unwritten_.end() ? span.end : std::min(span.end, next->first);
    const size_t size = std::min(end - at, kZoneSize - at % kZoneSize);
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
    zones_->describe(notes.number, notes.kind, count_slices(notes.marks));
    note_frames(notes.frames, notes.number);
    std::map<uint64_t, Zones::Use> losses;
    put_marks(notes.marks, notes.number * kZoneSize, losses);
  });
  zones_->restored();
  if (end_ > 0) co_await file_->reopen();
  is_open_ = true;
  opened_.notify();
}

Task<> SliceFile::write_waiting() {
  for (co_await open();;) {
    while (waiting_.empty()) co_await has_work_.wait();
    const uint64_t position = waiting_.front();
    const uint64_t last = position + unwritten_.at(position).stored.size() - 1;
    co_await write_parcel(position);
    release(position);
    co_await save_notes(position / kZoneSize, last / kZoneSize);
    waiting_.pop_front();
    wrote_.notify();
    if (waiting_.empty()) co_await save_notes(0, end_ / kZoneSize);
  }
}

// While parcels wait, only the notes of zones that are complete.
Task<> SliceFile::save_notes(uint64_t first_zone, uint64_t last_zone) {
  for (auto next = open_zones_.lower_bound(first_zone);
       next != open_zones_.end() && next->first <= last_zone;) {
    auto& [number, zone] = *next;
    const bool is_complete = zone.unwritten_parts == 0 && number < end_ / kZoneSize;
    const auto slot = zones_->slot_of(number);
    if (slot && (is_complete || waiting_.empty()) && !std::exchange(zone.is_saved, true))
      co_await notes_file_->write(*slot * ZoneNotes::kPage, zone.written.to_page(seed_));
    next = is_complete ? open_zones_.erase(next) : std::next(next);
  }
}

// `part` lies within one zone.
Task<bool> SliceFile::write_part(uint64_t position, Bytes part) {
  const auto slot = zones_->slot_of(position / kZoneSize);
  if (!slot || !is_ready()) co_return false;
  if (!co_await file_->write((*slot * kZoneSize) + (position % kZoneSize), std::move(part))) {
    resting_until_ = now() + kRestAfterFailure;
    co_return false;
  }
  // A disk that has filled up may have had no room for this slot.
  if (const size_t slots = file_->capacity() / kZoneSize; slots < zones_->slots()) {
    const auto turn = co_await using_marks_.acquire();
    zones_->shrink_to(std::max<size_t>(slots, 1));
  }
  co_return true;
}

Task<> SliceFile::write_parcel(uint64_t position) {
  const Parcel& parcel = unwritten_.at(position);
  for (const ZonePart& part : parts_of(parcel, position)) {
    if (!co_await write_part(position + part.range.offset,
                             parcel.stored.slice(part.range.offset, part.range.length)))
      continue;
    OpenZone& zone = open_zones_.at(part.zone);
    for (const SliceMark& mark : part.marks)
      zone.written.marks.emplace_back(mark).offset = (position + mark.offset) % kZoneSize;
    zone.written.frames.insert(parcel.frames.begin(), parcel.frames.end());
    zone.is_saved = false;
  }
}

void SliceFile::note_frames(const std::set<FrameId>& frames, uint64_t zone) {
  for (const FrameId id : frames) {
    if (frames_.insert_or_assign(id, zone).second) by_age_.push_back(id);
  }
  for (; by_age_.size() > kFewFrames + kFramesForSlot * zones_->slots(); by_age_.pop_front())
    frames_.erase(by_age_.front());
}

// Adds what older zones have lost to them.
void SliceFile::put_marks(std::span<const SliceMark> marks, uint64_t origin,
                          std::map<uint64_t, Zones::Use>& losses) {
  const auto staleness = [&](const MarkTable::Entry& entry) {
    return slice_of(entry) ? age_of(entry) * (entry.is_first ? 1 : kLifeOfFirstMark) : UINT64_MAX;
  };
  FirstMarks firsts;
  for (const SliceMark& mark : marks) marks_.prefetch(mark.key);
  for (const SliceMark& mark : marks) {
    const uint64_t position = origin + mark.offset;
    MarkTable::Entry& entry = marks_.place_for(mark.key, staleness);
    if (const auto last = entry.check == MarkTable::check(mark.key) ? slice_of(entry) : std::nullopt) {
      if (last->slice.begin > position) continue;
      if (last->is_first) losses[last->slice.begin / kZoneSize].lost += last->is_held ? 1 : kMarksForWatched;
    }
    entry = {position / kSliceAlignment % MarkTable::kPositions, MarkTable::size_in_units(mark.size),
             firsts.is_first(mark), MarkTable::check(mark.key)};
  }
}

}  // namespace varve
