#include "host/splitter/durable_editor.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/io/aligned.h"
#include "base/io/direct_writes.h"
#include "base/io/pages.h"
#include "base/io/zeroing.h"

namespace varve::splitter {

void DurableEditor::make(std::span<const Edit> edits, std::atomic<uint64_t>& size) {
  if (std::ranges::all_of(edits, std::bind_front(&DurableEditor::is_whole_blocks, this))) {
    const std::shared_lock lock(cache_);
    if (set_direct(true)) {
      write_directly(edits);
      sync_with(::fdatasync);
      return;
    }
  }
  const std::lock_guard lock(cache_);
  if (!set_direct(false)) throw_errno("cannot write " + file_.path().string());
  try {
    for (const Edit& edit : edits) {
      make_through_cache(edit);
      if (edit.record.kind == RecordKind::kResize) size = edit.record.length;
    }
  } catch (const Error&) {
    sync_with(::fdatasync);
    throw;
  }
  sync_with(::fdatasync);
}

void DurableEditor::sync() {
  const std::shared_lock lock(cache_);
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

void DurableEditor::make_through_cache(const Edit& edit) const {
  const Record& record = edit.record;
  if (record.kind == RecordKind::kResize) {
    if (!sector_size_) file_.truncate(record.length);
    return;
  }
  // Another program's read may have left a device's cache with bytes from before a direct write.
  if (sector_size_) drop_cached({record.offset, record.length});
  if (record.kind == RecordKind::kWrite) {
    file_.write_from(record.payload, record.offset);
  } else {
    zero_range(file_, {record.offset, record.length}, edit.keep_allocated);
  }
}

// The kernel drops only whole folios. An empty range stands for everything.
void DurableEditor::drop_cached(Range range) const {
  const uint64_t begin = range.offset / kHugePage * kHugePage;
  const uint64_t end = (range.end() + kHugePage - 1) / kHugePage * kHugePage;
  ::posix_fadvise(file_.number(), static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                  POSIX_FADV_DONTNEED);
}

// The kernel reports lost pages only once, and keeps them in the cache as if they were on the disk.
void DurableEditor::sync_with(int (*call)(int)) {
  if (sync_errno_ == 0 && call(file_.number()) != 0) {
    sync_errno_ = errno;
    drop_cached({});
  }
  errno = sync_errno_;
  if (errno != 0) throw_errno("cannot sync " + file_.path().string());
}

}  // namespace varve::splitter
