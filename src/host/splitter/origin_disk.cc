#include "host/splitter/origin_disk.h"

#include <spdlog/spdlog.h>

#include "base/util/defer.h"
#include "clients/s3/object_refused.h"
#include "host/splitter/fill_edits.h"

namespace varve::splitter {
namespace {

constexpr Duration kPatience = 1min;
constexpr uint64_t kLongestPart = kMiB;
constexpr size_t kReadsAtOnce = 16;
constexpr size_t kExtentsAtOnce = 1024;

// They take about 100 MB. Past that, writes that would add more wait for the fill or the check.
constexpr size_t kMostInMap = 2'000'000;

bool touches(const std::vector<Range>& ranges, Range place) {
  return std::ranges::any_of(ranges, [&](Range range) { return !range.within(place).empty(); });
}

Task<> apply_unanswered(Primary& disk, std::vector<Edit> edits) {
  const auto line = std::make_shared<AnswerLine>();
  return disk.apply({std::move(edits), line, line->join({}, nullptr)});
}

// For an application's request, which an I/O error would stop. What the store refuses may be sound.
Task<> fetch_patiently(OriginDisk& disk, std::vector<Range> ranges) {
  for (bool has_waited = false;; co_await sleep_for(1s)) {
    try {
      co_return co_await disk.fetch(ranges);
    } catch (const Error& error) {
      if (!is_refusal(error)) throw;
      if (!std::exchange(has_waited, true)) spdlog::warn("a request waits: {}", error.what());
    }
  }
}

}  // namespace

std::vector<Range> OriginDisk::in_parts(const std::vector<Range>& ranges) {
  std::vector<Range> parts;
  for (const Range& range : ranges) {
    for (uint64_t at = range.offset; at < range.end(); at += kLongestPart)
      parts.push_back(Range{at, kLongestPart}.within(range));
  }
  return parts;
}

Record record_for(uint64_t offset, const Bytes& content) {
  return is_all_zero(content) ? make_zero(offset, content.size()) : make_write(offset, content);
}

Range with_neighbours(Range range) {
  constexpr uint64_t kGrain = 64 * kKiB;
  return Range::between(range.offset / kGrain * kGrain, (range.end() + kGrain - 1) / kGrain * kGrain);
}

bool is_final(const Error& error) {
  return error.code() == ErrorCode::kInGap || error.code() == ErrorCode::kNotRetained ||
         error.code() == ErrorCode::kDamaged || error.code() == ErrorCode::kNotFound ||
         error.code() == ErrorCode::kUsage;
}

OriginDisk::OriginDisk(Primary& disk, Host& host, std::string file, Ledger& ledger, Sentry& sentry)
    : disk_(disk),
      cluster_(host.cluster),
      ledger_(ledger),
      note_(ledger.note().origin),
      sentry_(sentry),
      state_(host.state),
      kept_files_(file + "-kept"),
      map_(host.state, std::move(file)) {}

Task<> OriginDisk::open() {
  disk_id_ = checksum(Bytes(disk_.identity())) | 1;
  if (!is_filling() && stage() != OriginStage::kChecking) co_return;
  has_map_ = co_await map_.load(note_.map) && map_->bytes <= note_.most_pending;
  if (disk_.size() < note_.point.size || (!is_filling() && note_.check_began == Timestamp{}))
    has_map_ = false;
  // The tally has a page of the last acknowledged write, so it shows a map that has lost its end.
  if (has_map_ && !note_.is_new) has_map_ = pending_in(ranges_of(ledger_.note().sighting.written)).empty();
  if (has_map_) note_.most_pending = map_->bytes;
  if (is_filling()) under_marks_ = BytesUnderMarks(note_.point.size);
  if (is_filling() && has_map_) has_map_ = co_await is_as_mapped();
  looks_first_ = !disk_.can_shrink();
}

// A device tells no holes, so only its marks are read now, and the rest just before it is filled.
Task<bool> OriginDisk::is_as_mapped() {
  std::vector<Range> replaced;
  for (const auto [range, sum] : map_->sums) {
    const Bytes content = co_await disk_.read(range.offset, range.length);
    if (OverwrittenSum::of(range.offset, content).checksum == sum) replaced.push_back(range);
  }
  co_await note_whole(pending_in(replaced));
  std::optional<uint64_t> foreign = co_await find_foreign_data(mark_places(note_.point.size));
  // Otherwise a file's times tell.
  const bool must_search = note_.is_new || (disk_.can_shrink() && !ledger_.note().stopped);
  for (Range rest{0, must_search ? note_.point.size : 0}; !rest.empty() && !foreign;) {
    const std::vector<nbd::Extent> extents = co_await disk_.extents(rest, kExtentsAtOnce);
    std::vector<Range> data;
    for (const nbd::Extent& extent : extents) {
      if (!extent.is_hole) data.push_back({rest.offset, extent.length});
      rest = Range::between(rest.offset + extent.length, rest.end());
    }
    foreign = co_await find_foreign_data(std::move(data));
  }
  co_return !foreign;
}

// Nobody may write those ranges meanwhile.
Task<std::optional<uint64_t>> OriginDisk::find_foreign_data(std::vector<Range> ranges) {
  std::vector<Range> untouched;
  for (const Range& range : pending_in(ranges))
    std::ranges::copy(map_->begun.gaps_in(range), std::back_inserter(untouched));
  untouched = in_parts(untouched);
  std::optional<uint64_t> foreign;
  co_await parallel_for(untouched.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    if (foreign) co_return;
    const Range part = untouched[index];
    const Bytes content = co_await disk_.scan(part.offset, part.length);
    if (!foreign) foreign = find_foreign_byte(content, part.offset, note_.point.size, !note_.is_new);
  });
  co_return foreign;
}

Task<bool> OriginDisk::holds_only_origin() {
  const Range whole{0, note_.point.size};
  RangeSet written = map_->begun;
  for (const Range& range : map_->ranges.gaps_in(whole)) written.add(range);
  const std::vector<Range> parts = in_parts(written.parts_in(whole));
  bool is_same = true;
  co_await parallel_for(parts.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const Range part = parts[index];
    const Bytes found = co_await disk_.scan(part.offset, part.length);
    const Bytes right = co_await read_origin(std::vector(1, part));
    for (size_t at = 0; at < part.length && is_same; ++at) {
      is_same = found.data()[at] == right.data()[at] ||
                (found.data()[at] == 0 && map_->begun.contains({part.offset + at, 1}));
    }
  });
  co_return is_same;
}

void OriginDisk::require_checked() const {
  if (stage() == OriginStage::kEnded || is_filling()) return;
  throw Error(ErrorCode::kFailed,
              "its disk is still being checked against its `--from`, so nothing was changed. Run `varve wait "
              "{} --checked` first",
              note_.point.group);
}

Task<> OriginDisk::begin(OriginStage stage, Origin origin, std::vector<Range> pending, bool has_own_writes) {
  const uint64_t map = runtime().random() | 1;
  if (stage != OriginStage::kEnded) co_await map_.create(map, std::move(pending), has_own_writes);
  has_map_ = true;
  looks_first_ = false;
  differing_ = {};
  under_marks_ = BytesUnderMarks(stage == OriginStage::kFilling ? origin.size : 0);
  note_ = {.stage = stage,
           .point = std::move(origin),
           .disk = disk_id_,
           .map = map,
           .most_pending = map_->bytes,
           .is_new = true,
           .has_own_writes = has_own_writes};
}

void OriginDisk::end(OriginStage stage) {
  note_.stage = stage;
  changed_.notify();
}

Task<> OriginDisk::stop() {
  is_stopped_ = true;
  return changes_.join();
}

std::vector<Range> OriginDisk::pending_in(const std::vector<Range>& ranges) const {
  invariant(has_map_, "a disk whose map is lost is not used");
  RangeSet pending;
  for (const Range& range : ranges) {
    for (const Range& part : map_->ranges.parts_in(range)) pending.add(part);
  }
  return pending.parts_in({0, UINT64_MAX});
}

std::vector<Range> OriginDisk::missing_in(const std::vector<Range>& ranges) const {
  std::vector<Range> missing;
  for (const Range& range : pending_in(ranges))
    std::ranges::copy(under_marks_.ranges().gaps_in(range), std::back_inserter(missing));
  return missing;
}

Task<std::vector<uint64_t>> OriginDisk::checksums(std::vector<Range> ranges) {
  const std::vector<Range> unfilled = is_filling() && has_map_ ? pending_in(ranges) : std::vector<Range>();
  std::vector<uint64_t> sums = co_await disk_.checksums(ranges);
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (touches(unfilled, ranges[i])) sums[i] = kUnreadable;
  }
  co_return sums;
}

Task<Bytes> OriginDisk::read(uint64_t offset, size_t length) {
  if (is_unchecked({offset, length})) return check_and_read({offset, length}, false);
  return is_filling() ? fetch_and_read({offset, length}, false) : disk_.read(offset, length);
}

Task<Bytes> OriginDisk::scan(uint64_t offset, size_t length) {
  if (is_unchecked({offset, length})) return check_and_read({offset, length}, true);
  return is_filling() ? fetch_and_read({offset, length}, true) : disk_.scan(offset, length);
}

Task<Bytes> OriginDisk::read_disk(Range range, bool is_scan) {
  return is_scan ? disk_.scan(range.offset, range.length) : disk_.read(range.offset, range.length);
}

Task<Bytes> OriginDisk::fetch_and_read(Range range, bool is_scan) {
  std::vector<Range> wanted = missing_in({range});
  for (Range& part : wanted) part = with_neighbours(part);
  co_await fetch_patiently(*this, std::move(wanted));
  // The marks may be filled during the read.
  std::vector<Record> covered;
  for (const Range& part : pending_in({range}))
    covered.push_back(make_write(part.offset, under_marks_.read(part)));
  const Bytes found = co_await read_disk(range, is_scan);
  if (covered.empty()) co_return found;
  std::vector<uint8_t> content(found.data(), found.data() + found.size());
  for (const Record& part : covered) copy_bytes(part.payload, &content[part.offset - range.offset]);
  co_return Bytes(std::move(content));
}

Task<std::vector<nbd::Extent>> OriginDisk::extents(Range range, size_t at_most) {
  return has_pending() ? known_extents(range, at_most) : disk_.extents(range, at_most);
}

// Only a little of a pending range is given, since it may soon be known as a hole.
Task<std::vector<nbd::Extent>> OriginDisk::known_extents(Range range, size_t at_most) {
  for (uint64_t length = kLongestPart; has_pending() && (length / 2 < range.length || length == kLongestPart);
       length *= 2) {
    const std::vector<Range> unknown = pending_in({Range{range.offset, length}.within(range)});
    if (unknown.empty()) continue;
    const Range first = unknown.front();
    if (first.offset == range.offset) co_return std::vector{nbd::Extent{first.length, false}};
    range = Range::between(range.offset, first.offset);
  }
  co_return co_await disk_.extents(range, at_most);
}

Task<Range> OriginDisk::prepare_resize(uint64_t size) {
  if (is_filling() && size < note_.point.size)
    throw Error(ErrorCode::kFailed, "it cannot shrink until it has been filled: see `varve wait --filled`");
  if (size < disk_.size()) require_checked();
  return disk_.prepare_resize(size);
}

Task<Bytes> OriginDisk::read_origin(std::vector<Range> ranges) {
  const ReadOriginRequest request{note_.point, std::move(ranges)};
  for (bool has_waited = false;; co_await sleep_for(1s)) {
    try {
      const OriginBytes reply = co_await cluster_.call_any_able(request, kPatience, Lane::kBulk);
      if (checksum(reply.content) == reply.checksum) co_return reply.content;
    } catch (const Error& error) {
      // A cluster that has lost its groups gets them back from the bucket.
      const bool may_return = is_filling() || !ledger_.note().has_ended;
      if (is_final(error) && (error.code() != ErrorCode::kNotFound || !may_return)) throw;
      if (!std::exchange(has_waited, true))
        spdlog::warn("a read of {} waits: {}", request.origin.group, error.what());
    }
  }
}

Task<> OriginDisk::fetch(std::vector<Range> ranges) {
  std::vector<std::vector<Range>> requests;
  for (uint64_t bytes = 0; const Range& part : in_parts(missing_in(ranges))) {
    if (requests.empty() || requests.back().size() == kMostOriginRanges ||
        bytes + part.length > kMostOriginBytes) {
      requests.emplace_back();
      bytes = 0;
    }
    bytes += requests.back().emplace_back(part).length;
  }
  co_await parallel_for(requests.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    Bytes rest = co_await read_origin(requests[index]);
    std::vector<Record> records;
    for (const auto [offset, length] : requests[index]) {
      records.push_back(record_for(offset, std::exchange(rest, rest.slice(length)).slice(0, length)));
    }
    co_await fill(std::move(records));
  });
}

Task<> OriginDisk::fetch_what_is_sound(std::vector<Range> ranges) {
  const auto try_to_fetch = [this](std::vector<Range> some) -> Task<> {
    try {
      co_await fetch(std::move(some));
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
    }
  };
  co_await try_to_fetch(ranges);
  co_await parallel_for(ranges.size(), kReadsAtOnce,
                        [&](size_t index) { return try_to_fetch(std::vector(1, ranges[index])); });
}

// A cancelled edit may still land, so its range must stay reserved, and its caller may only stop waiting.
Task<> OriginDisk::to_the_end(Task<> change) {
  const Promise<> done;
  changes_.spawn(deliver(std::move(change), done));
  return done.get();
}

Task<std::vector<Range>> OriginDisk::reserve(std::vector<Range> ranges) {
  const auto is_taken = [this](Range range) { return !reserved_.parts_in(range).empty(); };
  while (std::ranges::any_of(ranges, is_taken)) co_await changed_.wait();
  ranges = pending_in(ranges);
  for (const Range& range : ranges) reserved_.add(range);
  co_return ranges;
}

void OriginDisk::release(const std::vector<Range>& ranges) {
  for (const Range& range : ranges) reserved_.remove(range);
  changed_.notify();
}

Task<> OriginDisk::edit_raw(std::vector<Edit> edits) {
  sentry_.before_edits({});
  const Defer ended([this] { sentry_.after_edits({}, true); });
  co_await apply_unanswered(disk_, std::move(edits));
  co_await disk_.sync();  // For a file's times.
}

Task<> OriginDisk::fill(std::vector<Record> records, bool spares_marks) {
  if (is_stopped_) throw Error(ErrorCode::kUnavailable, "its splitter is stopping");
  if (is_filling()) co_await to_the_end(fill_now(std::move(records), spares_marks));
}

Task<> OriginDisk::fill_now(std::vector<Record> records, bool spares_marks) {
  std::vector<Range> ranges;
  for (const Record& record : records) {
    std::ranges::copy(spares_marks ? under_marks_.keep(record) : std::vector{changed_by(record)},
                      std::back_inserter(ranges));
  }
  ranges = co_await reserve(ranges);
  const Defer released([&] { release(ranges); });
  if (ranges.empty()) co_return;
  RangeSet own;
  for (const Range& range : ranges) own.add(range);
  std::vector<Edit> edits;
  for (const Record& record : records) {
    for (const auto [offset, length] : own.parts_in(changed_by(record))) {
      edits.push_back({record.kind == RecordKind::kZero
                           ? make_zero(offset, length)
                           : make_write(offset, record.payload.slice(offset - record.offset, length))});
    }
  }
  if (looks_first_ && spares_marks) co_await require_only_own_bytes(disk_, edits, map_->begun);
  // A disk that came with its own writes never was empty.
  if (!note_.has_own_writes) co_await keep_unknown_bytes(disk_, edits, map_->begun, state_, kept_files_);
  // A served device is looked at here and not at a start, so its fill's own bytes are known by their content.
  const bool needs_list = disk_.can_shrink() || note_.is_new;
  std::vector<Range> changing;  // Zeros over zeros change nothing, and may be most of the disk.
  for (const Edit& edit : edits) {
    if (needs_list && edit.record.kind != RecordKind::kZero) changing.push_back(changed_by(edit.record));
  }
  if (spares_marks && disk_.can_shrink()) edits = without_zero_blocks(edits, map_->begun);
  Task<> noting = spares_marks ? note_begun(std::move(changing)) : note_what_replaces_marks(ranges);
  co_await std::move(noting);
  co_await edit_raw(std::move(edits));
  co_await note_whole(ranges);
}

// A disk that has no room for one is filled at once.
Task<> OriginDisk::write_marks() {
  std::vector<Edit> edits;
  for (const Range& place : mark_places(note_.point.size)) {
    if (map_->ranges.contains(place)) edits.push_back({make_write(place.offset, mark_for(place))});
  }
  return edits.empty() ? fill_marks() : to_the_end(edit_raw(std::move(edits)));
}

Task<> OriginDisk::fill_all_but(std::vector<Range> ranges) {
  const std::vector<Range> rest = gaps_between(pending_in(ranges), {0, note_.point.size});
  co_await fetch_patiently(*this, rest);
  std::vector<Record> records;
  for (const Range& part : pending_in(rest))
    records.push_back(record_for(part.offset, under_marks_.read(part)));
  co_await fill(std::move(records), false);
}

// The disk is asked, since a write that a crash cut short may have spoiled a mark that is still pending.
Task<> OriginDisk::fill_before_last_mark(std::vector<Range> written) {
  const std::vector<Range> marks = co_await find_marks(disk_);
  if (std::ranges::all_of(marks, std::bind_front(touches, written))) co_await fill_all_but(written);
}

Task<> OriginDisk::note_begun(std::vector<Range> ranges) {
  std::erase_if(ranges, [this](Range range) { return map_->begun.contains(range); });
  if (ranges.empty() || !has_pending()) co_return;
  PendingChange change{.begun = std::move(ranges)};
  co_await map_.commit(std::move(change));
}

// If they were only noted as begun, nothing would be left to know the disk by.
Task<> OriginDisk::note_what_replaces_marks(std::vector<Range> ranges) {
  PendingChange change;
  for (const Range& range : ranges) {
    if (std::ranges::count(map_->sums, range, &OverwrittenSum::range) == 0)
      change.sums.push_back(OverwrittenSum::of(range.offset, under_marks_.read(range)));
  }
  co_await map_.commit(std::move(change));
}

Task<> OriginDisk::note_whole(std::vector<Range> ranges) {
  if (ranges.empty() || !has_pending()) co_return;
  PendingChange change{.removed = std::move(ranges)};
  co_await map_.commit(std::move(change));
  note_.most_pending = map_->bytes;
}

Task<> OriginDisk::save_progress_in(std::vector<Range> ranges) {
  const auto is_due = [&] {
    return std::ranges::any_of(ranges, [this](Range range) { return !map_.unsaved.parts_in(range).empty(); });
  };
  if (!is_due()) co_return;
  const auto turn = co_await saving_progress_.acquire();
  if (!is_due()) co_return;
  const std::vector<Range> covered = map_.unsaved.parts_in({0, kMaxVolumeSize});
  note_.most_pending = map_->bytes;
  co_await ledger_.save();
  for (const Range& range : covered) map_.unsaved.remove(range);
}

Task<> OriginDisk::apply(EditBatch batch) {
  if (!has_pending()) return disk_.apply(std::move(batch));
  std::vector<Range> ranges;
  for (const Edit& edit : batch.edits) ranges.push_back(changed_by(edit.record));
  return write_pending(std::move(batch), std::move(ranges));
}

// What differs never leaves the map by itself, so then waiting would make no room.
Task<> OriginDisk::wait_for_room() {
  while (has_pending() && differing_.count() == 0 && map_->ranges.count() > kMostInMap)
    co_await changed_.wait_for(100ms);
}

Task<> OriginDisk::write_pending(EditBatch batch, std::vector<Range> ranges) {
  // No write must fail for a check's sake, so it waits out a state directory that takes none.
  const auto note = [this](auto step, const std::vector<Range>& which) -> Task<> {
    for (bool has_waited = false;; co_await sleep_for(1s)) {
      try {
        co_return co_await (this->*step)(which);
      } catch (const Error& error) {
        if (!is_checking() || is_stopped_) throw;
        if (!std::exchange(has_waited, true)) spdlog::warn("a write waits: {}", error.what());
      }
    }
  };
  if (std::vector<Range> pending = pending_in(ranges); !pending.empty()) {
    co_await wait_for_room();
    Semaphore::Permit turn;
    if (std::ranges::any_of(pending, std::bind_front(&BytesUnderMarks::has_place_in, &under_marks_))) {
      turn = co_await overwriting_marks_.acquire();
      co_await fill_before_last_mark(pending);
    }
    pending = co_await reserve(pending);
    const Defer released([&] { release(pending); });
    co_await note(&OriginDisk::note_begun, pending);
    co_await apply_unanswered(disk_, std::move(batch.edits));
    co_await note(&OriginDisk::note_whole, pending);
    for (const Range& range : pending) compare_again_around(range);
    batch.edits.clear();  // Answering may block, so that is left to the disk's thread.
  }
  co_await note(&OriginDisk::save_progress_in, ranges);
  co_await disk_.apply(std::move(batch));
}

}  // namespace varve::splitter
