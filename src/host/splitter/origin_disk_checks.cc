// OriginDisk's part for a disk that is being checked: what precedes the first write or read of a range.
#include <spdlog/spdlog.h>

#include "host/splitter/origin_disk.h"

namespace varve::splitter {
namespace {

constexpr size_t kReadsAtOnce = 16;
constexpr int kTriesToRead = 3;

}  // namespace

std::vector<OverwrittenSum> OriginDisk::unsettled_in(Range range) const {
  std::vector<OverwrittenSum> sums;
  for (auto entry = unsettled_.upper_bound(range.offset);
       entry != unsettled_.end() && entry->second.range.offset < range.end(); ++entry)
    sums.push_back(entry->second);
  return sums;
}

bool OriginDisk::is_unchecked(Range range) const {
  return checks_reads() && (!pending_in({range}).empty() || !unsettled_in(range).empty());
}

Task<> OriginDisk::compare_now(Range range) {
  const std::vector<Range> parts = in_parts({range.within({0, note_.point.size})});
  co_await parallel_for(parts.size(), kReadsAtOnce,
                        [&](size_t index) { return compare_pending(parts[index]); });
  for (const OverwrittenSum& sum : unsettled_in(range)) {
    const Bytes right = co_await read_origin(std::vector(1, sum.range));
    if (OverwrittenSum::of(sum.range.offset, right).checksum != sum.checksum)
      throw Difference(sum.range.offset);
    unsettled_.erase(sum.range.end());
  }
}

// A range leaves the map before it is overwritten. So one that is still there after it was read is as it
// came.
Task<> OriginDisk::compare_pending(Range range) {
  const std::vector<Range> pending = pending_in({range});
  if (pending.empty()) co_return;
  range = Range::between(pending.front().offset, pending.back().end());
  const Bytes right = co_await read_origin(std::vector(1, range));
  const Bytes found = co_await disk_.read(range.offset, range.length);
  if (!is_checking()) co_return;
  PendingChange change{.removed = pending_in({range})};
  for (const auto [offset, length] : change.removed) {
    if (found.slice(offset - range.offset, length) != right.slice(offset - range.offset, length))
      throw Difference(offset);
  }
  co_await to_the_end(commit_or_keep(std::move(change)));
}

// No request must fail for the check's sake. If the map takes no entry, memory keeps it until the next one,
// and the note, which needs no new room, tells a later start that the file is behind.
Task<> OriginDisk::commit_or_keep(PendingChange change) {
  if (co_await map_.commit_or_keep(std::move(change))) co_return;
  note_.most_pending = map_->bytes;
  co_await deliver(ledger_.save(), Promise<>());
}

Task<std::optional<Bytes>> OriginDisk::read_before_write(Range range) {
  for (int tries = 0; tries < kTriesToRead; ++tries) {
    try {
      co_return co_await disk_.read(range.offset, range.length);
    } catch (const Error& error) {
      spdlog::warn("reading what a write replaces: {}", error.what());
    }
  }
  co_return std::nullopt;
}

Task<> OriginDisk::write_unchecked(EditBatch batch, std::vector<Range> ranges) {
  co_await wait_for_room();
  PendingChange change{.removed = in_parts(ranges)};
  co_await parallel_for(change.removed.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const Range part = change.removed[index];
    const std::optional<Bytes> before = co_await read_before_write(part);
    if (!before || !is_checking()) co_return;
    replaced_.keep(part.offset, *before);
    change.sums.push_back(OverwrittenSum::of(part.offset, *before));
  });
  // The check may have covered them meanwhile, and ended.
  const auto is_needed = [&] { return is_checking() && !pending_in(ranges).empty(); };
  if (is_needed() && change.sums.size() < change.removed.size()) {
    note_.has_blind_spot = true;
    co_await deliver(ledger_.save(), Promise<>());
  }
  const std::vector<OverwrittenSum> sums = change.sums;
  for (const OverwrittenSum& sum : sums) unsettled_[sum.range.end()] = sum;
  if (is_needed()) co_await commit_or_keep(std::move(change));
  co_await disk_.apply(std::move(batch));
  for (const OverwrittenSum& sum : sums) unsettled_.erase(sum.range.end());
}

}  // namespace varve::splitter
