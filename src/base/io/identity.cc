#include "base/io/identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

namespace varve {
namespace {

std::string first_word(const std::filesystem::path& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

std::string first_line(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

}  // namespace

std::string identity_of_steady_clock() {
  return first_word("/proc/sys/kernel/random/boot_id") + first_line("/proc/self/timens_offsets");
}

// Numbers and kernel names change across boots.
std::string lasting_name_in(const std::filesystem::path& device_folder) {
  const std::string start = first_line(device_folder / "start");
  const std::filesystem::path disk = start.empty() ? device_folder : device_folder / "..";
  for (const char* name : {"dm/uuid", "md/uuid", "wwid", "device/wwid", "serial", "loop/backing_file"}) {
    if (const std::string id = first_line(disk / name); !id.empty())
      return fmt::format("device {} {}", id, start);
  }
  return {};
}

std::string lasting_name_of(const std::filesystem::path& path) {
  struct statx facts{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &facts) != 0 || !S_ISBLK(facts.stx_mode)) return {};
  return lasting_name_in(fmt::format("/sys/dev/block/{}:{}", facts.stx_rdev_major, facts.stx_rdev_minor));
}

std::string identity_of(const std::filesystem::path& path) {
  struct statx facts{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &facts) != 0) return {};
  if (S_ISBLK(facts.stx_mode)) {
    const std::filesystem::path device =
        fmt::format("/sys/dev/block/{}:{}", facts.stx_rdev_major, facts.stx_rdev_minor);
    const std::string start = first_word(device / "start");
    const std::string attachment = first_word((start.empty() ? device : device / "..") / "diskseq");
    if (attachment.empty()) return {};
    return fmt::format("device {} {} {}", first_word("/proc/sys/kernel/random/boot_id"), attachment, start);
  }
  if (!S_ISREG(facts.stx_mode)) return {};
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return fmt::format("file {} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec);
}

}  // namespace varve
