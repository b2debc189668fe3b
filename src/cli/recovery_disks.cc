#include "cli/recovery_disks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "base/io/descriptor.h"
#include "base/io/in_use.h"

namespace varve::cli {

namespace fs = std::filesystem;

bool begins_with_data(const fs::path& path) {
  constexpr uint64_t kMostLookedAt = 256 * kMiB;
  try {
    const Descriptor disk(path, O_RDONLY | O_NONBLOCK);
    const auto start = static_cast<uint64_t>(std::max<off_t>(::lseek(disk.number(), 0, SEEK_DATA), 0));
    const uint64_t end = std::min(disk.size(), start + kMostLookedAt);
    for (uint64_t at = start; at < end; at += kMiB) {
      if (!is_all_zero(disk.read(at, std::min(kMiB, end - at)))) return true;
    }
    return false;
  } catch (const Error&) {
    return false;
  }
}

void require_fillable(const fs::path& path, uint64_t size) {
  std::error_code ignored;
  if (!fs::exists(path, ignored)) {
    const std::string name = path.lexically_normal();
    if (name.starts_with("/dev/") && !name.starts_with("/dev/shm/"))
      throw Error(ErrorCode::kFailed, "{} does not exist", name);
    if (::access(path.parent_path().c_str(), W_OK | X_OK) != 0) throw_errno("cannot create " + name);
    return;
  }
  const bool is_device = fs::is_block_file(path, ignored);
  if (!is_device && !fs::is_regular_file(path, ignored))
    throw Error(ErrorCode::kUsage, "{} is not a block device or a file", path.string());
  UseCheck().require_unused(path, Others::kMayRead);
  if (::access(path.c_str(), R_OK | W_OK) != 0) throw_errno("cannot write " + path.string());
  if (const uint64_t room = Descriptor(path, O_RDONLY).size(); is_device && room < size)
    throw Error(ErrorCode::kNoSpace, "{} has {} bytes, and its volume has {}", path.string(), room, size);
}

uint64_t count_device_reads(const VolumePaths& disks) {
  uint64_t sum = 0;
  for (const auto& [volume, path] : disks) {
    struct stat facts{};
    if (::stat(path.c_str(), &facts) != 0 || !S_ISBLK(facts.st_mode)) continue;
    uint64_t reads = 0;
    std::ifstream(fmt::format("/sys/dev/block/{}:{}/stat", major(facts.st_rdev), minor(facts.st_rdev))) >>
        reads;
    sum += reads;
  }
  return sum;
}

}  // namespace varve::cli
