#include "cli/recovery_disks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "base/io/descriptor.h"
#include "base/io/in_use.h"
#include "base/runtime/offload.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostLookedAt = 256 * kMiB;

bool has_data_soon_after(const fs::path& path, uint64_t offset) {
  try {
    const Descriptor disk(path, O_RDONLY | O_NONBLOCK);
    const auto from = static_cast<off_t>(offset);
    const auto start = static_cast<uint64_t>(std::max(::lseek(disk.number(), from, SEEK_DATA), from));
    const uint64_t end = std::min(disk.size(), start + kMostLookedAt);
    for (uint64_t at = start; at < end; at += kMiB) {
      if (!is_all_zero(disk.read(at, std::min(kMiB, end - at)))) return true;
    }
    return false;
  } catch (const Error&) {
    return false;
  }
}

// Zero if it has none.
Task<uint64_t> find_first_data(Moment& moment, VolumeId volume) {
  for (SpotRange rest = range_of(volume, 0, moment.volumes().at(volume).size); !rest.empty();) {
    const Scan scan = co_await moment.scan(rest);
    for (const Extent& extent : scan.extents) {
      if (!extent.is_zeros()) co_return extent.offset;
    }
    rest.from = scan.end;
  }
  co_return 0;
}

Task<std::map<std::string, uint64_t>> find_first_data(Archive& archive, std::string group) {
  std::map<std::string, uint64_t> offsets;
  try {
    Source source(archive, group);
    const std::optional<Timestamp> newest = newest_exact_point((co_await source.catalogue())->state);
    if (!newest) co_return offsets;
    const auto moment = co_await Moment::open(source, {*newest});
    for (const auto& [id, volume] : moment->volumes())
      offsets[volume.name] = co_await find_first_data(*moment, id);
  } catch (const Error& error) {  // The plan may name another point.
    spdlog::debug("{}: only the starts of its disks are looked at: {}", group, error.what());
  }
  co_return offsets;
}

}  // namespace

Task<std::set<std::string>> find_empty_disks(Archive& archive, std::string group, VolumePaths disks) {
  std::map<std::string, uint64_t> first_data = co_await find_first_data(archive, std::move(group));
  co_return co_await offload(Pool::kBlocking, [&] {
    std::set<std::string> empty;
    for (const auto& [volume, disk] : disks) {
      const uint64_t further = first_data[volume];
      if (!has_data_soon_after(disk, 0) && (further == 0 || !has_data_soon_after(disk, further)))
        empty.insert(volume);
    }
    return empty;
  });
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
