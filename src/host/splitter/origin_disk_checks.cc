// OriginDisk's part for a disk that is being checked. It only reads that disk.
#include <spdlog/spdlog.h>

#include "base/util/units.h"
#include "host/splitter/origin_disk.h"
#include "protocol/digest_messages.h"

namespace varve::splitter {
namespace {

constexpr size_t kReadsAtOnce = 16;
constexpr Duration kWorthAWarning = 5s;

Bytes part_of(const Bytes& content, uint64_t offset, Range part) {
  return content.slice(part.offset - offset, part.length);
}

}  // namespace

Timestamp OriginDisk::earliest_consent() const {
  if (!is_checking() && !has_lost_check()) return {};
  return note_.check_began != Timestamp{} ? note_.check_began
                                          : std::max(ledger_.note().clean.in_log, Timestamp(1ns));
}

void OriginDisk::abandon_check() {
  const Range whole{0, disk_.size()};
  for (const Range& range : is_checking() ? map_->ranges.parts_in(whole) : std::vector{whole})
    ledger_.mark_dirty(range);
  end(OriginStage::kAbandoned);
}

bool OriginDisk::is_untouched(Range range) const {
  return map_->ranges.contains(range) && map_->begun.parts_in(range).empty();
}

std::optional<Range> OriginDisk::first_difference() const {
  if (!is_checking()) return std::nullopt;
  for (const Range& range : differing_.parts_in({0, kMaxVolumeSize})) {
    if (const std::vector<Range> left = map_->ranges.parts_in(range); !left.empty()) return left.front();
  }
  return std::nullopt;
}

// A range is begun before it is written. So one that is untouched after it was read is as the disk came.
void OriginDisk::note_difference(Range range) {
  if (!is_checking() || !is_untouched(range)) return;
  differing_.add(range);
  longest_difference_ = std::max(longest_difference_, range.length);
}

// A difference is known only to lie somewhere in a cell or a piece, and the write may have replaced it.
void OriginDisk::compare_again_around(Range written) {
  differing_.remove(Range::between(written.offset - std::min(written.offset, longest_difference_),
                                   written.end() + longest_difference_));
}

// Bytes that a write has put there may be equal without being durable.
Task<> OriginDisk::note_equal(const RangeSet& equal) {
  if (!is_checking()) co_return;
  std::vector<Range> untouched;
  for (const Range& range : pending_in(equal.parts_in({0, kMaxVolumeSize})))
    std::ranges::copy(map_->begun.gaps_in(range), std::back_inserter(untouched));
  co_await note_whole(std::move(untouched));
  changed_.notify();
}

std::vector<Range> OriginDisk::uncompared_in(const std::vector<Range>& ranges) const {
  std::vector<Range> uncompared;
  for (const Range& pending : pending_in(ranges)) {
    for (const Range& range : map_->begun.gaps_in(pending))
      std::ranges::copy(differing_.gaps_in(range), std::back_inserter(uncompared));
  }
  return uncompared;
}

Task<Bytes> OriginDisk::check_and_read(Range range, bool is_scan) {
  const std::vector<Range> parts = in_parts({range});
  if (parts.size() == 1) co_return co_await check_and_read_part(range, is_scan);
  std::vector<uint8_t> content(range.length);
  co_await parallel_for(parts.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const Bytes part = co_await check_and_read_part(parts[index], is_scan);
    copy_bytes(part, &content[parts[index].offset - range.offset]);
  });
  co_return Bytes(std::move(content));
}

// A client is likely to read on beside the range. But damage there must not hold it up, so only its first try
// takes in more.
Task<Bytes> OriginDisk::check_and_read_part(Range range, bool is_scan) {
  const auto until_free = [&]() -> Task<> {
    while (is_unchecked(range)) co_await changed_.wait();
  };
  const auto notice = runtime().at(now() + kWorthAWarning, [this] { warn_of_waiting_read(); });
  for (Range wanted = is_scan ? range : with_neighbours(range); is_unchecked(range); wanted = range) {
    const std::vector<Range> pending = pending_in({wanted});
    const Range span = Range::between(pending.front().offset, pending.back().end());
    std::optional<Bytes> right;
    const auto fetch = [&]() -> Task<> { right = co_await read_origin(std::vector(1, span)); };
    try {
      co_await race(fetch(), until_free());
    } catch (const Error& error) {
      // The group has been deleted, and its point with it.
      if (error.code() == ErrorCode::kNotFound && is_checking()) abandon_check();
      if (error.code() == ErrorCode::kUsage) throw;
    }
    if (right && is_checking()) co_return co_await read_beside(range, span, *right, is_scan);
    if (wanted == range) co_await race(sleep_for(1s), until_free());
  }
  co_return co_await read_disk(range, is_scan);
}

// `right` is the origin's bytes in `span`, which covers all that is pending in `range`.
Task<Bytes> OriginDisk::read_beside(Range range, Range span, Bytes right, bool is_scan) {
  const std::vector<Range> pending = pending_in({range});
  std::vector<uint8_t> content(range.length);
  for (const Range& part : pending)
    copy_bytes(part_of(right, span.offset, part), &content[part.offset - range.offset]);
  const std::vector<Range> rest = gaps_between(pending, range);
  co_await parallel_for(rest.size(), kReadsAtOnce, [&](size_t index) -> Task<> {
    const Bytes part = co_await read_disk(rest[index], is_scan);
    copy_bytes(part, &content[rest[index].offset - range.offset]);
  });
  // The answer does not depend on it, and what fails here the background check meets again.
  co_await deliver(compare(span, right, is_scan), Promise<>());
  co_return Bytes(std::move(content));
}

Task<> OriginDisk::compare(Range span, Bytes right, bool is_scan) {
  const Bytes found = co_await read_disk(span, is_scan);
  if (!is_checking()) co_return;
  RangeSet equal;
  for (Range rest : pending_in({span})) {
    while (!rest.empty()) {
      const Range cell = first_cell(rest);
      const bool is_equal = part_of(found, span.offset, cell) == part_of(right, span.offset, cell);
      is_equal ? equal.add(cell) : note_difference(cell);
      rest = Range::between(cell.end(), rest.end());
    }
  }
  co_await note_equal(equal);
}

void OriginDisk::warn_of_waiting_read() {
  if (!is_checking() || now() < next_warning_) return;
  next_warning_ = now() + 1min;
  spdlog::warn(
      "{}: a read waits for the cluster or the store, since its disk has yet to be checked. To read it as it "
      "is, restart with `--supersede {}` in the place of `--from`",
      note_.point.user, format_time(earliest_consent()));
}

}  // namespace varve::splitter
