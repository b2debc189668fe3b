#include "world/sim_primary.h"

namespace varve::sim {
namespace {

constexpr uint64_t kSector = 512;

uint64_t sector_of(uint64_t offset) { return offset / kSector * kSector; }

Record part_of(const Record& record, Range range) {
  range = range.within({record.offset, record.length});
  return record.kind == RecordKind::kZero
             ? make_zero(range.offset, range.length)
             : make_write(range.offset, record.payload.slice(range.offset - record.offset, range.length));
}

}  // namespace

void SimPrimary::Content::change(const Record& record) {
  const bool resizes = record.kind == RecordKind::kResize;
  const Range range = resizes ? Range::between(record.length, size) : Range{record.offset, record.length};
  if (resizes) size = record.length;
  if (record.kind == RecordKind::kWrite) {
    for (uint64_t at = sector_of(range.offset); at < range.end(); at += kSector) {
      const Range part = range.within({at, kSector});
      std::copy_n(record.payload.data() + (part.offset - range.offset), part.length,
                  sectors.try_emplace(at, kSector).first->second.data() + (part.offset - at));
    }
    return;
  }
  for (auto it = sectors.lower_bound(sector_of(range.offset));
       it != sectors.end() && it->first < range.end();) {
    const Range part = range.within({it->first, kSector});
    std::fill_n(it->second.data() + (part.offset - it->first), part.length, 0);
    it = part.length == kSector ? sectors.erase(it) : std::next(it);
  }
}

Bytes SimPrimary::peek(Range range) const {
  std::vector<uint8_t> bytes(range.length);
  for (auto it = cached_.sectors.lower_bound(sector_of(range.offset));
       it != cached_.sectors.end() && it->first < range.end(); ++it) {
    const Range part = range.within({it->first, kSector});
    std::copy_n(it->second.data() + (part.offset - it->first), part.length,
                bytes.data() + (part.offset - range.offset));
  }
  return Bytes(std::move(bytes));
}

void SimPrimary::tamper(const Record& change, Trace trace) {
  cached_.change(change);
  if (!splitter::changed_by(change).within(bad_sector).empty()) bad_sector = {};
  unsynced_.push_back({change, trace == Trace::kNone});
  if (trace == Trace::kNone) return;
  cached_.modified = cached_.changed = runtime().wall_time();
  if (trace == Trace::kAlarm) ++alarms_;
}

void SimPrimary::change_metadata() {
  cached_.changed = runtime().wall_time();
  ++counter_;
}

void SimPrimary::put_back(const Content& copy) {
  synced_ += unsynced_.size();
  unsynced_.clear();
  cached_ = durable_ = copy;
}

Task<splitter::Traces> SimPrimary::traces() {
  co_await delay();
  if (kind_ == Kind::kFile)
    co_return {.born = born_, .modified = cached_.modified, .changed = cached_.changed, .alarms = alarms_};
  co_return {
      .counter = fmt::format("{} {}", boots_, counter_), .sectors = sectors_written_, .alarms = alarms_};
}

Task<std::vector<uint64_t>> SimPrimary::checksums(std::vector<Range> ranges) {
  co_await delay();
  std::vector<uint64_t> sums;
  for (const Range& range : ranges) {
    const bool is_sound = range.within(bad_sector).empty();
    sums.push_back(is_sound ? checksum(peek(range.within({0, size()}))) : splitter::kUnreadable);
  }
  co_await delay();
  co_return sums;
}

Task<Bytes> SimPrimary::read(uint64_t offset, size_t length) {
  co_await delay();
  if (failing_reads || !bad_sector.within({offset, length}).empty() ||
      offset + length > std::max(size(), grown_to)) {
    ++failed_reads;
    throw Error(ErrorCode::kFailed, "the primary cannot be read");
  }
  bytes_read += length;
  const Bytes bytes = peek({offset, length});
  co_await delay();
  co_return bytes;
}

Task<std::vector<nbd::Extent>> SimPrimary::extents(Range range, size_t at_most) {
  std::vector<nbd::Extent> found;
  for (uint64_t at = range.offset; at < range.end() && found.size() < at_most; at += found.back().length) {
    auto next = cached_.sectors.lower_bound(sector_of(at));
    const bool is_hole = next == cached_.sectors.end() || next->first > at;
    uint64_t end = next == cached_.sectors.end() ? range.end() : next->first;
    for (; !is_hole && next != cached_.sectors.end() && next->first == end; ++next) end += kSector;
    found.push_back({std::min(end, range.end()) - at, is_hole});
  }
  co_await delay();
  co_return found;
}

Task<> SimPrimary::apply(splitter::EditBatch batch) {
  std::vector<Record> left;
  for (const splitter::Edit& edit : batch.edits) left.push_back(edit.record);
  edits_begun += left.size();
  while (!left.empty()) {
    // Any may go first that overlaps no earlier one.
    auto next = left.begin() + static_cast<ptrdiff_t>(world_.random() % left.size());
    const auto blocks = [&](const Record& earlier) {
      return earlier.kind == RecordKind::kResize || next->kind == RecordKind::kResize ||
             !splitter::changed_by(earlier).within(splitter::changed_by(*next)).empty();
    };
    if (std::any_of(left.begin(), next, blocks)) next = left.begin();
    const Record record = *next;
    left.erase(next);
    if (world_.chance(0.5)) co_await delay();
    if (failing_edits) {
      if (record.kind != RecordKind::kResize) tamper(part_of(record, {record.offset, record.length / 2}));
      throw Error(ErrorCode::kNoSpace, "the primary is full");
    }
    tamper(record);
  }
  if (!batch.edits.empty()) co_await make_durable(false);
  batch.line->note_durable(batch.place);
  if (world_.chance(0.5)) co_await delay();  // A writer may hear of an edit before the loop does.
}

Task<> SimPrimary::make_durable(bool with_times) {
  const uint64_t covered = synced_ + unsynced_.size();
  const auto times = std::pair(cached_.modified, cached_.changed);
  co_await delay();
  has_failed_a_sync_ = has_failed_a_sync_ || failing_syncs;
  if (has_failed_a_sync_) throw Error(ErrorCode::kFailed, "the primary cannot be synced");
  for (; synced_ < covered; ++synced_, unsynced_.pop_front()) {
    const auto& [record, is_on_disk] = unsynced_.front();
    durable_.change(record);
    if (!is_on_disk) sectors_written_ += 1 + (record.length / kSector);
  }
  if (with_times) std::tie(durable_.modified, durable_.changed) = times;
}

Task<Range> SimPrimary::prepare_resize(uint64_t /*size*/) {
  co_await delay();
  co_return Range::between(size(), grown_to);
}

void SimPrimary::power_cut() {
  bool resizes_last = true;  // A file system keeps resizes in order.
  for (const auto& [record, is_on_disk] : unsynced_) {
    if (is_on_disk) {
      durable_.change(record);
      continue;
    }
    if (record.kind == RecordKind::kResize) {
      resizes_last = resizes_last && world_.chance(0.5);
      if (resizes_last) durable_.change(record);
      continue;
    }
    const uint64_t end = std::min(record.offset + record.length, durable_.size);
    const uint64_t step = std::max(kSector, sector_of(record.length / 64));
    for (uint64_t at = sector_of(record.offset); std::max(at, record.offset) < end; at += step) {
      if (world_.chance(0.5)) durable_.change(part_of(record, Range{at, step}.within({0, end})));
    }
  }
  if (world_.chance(0.5))
    std::tie(durable_.modified, durable_.changed) = std::pair(cached_.modified, cached_.changed);
  synced_ += unsynced_.size();
  unsynced_.clear();
  cached_ = durable_;
  ++boots_;
}

}  // namespace varve::sim
