#include "base/io/local_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/io/aligned.h"
#include "base/io/uring.h"
#include "base/runtime/background.h"
#include "base/runtime/event_loop.h"
#include "base/runtime/short_jobs.h"
#include "base/util/error.h"

namespace varve {
namespace {

constexpr size_t kMaxShortWrite = 4 * kKiB;

// Messages that this turn has queued leave first: their way is longer.
Task<> end_of_turn() {
  const Promise<> ended;
  EventLoop::current().at_end_of_turn([ended] { ended.set(); });
  return ended.get();
}

}  // namespace

Task<Bytes> LocalFile::read(uint64_t offset, size_t length) {
  if (direct_ && *direct_) {
    co_return co_await in_background(
        [file = *direct_, offset, length] { return read_aligned(*file, offset, length); });
  }
  co_return co_await in_background([file = file_, offset, length] { return file->read(offset, length); });
}

Task<> LocalFile::write(uint64_t offset, Chain content) {
  return write_cached(offset, std::move(content), false);
}

void LocalFile::write_now(uint64_t offset, Bytes content) {
  file_->write(offset, {content});
  size_ = std::max(size_, offset + content.size());
}

Task<> LocalFile::write_synced(uint64_t offset, Chain content) {
  const size_t size = size_of(content);
  if ((offset | size) % kDirectAlignment == 0 && offset + size <= size_ && open_direct()) {
    return write_direct(offset, std::move(content), size);
  }
  return write_cached(offset, std::move(content), true);
}

Task<> LocalFile::sync() {
  co_await in_background([file = file_] { file->sync(); });
}

Task<> LocalFile::resize(uint64_t size) {
  co_await in_background([file = file_, size] { file->resize(size); });
  size_ = size;
}

bool LocalFile::open_direct() {
  if (!direct_) {
    try {
      direct_ = std::make_shared<Descriptor>(file_->path(), O_RDWR | O_DIRECT | O_DSYNC);
      flock((*direct_)->number(), LOCK_SH | LOCK_NB);
      uring_ = Uring::shared();
    } catch (const Error&) {
      direct_ = nullptr;
    }
  }
  return *direct_ != nullptr;
}

Task<> LocalFile::write_cached(uint64_t offset, Chain content, bool synced) {
  const uint64_t end = offset + size_of(content);
  auto write = [file = file_, offset, content = std::move(content), synced] {
    file->write(offset, content);
    if (synced) file->sync();
  };
  const bool is_short = !synced && end - offset <= kMaxShortWrite;
  co_await (is_short ? as_short_job(std::move(write)) : in_background(std::move(write)));
  if (end > offset) size_ = std::max(size_, end);
}

Task<> LocalFile::write_direct(uint64_t offset, Chain content, size_t size) {
  co_await end_of_turn();
  try {
    if (uring_ && size < kLargeCopy)
      co_return co_await uring_->write(*direct_, offset, aligned_copy(content));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnavailable) throw;
  }
  co_await in_background([file = *direct_, offset, content = std::move(content)] {
    file->write(offset, {aligned_copy(content)});
  });
}

void LocalFile::await_earlier_writes(const std::filesystem::path& path) {
  const Descriptor file(path, O_RDONLY);
  flock(file.number(), LOCK_EX);
}

}  // namespace varve
