#include "history/page_sums.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/io/zeroing.h"
#include "base/util/error.h"

namespace varve {
namespace {

constexpr uint64_t kPage = 4096;
constexpr uint64_t kSlotSize = 16;
constexpr uint64_t kSlotsPerBlock = kPage / kSlotSize;
constexpr size_t kMostDroppedBlocks = 256 * kMiB / kPage;
constexpr uint64_t kRoomForLog = kMiB;

uint64_t block_of(uint64_t page) { return page - (page % kSlotsPerBlock); }

// Calls `use` for each slot of `blocks` that belongs to one of those pages, with that page's place among
// them.
void for_each_slot(auto& blocks, uint64_t first_page, uint64_t count, auto use) {
  const uint64_t end = first_page + count;
  for (auto block = blocks.lower_bound(block_of(first_page)); block != blocks.lower_bound(end); ++block) {
    auto& [start, slots] = *block;
    for (uint64_t page = std::max(start, first_page); page < std::min(start + kSlotsPerBlock, end); ++page)
      use(slots[page - start], page - first_page);
  }
}

// From the lowest bit: 12 for the part's place in its page, 12 for its length less one, 39 of its checksum,
// and one that is always set.
uint64_t sum_of(uint64_t offset, const Bytes& part) {
  return (uint64_t{1} << 63) | (checksum(part) << 24) | ((part.size() - 1) << 12) | (offset % kPage);
}

bool holds(const Descriptor& target, uint64_t page, uint64_t sum) {
  if (sum == 0) return false;
  const uint64_t offset = (page * kPage) + (sum % kPage);
  const Bytes part = target.read(offset, ((sum >> 12) % kPage) + 1);
  return !part.empty() && sum_of(offset, part) == sum;
}

}  // namespace

PageSums::PageSums(const std::filesystem::path& path) : file_(path, O_RDWR | O_CREAT) {
  file_.sync();  // A kill may have left an expected sum unsynced.
}

PageSums::Change PageSums::expect(Range range, const Bytes& content) {
  static const Bytes kZeros(std::string(kPage, '\0'));
  Change change{.first_page = range.offset / kPage};
  uint64_t at = range.offset;
  while (at < std::min(range.end(), range.offset + kLongestSummed)) {
    const uint64_t length = std::min(range.end() - at, kPage - (at % kPage));
    change.sums.push_back(
        sum_of(at, content.empty() ? kZeros.slice(0, length) : content.slice(at - range.offset, length)));
    at += length;
  }
  const std::lock_guard lock(editing_);
  change.serial = ++changes_;
  std::vector<Slot> slots = read(change.first_page, change.sums.size());
  for (size_t i = 0; i < slots.size(); ++i) {
    newest_[change.first_page + i] = change.serial;
    // With two changes under way, a page may have any of three versions.
    slots[i] = {slots[i].expected == 0 ? slots[i].settled : 0, change.sums[i]};
  }
  write(change.first_page, slots);
  if (at == range.end()) return change;
  const Range rest = Range::between(at / kPage, (range.end() + kPage - 1) / kPage);  // In pages.
  const Range stored = Range{rest.offset * kSlotSize, rest.length * kSlotSize}.within({0, file_.size()});
  if (!stored.empty()) zero_range(file_, stored, false);
  for_each_slot(dropped_, rest.offset, rest.length, [](Slot& slot, size_t) { slot = {}; });
  return change;
}

// One sync serves all the changes that are queued.
void PageSums::permit(const Change& change) {
  std::unique_lock lock(editing_);
  if (durable_changes_ >= change.serial) return;
  const uint64_t changes = changes_;
  lock.unlock();
  file_.sync();
  lock.lock();
  durable_changes_ = std::max(durable_changes_, changes);
}

void PageSums::settle(const std::vector<Change>& changes) {
  for (const Change& change : changes) {
    const std::lock_guard lock(editing_);
    std::vector<Slot> slots = read(change.first_page, change.sums.size());
    for (size_t i = 0; i < slots.size(); ++i) {
      const auto newest = newest_.find(change.first_page + i);
      if (newest == newest_.end() || newest->second != change.serial) continue;
      newest_.erase(newest);
      if (slots[i].expected == change.sums[i]) slots[i] = {change.sums[i], 0};
    }
    write(change.first_page, slots);
  }
  if (!changes.empty()) file_.sync();
  put_back();
}

bool PageSums::are_in(const Descriptor& target) {
  const std::lock_guard lock(editing_);
  bool has_all = true;
  visit_while([&](uint64_t page, Slot slot) {
    has_all = slot.settled == 0 || holds(target, page, slot.settled) || holds(target, page, slot.expected);
    return has_all;
  });
  return has_all;
}

bool PageSums::knows(Range range) {
  const std::lock_guard lock(editing_);
  const uint64_t first = range.offset / kPage;
  return std::ranges::any_of(read(first, ((range.end() + kPage - 1) / kPage) - first),
                             [](Slot slot) { return slot.settled != 0 || slot.expected != 0; });
}

bool PageSums::covers(Range range) {
  const std::lock_guard lock(editing_);
  const uint64_t end = (range.end() + kPage - 1) / kPage;
  for (uint64_t page = range.offset / kPage; page < end; page += kSlotsPerBlock) {
    if (std::ranges::count(read(page, std::min(kSlotsPerBlock, end - page)), 0, &Slot::settled) > 0)
      return false;
  }
  return true;
}

// An interrupted change was never acknowledged, so the copy may yet overwrite it.
void PageSums::forget_missing(const Descriptor& target, bool looks_at_all) {
  const std::lock_guard lock(editing_);
  visit_while([&](uint64_t page, Slot slot) {
    if (slot.expected == 0 && !looks_at_all) return true;
    if (slot.settled == 0) return true;
    if (!holds(target, page, slot.settled)) {
      write(page, {{0, slot.settled}});  // It proves nothing, but the page has been changed.
    } else if (slot.expected != 0) {
      write(page, {{slot.settled, 0}});
    }
    return true;
  });
  file_.sync();
}

std::vector<PageSums::Slot> PageSums::read(uint64_t first_page, size_t count) const {
  const Bytes stored = file_.read(first_page * kSlotSize, count * kSlotSize);
  std::vector<Slot> slots(count);
  for (size_t i = 0; i < stored.size() / kSlotSize; ++i) {
    const uint8_t* slot = stored.data() + (i * kSlotSize);
    slots[i] = {boost::endian::load_little_u64(slot), boost::endian::load_little_u64(slot + 8)};
  }
  for_each_slot(dropped_, first_page, count, [&](Slot slot, size_t i) { slots[i] = slot; });
  return slots;
}

// The sums must not be what fills the disk of the log, and so fails the clients' writes.
void PageSums::write(uint64_t first_page, const std::vector<Slot>& slots) {
  Buffer stored(slots.size() * kSlotSize);
  for (size_t i = 0; i < slots.size(); ++i) {
    boost::endian::store_little_u64(stored.data() + (i * kSlotSize), slots[i].settled);
    boost::endian::store_little_u64(stored.data() + (i * kSlotSize) + 8, slots[i].expected);
  }
  try {
    file_.write(first_page * kSlotSize, {stored.share()});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kNoSpace) throw;
    spdlog::warn("{}: until it has room, only later writes will tell the target from another disk",
                 error.what());
    drop_to_memory(first_page, slots.size());
  }
  for_each_slot(dropped_, first_page, slots.size(), [&](Slot& slot, size_t i) { slot = slots[i]; });
}

// All that the file has, and the blocks of those pages.
void PageSums::drop_to_memory(uint64_t first_page, size_t count) {
  const auto keep = [&](uint64_t page) {
    if (!dropped_.contains(block_of(page)) && dropped_.size() < kMostDroppedBlocks)
      dropped_.emplace(block_of(page), read(block_of(page), kSlotsPerBlock));
    return true;
  };
  visit_while([&](uint64_t page, Slot) { return keep(page); });
  for (size_t i = 0; i < count; ++i) keep(first_page + i);
  file_.truncate(0);
  file_.sync();
}

void PageSums::put_back() {
  const std::lock_guard lock(editing_);
  struct statvfs disk{};
  if (dropped_.empty() || ::fstatvfs(file_.number(), &disk) != 0) return;
  if (disk.f_bavail * disk.f_frsize < (2 * kPage * dropped_.size()) + kRoomForLog) return;
  for (const auto& [first_page, slots] : std::exchange(dropped_, {})) {
    write(first_page, slots);
    if (!dropped_.empty()) return dropped_.clear();  // A quota, say. Each try would cost the later sums too.
  }
  file_.sync();
}

void PageSums::visit_while(const std::function<bool(uint64_t page, Slot slot)>& goes_on) const {
  for (uint64_t page = 0;;) {
    const off_t data = ::lseek(file_.number(), static_cast<off_t>(page * kSlotSize), SEEK_DATA);
    if (data < 0 && errno == ENXIO) return;
    if (data < 0) throw_errno("cannot read " + file_.path().string());
    page = data / kSlotSize;
    for (const Slot& slot : read(page, kSlotsPerBlock)) {
      if ((slot.settled != 0 || slot.expected != 0) && !goes_on(page, slot)) return;
      ++page;
    }
  }
}

}  // namespace varve
