#include "host/splitter/fill_edits.h"

#include <spdlog/spdlog.h>

#include "base/runtime/scope.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kLongestPart = kMiB;
constexpr size_t kReadsAtOnce = 16;
constexpr uint64_t kBlock = 4 * kKiB;

using Select = std::function<std::vector<Range>(Range)>;
using Found = std::function<Task<>(uint64_t offset, Bytes content)>;

// Calls `found` for each selected part of the edits in which the disk has bytes that are neither zeros nor
// theirs, with the first of those to the last.
Task<> find_unknown_bytes(Primary& disk, const std::vector<Edit>& edits, Select select, bool is_scan,
                          Found found) {
  std::vector<std::pair<Range, const Record*>> parts;
  for (const Edit& edit : edits) {
    for (const Range& range : select(changed_by(edit.record))) {
      for (uint64_t at = range.offset; at < range.end(); at += kLongestPart)
        parts.emplace_back(Range{at, kLongestPart}.within(range), &edit.record);
    }
  }
  co_await parallel_for(parts.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const auto [part, record] = parts[index];
    Task<Bytes> reading = is_scan ? disk.scan(part.offset, part.length) : disk.read(part.offset, part.length);
    const Bytes content = co_await std::move(reading);
    if (is_all_zero(content)) co_return;
    std::optional<uint64_t> first;
    uint64_t last = 0;
    for (uint64_t at = part.offset; const uint8_t byte : content.view()) {
      if (byte != 0 &&
          (record->kind == RecordKind::kZero || byte != record->payload.data()[at - record->offset])) {
        if (!first) first = at;
        last = at;
      }
      ++at;
    }
    if (first) co_await found(*first, content.slice(*first - part.offset, last + 1 - *first));
  });
}

}  // namespace

Task<> require_only_own_bytes(Primary& disk, const std::vector<Edit>& edits, const RangeSet& begun) {
  const auto refuse = [](uint64_t offset, Bytes) -> Task<> {
    throw Error(ErrorCode::kDamaged,
                "another program has written its disk at offset {}, and the fill does not overwrite that",
                offset);
  };
  co_await find_unknown_bytes(disk, edits, [&](Range range) { return begun.gaps_in(range); }, true, refuse);
}

Task<> keep_unknown_bytes(Primary& disk, const std::vector<Edit>& edits, const RangeSet& begun, Disk& state,
                          std::string prefix) {
  const auto keep = [&](uint64_t offset, Bytes content) -> Task<> {
    const std::string name = fmt::format("{}-{}-{:016x}", prefix, offset, checksum(content));
    co_await state.save(name, content);
    spdlog::warn(
        "a fill replaces {} bytes at offset {}, where a write was cut short. In case they are another "
        "program's, the state directory keeps them as {}",
        content.size(), offset, name);
  };
  co_await find_unknown_bytes(disk, edits, [&](Range range) { return begun.parts_in(range); }, false, keep);
}

std::vector<Edit> without_zero_blocks(const std::vector<Edit>& edits, const RangeSet& begun) {
  std::vector<Edit> writes;
  std::vector<Edit> zeroings;  // They come last, so that the writes are made together.
  for (const Edit& edit : edits) {
    const Record& record = edit.record;
    if (record.kind == RecordKind::kZero) {
      zeroings.push_back(edit);
      continue;
    }
    const Range whole = changed_by(record);
    const auto content_of = [&](Range part) {
      return record.payload.slice(part.offset - record.offset, part.length);
    };
    RangeSet zeros;
    for (uint64_t at = whole.offset / kBlock * kBlock; at < whole.end(); at += kBlock) {
      if (const Range block = Range{at, kBlock}.within(whole); is_all_zero(content_of(block)))
        zeros.add(block);
    }
    if (zeros.count() == 0) {
      writes.push_back(edit);
      continue;
    }
    for (const Range& data : zeros.gaps_in(whole))
      writes.push_back({make_write(data.offset, content_of(data))});
    for (const Range& run : zeros.parts_in(whole)) {
      for (const auto [offset, length] : begun.parts_in(run)) zeroings.push_back({make_zero(offset, length)});
    }
  }
  std::ranges::move(zeroings, std::back_inserter(writes));
  return writes;
}

}  // namespace varve::splitter
