#include "history/standby/device_copy.h"

#include <boost/endian/conversion.hpp>

#include "base/util/defer.h"
#include "history/standby/evidence.h"

namespace varve::standby {
namespace {

constexpr uint64_t kRecordedPage = 4 * kKiB;
constexpr uint64_t kEntry = sizeof(uint32_t);
constexpr uint64_t kLongestRun = kMiB;
constexpr size_t kRunsAtOnce = 16;

Range pages_around(Range range) {
  return Range::between(range.offset / kRecordedPage * kRecordedPage,
                        (range.end() + kRecordedPage - 1) / kRecordedPage * kRecordedPage);
}

uint64_t entry_at(uint64_t offset) { return offset / kRecordedPage * kEntry; }

Bytes entries_for(ByteView pages) {
  std::vector<uint8_t> entries(entry_at(pages.size()));
  for (size_t at = 0; at < pages.size(); at += kRecordedPage) {
    const ByteView page = pages.subspan(at, kRecordedPage);
    if (!is_all_zero(page))
      boost::endian::store_little_u32(&entries[entry_at(at)], static_cast<uint32_t>(checksum(page)) | 1);
  }
  return Bytes(std::move(entries));
}

// An entry of zeros says nothing.
bool agree(const Bytes& recorded, const Bytes& found) {
  for (size_t at = 0; at + kEntry <= recorded.size(); at += kEntry) {
    const Bytes entry = recorded.slice(at, kEntry);
    if (!is_all_zero(entry) && entry != found.slice(at, kEntry)) return false;
  }
  return true;
}

}  // namespace

// Whole pages that a batch changes.
struct DeviceCopy::Run {
  Range range;
  bool was_recorded = false;
  Bytes entries;  // Once the batch is written.
};

Task<bool> DeviceCopy::write(const RedoBatch& batch) {
  RangeSet changed;
  RangeSet pages;
  for (const Range& range : batch.changed_in(volume_)) {
    changed.add(range);
    pages.add(pages_around(range));
  }
  std::vector<Run> runs = runs_in(pages);
  if (runs.empty()) co_return true;
  while (std::ranges::any_of(runs, [this](const Run& run) { return !in_hand_.parts_in(run.range).empty(); }))
    co_await let_go_.wait();
  for (const Run& run : runs) in_hand_.add(run.range);
  const Defer let_go([&] {
    for (const Run& run : runs) in_hand_.remove(run.range);
    let_go_.notify();
  });

  bool is_own = true;
  co_await parallel_for(runs.size(), kRunsAtOnce, [&](size_t index) -> Task<> {
    if (!co_await prepare(runs[index], batch, changed)) is_own = false;
  });
  if (!is_own) co_return false;
  for (const Run& run : runs) unrecorded_.add(run.range);
  if (std::ranges::any_of(runs, &Run::was_recorded)) co_await note(runs, false);
  if (!co_await replaces_only_parts_of(disk_, volume_, batch, earlier_)) co_return false;
  co_await write_part(batch, volume_, disk_);
  co_await disk_.sync();
  co_await note(runs, true);
  for (const Run& run : runs) unrecorded_.remove(run.range);
  co_return true;
}

Task<> DeviceCopy::note_unfinished() {
  std::vector<Run> runs = runs_in(unrecorded_);
  co_await parallel_for(runs.size(), kRunsAtOnce, [&](size_t index) -> Task<> {
    std::vector<uint8_t> content(runs[index].range.length);
    copy_bytes(co_await disk_.read(runs[index].range), content.data());
    runs[index].entries = entries_for(content);
  });
  co_await note(runs, true);
}

std::vector<DeviceCopy::Run> DeviceCopy::runs_in(const RangeSet& pages) {
  std::vector<Run> runs;
  for (const Range& part : pages.parts_in({0, UINT64_MAX})) {
    for (uint64_t at = part.offset; at < part.end(); at += kLongestRun)
      runs.push_back({Range{at, kLongestRun}.within(part)});
  }
  return runs;
}

// False if a page is no longer as it was recorded.
Task<bool> DeviceCopy::prepare(Run& run, const RedoBatch& batch, const RangeSet& changed) {
  const Range range = run.range;
  const Bytes recorded = co_await record_->read(entry_at(range.offset), entry_at(range.length));
  run.was_recorded = !is_all_zero(recorded);
  std::vector<uint8_t> content(range.length);
  if (run.was_recorded || !changed.contains(range))
    copy_bytes(co_await disk_.read_or_mark(range), content.data());
  if (run.was_recorded && !agree(recorded, entries_for(content))) co_return false;
  for (const Range& part : changed.parts_in(range))
    std::ranges::fill(std::span(content).subspan(part.offset - range.offset, part.length), 0);
  const auto end_of = [](const Filled& part) {
    return Spot{part.spot.volume, part.spot.offset + part.content.size()};
  };
  for (auto next = std::ranges::upper_bound(batch.writes, Spot{volume_, range.offset}, {}, end_of);
       next != batch.writes.end() && next->spot < Spot{volume_, range.end()}; ++next) {
    const Range part = Range{next->spot.offset, next->content.size()}.within(range);
    copy_bytes(next->content.slice(part.offset - next->spot.offset, part.length),
               content.data() + (part.offset - range.offset));
  }
  run.entries = entries_for(content);
  co_return true;
}

// A crash may leave any mix in pages that are being written, so meanwhile the record says nothing of them.
Task<> DeviceCopy::note(std::span<const Run> runs, bool is_written) {
  co_await parallel_for(runs.size(), kRunsAtOnce, [&](size_t index) -> Task<> {
    const Run& run = runs[index];
    if (!is_written && !run.was_recorded) co_return;
    const Bytes entries = is_written ? run.entries : Bytes(std::vector<uint8_t>(run.entries.size()));
    co_await record_->write(entry_at(run.range.offset), Chain(1, entries));
  });
  co_await record_->sync();
}

}  // namespace varve::standby
