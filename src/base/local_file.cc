#include "base/local_file.h"

#include <fcntl.h>

#include "base/aligned.h"
#include "base/background.h"
#include "base/defer.h"
#include "base/error.h"
#include "base/event_loop.h"

namespace varve {
namespace {

// A lone write is small and quick, and finds the file at rest. A run of them is one host that waits for each
// before it sends the next. Nobody else is waiting then, so the loop itself writes, which saves two wake-ups.
constexpr size_t kMaxLoneSize = 32 * kKiB;
constexpr Duration kLeastRest = 30us;
constexpr Duration kMaxLoneTime = 2ms;
constexpr size_t kLoneWritesForLoop = 16;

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
    } catch (const Error&) {
      direct_ = nullptr;
    }
  }
  return *direct_ != nullptr;
}

Task<> LocalFile::write_cached(uint64_t offset, Chain content, bool synced) {
  const uint64_t end = offset + size_of(content);
  co_await in_background([file = file_, offset, content = std::move(content), synced] {
    file->write(offset, content);
    if (synced) file->sync();
  });
  if (end > offset) size_ = std::max(size_, end);
}

Task<> LocalFile::write_direct(uint64_t offset, Chain content, size_t size) {
  const Instant began = now();
  const bool is_lone = writing_++ == 0 && size <= kMaxLoneSize && began - last_write_ended_ >= kLeastRest;
  if (!is_lone) lone_writes_ = 0;
  const Defer end([&] {
    --writing_;
    last_write_ended_ = now();
    lone_writes_ = is_lone && last_write_ended_ - began <= kMaxLoneTime ? lone_writes_ + 1 : 0;
  });
  co_await end_of_turn();
  auto write = [file = *direct_, offset, content] { file->write(offset, {aligned_copy(content)}); };
  if (lone_writes_ >= kLoneWritesForLoop) co_return write();
  co_await in_background(std::move(write));
}

}  // namespace varve
