#include "history/image.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/io/aligned.h"
#include "base/io/in_use.h"
#include "base/util/units.h"

namespace varve {
namespace {

constexpr uint64_t kPage = 4096;
constexpr uint64_t kShortestDirect = kMiB;

// A run is copied into aligned memory, which should be small enough to be used again and stay in the CPU's
// cache.
constexpr uint64_t kLongestRun = 2 * kMiB;

std::filesystem::path unused(std::filesystem::path path, Others others) {
  UseCheck().require_unused(path, others);
  return path;
}

}  // namespace

Image::Image(const std::filesystem::path& path, uint64_t size) : Image(path, Others::kKeepOut) {
  resize(size);
}

Image::Image(const std::filesystem::path& path, Others others)
    : is_device_(std::filesystem::is_block_file(path)),
      file_(unused(path, others), O_RDWR | (is_device_ ? O_EXCL : O_CREAT)) {
  file_.lock();
  // After a sync has failed in an earlier process, the cache may hold pages that the disk never got.
  ::posix_fadvise(file_.number(), 0, 0, POSIX_FADV_DONTNEED);
  struct statx facts{};
  if (::statx(file_.number(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts) == 0 &&
      facts.stx_dio_offset_align != 0 && facts.stx_dio_offset_align <= kPage) {
    direct_.emplace(path, O_RDWR | O_DIRECT);
  }
}

void Image::require_room(uint64_t size) const {
  if (is_device_ && file_.size() < size) {
    throw Error(ErrorCode::kNoSpace, "{} has {} bytes, and the volume has {}", path().string(), file_.size(),
                size);
  }
}

void Image::resize(uint64_t size) const {
  require_room(size);
  if (!is_device_ && ::ftruncate(file_.number(), static_cast<off_t>(size)) != 0)
    throw_errno(fmt::format("cannot make {} {} long", path().string(), format_size(size)));
}

// Another machine may have written a device since its pages were read ahead.
Bytes Image::read(Range range) const {
  if (is_device_ && direct_) return read_aligned(*direct_, range.offset, range.length);
  Bytes content = file_.read(range.offset, range.length);
  ::posix_fadvise(file_.number(), static_cast<off_t>(range.offset), static_cast<off_t>(range.length),
                  POSIX_FADV_DONTNEED);
  return content;
}

uint64_t Image::skip_hole(uint64_t offset) const {
  const off_t data = ::lseek(file_.number(), static_cast<off_t>(offset), SEEK_DATA);
  if (data >= 0) return data;
  return errno == ENXIO ? UINT64_MAX : offset;
}

uint64_t Image::free_room() const {
  return is_device_ ? UINT64_MAX : std::filesystem::space(file_.path()).available;
}

uint64_t Image::allocated() const {
  struct stat facts{};
  if (::fstat(file_.number(), &facts) != 0) throw_errno("cannot look at " + file_.path().string());
  return facts.st_blocks * 512;
}

void Image::lay_out(Range range) const {
  if (!is_device_)
    std::ignore =
        ::fallocate(file_.number(), 0, static_cast<off_t>(range.offset), static_cast<off_t>(range.length));
}

void Image::write(std::span<const Filled> parts, bool is_blank) const {
  std::unique_lock turn(cached_writes_, std::defer_lock);
  Chain run;
  uint64_t start = 0;
  uint64_t end = 0;
  const auto append = [&](uint64_t offset, Bytes content) {
    if (content.empty()) return;
    if (!run.empty() && (offset != end || (end - start >= kLongestRun && end % kPage == 0)))
      write_run(start, std::exchange(run, {}), turn);
    if (run.empty()) start = offset;
    end = offset + content.size();
    run.push_back(std::move(content));
  };
  for (const auto& [spot, content] : parts) {
    size_t kept = 0;
    for (size_t at = 0, step = 0; is_blank && at < content.size(); at += step) {
      step = std::min(kPage - ((spot.offset + at) % kPage), content.size() - at);
      if (!is_all_zero(content.view().subspan(at, step))) continue;
      append(spot.offset + kept, content.slice(kept, at - kept));
      kept = at + step;
    }
    append(spot.offset + kept, content.slice(kept));
  }
  if (!run.empty()) write_run(start, run, turn);
}

// Writes through the cache leave the disk idle until the sync. They also take turns on a file, for which the
// kernel would have each thread spin.
void Image::write_run(uint64_t offset, const Chain& run, std::unique_lock<std::mutex>& turn) const {
  const size_t size = size_of(run);
  if (!direct_ || size < kShortestDirect) {
    if (!turn.owns_lock() && !is_device_) turn.lock();
    file_.write(offset, run);
    return;
  }
  if (turn.owns_lock()) turn.unlock();
  Buffer memory(size + kPage);
  const size_t start = (offset - reinterpret_cast<uintptr_t>(memory.data())) % kPage;
  uint8_t* out = memory.data() + start;
  for (const Bytes& part : run) out = copy_bytes(part, out);
  const Bytes whole = memory.share(start, size);
  const size_t head = (kPage - (offset % kPage)) % kPage;
  const size_t body = (size - head) / kPage * kPage;
  file_.write(offset, {whole.slice(0, head)});
  direct_->write(offset + head, {whole.slice(head, body)});
  file_.write(offset + head + body, {whole.slice(head + body)});
}

}  // namespace varve
