#include "history/overlay.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/runtime/offload.h"

namespace varve {
namespace {

// An entry of the log: an offset, a length, and the checksum of the two, which a torn one fails. One
// of length zero follows each sync, so a bad entry before it is not torn but damaged.
constexpr size_t kEntrySize = 24;

constexpr uint64_t kScratchPartSize = 1024 * kGiB;

Bytes make_entry(uint64_t offset, uint64_t length) {
  Buffer entry(kEntrySize);
  boost::endian::store_little_u64(entry.data(), offset);
  boost::endian::store_little_u64(entry.data() + 8, length);
  boost::endian::store_little_u64(entry.data() + 16, checksum(entry.span().first(16)));
  return entry.share();
}

// Calls `use` with where each entry ends, and with its range unless it is bad.
void for_each_entry(const Descriptor& log, const std::function<void(uint64_t, std::optional<Range>)>& use) {
  uint64_t at = 0;
  for (Bytes entries; (entries = log.read(at, kEntrySize * 4096)).size() >= kEntrySize;) {
    for (; entries.size() >= kEntrySize; entries = entries.slice(kEntrySize)) {
      const Range range{boost::endian::load_little_u64(entries.data()),
                        boost::endian::load_little_u64(entries.data() + 8)};
      const bool is_sound = entries.slice(0, kEntrySize) == make_entry(range.offset, range.length);
      use(at += kEntrySize, is_sound ? std::optional(range) : std::nullopt);
    }
  }
}

}  // namespace

RangeSet Overlay::changes_in(const std::filesystem::path& log) {
  RangeSet changed;
  for_each_entry(Descriptor(log, O_RDONLY), [&](uint64_t, std::optional<Range> range) {
    if (range && !range->empty()) changed.add(*range);
  });
  return changed;
}

Overlay::Overlay(const std::filesystem::path& image, uint64_t size,
                 const std::optional<std::filesystem::path>& log)
    : part_size_(log ? UINT64_MAX : kScratchPartSize),
      image_(image, std::min(size, part_size_)),
      size_(size) {
  if (!log) return;
  sums_.emplace(PageSums::beside(*log));
  log_.emplace(*log, O_RDWR | O_CREAT);
  log_->sync();  // A flush counts on what is read here, which a kill may have left unsynced.
  bool is_torn = false;
  for_each_entry(*log_, [&](uint64_t end, std::optional<Range> range) {
    if (range && range->empty() && is_torn) {
      throw Error(ErrorCode::kDamaged,
                  "{} is damaged, so going on could overwrite what was written to {}: keep a copy of that "
                  "file, and begin again with another folder",
                  log->string(), image.string());
    }
    is_torn = is_torn || !range;
    if (!is_torn) log_size_ = end;
    if (!range || range->empty()) return;
    changed_.add(*range);
    if (is_torn) unlogged_.add(*range);  // The next flush writes over the tear.
  });
}

std::vector<Range> Overlay::held(uint64_t offset, uint64_t length) const {
  const std::lock_guard lock(ranges_);
  return changed_.parts_in({offset, length});
}

Task<Bytes> Overlay::read(Range range) {
  return offload(Pool::kBlocking, [this, range] {
    if (const std::lock_guard lock(ranges_); has_sync_failed_ && !unlogged_.parts_in(range).empty())
      throw Error(ErrorCode::kFailed, "{} may have dropped a change that failed there", path().string());
    Chain parts;
    for_each_part(range, [&](Image& image, Range part, uint64_t at) {
      parts.push_back(image.file().read(at, part.length));
    });
    return flatten(parts);
  });
}

Task<> Overlay::write(uint64_t offset, Bytes content) {
  co_await change({offset, content.size()}, content, [&](Image& image, Range part, uint64_t at) {
    image.file().write(at, {content.slice(part.offset - offset, part.length)});
  });
}

Task<> Overlay::zero(uint64_t offset, uint64_t length) {
  return change({offset, length}, {},
                [](Image& image, Range part, uint64_t at) { image.zero(at, part.length); });
}

Task<> Overlay::change(Range range, Bytes content, UsePart make) {
  PageSums::Change sums;
  if (sums_) {
    const auto turn = co_await announcing_.acquire();
    sums = co_await offload(Pool::kBlocking, [&] { return sums_->expect(range, content); });
  }
  {
    const auto turn = co_await changing_.acquire();
    if (before_change) co_await before_change(range, std::move(content));
    co_await offload(Pool::kBlocking, [&] {
      if (sums_) sums_->permit(sums);
      const std::lock_guard lock(writing_);
      for_each_part(range, make);
      claim(range);
      if (const std::lock_guard listing(ranges_); sums_) unsettled_.push_back(std::move(sums));
    });
  }
  co_await flush();
}

// The data first, so that the log never names a range that lacks it. The sums last, since the copy overwrites
// what the log does not name. Callers that wait together share one.
Task<> Overlay::flush() {
  if (!log_) co_return;
  const uint64_t begun_before = flushes_begun_;
  const auto turn = co_await flushing_.acquire();
  if (last_flush_ended_ > begun_before) co_return;
  ++flushes_begun_;
  co_await offload(Pool::kBlocking, [this] {
    std::vector<Range> logging;
    std::vector<PageSums::Change> settling;
    {
      const std::lock_guard lock(ranges_);
      logging = unlogged_.parts_in({0, size_});
      settling.swap(unsettled_);
    }
    try {
      image_.file().sync();
    } catch (const Error&) {
      has_sync_failed_ = true;
      throw;
    }
    if (!logging.empty()) append_to_log(logging);
    sums_->settle(settling);
  });
  last_flush_ended_ = flushes_begun_;
}

void Overlay::append_to_log(const std::vector<Range>& ranges) {
  Descriptor& log = log_.value();
  Chain entries;
  for (const Range& range : ranges) entries.push_back(make_entry(range.offset, range.length));
  log.write(log_size_, entries);
  log.sync();
  log_size_ += size_of(entries);
  log.write(log_size_, {make_entry(0, 0)});
  log_size_ += kEntrySize;
  const std::lock_guard lock(ranges_);
  for (const Range& range : ranges) unlogged_.remove(range);
}

Task<> Overlay::fill(std::vector<Filled> parts) {
  co_await offload(Pool::kBlocking, [&] {
    std::ranges::sort(parts, {}, &Filled::spot);
    for (const auto& [spot, content] : parts) {
      const std::lock_guard lock(writing_);
      copy({spot.offset, content.size()}, content);
    }
  });
}

// In steps, since a device may have to write its zeros, and changes wait meanwhile.
Task<> Overlay::fill_zeros(Extents holes) {
  const uint64_t step = image_.is_device() ? 16 * kMiB : 64 * kGiB;
  for (const Extent& hole : holes) {
    for (uint64_t at = hole.offset; at < hole.end(); at += step) {
      co_await offload(Pool::kBlocking, [&] {
        const std::lock_guard lock(writing_);
        copy({at, std::min(step, hole.end() - at)}, {});
      });
    }
  }
}

// With `writing_` held. Zeros have no content.
void Overlay::copy(Range range, const Bytes& content) {
  const auto content_of = [&](Range part) {
    return content.empty() ? content : content.slice(part.offset - range.offset, part.length);
  };
  for (const Range& part : stamped_.parts_in(range)) withheld_.emplace_back(part, content_of(part));
  for (const Range& rest : stamped_.gaps_in(range)) {
    for (const Range& part : unchanged(rest.offset, rest.length)) {
      if (content.empty()) {
        image_.zero(part.offset, part.length);
      } else {
        image_.file().write(part.offset, {content_of(part)});
      }
    }
  }
}

Task<> Overlay::stamp(std::vector<Range> places, Bytes content) {
  co_await offload(Pool::kBlocking, [&] {
    const std::lock_guard lock(writing_);
    stamped_ = {};
    for (const Range& place : places) copy(place, content);
    for (const Range& place : places) stamped_.add(place);
    withheld_.clear();
  });
  co_await flush();
}

// Reads turn to the image only once it is known to have kept the copy.
Task<> Overlay::finish_filling() {
  co_await flush();
  co_await offload(Pool::kBlocking, [this] {
    const std::lock_guard lock(writing_);
    stamped_ = {};
    for (const auto& [range, content] : std::exchange(withheld_, {})) copy(range, content);
  });
  co_await flush();
  claim({0, size_});
  co_await flush();
}

void Overlay::for_each_part(Range range, const UsePart& use) {
  for (uint64_t at = range.offset; at < range.end();) {
    const uint64_t number = at / part_size_;
    const uint64_t offset = at % part_size_;
    const Range part{at, std::min(range.end() - at, part_size_ - offset)};
    Image* image = &image_;
    if (number > 0) {
      const std::lock_guard lock(making_parts_);
      image = &later_parts_.try_emplace(number, fmt::format("{}.{}", path().string(), number), part_size_)
                   .first->second;
    }
    use(*image, part, offset);
    at = part.end();
  }
}

void Overlay::claim(Range range) {
  const std::lock_guard lock(ranges_);
  if (changed_.contains(range)) return;
  changed_.add(range);
  if (log_) unlogged_.add(range);
}

std::vector<Range> Overlay::unchanged(uint64_t offset, uint64_t length) const {
  return gaps_between(held(offset, length), {offset, length});
}

}  // namespace varve
