#include "base/io/zeroing.h"

#include <fcntl.h>
#include <linux/dm-ioctl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/io/aligned.h"
#include "base/util/error.h"

namespace varve {
namespace {

constexpr uint64_t kPage = 4 * kKiB;
constexpr uint64_t kStride = kMiB;
constexpr uint64_t kLargestFolio = 2 * kMiB;

void write_zeros(const Descriptor& file, Range range) {
  alignas(kDirectAlignment) static std::array<uint8_t, kStride> zeros;
  for (uint64_t at = range.offset; at < range.end(); at += kStride)
    file.write_from(std::span(zeros).first(std::min(kStride, range.end() - at)), at);
}

// Nothing if it cannot be read.
std::optional<Bytes> try_to_read(const Descriptor& file, Range range, uint64_t block) {
  try {
    return read_aligned(file, range.offset, range.length, block);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// `direct` is the same file, opened to be read around the cache.
void clear_what_is_there(const Descriptor& file, Range range, uint64_t block,
                         const Descriptor* direct = nullptr) {
  for (uint64_t at = range.offset; at < range.end(); at += kStride) {
    const Range stride = Range{at, kStride}.within(range);
    const std::optional<Bytes> content = try_to_read(direct != nullptr ? *direct : file, stride, block);
    const size_t count = content ? content->size() : stride.length;
    size_t clean_until = 0;
    for (size_t page = 0, step = 0; content && page < count; page += step) {
      step = std::min(block - ((at + page) % block), count - page);
      if (!is_all_zero(content->view().subspan(page, step))) continue;
      write_zeros(file, Range::between(at + clean_until, at + page));
      clean_until = page + step;
    }
    write_zeros(file, Range::between(at + clean_until, at + count));
    // A whole device may pass through here, and should not push all else out of the cache.
    if (range.length > kStride)
      ::posix_fadvise(file.number(), static_cast<off_t>(at), kStride, POSIX_FADV_DONTNEED);
  }
}

// Only a folio that reaches past an end of the range has stayed in the cache, so without a descriptor to
// spare it will do to write the ends.
void clear_behind_the_cache(const Descriptor& device, Range range, uint64_t block) {
  std::optional<Descriptor> direct;
  try {
    direct.emplace(fmt::format("/proc/self/fd/{}", device.number()), O_RDONLY | O_DIRECT);
  } catch (const Error&) {
    const uint64_t end = std::min(range.length, kLargestFolio);
    write_zeros(device, {range.offset, end});
    write_zeros(device, Range::between(std::max(range.offset + end, range.end() - end), range.end()));
  }
  clear_what_is_there(device, range, block, direct ? &*direct : nullptr);
}

// On other devices a discarded sector may read as zeros now, and as something else later.
bool is_thin_volume(dev_t device) {
  struct {
    dm_ioctl head{.version = {DM_VERSION_MAJOR, 0, 0}};
    dm_target_spec target{};
    std::array<char, 256> parameters{};
  } table;
  table.head.data_size = sizeof table;
  table.head.data_start = sizeof table.head;
  table.head.flags = DM_STATUS_TABLE_FLAG | DM_NOFLUSH_FLAG;
  table.head.dev = device;
  const int control = ::open("/dev/mapper/control", O_RDWR | O_CLOEXEC);
  if (control < 0) return false;
  const bool is_known = ::ioctl(control, DM_TABLE_STATUS, &table) == 0;
  ::close(control);
  return is_known && table.head.target_count == 1 && std::string_view(table.target.target_type) == "thin";
}

uint64_t zeroing_unit(const Descriptor& device) {
  int sector = 0;
  if (::ioctl(device.number(), BLKSSZGET, &sector) != 0)
    throw_errno("cannot find the sector size of " + device.path().string());
  return std::max<uint64_t>(kPage, sector);
}

}  // namespace

// Devices zero whole sectors only, and some file systems and devices not at all. A call that fails may have
// zeroed the cache first, which then hides what the disk still holds.
void zero_range(const Descriptor& file, Range range, bool keep_allocated) {
  struct stat facts{};
  if (fstat(file.number(), &facts) != 0) throw_errno("cannot inspect " + file.path().string());
  const bool is_device = S_ISBLK(facts.st_mode);
  const uint64_t unit = is_device ? zeroing_unit(file) : 1;
  const Range whole = Range::between((range.offset + unit - 1) / unit * unit, range.end() / unit * unit);
  const auto by_hand = [&](Range part) {
    keep_allocated ? write_zeros(file, part) : clear_what_is_there(file, part, std::max(unit, kPage));
  };
  if (whole.empty()) {
    by_hand(range);
    return;
  }
  by_hand(Range::between(range.offset, whole.offset));
  by_hand(Range::between(whole.end(), range.end()));
  const int mode = FALLOC_FL_KEEP_SIZE | (keep_allocated ? FALLOC_FL_ZERO_RANGE : FALLOC_FL_PUNCH_HOLE);
  if (fallocate(file.number(), mode, static_cast<off_t>(whole.offset), static_cast<off_t>(whole.length)) == 0)
    return;
  if (is_device && !keep_allocated) {
    if (is_thin_volume(facts.st_rdev)) {
      const std::array<uint64_t, 2> span{whole.offset, whole.length};
      ::ioctl(file.number(), BLKDISCARD, span.data());  // What it leaves is cleared next.
    }
    clear_behind_the_cache(file, whole, unit);
  } else if (errno == EOPNOTSUPP) {  // A file system says that before it touches anything.
    by_hand(whole);
  } else {
    write_zeros(file, whole);
  }
}

}  // namespace varve
