#include "host/splitter/durable_editor.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/io/aligned.h"
#include "base/io/direct_writes.h"
#include "base/io/zeroing.h"

namespace varve::splitter {

// FUSE, for one, drops them only when an asynchronous write begins, so a read beside it brings old ones back.
bool drops_pages_after_direct_writes(const Descriptor& file) {
  struct statfs system{};
  if (::fstatfs(file.number(), &system) != 0) return false;
  const auto type = static_cast<uint32_t>(system.f_type);
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC;
}

void DurableEditor::make(std::span<const Edit> edits, std::atomic<uint64_t>& size) {
  if (writes_directly_ &&
      std::ranges::all_of(edits, std::bind_front(&DurableEditor::is_whole_blocks, this))) {
    const std::shared_lock lock(alone_);
    if (set_direct(true)) {
      write_directly(edits);
      sync_with(::fdatasync);
      return;
    }
  }
  const std::lock_guard lock(alone_);
  if (!set_direct(sector_size_.has_value())) throw_errno("cannot write " + file_.path().string());
  try {
    sector_size_ ? make_on_device(edits, size) : make_through_cache(edits, size);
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

bool DurableEditor::is_whole_blocks(const Edit& edit) const {
  const Record& record = edit.record;
  return record.kind == RecordKind::kWrite &&
         (record.offset | record.length) % sector_size_.value_or(kDirectAlignment) == 0;
}

// Some file systems have no direct I/O.
bool DurableEditor::set_direct(bool is_direct) const {
  return ::fcntl(file_.number(), F_SETFL, is_direct ? O_DIRECT : 0) == 0;
}

// A write of the same range replaces an earlier one. One that overlaps it otherwise waits for it.
void DurableEditor::write_directly(std::span<const Edit> edits) const {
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

void DurableEditor::make_through_cache(std::span<const Edit> edits, std::atomic<uint64_t>& size) const {
  for (const Edit& edit : edits) {
    const Record& record = edit.record;
    if (record.kind == RecordKind::kResize) {
      file_.truncate(record.length);
      size = record.length;
    } else if (record.kind == RecordKind::kWrite) {
      file_.write_from(record.payload, record.offset);
    } else {
      zero_range(file_, {record.offset, record.length}, edit.keep_allocated);
    }
  }
}

void DurableEditor::make_on_device(std::span<const Edit> edits, std::atomic<uint64_t>& size) const {
  while (true) {
    const auto odd = std::ranges::find_if_not(edits, std::bind_front(&DurableEditor::is_whole_blocks, this));
    write_directly({edits.begin(), odd});
    if (odd == edits.end()) return;
    if (odd->record.kind == RecordKind::kResize) {
      size = odd->record.length;
    } else {
      make_in_sectors(*odd);
    }
    edits = {std::next(odd), edits.end()};
  }
}

void DurableEditor::make_in_sectors(const Edit& edit) const {
  const uint64_t sector = sector_size_.value();
  const Record& record = edit.record;
  for (Range rest{record.offset, record.length}; !rest.empty();) {
    const Range first{rest.offset / sector * sector, sector};
    Range part{rest.offset, rest.length / sector * sector};
    if (first.within(rest) != first) {
      part = first.within(rest);
      patch_sector(first, edit);
    } else if (record.kind == RecordKind::kWrite) {
      const DirectWrite write{part.offset, record.payload.slice(part.offset - record.offset, part.length)};
      write_all_at_once(file_, {&write, 1});
    } else {
      zero_range(file_, part, edit.keep_allocated);
    }
    rest = Range::between(part.end(), rest.end());
  }
}

void DurableEditor::patch_sector(Range sector, const Edit& edit) const {
  const Record& record = edit.record;
  const Range part = sector.within({record.offset, record.length});
  const Bytes before = read_aligned(file_, sector.offset, sector.length, sector.length);
  if (before.size() < sector.length)
    throw Error(ErrorCode::kFailed, "{} has been cut short", file_.path().string());
  Buffer after(sector.length);
  copy_bytes(before, after.data());
  const std::span<uint8_t> room = after.span().subspan(part.offset - sector.offset, part.length);
  if (record.kind == RecordKind::kWrite) {
    copy_bytes(record.payload.slice(part.offset - record.offset, part.length), room.data());
  } else {
    if (!edit.keep_allocated && is_all_zero(room)) return;  // A thin device would give it space.
    std::ranges::fill(room, 0);
  }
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
