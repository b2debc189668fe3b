#include "host/splitter/known_pages.h"

#include <algorithm>

#include "base/runtime/runtime.h"

namespace varve::splitter {
namespace {

constexpr uint64_t kPage = kKnownPage;

// The slots after the newest ones keep a page for 1 ms, 1 ms, 2 ms and so on, up to about 18 minutes.
constexpr size_t kNewestSlots = 6;

Duration time_in_slot(size_t slot) {
  return slot < kNewestSlots ? 0ms : 1ms * (int64_t{1} << ((slot - kNewestSlots) / 2));
}

bool overlap(Range one, Range other) { return !one.within(other).empty(); }

}  // namespace

Page page_of(const Record& record, uint64_t skipped) {
  const uint64_t length = std::min(kPage, record.length - skipped);
  static const std::array<uint8_t, kPage> kZeros{};
  const ByteView content = record.kind == RecordKind::kZero ? ByteView(kZeros).first(length)
                                                            : record.payload.view().subspan(skipped, length);
  return {{record.offset + skipped, length}, checksum(content)};
}

std::vector<Range> sampled_pages(uint64_t size) {
  constexpr uint64_t kSuperblocks = 128 * kKiB;
  constexpr uint64_t kFirstPartition = kMiB;
  std::vector<Range> pages;
  const auto add = [&](uint64_t offset) {
    if (offset < size) pages.push_back(Range{offset, kPage}.within({0, size}));
  };
  for (const uint64_t start : {uint64_t{0}, kFirstPartition}) {
    for (uint64_t offset = 0; offset < kSuperblocks; offset += kPage) add(start + offset);
  }
  for (uint64_t offset = 2 * kFirstPartition; offset < size; offset *= 2) add(offset);
  return pages;
}

std::vector<Range> ranges_of(std::span<const Page> pages) {
  std::vector<Range> ranges;
  for (const Page& page : pages) ranges.push_back(page.range);
  return ranges;
}

void KnownPages::inherit(std::span<const Page> written) {
  for (size_t i = 0; i < std::min(written.size(), kSlots); ++i) {
    const size_t slot = kSlots - 1 - i;
    slots_.at(slot) = {written[written.size() - 1 - i], now() + time_in_slot(slot), UINT64_MAX};
  }
}

void KnownPages::before_edits(std::span<const Edit> edits) {
  ++batches_;
  for (const Edit& edit : edits) forget(editing_.emplace_back(changed_by(edit.record)));
  if (edits.empty() || edits.back().record.kind == RecordKind::kResize) return;
  // A long write may begin with what was there before, so it also gives a page from anywhere else.
  const Record& last = edits.back().record;
  keep(page_of(last, 0));
  if (const uint64_t pages = last.length / kPage; pages > 2)
    keep(page_of(last, (1 + (last.checksum + batches_) % (pages - 1)) * kPage));
}

void KnownPages::after_edits(std::span<const Edit> edits, bool were_made) {
  for (const Edit& edit : edits) {
    if (!were_made) forget(changed_by(edit.record));
    editing_.pop_front();
  }
}

void KnownPages::keep(const Page& page) {
  const auto slot = std::ranges::min_element(slots_, {}, &Slot::kept_until);
  *slot = {page, now() + time_in_slot(slot - slots_.begin()), batches_};
}

std::vector<Page> KnownPages::written() const {
  std::vector<Page> pages;
  for (const Slot& slot : slots_) {
    if (!slot.page.range.empty()) pages.push_back(slot.page);
  }
  return pages;
}

std::vector<Page> KnownPages::untouched_samples() const {
  std::vector<Page> pages;
  for (const Sample& sample : samples_) {
    if (sample.is_read && sample.is_untouched) pages.push_back(sample.page);
  }
  return pages;
}

std::vector<Page> KnownPages::sampled() const {
  std::vector<Page> pages;
  for (const Sample& sample : samples_) pages.push_back(sample.page);
  return pages;
}

void KnownPages::forget(Range range) {
  for (Slot& slot : slots_) {
    if (overlap(slot.page.range, range)) slot = {};
  }
  auto sample = std::ranges::upper_bound(samples_, range.offset, {},
                                         [](const Sample& of) { return of.page.range.end(); });
  for (; sample != samples_.end() && sample->page.range.offset < range.end(); ++sample)
    sample->is_untouched = false;
}

void KnownPages::forget() {
  slots_.fill({});
  for (Sample& sample : samples_) sample.is_untouched = false;
}

bool KnownPages::is_being_edited(Range range) const {
  return std::ranges::any_of(editing_, [&](Range edited) { return overlap(edited, range); });
}

Task<bool> KnownPages::read_again(Primary& primary, std::vector<Page>& intact) {
  std::array slots = slots_;
  for (Slot& slot : slots) {
    if (is_being_edited(slot.page.range)) slot = {};
  }
  const std::vector<Sample> before = std::exchange(samples_, {});
  std::vector<Range> ranges = sampled_pages(primary.size());
  for (const Range& range : ranges) samples_.push_back({{range}, !is_being_edited(range)});
  for (const Slot& slot : slots) ranges.push_back(slot.page.range);
  const std::vector<uint64_t> checksums = co_await primary.checksums(std::move(ranges));

  bool is_same = true;
  unreadable_.reset();
  for (size_t i = 0; i < samples_.size(); ++i) {
    Page& page = samples_[i].page;
    page.checksum = checksums[i];
    samples_[i].is_read = checksums[i] != kUnreadable;
    if (!samples_[i].is_read) {
      unreadable_ = page.range.offset;
      continue;
    }
    const bool was_known = i < before.size() && before[i].is_read && before[i].is_untouched &&
                           before[i].page.range == page.range;
    if (was_known && samples_[i].is_untouched) is_same = is_same && before[i].page.checksum == page.checksum;
  }
  for (size_t i = 0; i < kSlots; ++i) {
    const Slot& slot = slots.at(i);
    if (slot.page.range.empty()) continue;
    if (checksums[samples_.size() + i] == kUnreadable) {
      unreadable_ = slot.page.range.offset;
    } else if (slot.page.checksum == checksums[samples_.size() + i]) {
      intact.push_back(slot.page);
    } else if (slots_.at(i).serial == slot.serial && slots_.at(i).page == slot.page) {
      is_same = false;
    }
  }
  co_return is_same;
}

}  // namespace varve::splitter
