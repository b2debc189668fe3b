#include "base/io/identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace varve {

std::string identity_of(const std::filesystem::path& path) {
  struct statx facts{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &facts) != 0) return {};
  if (!S_ISREG(facts.stx_mode)) return {};
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  return fmt::format("file {} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec);
}

}  // namespace varve
