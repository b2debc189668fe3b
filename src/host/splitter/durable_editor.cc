#include "host/splitter/durable_editor.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/io/aligned.h"
#include "base/io/direct_writes.h"
#include "base/io/pages.h"
#include "base/io/zeroing.h"
#include "base/util/range_set.h"
#include "host/splitter/finisher.h"

namespace varve::splitter {
namespace {

constexpr uint32_t kZfsMagic = 0x2fc12fc1;

bool is_on_one_of(const Descriptor& file, std::initializer_list<uint32_t> types) {
  struct statfs system{};
  return ::fstatfs(file.number(), &system) == 0 &&
         std::ranges::count(types, static_cast<uint32_t>(system.f_type)) > 0;
}

}  // namespace

// FUSE, for one, drops them only when an asynchronous write begins, so a read beside it brings old ones back.
bool drops_pages_after_direct_writes(const Descriptor& file) {
  return is_on_one_of(file, {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC});
}

bool is_local_file(const Descriptor& file) {
  return drops_pages_after_direct_writes(file) ||
         is_on_one_of(file, {TMPFS_MAGIC, kZfsMagic, F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC});
}

bool DurableEditor::may_tear(const Edit& edit) const {
  return edit.record.kind != RecordKind::kResize &&
         blocks_of({edit.record.offset, edit.record.length}).length > sector_size_.value_or(kDirectAlignment);
}

void DurableEditor::with_deposit(std::span<const Edit> edits, const auto& make) const {
  std::optional<Deposit> deposit;
  if (is_local_ && std::ranges::any_of(edits, std::bind_front(&DurableEditor::may_tear, this)))
    deposit.emplace(file_, edits);
  make();
}

void DurableEditor::make(std::span<const Edit> edits, std::atomic<uint64_t>& size) {
  if (takes_directly(edits)) {
    const std::shared_lock lock(alone_);
    if (set_direct(true)) {
      with_deposit(edits, [&] { write_directly(edits); });
      sync_with(::fdatasync);
      return;
    }
  }
  const std::lock_guard lock(alone_);
  try {
    with_deposit(edits, [&] { make_alone(edits, size); });
  } catch (const Error&) {
    sync_with(::fdatasync);
    throw;
  }
  sync_with(::fdatasync);
}

void DurableEditor::sync() {
  const std::shared_lock lock(alone_);
  sync_with(::fsync);
}

// Batches that were under way together have only writes of whole blocks, so none turns O_DIRECT off.
void DurableEditor::make_for_another(std::span<const Edit> edits) const {
  std::atomic<uint64_t> size = file_.size();
  if (takes_directly(edits) && set_direct(true)) {
    write_directly(edits);
  } else {
    make_alone(edits, size);
  }
}

bool DurableEditor::takes_directly(std::span<const Edit> edits) const {
  return writes_directly_ &&
         std::ranges::all_of(edits, std::bind_front(&DurableEditor::is_whole_blocks, this));
}

Range DurableEditor::blocks_of(Range range) const {
  const uint64_t block = sector_size_.value_or(kDirectAlignment);
  return Range::between(range.offset / block * block, (range.end() + block - 1) / block * block);
}

bool DurableEditor::is_whole_blocks(const Edit& edit) const {
  const Range range{edit.record.offset, edit.record.length};
  return edit.record.kind == RecordKind::kWrite && blocks_of(range) == range;
}

// Some file systems have no direct I/O.
bool DurableEditor::set_direct(bool is_direct) const {
  return ::fcntl(file_.number(), F_SETFL, is_direct ? O_DIRECT : 0) == 0;
}

void DurableEditor::use_cache_of_file() const {
  if (!set_direct(sector_size_.has_value())) throw_errno("cannot write " + file_.path().string());
}

// A write of the same range replaces an earlier one. One that overlaps it otherwise waits for it.
void DurableEditor::write_directly(std::span<const Edit> edits) const {
  const WriteAlarm::OwnWrite own(alarm_);
  std::vector<DirectWrite> writes;
  for (const Edit& edit : edits) {
    const Range range{edit.record.offset, edit.record.length};
    const auto earlier = std::ranges::find_if(writes, [&](const DirectWrite& write) {
      return !range.within({write.offset, write.content.size()}).empty();
    });
    if (earlier != writes.end() && range == Range{earlier->offset, earlier->content.size()}) {
      writes.erase(earlier);
    } else if (earlier != writes.end()) {
      write_all_at_once(file_, std::exchange(writes, {}));
    }
    writes.push_back({range.offset, edit.record.payload});
  }
  write_all_at_once(file_, writes);
}

void DurableEditor::make_alone(std::span<const Edit> edits, std::atomic<uint64_t>& size) const {
  while (!edits.empty()) {
    const size_t count = count_direct_writes(edits, size);
    if (count > 0 && set_direct(true)) {
      write_in_whole_blocks(edits.first(count));
      edits = edits.subspan(count);
    } else {
      make_one(edits.front(), size);
      edits = edits.subspan(1);
    }
  }
}

// Of the first edits, no more than the kernel is handed at once. A file may end inside a block.
size_t DurableEditor::count_direct_writes(std::span<const Edit> edits, uint64_t size) const {
  size_t count = 0;
  for (uint64_t bytes = 0; const Edit& edit : edits) {
    if (!writes_directly_ || edit.record.kind != RecordKind::kWrite) break;
    const Range blocks = blocks_of({edit.record.offset, edit.record.length});
    bytes += blocks.length;
    if ((count > 0 && bytes > kHugePage) || (!sector_size_ && blocks.end() > size)) break;
    ++count;
  }
  return count;
}

void DurableEditor::write_in_whole_blocks(std::span<const Edit> edits) const {
  RangeSet blocks;
  RangeSet written;
  for (const Edit& edit : edits) {
    written.add({edit.record.offset, edit.record.length});
    blocks.add(blocks_of({edit.record.offset, edit.record.length}));
  }
  const std::vector<Range> stretches = blocks.parts_in({0, UINT64_MAX});
  use_cache_of_file();
  for (const Range& stretch : stretches) {
    for (const Range& kept : sector_size_ ? std::vector<Range>() : written.gaps_in(stretch)) {
      ::posix_fadvise(file_.number(), static_cast<off_t>(kept.offset), static_cast<off_t>(kept.length),
                      POSIX_FADV_WILLNEED);  // So that the disk reads them all at once.
    }
  }
  std::vector<DirectWrite> writes;
  for (const Range& stretch : stretches) {
    Buffer content = stretch.length > kHugePage ? allocate_pages(stretch.length) : Buffer(stretch.length);
    const auto place_of = [&](uint64_t offset) { return content.data() + (offset - stretch.offset); };
    for (const Range& kept : written.gaps_in(stretch)) copy_bytes(read_present(kept), place_of(kept.offset));
    for (const Edit& edit : edits) {
      if (!stretch.within({edit.record.offset, edit.record.length}).empty())
        copy_bytes(edit.record.payload, place_of(edit.record.offset));
    }
    writes.push_back({stretch.offset, content.share()});
  }
  if (!set_direct(true)) throw_errno("cannot write " + file_.path().string());
  const WriteAlarm::OwnWrite own(alarm_);
  write_all_at_once(file_, writes);
}

Bytes DurableEditor::read_present(Range range) const {
  Bytes content = read_aligned(file_, range.offset, range.length, sector_size_.value_or(1));
  if (content.size() < range.length)
    throw Error(ErrorCode::kFailed, "{} has been cut short", file_.path().string());
  return content;
}

void DurableEditor::make_one(const Edit& edit, std::atomic<uint64_t>& size) const {
  use_cache_of_file();
  const WriteAlarm::OwnWrite own(alarm_);
  if (!is_local_ && may_tear(edit) && hand_over(file_, sector_size_, edit, alarm_)) return;
  const Record& record = edit.record;
  if (record.kind == RecordKind::kResize) {
    if (!sector_size_) file_.truncate(record.length);
    size = record.length;
  } else if (record.kind == RecordKind::kWrite) {
    file_.write_from(record.payload, record.offset);
  } else if (sector_size_) {
    zero_in_sectors(edit);
  } else {
    zero_range(file_, {record.offset, record.length}, edit.keep_allocated);
  }
}

void DurableEditor::zero_in_sectors(const Edit& edit) const {
  const uint64_t sector = sector_size_.value();
  for (Range rest{edit.record.offset, edit.record.length}; !rest.empty();) {
    const Range first{rest.offset / sector * sector, sector};
    Range part{rest.offset, rest.length / sector * sector};
    if (first.within(rest) != first) {
      part = first.within(rest);
      zero_part_of_sector(first, edit);
    } else {
      zero_range(file_, part, edit.keep_allocated);
    }
    rest = Range::between(part.end(), rest.end());
  }
}

void DurableEditor::zero_part_of_sector(Range sector, const Edit& edit) const {
  const Range part = sector.within({edit.record.offset, edit.record.length});
  Buffer after(sector.length);
  copy_bytes(read_present(sector), after.data());
  const std::span<uint8_t> room = after.span().subspan(part.offset - sector.offset, part.length);
  if (!edit.keep_allocated && is_all_zero(room)) return;  // A thin device would give it space.
  std::ranges::fill(room, 0);
  const DirectWrite write{sector.offset, after.share()};
  write_all_at_once(file_, {&write, 1});
}

// The kernel reports lost pages only once, and keeps them in the cache as if they were on the disk. It may
// tell any sync that is under way, so each waits for the word of those that ran beside it.
void DurableEditor::sync_with(int (*call)(int)) {
  std::unique_lock lock(counting_syncs_);
  const uint64_t own = *syncing_.insert(++syncs_).first;
  lock.unlock();
  if (sync_errno_ == 0 && call(file_.number()) != 0) {
    sync_errno_ = errno;
    ::posix_fadvise(file_.number(), 0, 0, POSIX_FADV_DONTNEED);
  }
  lock.lock();
  syncing_.erase(own);
  sync_ended_.notify_all();
  sync_ended_.wait(lock, [this, last = syncs_] { return syncing_.empty() || *syncing_.begin() > last; });
  lock.unlock();
  errno = sync_errno_;
  if (errno != 0) throw_errno("cannot sync " + file_.path().string());
}

}  // namespace varve::splitter
