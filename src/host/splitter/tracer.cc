#include "host/splitter/tracer.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <fstream>

#include "base/io/identity.h"
#include "base/util/error.h"

namespace varve::splitter {
namespace {

namespace fs = std::filesystem;

// Columns of a block device's `stat` file.
constexpr size_t kSectorsWritten = 6;
constexpr size_t kSectorsDiscarded = 13;

Timestamp to_time(statx_timestamp time) {
  return Timestamp(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

std::optional<struct statx> inspect(int at, const fs::path& path) {
  struct statx facts{};
  if (::statx(at, path.c_str(), AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &facts) != 0) return {};
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return facts;
}

struct statx inspect(const Descriptor& file) {
  const auto facts = inspect(file.number(), "");
  if (!facts) throw_errno("cannot inspect " + file.path().string());
  return *facts;
}

std::string first_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::optional<uint64_t> count_sectors(const fs::path& device) {
  std::array<uint64_t, kSectorsDiscarded + 1> columns{};
  std::ifstream counts(device / "stat");
  for (uint64_t& column : columns) counts >> column;
  return counts ? std::optional(columns[kSectorsWritten] + columns[kSectorsDiscarded]) : std::nullopt;
}

std::string file_identity(const struct statx& facts) {
  return fmt::format("file {} {}", facts.stx_ino, to_time(facts.stx_btime).time_since_epoch().count());
}

uint64_t subvolume_of(const Descriptor& file) {
  struct statfs system{};
  if (::fstatfs(file.number(), &system) != 0 || static_cast<uint32_t>(system.f_type) != BTRFS_SUPER_MAGIC)
    return 0;
  btrfs_ioctl_ino_lookup_args lookup{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (::ioctl(file.number(), BTRFS_IOC_INO_LOOKUP, &lookup) != 0)
    throw_errno("cannot find the subvolume of " + file.path().string());
  return lookup.treeid;
}

}  // namespace

std::string boot_id() {
  static const std::string kId = first_line("/proc/sys/kernel/random/boot_id");
  return kId;
}

Tracer::Tracer(const Descriptor& file) : file_(file), alarm_(file) {
  const struct statx facts = inspect(file_);
  if (S_ISREG(facts.stx_mode)) {
    identity_ = file_identity(facts);
    subvolume_ = subvolume_of(file_);
    return;
  }
  if (!S_ISBLK(facts.stx_mode))
    throw Error(ErrorCode::kUsage, "{} is neither a file nor a block device", file_.path().string());
  device_ = fmt::format("/sys/dev/block/{}:{}", facts.stx_rdev_major, facts.stx_rdev_minor);
  const std::string start = first_line(device_ / "start");
  const fs::path disk = start.empty() ? device_ : device_ / "..";
  is_partition_ = !start.empty();
  identity_ = lasting_name_in(device_);
  if (identity_.empty()) identity_ = "device";
  const std::string backing_file = first_line(disk / "loop/backing_file");
  if (start.empty()) backing_file_ = backing_file;
  // A path may come to name another file, and one file may hold several disks.
  if (!backing_file.empty()) {
    const auto backing = inspect(AT_FDCWD, backing_file);
    identity_ +=
        fmt::format("\n{} at {}", backing && S_ISREG(backing->stx_mode) ? file_identity(*backing) : "",
                    first_line(disk / "loop/offset"));
  }

  // A partition's count also begins anew when its table is read again, which gives it another folder.
  const auto folder = inspect(AT_FDCWD, device_);
  // The last word is part of what notes hold.
  if (folder && first_line(disk / "queue/iostats") != "0")
    counter_ = fmt::format("{} {} {} 0", boot_id(), first_line(disk / "diskseq"), folder->stx_ino);
}

Traces Tracer::read() {
  const WriteAlarm::Reading heard = alarm_.read();
  Traces traces{.alarms = heard.writes,
                .closes = heard.closes,
                .writer = static_cast<uint32_t>(heard.writer),
                .open_for = heard.open_for};
  if (is_device()) {
    read_device(traces);
    return traces;
  }
  const struct statx facts = inspect(file_);
  traces.born = to_time(facts.stx_btime);
  traces.modified = to_time(facts.stx_mtime);
  traces.changed = to_time(facts.stx_ctime);
  const auto named = inspect(AT_FDCWD, file_.path());
  traces.is_unnamed = !named || named->stx_ino != facts.stx_ino ||
                      named->stx_dev_major != facts.stx_dev_major ||
                      named->stx_dev_minor != facts.stx_dev_minor;
  traces.subvolume = subvolume_;
  return traces;
}

void Tracer::read_device(Traces& traces) const {
  if (const auto backing = backing_file_.empty() ? std::nullopt : inspect(AT_FDCWD, backing_file_))
    traces.changed = to_time(backing->stx_ctime);
  const std::optional<uint64_t> sectors = count_sectors(device_);
  if (!sectors || counter_.empty()) return;
  traces.counter = counter_;
  traces.sectors = *sectors;
  if (is_partition_) traces.disk_sectors = count_sectors(device_ / "..").value_or(0);
}

}  // namespace varve::splitter
