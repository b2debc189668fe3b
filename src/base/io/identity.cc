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

}  // namespace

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
